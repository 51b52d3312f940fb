package dev.untaint.history;

import dev.untaint.core.store.Mutation;
import dev.untaint.core.store.StoreLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Folds each data file that has wholly expired into the base states, and then deletes what is folded. One background
 * thread runs it, and any thread may postpone it.
 */
final class Expirer {
    private static final int BATCH_BYTES = 1 << 20;

    private final Catalog catalog;
    private final BaseStore base;
    private final SegmentReader reader;
    private final long pauseNanos;
    private volatile long resumeNanos = System.nanoTime();

    Expirer(Catalog catalog, BaseStore base, Duration pause) {
        this.catalog = catalog;
        this.base = base;
        this.reader = new SegmentReader(catalog);
        this.pauseNanos = pause.toNanos();
    }

    /** A shard starts its rebuild again whenever its base state changes, so its fetches pause the folding. */
    void postponeFolding() {
        resumeNanos = System.nanoTime() + pauseNanos;
    }

    /** Folds one batch, and returns whether there was one. */
    boolean expireFiles() throws IOException {
        deleteFoldedFiles(DataFile.class);
        deleteFoldedFiles(IndexRun.class);
        long expirableOffset = catalog.getExpirableOffset();
        long targetOffset = catalog.getVersion().getFiles(DataFile.class).stream()
                .mapToLong(DataFile::getEndOffset)
                .filter(endOffset -> endOffset <= expirableOffset)
                .max()
                .orElse(0);
        if (targetOffset <= base.getFoldedOffset() || System.nanoTime() - resumeNanos < 0) {
            return false;
        }
        foldBatch(base.getFoldedOffset(), Math.min(targetOffset, base.getFoldedOffset() + BATCH_BYTES));
        return true;
    }

    private void foldBatch(long fromOffset, long toOffset) throws IOException {
        Map<Integer, List<Mutation>> mutations = new TreeMap<>();
        Map<Integer, Long> positions = new TreeMap<>();
        long offset = fromOffset;
        for (; offset < toOffset; offset += reader.getFrameBytes()) {
            if (!reader.readFrame(offset)) {
                throw new IllegalStateException("offset " + offset + " was deleted before it was folded");
            }
            List<Mutation> stream = mutations.computeIfAbsent(reader.getShardId(), _ -> new ArrayList<>());
            int previousCount = stream.size();
            StoreLayout.forEachMutation(
                    reader.getPosition(), reader.wrapRecord().decode(), stream::add);
            if (stream.size() > previousCount) {
                positions.put(reader.getShardId(), reader.getPosition());
            }
        }
        base.write(mutations, positions, offset);
    }

    private void deleteFoldedFiles(Class<? extends HistoryFile> type) throws IOException {
        for (HistoryFile file : catalog.getVersion().getFiles(type)) {
            List<HistoryFile> files = List.of(file);
            if (file.getEndOffset() > base.getFoldedOffset() || !catalog.claimFiles(files)) {
                return;
            }
            try {
                catalog.replaceFiles(files, null);
            } finally {
                catalog.releaseFiles(files);
            }
        }
    }
}
