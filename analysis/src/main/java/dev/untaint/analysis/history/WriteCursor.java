package dev.untaint.analysis.history;

import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.WriteProjection;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the steps that some requests have in one {@link StepColumn}. The steps of one request are in offset
 * order, but those of different requests may be interleaved. One thread uses it at a time.
 */
public interface WriteCursor {
    /**
     * Returns the next step, or null after the last. It is valid until the next use of the cursor or of its reader, and
     * may lack whatever {@link WriteProjection} omits.
     */
    @Nullable RecordView readNext();

    /** Returns the offset of the last step. The two getters that follow also refer to that step. */
    long getOffset();

    int getShardId();

    /** Returns a lower bound of the position. */
    long getMinPosition();

    /** Returns the position, or 0 if that is unknown. Only rows of earlier releases lack it despite a creation. */
    long findPosition();
}
