package dev.untaint.control.group;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.repair.Clearance;
import dev.untaint.model.repair.Containment;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.repair.Policy;
import java.util.Collection;
import java.util.List;

/**
 * A group's runs for the containments of one policy.
 *
 * @param hasAllRuns no run that the policy needs is missing
 */
record ContainmentTraces(List<TraceRun> runs, boolean hasAllRuns) {
    /** A replay needs a margin before the time of a request's first step, which may precede that of its id. */
    private static final long PIN_MARGIN_MILLIS = 1_000 + Timestamps.MAX_SKEW_MILLIS;

    static ContainmentTraces select(Policy policy, Collection<TraceRun> allRuns) {
        List<List<Containment>> sets = ContainmentScope.listTracedSets(policy);
        List<TraceRun> runs = allRuns.stream()
                .filter(run -> {
                    ContainmentScope scope = run.findScope();
                    return scope != null
                            && run.getRepairId() != Clearance.RUN_REPAIR_ID
                            && sets.contains(scope.containments());
                })
                .toList();
        return new ContainmentTraces(runs, runs.size() == sets.size());
    }

    /** Returns the time of the oldest known member, or {@link Long#MAX_VALUE}. */
    long getOldestMemberMillis() {
        return runs.stream().mapToLong(TraceRun::getOldestMemberMillis).reduce(Long.MAX_VALUE, Math::min);
    }

    /**
     * Returns the time from which no history may expire, because a run that starts again must find the same members.
     * It is 0 until every run has completed its first round.
     */
    long getPinnedMillis() {
        return hasAllRuns && runs.stream().allMatch(run -> run.getDirective().round() > 1)
                ? getOldestMemberMillis() - PIN_MARGIN_MILLIS
                : 0;
    }
}
