package dev.untaint.core.resubmission;

import dev.untaint.core.record.Op;

/**
 * The last write of one kind to a field, among the requests that are not undone. A resubmitted request's write counts
 * at its original's time, and at all positions from the original's first write to the field up to its last.
 *
 * @param position the greatest first position
 * @param unpositionedMillis the time of the last resubmitted write whose original had no step on the key, or 0
 * @param lastPosition the greatest last position
 * @param lastWriterPosition the first position of the request that has {@code lastPosition}, which identifies it
 */
public record FieldWrites(
        String field,
        String kind,
        long position,
        long timeMillis,
        long unpositionedMillis,
        long lastPosition,
        long lastWriterPosition) {
    static String getKind(Op.Write write) {
        return switch (write) {
            case Op.Put _ -> "put";
            case Op.Add _ -> "add";
            case Op.Apply apply -> "apply " + apply.operation();
        };
    }

    /** A field's name may take 1 KiB. */
    FieldWrites removeNames() {
        return new FieldWrites("", "", position, timeMillis, unpositionedMillis, lastPosition, lastWriterPosition);
    }

    FieldWrites merge(FieldWrites other) {
        return new FieldWrites(
                field,
                kind,
                Math.max(position, other.position),
                Math.max(timeMillis, other.timeMillis),
                Math.max(unpositionedMillis, other.unpositionedMillis),
                Math.max(lastPosition, other.lastPosition),
                lastPosition >= other.lastPosition ? lastWriterPosition : other.lastWriterPosition);
    }

    /** {@code originalPosition} is 0 if only the time is known. Within one millisecond, the answer is then true. */
    boolean isAfter(long originalPosition, long originalMillis) {
        return originalPosition > 0
                ? position > originalPosition
                        || (lastPosition > originalPosition && lastWriterPosition != originalPosition)
                        || unpositionedMillis >= originalMillis
                : timeMillis >= originalMillis;
    }
}
