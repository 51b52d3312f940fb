package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Seeds of random runs that show a known issue. A change of timing can hide the issue without fixing it. */
class OpenSeedTest {
    @Test
    @ExpectedFailure(message = "was refused although its selector is covered")
    void replaysAfterANewChildOfAnEarlierReplayHasExpired() {
        RunResult result = new RandomRun(35_320_218, RandomRun.Scale.SMALL, true, null).run();

        assertThat(result.violations()).isEmpty();
    }
}
