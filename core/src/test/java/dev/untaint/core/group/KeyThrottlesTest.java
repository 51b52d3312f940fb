package dev.untaint.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.message.StreamMessage.KeyThrottle;
import dev.untaint.core.repair.WorkShare;
import org.junit.jupiter.api.Test;

class KeyThrottlesTest {
    private final KeyThrottles throttles = new KeyThrottles();

    KeyThrottlesTest() {
        throttles.startRound(0, WorkShare.FULL, 0);
        throttles.startRound(0, WorkShare.FULL, 2_000);
        throttles.addCalls(0, "hot", 8_000);
        throttles.addCalls(0, "cold", 100);
    }

    @Test
    void throttlesNothingUntilTheLevelRises() {
        throttles.startRound(0, WorkShare.FULL, 4_000);

        assertThat(throttles.listThrottles(0, 4_000)).isEmpty();
    }

    @Test
    void eachLevelHalvesTheRateOfTheBusiestKeys() {
        throttles.startRound(1, WorkShare.FULL, 4_000);
        assertThat(throttles.listThrottles(0, 4_000)).containsExactly(new KeyThrottle("hot", 2_000));
        assertThat(throttles.listThrottles(1, 4_000)).isEmpty();

        throttles.addCalls(0, "hot", 8_000);
        throttles.startRound(2, WorkShare.FULL, 6_000);
        assertThat(throttles.listThrottles(0, 6_000)).containsExactly(new KeyThrottle("hot", 1_000));
    }

    @Test
    void stalledRoundThrottlesNothing() {
        throttles.startRound(1, WorkShare.FULL, 4_000);

        assertThat(throttles.listThrottles(0, 20_000)).isEmpty();
    }
}
