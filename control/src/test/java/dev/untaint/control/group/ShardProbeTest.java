package dev.untaint.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Stamp;
import org.junit.jupiter.api.Test;

/** Counts the responses that a staging round needs from one shard. */
class ShardProbeTest {
    private final ShardProbe probe = new ShardProbe();
    private Stamp stamp = new Stamp(1, 0);
    private long nowMillis;

    @Test
    void knownSlowShardAnswersOnlyTheDirectiveThatIsPending() {
        assertThat(countResponses(300)).isEqualTo(2);
        assertThat(countResponses(300)).isEqualTo(1);
        assertThat(probe.isSlow()).isTrue();
    }

    @Test
    void quickResponseToAnEarlierDirectiveSuffices() {
        assertThat(countResponses(150)).isEqualTo(1);
        assertThat(probe.isSlow()).isFalse();
    }

    @Test
    void responseBeforeTheRoundDoesNotCount() {
        countResponses(10);

        assertThat(probe.requestMeasurement(nowMillis + 1)).isFalse();
        assertThat(probe.needsDirective()).isTrue();
    }

    /** Starts a round just after a directive was sent. Each response takes {@code latencyMillis}. */
    private int countResponses(long latencyMillis) {
        long roundStartMillis = nowMillis + 1;
        int responseCount = 0;
        while (!probe.requestMeasurement(roundStartMillis)) {
            stamp = stamp.next();
            probe.onDirectiveSent(stamp, nowMillis);
            nowMillis += latencyMillis;
            probe.onResponse(stamp, nowMillis);
            responseCount++;
        }
        return responseCount;
    }
}
