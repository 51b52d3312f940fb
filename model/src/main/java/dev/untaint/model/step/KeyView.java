package dev.untaint.model.step;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The fields of one key before a step. They do not change while the step runs. */
public interface KeyView {
    Value getValue(String field);

    /**
     * Precedes each read whose result reaches the service's code. Throws {@link StepException} if the value is not
     * known. {@code field} is null for all fields, and {@code isComparison} is true for an at_least.
     */
    default void checkRead(@Nullable String field, boolean isComparison) {}

    /** Returns the position of the field's last write or compensation, or 0 if the field is absent. */
    long getVersion(String field);

    /** Returns a new map of the present fields. Throws {@link StepException} if they exceed {@code limits}. */
    NavigableMap<String, Value> getAll(Limits limits);

    /** Returns the number of fields. If that exceeds {@code limit}, it may return a lower one that does too. */
    int countFields(long limit);

    /** If the step repeats one of a resumed call, returns its recorded ops after {@code previousOps}. */
    default @Nullable List<Op> findRemainingOps(List<Op> previousOps) {
        return null;
    }

    /** If the step repeats a recorded one, returns its write of {@code field} after {@code previousOps}. */
    default Op.@Nullable Write findRecordedWrite(String field, List<Op> previousOps) {
        return null;
    }
}
