package dev.untaint.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplayIntervalsTest {
    private static final long LONG_ROUND_MILLIS = 60_000;

    private final ReplayIntervals intervals = new ReplayIntervals();

    @Test
    void delaysNoChain() {
        intervals.recordSenders(2);

        assertThat(intervals.getCallIntervalMillis(LONG_ROUND_MILLIS)).isZero();
    }

    @Test
    void delaysAnEngineWithManySendersOnlyInALongRound() {
        intervals.recordSenders(40);
        assertThat(intervals.getCallIntervalMillis(LONG_ROUND_MILLIS))
                .isEqualTo(ReplayIntervals.MAX_CALL_INTERVAL_MILLIS);

        intervals.restart(LONG_ROUND_MILLIS);
        intervals.recordSenders(40);

        assertThat(intervals.getCallIntervalMillis(LONG_ROUND_MILLIS + 100)).isLessThan(5);
    }

    @Test
    void drainsTheRevisionsOfALongRoundOnceInEachInterval() {
        long drainCount = LongStream.range(0, 10 * ReplayIntervals.MAX_REVISION_INTERVAL_MILLIS)
                .filter(millis -> intervals.tryStartRevisionInterval(LONG_ROUND_MILLIS + millis))
                .count();

        assertThat(drainCount).isEqualTo(10);
    }
}
