package dev.untaint.core.resubmission;

import dev.untaint.core.record.Op;

/**
 * The last write of one kind to a field, among the requests that are not undone. A resubmitted request's write counts
 * at its original's position and time.
 *
 * @param unpositionedMillis the time of the last resubmitted write whose original had no step on the key, or 0
 */
public record FieldWrites(String field, String kind, long position, long timeMillis, long unpositionedMillis) {
    static String getKind(Op.Write write) {
        return switch (write) {
            case Op.Put _ -> "put";
            case Op.Add _ -> "add";
            case Op.Apply apply -> "apply " + apply.operation();
        };
    }

    FieldWrites merge(FieldWrites other) {
        return new FieldWrites(
                field,
                kind,
                Math.max(position, other.position),
                Math.max(timeMillis, other.timeMillis),
                Math.max(unpositionedMillis, other.unpositionedMillis));
    }

    /** {@code originalPosition} is 0 if only the time is known. Within one millisecond, the answer is then true. */
    boolean isAfter(long originalPosition, long originalMillis) {
        return originalPosition > 0
                ? position > originalPosition || unpositionedMillis >= originalMillis
                : timeMillis >= originalMillis;
    }
}
