package dev.untaint.model.replay;

import dev.untaint.model.record.Value;

/**
 * The first thing that a call sees differently than before the repair.
 *
 * @param field empty unless the kind is {@code FIELD}
 * @param recorded the value that the store had before the step
 * @param corrected the value that the corrected history has there
 * @param sourceId the request whose changed write, send or reply the call sees, or 0 if that is not known
 */
public record Difference(Kind kind, int stepIndex, String field, Value recorded, Value corrected, long sourceId) {
    /** The ordinals are part of the format. */
    public enum Kind {
        /** The call has another input, or is new. */
        INPUT,
        FIELD,
        REPLY,
        /** A step without a timestamp of its own reads another time. */
        TIME
    }
}
