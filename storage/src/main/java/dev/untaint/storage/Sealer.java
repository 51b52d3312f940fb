package dev.untaint.storage;

import dev.untaint.analysis.history.RecordIndexer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes each frozen memtable as a data file and an index run, and bounds the memory of those that wait. Thread-safe.
 */
final class Sealer implements AutoCloseable {
    /** Multiples of the largest memtable at which the backlog is reported, and at which appends wait for the disk. */
    private static final int REPORTED_BACKLOG = 4;

    private static final int MAX_BACKLOG = 8;

    private final Catalog catalog;
    private final FileDirectory directory;
    private final @Nullable RecordIndexer indexer;
    private final long maxMemTableBytes;
    private final Worker worker;
    private volatile @Nullable String failure;

    /** Without an {@code indexer}, the columns stay empty. */
    Sealer(
            Catalog catalog,
            FileDirectory directory,
            @Nullable RecordIndexer indexer,
            int maxMemTableBytes,
            Consumer<Throwable> failureListener) {
        this.catalog = catalog;
        this.directory = directory;
        this.indexer = indexer;
        this.maxMemTableBytes = HistoryOptions.limitToHeap(maxMemTableBytes);
        this.worker = new Worker("history-sealer", this::sealOldest, failureListener);
    }

    void start() {
        worker.start();
    }

    void wakeUp() {
        worker.wakeUp();
    }

    @Nullable String getError() {
        String lastFailure = failure;
        if (lastFailure == null && getBacklogBytes() > REPORTED_BACKLOG * maxMemTableBytes) {
            return "the disk lags behind the appends to the history";
        }
        return lastFailure;
    }

    /** Seals on the calling thread while the backlog is over its limit, and throws if the disk refuses that. */
    void limitBacklog() {
        try {
            while (getBacklogBytes() > MAX_BACKLOG * maxMemTableBytes) {
                sealUpTo(catalog.getVersion().getMemTables().getFirst().getEndOffset());
            }
        } catch (IOException error) {
            throw new UncheckedIOException("the history's memory is full, and its disk refuses writes", error);
        }
    }

    /** Returns once the frozen memtables before {@code offset} are in synced files. */
    void sealUpTo(long offset) throws IOException {
        while (catalog.getVersion().getMemTables().getFirst().getStartOffset() < offset) {
            sealOldest();
        }
    }

    @Override
    public void close() {
        worker.close();
    }

    private long getBacklogBytes() {
        List<MemTable> tables = catalog.getVersion().getMemTables();
        long byteCount = 0;
        for (int index = 0; index < tables.size() - 1; index++) {
            byteCount += tables.get(index).getCapacityBytes();
        }
        return byteCount;
    }

    private synchronized boolean sealOldest() throws IOException {
        List<MemTable> tables = catalog.getVersion().getMemTables();
        if (tables.size() == 1) {
            return false;
        }
        try {
            seal(tables.getFirst());
            failure = null;
            return true;
        } catch (IOException error) {
            failure = "the history cannot be written: " + error;
            throw error;
        }
    }

    private void seal(MemTable table) throws IOException {
        DataFile dataFile = directory.createDataFile(List.of(table));
        try {
            Columns.Input columns =
                    indexer == null ? MergedColumns.of(List.of()) : table.createColumns(indexer::getServiceHash);
            catalog.addSealedFiles(
                    dataFile, directory.createIndexRun(List.of(table), new PostingSorter(table)::sort, columns));
        } catch (IOException | RuntimeException error) {
            FileDirectory.delete(dataFile);
            throw error;
        }
    }
}
