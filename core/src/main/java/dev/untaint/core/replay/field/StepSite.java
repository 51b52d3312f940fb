package dev.untaint.core.replay.field;

import dev.untaint.core.replay.access.StepAccesses;
import dev.untaint.core.replay.model.StepOrder;
import dev.untaint.core.replay.read.LoadedRecord;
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
