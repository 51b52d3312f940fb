package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs {@link LossRun}. {@code -Duntaint.lossSeeds=N} runs more seeds. */
class RandomLossTest {
    private static final int SEED_COUNT = Integer.getInteger("untaint.lossSeeds", 150);

    @Test
    void onlyAnAcceptanceLosesWritesAndOnlyThoseThatTheBackupLacks() {
        List<LossRun.Result> results = LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> new LossRun(seed, null).run())
                .toList();

        assertThat(results).filteredOn(result -> !result.violation().isEmpty()).isEmpty();
        assertThat(results).filteredOn(LossRun.Result::wasAccepted).hasSizeGreaterThan(SEED_COUNT / 2);
    }
}
