package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The seed stops reproducing the failure if a change alters the simulation's events. That does not prove a fix. */
class UnjustifiedRemovalTest {
    private static final long SEED = 295_006_100;

    @Test
    @ExpectedFailure(message = "which is not marked, and which no pass stops")
    void repairRemovesOnlyMarkedOrStoppedRequests() {
        RandomRun run = new RandomRun(SEED, RandomRun.Scale.SMALL, true, null)
                .addConsequences()
                .addLeaderChanges();

        assertThat(run.run().violations()).isEmpty();
    }
}
