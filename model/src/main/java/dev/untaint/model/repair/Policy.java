package dev.untaint.model.repair;

import dev.untaint.model.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What administrators have ordered of all shards, apart from repairs. The metadata group decides it, and each log group
 * saves it in its own log, so it stays in force without the coordinator.
 *
 * @param version increases with each change
 * @param resubmission the one that is running
 * @param restoreMillis that of the last of {@code forks}, or 0
 * @param holdsEffects no effect runs, from a restore until an operator's release
 * @param forks all restores that have led to this cluster, the oldest first
 * @param releaseMillis when an operator last released the effects, or 0
 * @param awaitsReapplication no effect runs, because a log group has lost a replay that is not computed again yet
 */
public record Policy(
        long version,
        List<Containment> containments,
        @Nullable ResubmissionOrder resubmission,
        @Since(10) long restoreMillis,
        @Since(10) boolean holdsEffects,
        @Since(12) List<Fork> forks,
        @Since(12) long releaseMillis,
        @Since(12) boolean awaitsReapplication) {
    public static final Policy EMPTY = new Policy(0, List.of(), null, 0, false, List.of(), 0, false);

    /** Schema version 11 has no {@code forks}, and no time of the release. */
    public Policy {
        if (forks.isEmpty() && restoreMillis != 0) {
            forks = List.of(new Fork(restoreMillis, holdsEffects ? Fork.UNRELEASED : restoreMillis, 0));
        }
    }

    /**
     * Resubmits the repair of {@code epoch}.
     *
     * @param requestsPerSecond per shard; 0 pauses
     * @param retryFailed the repair marked failed resubmitted requests by id only to undo their steps, so they run too
     * @param retryRepairIds the other repairs whose last resubmission had {@code retryFailed}. A request that one of
     *     them marked may be a member of this repair, if this one undid it first.
     * @param firstStartMillis no resubmission of the repair started before this time; 0 if it is unknown
     */
    public record ResubmissionOrder(
            int epoch,
            int requestsPerSecond,
            boolean retryFailed,
            @Since(5) List<Long> retryRepairIds,
            @Since(8) long firstStartMillis) {}

    /** Compensators may be released before effects, so that the repairs behind their own can commit first. */
    public boolean holdsCompensators() {
        return !forks.isEmpty() && forks.getLast().releaseMillis() == Fork.UNRELEASED;
    }

    public boolean holdsAllEffects() {
        return holdsEffects || awaitsReapplication;
    }

    public @Nullable Containment findContainment(String principal) {
        for (int index = 0; index < containments.size(); index++) {
            if (containments.get(index).principal().equals(principal)) {
                return containments.get(index);
            }
        }
        return null;
    }
}
