package dev.untaint.simulator;

import dev.untaint.core.cluster.LayoutChange;
import dev.untaint.core.placement.Move;
import dev.untaint.simulator.invariant.Violation;
import java.util.List;

/** The outcome of one seed, with counts that show whether it exercised anything. */
public record RunResult(
        long seed,
        List<Violation> violations,
        long simulatedMillis,
        int committedRepairCount,
        boolean isRepairedBeforeHealing,
        long acknowledgedCount,
        List<LayoutChange> layoutChanges,
        List<Move> moves) {
    @Override
    public String toString() {
        return "seed " + seed + ": " + (violations.isEmpty() ? "passed" : violations.getFirst());
    }
}
