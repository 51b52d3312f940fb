package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.fold.SubsetRange;
import dev.untaint.model.record.Value;
import org.jspecify.annotations.Nullable;

/**
 * A field at a point where the corrected history may differ from the recorded one.
 *
 * @param sourceId the last request whose writes this repair has changed, or 0
 * @param uncertain {@code corrected} is a guess, until an executor has evaluated an operation
 * @param lostOperation a removal has taken an operation away, so every observation counts as different
 * @param inChain the source has read the field, and then replaced it
 * @param subsetRange present in a containment, if removing only some members may give another value
 */
record DirtyValue(
        Value recorded,
        Value corrected,
        long sourceId,
        boolean uncertain,
        boolean lostOperation,
        boolean inChain,
        @Nullable SubsetRange subsetRange) {
    DirtyValue withoutLostOperation() {
        return new DirtyValue(recorded, corrected, sourceId, uncertain, false, inChain, subsetRange);
    }
}
