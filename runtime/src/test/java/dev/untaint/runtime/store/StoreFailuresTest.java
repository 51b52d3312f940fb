package dev.untaint.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.store.CorruptStoreException;
import dev.untaint.model.store.FailedStoreException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class StoreFailuresTest {
    private final StoreFailures failures = new StoreFailures(Path.of("store"));

    @Test
    void errorsInSeveralSectorsCountAsCorruption() {
        for (int attempt = 1; attempt < 10; attempt++) {
            assertThat(recordReadError(attempt % 4 * 4096)).isInstanceOf(FailedStoreException.class);
        }
        assertThat(recordReadError(0)).isInstanceOf(CorruptStoreException.class);

        failures.clearErrorCounts();
        assertThat(recordReadError(0)).isInstanceOf(FailedStoreException.class);
    }

    private RuntimeException recordReadError(int offset) {
        failures.clearFailure();
        String message = "While pread offset " + offset + " len 3021: store/000008.sst: Input/output error";
        return failures.recordError(
                new RocksDBException(message, new Status(Status.Code.IOError, Status.SubCode.None, message)));
    }
}
