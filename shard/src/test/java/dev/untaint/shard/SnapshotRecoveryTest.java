package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The snapshot changes between its pages, each of which has one key. */
class SnapshotRecoveryTest extends ShardFixture {
    /** The position of each fetch without a cursor. */
    private final List<Long> fetchedPositions = new ArrayList<>();

    @BeforeEach
    void writeKeys() {
        List.of("a", "b", "c", "a", "c", "b").forEach(key -> submit(key, "increment"));
        store.wipe();
    }

    @ParameterizedTest
    @CsvSource({"3, 5", "5, 3"})
    void recordsFromTheLowestPageCompleteTheStore(int firstPosition, int laterPosition) {
        changeSnapshot(firstPosition, laterPosition, Long.MAX_VALUE);
        crashAndRestart();
        assertThat(fetchedPositions).containsExactly(0L, 3L, 4L, 5L, 6L);
        assertAllValues();
    }

    @Test
    void storeIsPartialUntilItReachesTheHighestPage() {
        changeSnapshot(3, 5, 3);
        crashAndRestart();
        assertThat(store.getAppliedPosition()).isNegative();
        assertThat(shard.isServing()).isFalse();
        changeSnapshot(3, 5, Long.MAX_VALUE);
        crashAndRestart();
        assertAllValues();
    }

    private void changeSnapshot(int firstPosition, int laterPosition, long maxRespondedPosition) {
        group.fetchFilter = fetch -> {
            if (fetch.baseCursor() == null) {
                fetchedPositions.add(fetch.afterPosition());
            }
            // The records before a snapshot stay available.
            group.basePosition =
                    fetch.afterPosition() > 0 ? 0 : fetch.baseCursor() == null ? firstPosition : laterPosition;
            return fetch.afterPosition() <= maxRespondedPosition;
        };
    }

    private void assertAllValues() {
        List.of("a", "b", "c").forEach(key -> assertValue(key, 2));
    }
}
