package dev.untaint.model.replay;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The stops of the current pass. It has a meaning only when all engines are idle, and no batch is in transit.
 *
 * @param firstStop the order of the first stop, or {@link StepOrder#MAX}, or {@link PassDecision#HOLD_HORIZON}
 * @param exactUntil a later stop may result from an earlier one of a request with missing records
 * @param invalidPass the first pass with a stop that later records have refuted, or
 *     {@link Integer#MAX_VALUE}
 * @param activeGroup the one whose engine has had work since the last decision, {@link #NO_GROUP} or {@link
 *     #SEVERAL_GROUPS}
 * @param localPassCount the passes that an engine has ended since then; see {@link PassDecision.Streak}
 */
public record PassState(
        StepOrder firstStop, StepOrder exactUntil, int invalidPass, int activeGroup, int localPassCount) {
    public static final int NO_GROUP = -1;
    public static final int SEVERAL_GROUPS = -2;
    public static final PassState NO_STOPS = new PassState(StepOrder.MAX, StepOrder.MAX, Integer.MAX_VALUE);

    /**
     * An unfinished request that has stopped within these last two seconds is likely to end, and is not removed
     * yet.
     */
    private static final long RECENT_TIMESTAMPS = Timestamps.createFirst(Ids.START_MILLIS + 2_000);

    /** Each request with missing records takes a pass of its own. After this many passes, they share them. */
    private static final int MAX_EXACT_PASSES = 32;

    public PassState(StepOrder firstStop, StepOrder exactUntil, int invalidPass) {
        this(firstStop, exactUntil, invalidPass, NO_GROUP, 0);
    }

    /** Combines the states of two groups. */
    public PassState merge(PassState other) {
        return new PassState(
                StepOrder.min(firstStop, other.firstStop),
                StepOrder.min(exactUntil, other.exactUntil),
                Math.min(invalidPass, other.invalidPass),
                activeGroup == NO_GROUP
                        ? other.activeGroup
                        : other.activeGroup == NO_GROUP ? activeGroup : SEVERAL_GROUPS,
                localPassCount + other.localPassCount);
    }

    /**
     * Returns the decision that follows {@code previous}, given the merged state of all groups. If it is null, and
     * {@code knownUntil} is {@link StepOrder#MAX}, the engines hold the corrected history.
     *
     * @param knownUntil all groups' end offsets cover every step up to this order; {@link StepOrder#MAX} under a fence
     */
    public @Nullable PassDecision decideNext(PassDecision previous, StepOrder knownUntil) {
        int sequence = previous.sequence() + 1;
        int pass = previous.getNextPass() + localPassCount;
        if (localPassCount > 0 && activeGroup == SEVERAL_GROUPS) {
            return new PassDecision(sequence, Math.min(invalidPass, previous.getNextPass()), null);
        }
        if (invalidPass != Integer.MAX_VALUE) {
            return new PassDecision(sequence, invalidPass, null);
        }
        if (firstStop.equals(PassDecision.HOLD_HORIZON)) {
            return new PassDecision(sequence, pass, firstStop);
        }
        boolean isFenced = knownUntil.equals(StepOrder.MAX);
        StepOrder recent = isFenced
                ? knownUntil
                : StepOrder.create(knownUntil.epoch(), knownUntil.timestamp() - RECENT_TIMESTAMPS);
        StepOrder horizon = pass <= MAX_EXACT_PASSES ? exactUntil : recent;
        if (recent.isBefore(exactUntil)) {
            horizon = StepOrder.min(knownUntil, StepOrder.create(exactUntil.epoch(), exactUntil.timestamp() - 1));
        }
        if (!firstStop.equals(StepOrder.MAX) && !horizon.isBefore(firstStop)) {
            return new PassDecision(sequence, pass, horizon, extendStreak(previous.streak()));
        }
        // This restores no request. It accepts the local passes, before the next round gives other engines work.
        return localPassCount > 0 ? new PassDecision(sequence, pass, null) : null;
    }

    private PassDecision.Streak extendStreak(PassDecision.Streak streak) {
        int passCount = (streak.group() == activeGroup ? streak.passCount() : 0) + localPassCount + 1;
        return activeGroup < 0
                ? PassDecision.Streak.NONE
                : new PassDecision.Streak(activeGroup, Math.min(passCount, PassDecision.Streak.MAX_PASS_COUNT));
    }
}
