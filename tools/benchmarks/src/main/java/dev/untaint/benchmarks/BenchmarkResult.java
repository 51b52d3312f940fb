package dev.untaint.benchmarks;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.untaint.benchmarks.metrics.BaselineMetrics;
import dev.untaint.benchmarks.metrics.RepairImpact;
import dev.untaint.benchmarks.metrics.TimeSeries;
import dev.untaint.benchmarks.metrics.TrafficShape;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.verification.RepairFindings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run, as {@code docs/benchmark.md} describes it.
 *
 * @param repair null for a run without tracking
 * @param responses the number of responses by phase and HTTP status; status 0 means no response
 */
@JsonPropertyOrder({"verified", "violations", "repair", "baseline"})
public record BenchmarkResult(
        boolean verified,
        List<String> violations,
        @JsonUnwrapped @Nullable RepairResult repair,
        @JsonUnwrapped BaselineMetrics baseline,
        TrafficShape trafficShape,
        double historyLoadSeconds,
        Map<String, Map<Integer, Long>> responses,
        Profile profile)
        implements RunResult {
    /**
     * The figures of the repair.
     *
     * @param honestRequests null before the verification, as {@code findings} is
     * @param states each state that polling saw, in order
     */
    @JsonPropertyOrder({
        "markedRequests",
        "taintedRequests",
        "changedFields",
        "honestRequests",
        "planSeconds",
        "repairSeconds",
        "sweptSeconds",
        "longestHoldMillis",
        "coldCost",
        "review",
        "impact",
        "findings"
    })
    public record RepairResult(
            long markedRequests,
            long taintedRequests,
            long changedFields,
            @Nullable HonestRequests honestRequests,
            double planSeconds,
            double repairSeconds,
            double sweptSeconds,
            long longestHoldMillis,
            @JsonUnwrapped @Nullable ColdCost coldCost,
            @JsonUnwrapped @Nullable Review review,
            @JsonUnwrapped RepairImpact impact,
            @JsonUnwrapped @Nullable RepairFindings findings,
            List<StateChange> states,
            List<TimeSeries.Point> timeSeries) {
        /** Throws before the verification. */
        public RepairFindings requireFindings() {
            return Objects.requireNonNull(findings, "the repair has not been verified");
        }

        RepairResult complete(HonestRequests newHonestRequests, RepairFindings newFindings) {
            return new RepairResult(
                    markedRequests,
                    taintedRequests,
                    changedFields,
                    newHonestRequests,
                    planSeconds,
                    repairSeconds,
                    sweptSeconds,
                    longestHoldMillis,
                    coldCost,
                    review,
                    impact,
                    newFindings,
                    states,
                    timeSeries);
        }
    }

    /**
     * What the repair added to the usage of all log nodes, from its submission until it was done.
     *
     * @param unevictedHistoryBytes what stayed in the page cache before it, on all replicas together
     */
    public record ColdCost(
            double historyBytesReadPerMember, double traceCpuMicrosPerMember, long unevictedHistoryBytes) {}

    /**
     * What the repair did to the tainted requests that were not forged.
     *
     * @param corrected those of {@code kept} whose writes, sends, emits or response changed
     */
    public record HonestRequests(long kept, long corrected, long removed) {
        /** Returns the share of the removed ones in all. */
        @JsonProperty
        public double getLostShare() {
            return removed == 0 ? 0 : (double) removed / (kept + removed);
        }
    }

    /** The times of a plan before the repair, and then of its summary. Null means that the summary timed out. */
    public record Review(
            double firstPlanSeconds,
            @Nullable Double summarySeconds,
            @Nullable Double summaryWithExposedSeconds) {}

    /** A state of the repair, first seen {@code startMillis} after it was submitted. */
    public record StateChange(String state, long startMillis) {}
}
