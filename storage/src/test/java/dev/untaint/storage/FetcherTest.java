package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import dev.untaint.analysis.history.ChangeCursor;
import dev.untaint.analysis.history.ChangeSource;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetcherTest {
    private static final int RECORD_COUNT = 300;
    private static final int VALUE_BYTES = 100_000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pageCopiesNoEarlierRecordsOfItsRange(boolean withCheckpoint) throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 1, HistoryPair.SMALL_FILES)) {
            var change = new StreamRecord.FieldChange("field", Value.ABSENT, new Value.Bytes(new byte[VALUE_BYTES]));
            byte[] record =
                    RandomRecords.encodeRecords(List.of(new StreamRecord.Compensated(1, "key", List.of(change), 0)));
            for (int position = 1; position <= RECORD_COUNT; position++) {
                pair.actual.append(0, position, record, 1);
            }
            if (withCheckpoint) {
                pair.writeCheckpoint(() -> {});
            }
            var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            pair.actual.fetch(0, 0, null, 1);

            long startBytes = threads.getCurrentThreadAllocatedBytes();
            var page = (StreamPage.Records) pair.actual.fetch(0, RECORD_COUNT - 3, null, VALUE_BYTES * 2);

            assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(40L * VALUE_BYTES);
            assertThat(page.positions()).containsExactly(RECORD_COUNT - 2, RECORD_COUNT - 1);
        }
    }

    @Test
    void feedWithAnExpiredCursorDoesNotPauseTheExpiry() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 1, new HistoryOptions(true, 40_000, Duration.ofDays(1)))) {
            var source = new ChangeSource(pair.actual, RandomRecords.TOPOLOGY, 0, Long.MAX_VALUE, 0);
            for (int round = 0; round < 2; round++) {
                pair.appendRecords(2_000);
                pair.writeCheckpoint(() -> pair.expire(1));
                await().atMost(Duration.ofSeconds(60))
                        .until(() -> pair.actual.getVersion().getFiles().isEmpty());

                assertThat(source.readPage(new ChangeCursor.ShardPosition(0, 0, 0), 1_000))
                        .isNull();
            }
        }
    }
}
