package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The serial oracle detects a planted violation in the random runs. */
class SerialHistoryTest {
    private static final int MAX_SEED_COUNT = 500;

    @Test
    void storeThatDropsWritesBreaksTheFinalValues() {
        assertThat(LongStream.range(0, MAX_SEED_COUNT).anyMatch(SerialHistoryTest::detectsDroppedWrites))
                .isTrue();
    }

    private static boolean detectsDroppedWrites(long seed) {
        RandomRun run = new RandomRun(seed, RandomRun.Scale.SMALL, null);
        // A batch of deletions stays whole, since a recovery repeats one until the entries are gone.
        run.getSimulation()
                .getCluster()
                .getShardNodes()
                .getFirst()
                .getNewestInstance()
                .store()
                .setWriteFilter(mutations -> mutations.stream().allMatch(mutation -> mutation.value() == null)
                        ? mutations
                        : mutations.subList(1, mutations.size()));
        return run.run().violations().stream()
                .anyMatch(violation -> violation.description().startsWith("serial history: FINAL_VALUES"));
    }
}
