package dev.untaint.core.resubmission;

import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one undone request did in the streams of one log group.
 *
 * @param sender the request that sent it, if that happened in this group
 * @param hasConflict running it again would meet a write conflict
 * @param tooLarge it exceeds {@link #MAX_ENTRIES}, so the lists are incomplete
 */
public record Footprint(
        long requestId,
        @Nullable RequestInfo sender,
        long[] childIds,
        List<Rerun.PriorPosition> writes,
        List<Rerun.PriorEffect> effects,
        boolean hasConflict,
        boolean tooLarge) {
    /** For the written fields, effects and descendants of a request together. Each of its new calls carries them. */
    public static final int MAX_ENTRIES = 1_024;
}
