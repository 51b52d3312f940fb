package dev.untaint.storage;

import dev.untaint.protocol.environment.CorruptHistoryException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/** A history as it was when {@link SegmentHistory#captureCheckpoint} returned. */
public final class HistoryCheckpoint {
    private final Catalog catalog;
    private final Sealer sealer;
    private final BaseStore base;
    private final Snapshotter snapshotter;
    private final long startOffset;
    private final long endOffset;
    private final long maxTick;
    private final long[] endPositions;

    HistoryCheckpoint(Catalog catalog, Sealer sealer, BaseStore base, Snapshotter snapshotter, long maxTick) {
        this.catalog = catalog;
        this.sealer = sealer;
        this.base = base;
        this.snapshotter = snapshotter;
        this.startOffset = catalog.getStartOffset();
        this.endOffset = catalog.getEndOffset();
        this.maxTick = maxTick;
        this.endPositions = catalog.copyEndPositions();
    }

    /**
     * Seals the captured records, and hard-links the history's files into {@code directory}, with a manifest. Their
     * names start with {@code history-}. Call it once, off the owner thread, before the next capture. The caller syncs
     * the directory.
     */
    public void writeTo(Path directory) throws IOException {
        try {
            sealer.sealUpTo(endOffset);
            Version linked = catalog.linkFiles(directory, endOffset);
            // The base states come last, so they include every record whose file was deleted before the links.
            List<Manifest.BaseFile> baseFiles = base.writeCheckpoint(directory);
            snapshotter.writeCheckpoint(directory);
            long[] dataBoundaries = listBoundaries(linked.getFiles(DataFile.class));
            long[] indexBoundaries = listBoundaries(linked.getFiles(IndexRun.class));
            long deletedTick = linked.getDeletedTick();
            new Manifest(startOffset, maxTick, deletedTick, dataBoundaries, indexBoundaries, endPositions, baseFiles)
                    .write(directory);
        } finally {
            snapshotter.unpinOffset();
            catalog.unpinOffsets();
        }
    }

    /**
     * Throws {@link CorruptHistoryException} if {@code file} is a data, index or table file with a wrong checksum.
     * Those are written long before the checkpoint that links them.
     */
    public static void verifyFile(Path file) throws IOException {
        String name = file.toString();
        if (BaseFiles.isTableFile(file)) {
            BaseFiles.verifyTableFile(file);
        } else if (name.endsWith("." + DataFile.EXTENSION) || name.endsWith("." + IndexRun.EXTENSION)) {
            try (MappedFile mapped = MappedFile.open(file, _ -> {})) {
                mapped.scrub(0, mapped.getBodyBytes());
            }
        }
    }

    private long[] listBoundaries(List<? extends HistoryFile> files) {
        return LongStream.concat(files.stream().mapToLong(HistoryFile::getStartOffset), LongStream.of(endOffset))
                .toArray();
    }
}
