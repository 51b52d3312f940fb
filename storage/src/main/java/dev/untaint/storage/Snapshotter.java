package dev.untaint.storage;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.store.StoreLayout;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps a recent snapshot of each stream's store: it folds each interval of new records into a {@link BaseStore}.
 * Records are deleted only after they are folded. Thread-safe; the owner thread calls only {@link #pinOffset}.
 */
final class Snapshotter {
    /** The file of a checkpoint that names the files of the snapshots. */
    private record SnapshotManifest(List<Manifest.BaseFile> files) {}

    static final String STORE_NAME = "history-snapshot";
    private static final String MANIFEST_NAME = "history-snapshots-manifest";
    private static final Codec<SnapshotManifest> MANIFEST_CODEC = Codecs.get(SnapshotManifest.class);

    private final Catalog catalog;
    private final BaseStore store;
    private final SegmentReader reader;
    private final int intervalBytes;
    private volatile long pinnedOffset = Long.MAX_VALUE;

    Snapshotter(Catalog catalog, BaseStore store, int intervalBytes) {
        this.catalog = catalog;
        this.store = store;
        this.reader = new SegmentReader(catalog);
        this.intervalBytes = intervalBytes;
    }

    /** Restores {@code store} from a checkpoint. The snapshots of one that has none start as its base states. */
    static void restoreStore(BaseStore store, Path checkpointDirectory, List<Manifest.BaseFile> baseFiles)
            throws IOException {
        SnapshotManifest manifest;
        try (MappedFile file = MappedFile.open(checkpointDirectory.resolve(MANIFEST_NAME), _ -> {})) {
            manifest = MANIFEST_CODEC.decode(file.readBytes(0, file.getBodyBytes()));
        } catch (NoSuchFileException _) {
            store.restore(checkpointDirectory, BaseStore.BASE_NAME, baseFiles);
            return;
        }
        if (store.restore(checkpointDirectory, STORE_NAME, manifest.files) == StoreLayout.UNPAIRED_FORMAT_VERSION) {
            // These snapshots lack the effect statuses of retained repairs. The base states lack only expired ones.
            store.clear();
            store.restore(checkpointDirectory, BaseStore.BASE_NAME, baseFiles);
        }
    }

    BaseStore getStore() {
        return store;
    }

    int getIntervalBytes() {
        return intervalBytes;
    }

    /** Folds one batch if an interval is complete or expiry waits for it, and returns whether it did. */
    synchronized boolean foldDueRecords() throws IOException {
        // The end is read first: a pin that follows this read is at or after it.
        long endOffset = catalog.getEndOffset();
        long limitOffset = Math.min(endOffset, pinnedOffset);
        long foldedOffset = store.getFoldedOffset();
        if (limitOffset - foldedOffset < intervalBytes && foldedOffset >= catalog.getExpirableOffset()) {
            return false;
        }
        store.write(MutationBatch.read(reader, foldedOffset, Math.min(limitOffset, foldedOffset + intervalBytes)));
        return true;
    }

    /** Keeps the snapshots at or before the history's present end, until {@link #unpinOffset}. */
    void pinOffset() {
        pinnedOffset = catalog.getEndOffset();
    }

    void unpinOffset() {
        pinnedOffset = Long.MAX_VALUE;
    }

    void writeCheckpoint(Path checkpointDirectory) throws IOException {
        byte[] body = MANIFEST_CODEC.encode(new SnapshotManifest(store.writeCheckpoint(checkpointDirectory)));
        try (FileOutput output = new FileOutput(checkpointDirectory.resolve(MANIFEST_NAME))) {
            output.write(0, body, body.length);
            output.finish();
        }
    }
}
