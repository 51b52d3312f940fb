package dev.untaint.storage;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Folds each data file that has wholly expired into the base states, and then deletes what is folded. One background
 * thread runs it, and any thread may postpone it.
 */
final class Expirer {
    private static final int BATCH_BYTES = 1 << 20;

    private final Catalog catalog;
    private final BaseStore base;
    private final BaseStore snapshots;
    private final SegmentReader reader;
    private final long pauseNanos;
    private volatile long resumeNanos = System.nanoTime();

    Expirer(Catalog catalog, BaseStore base, BaseStore snapshots, Duration pause) {
        this.catalog = catalog;
        this.base = base;
        this.snapshots = snapshots;
        this.reader = new SegmentReader(catalog);
        this.pauseNanos = pause.toNanos();
    }

    /** A copy or a rebuild starts again if records that it needs are folded, so its fetches pause the folding. */
    void postponeFolding() {
        resumeNanos = System.nanoTime() + pauseNanos;
    }

    /** Folds one batch, and returns whether there was one. */
    boolean expireFiles() throws IOException {
        deleteFoldedFiles(DataFile.class);
        deleteFoldedFiles(IndexRun.class);
        long expirableOffset = Math.min(catalog.getExpirableOffset(), snapshots.getFoldedOffset());
        long targetOffset = catalog.getVersion().getFiles(DataFile.class).stream()
                .mapToLong(DataFile::getEndOffset)
                .filter(endOffset -> endOffset <= expirableOffset)
                .max()
                .orElse(0);
        if (targetOffset <= base.getFoldedOffset() || System.nanoTime() - resumeNanos < 0) {
            return false;
        }
        long fromOffset = base.getFoldedOffset();
        base.write(MutationBatch.read(reader, fromOffset, Math.min(targetOffset, fromOffset + BATCH_BYTES)));
        return true;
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
