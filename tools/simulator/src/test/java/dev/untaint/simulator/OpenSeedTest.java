package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Seeds of random runs that show a known issue. A change of timing can hide the issue without fixing it. */
class OpenSeedTest {
    @Test
    @ExpectedFailure(message = "was refused although its selector is covered")
    void replaysAfterANewChildOfAnEarlierReplayHasExpired() {
        assertPromisesHold(new RandomRun(35_320_218, RandomRun.Scale.SMALL, true, null));
    }

    @Test
    @ExpectedFailure(message = "NullPointerException.*CorrectedRun")
    void rerunsNoCallThatHasNeitherARecordNorAnInput() {
        assertPromisesHold(new RandomRun(91_014_661, RandomRun.Scale.MEMBERSHIP, true, null));
    }

    @Test
    @ExpectedFailure(message = "expected \\[KEEP_PINNED_WRITES\\]")
    void requiresAConfirmationForThePinnedWriteOfARemovedRequest() {
        assertPromisesHold(new RandomRun(91_019_350, RandomRun.Scale.ZONES, true, null).addConsequences());
    }

    @Test
    @ExpectedFailure(message = "without a reason")
    void listsADeferredEmitOnlyForAReason() {
        assertPromisesHold(new RandomRun(91_014_089, RandomRun.Scale.MEMBERSHIP, true, null));
    }

    private static void assertPromisesHold(RandomRun run) {
        assertThat(run.run().violations()).isEmpty();
    }
}
