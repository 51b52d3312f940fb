package dev.untaint.benchmarks.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.untaint.benchmarks.load.Sample;
import dev.untaint.benchmarks.load.SampleLog;
import dev.untaint.benchmarks.workload.RequestKind;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetricsTest {
    private static final long MEMBER_ID = 7;
    private static final long CLEAN_ID = 8;

    private final SampleLog samples = new SampleLog();

    @Test
    void ratioCountsLateAndFailedRequestsButNotMembers() {
        addCommands(0, 4_000, 5, Sample.OK, CLEAN_ID);
        addCommands(1_000, 1_500, 1_001, Sample.OK, CLEAN_ID);
        addCommands(1_500, 2_000, 5, 503, CLEAN_ID);
        addCommands(0, 4_000, 5, 409, MEMBER_ID);
        addCommands(-1_000, 0, 5, 503, CLEAN_ID);
        addCommands(4_000, 5_000, 5, 503, CLEAN_ID);

        RepairImpact impact = RepairImpact.compute(samples, createInterval(0, 4_000), id -> id == MEMBER_ID);

        assertThat(impact.untaintedThroughputRatio()).isEqualTo(0.8);
        assertThat(impact.worstWindowRatio()).isEqualTo(0.5);
        assertThat(impact.commandP99MillisDuringRepair()).isCloseTo(1_001, within(1.0));
    }

    @Test
    void worstWindowOfAShortRepairIsOneSecondLong() {
        addCommands(0, 200, 5, 503, CLEAN_ID);
        addCommands(200, 2_000, 5, Sample.OK, CLEAN_ID);

        RepairImpact impact = RepairImpact.compute(samples, createInterval(0, 400), id -> false);

        assertThat(impact.untaintedThroughputRatio()).isEqualTo(0.5);
        assertThat(impact.worstWindowRatio()).isEqualTo(0.8);
    }

    @Test
    void baselineDividesByTheWindowAndItsCalls() {
        addCommands(0, 1_000, 500, Sample.OK, CLEAN_ID);
        addCommands(1_000, 3_000, 2, Sample.OK, CLEAN_ID);
        addCommands(1_000, 2_000, 1, 429, CLEAN_ID);

        var metrics = BaselineMetrics.compute(
                samples, createInterval(1_000, 3_000), new Usage(2_000, 100_000_000, 20_000_000), 3_000, 150_000);

        assertThat(metrics.offeredRate()).isEqualTo(150);
        assertThat(metrics.achievedRate()).isEqualTo(100);
        assertThat(metrics.commandP99Millis()).isEqualTo(2);
        assertThat(metrics.cpuMicrosPerCall()).isEqualTo(60);
        assertThat(metrics.logBytesPerCall()).isEqualTo(50);
        assertThat(metrics.callsPerUserRequest()).isEqualTo(10);
    }

    @Test
    void timeSeriesCountsResponsesWhenTheyArrive() {
        addCommands(-100, 0, 100, Sample.OK, CLEAN_ID);
        addCommands(0, 100, 0, Sample.OK, CLEAN_ID);

        List<TimeSeries.Point> points = TimeSeries.compute(samples, createInterval(-150, 150), 0);

        assertThat(points).extracting(TimeSeries.Point::startMillis).containsExactly(-100L, 0L);
        assertThat(points).extracting(TimeSeries.Point::offeredRate).containsExactly(100.0, 100.0);
        assertThat(points).extracting(TimeSeries.Point::achievedRate).containsExactly(0.0, 200.0);
        assertThat(points.getFirst().commandP99Millis()).isCloseTo(100, within(1.0));
    }

    @Test
    void timeSeriesCountsFailuresWhenTheyWereDue() {
        addCommands(-100, 0, 100, Sample.NO_RESPONSE, CLEAN_ID);
        addCommands(0, 100, 0, Sample.OK, CLEAN_ID);

        assertThat(TimeSeries.compute(samples, createInterval(-150, 150), 0))
                .extracting(TimeSeries.Point::failedCounts)
                .containsExactly(Map.of(Sample.NO_RESPONSE, 10L), Map.of());
    }

    /** Adds one command every 10 ms. */
    private void addCommands(long fromMillis, long toMillis, int latencyMillis, int status, long requestId) {
        for (long millis = fromMillis; millis < toMillis; millis += 10) {
            samples.add(new Sample(
                    RequestKind.CHECKOUT, millis * 1_000_000, latencyMillis * 1_000, status, requestId, 0, 6, 3));
        }
    }

    private static Interval createInterval(long fromMillis, long toMillis) {
        return new Interval(fromMillis * 1_000_000, toMillis * 1_000_000);
    }
}
