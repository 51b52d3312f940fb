package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import org.junit.jupiter.api.Test;

/**
 * Seeds with all kinds of repair that show open bugs, which {@code journal/bugs/replay-seed-failures.md} describes. A
 * change of the messages or their timing can make a seed pass without a fix.
 */
class ReplaySeedTest {
    @Test
    @ExpectedFailure(message = "(?s).*FINAL_VALUES.*")
    void childThatIsSentAgainCorrectsItsReaders() {
        assertPromisesHold(3_103_492, RandomRun.Scale.SMALL);
    }

    @Test
    @ExpectedFailure(message = "(?s).*CLOSED_UNDER_OBSERVATION.*")
    void replayKeepsNoRequestThatStops() {
        assertPromisesHold(3_206_165, RandomRun.Scale.GROWING);
    }

    @Test
    @ExpectedFailure(message = "(?s).*no pass stops.*")
    void newChildStopsAtAPinOnlyIfAPassStopsIt() {
        assertPromisesHold(3_101_213, RandomRun.Scale.SMALL);
    }

    @Test
    @ExpectedFailure(message = "(?s).*EFFECTS: unexpected.*")
    void resubmitRunsNoNewChildThatAStandingSelectorMatches() {
        assertPromisesHold(3_103_212, RandomRun.Scale.SMALL);
    }

    private static void assertPromisesHold(long seed, RandomRun.Scale scale) {
        assertThat(new RandomRun(seed, scale, true, null).run().violations()).isEmpty();
    }
}
