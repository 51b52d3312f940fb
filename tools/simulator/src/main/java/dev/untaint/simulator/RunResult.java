package dev.untaint.simulator;

import dev.untaint.model.placement.Move;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.simulator.invariant.Violation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The outcome of one seed, with counts that show whether it exercised anything. */
public record RunResult(
        long seed,
        List<Violation> violations,
        long simulatedMillis,
        int committedRepairCount,
        boolean isRepairedBeforeHealing,
        long acknowledgedCount,
        List<LayoutChange> layoutChanges,
        List<Move> moves,
        Map<String, Long> coverage) {
    /** Returns how often all {@code results} together use each rule of a replay. */
    public static Map<String, Long> sumCoverage(List<RunResult> results) {
        Map<String, Long> sums = new TreeMap<>();
        results.forEach(result -> result.coverage.forEach((rule, count) -> sums.merge(rule, count, Long::sum)));
        return sums;
    }

    @Override
    public String toString() {
        return "seed " + seed + ": " + (violations.isEmpty() ? "passed" : violations.getFirst());
    }
}
