package dev.untaint.runtime.store;

import dev.untaint.model.store.CorruptStoreException;
import dev.untaint.model.store.FailedStoreException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies the errors of RocksDB, and keeps the one that has stopped the store. Thread-safe. */
final class StoreFailures {
    /** An I/O error that recurs this often, each time after a reopening, is a bad sector. Others may come between. */
    private static final int MAX_ATTEMPTS = 10;

    private final Path directory;
    private volatile @Nullable RuntimeException failure;

    /** The errors of the present database, without their numbers, which name a file and an offset. */
    private final Map<String, Integer> countsByError = new HashMap<>();

    StoreFailures(Path directory) {
        this.directory = directory;
    }

    static boolean isDiskFull(RocksDBException error) {
        return error.getStatus() != null && error.getStatus().getSubCode() == Status.SubCode.NoSpace;
    }

    /** Returns a {@link FailedStoreException}, a {@link CorruptStoreException}, or null if the store works. */
    @Nullable RuntimeException findFailure() {
        return failure;
    }

    /** Stops the store unless that has happened, and returns the exception that its calls now throw. */
    synchronized RuntimeException recordError(RocksDBException error) {
        RuntimeException recorded = failure;
        if (recorded == null) {
            String message = "the store in " + directory + " failed: " + error.getMessage();
            int attemptCount =
                    isDiskFull(error) ? 1 : countsByError.merge(message.replaceAll("\\d+", ""), 1, Integer::sum);
            // RocksDB reports a missing file as an I/O error too.
            boolean isIoError = error.getStatus() != null
                    && error.getStatus().getCode() == Status.Code.IOError
                    && !message.contains("No such file");
            recorded = isIoError && attemptCount < MAX_ATTEMPTS
                    ? new FailedStoreException(message, error)
                    : new CorruptStoreException(message, error);
            failure = recorded;
        }
        return recorded;
    }

    /** Call it when the database is removed. */
    synchronized void clearErrorCounts() {
        countsByError.clear();
    }

    void clearFailure() {
        failure = null;
    }
}
