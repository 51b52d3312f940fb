package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Regression seeds of random runs with all kinds of repairs. */
class ReplaySeedTest {
    @Test
    void rerunAcceptedOnAnUncertainValueIsValidatedAgain() {
        RunResult result = new RandomRun(153_200_130, RandomRun.Scale.GROWING, true, null).run();

        assertThat(result.violations()).isEmpty();
    }

    @Test
    void effectWithAnExpiredPairingKeepsItsPartner() {
        RunResult result = new RandomRun(153_401_588, RandomRun.Scale.SMALL, true, null).run();

        assertThat(result.violations()).isEmpty();
    }
}
