package dev.untaint.core.resubmission;

import dev.untaint.core.record.Rerun;
import org.jspecify.annotations.Nullable;

/**
 * Where a resubmitted request's write to a field was, or would have been, in the first run.
 *
 * @param treeId see {@link Rerun#getTreeId}
 * @param position that of the original's first write to the field, or else of its first step on the key. It is 0 if
 *     there is none, and for a delayed request that did not start.
 * @param timeMillis the time at {@code position}, but no earlier than the writing request could start
 * @param lastPosition like {@code position}, for the original's last write to the field
 * @param lastMillis like {@code timeMillis}, for {@code lastPosition}
 * @param scheduledMillis see {@link Rerun#getScheduledMillis}
 * @param firstReplacedPosition the first of the original's {@link RestoredPositions} for the field. It is 0 if there is
 *     none, and for a delayed request that did not start in the first run.
 * @param lastReplacedPosition the last of those positions, or 0
 */
record WriteOrigin(
        int epoch,
        long originalId,
        long treeId,
        long position,
        long timeMillis,
        long lastPosition,
        long lastMillis,
        long scheduledMillis,
        long firstReplacedPosition,
        long lastReplacedPosition) {
    private static final Rerun.PriorPosition NO_POSITION = new Rerun.PriorPosition(0, 0, 0);

    /** {@code prior} is the position that {@code rerun} has for the field {@code term}, or else for the key. */
    static WriteOrigin create(Rerun rerun, long term, Rerun.@Nullable PriorPosition prior) {
        Rerun.PriorPosition first = prior == null || rerun.isUnstartedDelayedRequest() ? NO_POSITION : prior;
        Rerun.PriorPosition last = rerun.findLastPosition(first);
        return new WriteOrigin(
                rerun.epoch(),
                rerun.originalId(),
                rerun.getTreeId(),
                first.position(),
                Math.max(first.timeMillis(), rerun.getEarliestStartMillis()),
                last.position(),
                Math.max(last.timeMillis(), rerun.getEarliestStartMillis()),
                rerun.getScheduledMillis(),
                rerun.isUnstartedDelayedRequest() ? 0 : RestoredPositions.findFirstPosition(rerun, term),
                RestoredPositions.findLastPosition(rerun, term));
    }
}
