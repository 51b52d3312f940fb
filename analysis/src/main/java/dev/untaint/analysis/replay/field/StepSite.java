package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.access.StepAccesses;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.model.replay.StepOrder;
import org.jspecify.annotations.Nullable;

/**
 * Where a step of {@code owner} is, or would be.
 *
 * @param record the original that has this order, if any
 */
public record StepSite(
        StepOwner owner, StepOrder order, @Nullable LoadedRecord record) {
    int getSerial() {
        return record == null ? owner.getSerial() : 0;
    }

    public StepAccesses getRecordedAccesses() {
        return record == null ? StepAccesses.NONE : record.getAccesses();
    }
}
