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
 */
public record PassState(StepOrder firstStop, StepOrder exactUntil, int invalidPass) {
    public static final PassState NO_STOPS = new PassState(StepOrder.MAX, StepOrder.MAX, Integer.MAX_VALUE);

    /**
     * An unfinished request that has stopped within these last two seconds is likely to end, and is not removed
     * yet.
     */
    private static final long RECENT_TIMESTAMPS = Timestamps.createFirst(Ids.START_MILLIS + 2_000);

    /** Each request with missing records takes a pass of its own. After this many passes, they share them. */
    private static final int MAX_EXACT_PASSES = 32;

    /** Combines the states of two groups. */
    public PassState merge(PassState other) {
        return new PassState(
                StepOrder.min(firstStop, other.firstStop),
                StepOrder.min(exactUntil, other.exactUntil),
                Math.min(invalidPass, other.invalidPass));
    }

    /**
     * Returns the decision that follows {@code previous}, given the merged state of all groups. If it is null, and
     * {@code knownUntil} is {@link StepOrder#MAX}, the engines hold the corrected history.
     *
     * @param knownUntil all groups' end offsets cover every step up to this order; {@link StepOrder#MAX} under a fence
     */
    public @Nullable PassDecision decideNext(PassDecision previous, StepOrder knownUntil) {
        if (invalidPass != Integer.MAX_VALUE) {
            return new PassDecision(previous.sequence() + 1, invalidPass, null);
        }
        if (firstStop.equals(PassDecision.HOLD_HORIZON)) {
            return new PassDecision(previous.sequence() + 1, previous.getNextPass(), firstStop);
        }
        boolean isFenced = knownUntil.equals(StepOrder.MAX);
        StepOrder recent = isFenced
                ? knownUntil
                : StepOrder.create(knownUntil.epoch(), knownUntil.timestamp() - RECENT_TIMESTAMPS);
        StepOrder horizon = previous.getNextPass() <= MAX_EXACT_PASSES ? exactUntil : recent;
        if (recent.isBefore(exactUntil)) {
            horizon = StepOrder.min(knownUntil, StepOrder.create(exactUntil.epoch(), exactUntil.timestamp() - 1));
        }
        return firstStop.equals(StepOrder.MAX) || horizon.isBefore(firstStop)
                ? null
                : new PassDecision(previous.sequence() + 1, previous.getNextPass(), horizon);
    }
}
