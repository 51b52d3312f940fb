package dev.untaint.core.resubmission;

import dev.untaint.core.record.Op;

/**
 * The last write of one kind to a field, among the requests that are not undone. A resubmitted request's write counts
 * at its original's time, and at the position of the original's first write to the field.
 *
 * @param term the field's index term, or {@link #ANY_FIELD}
 * @param unpositionedMillis the time of the last resubmitted write whose original had no step on the key, or 0
 * @param lastPosition for other requests, a resubmitted write also counts at that of the original's last write
 * @param dueMillis for other requests, the write of a delayed child that had not started also counts at its due time
 * @param startedDueMillis the same for one that had started, which counts only if the other write has no position
 */
public record FieldWrites(
        long term,
        String kind,
        long position,
        long timeMillis,
        long unpositionedMillis,
        Maximum lastPosition,
        Maximum dueMillis,
        Maximum startedDueMillis) {
    /** Stands for the fields that a {@link KeyWrites} has evicted. */
    static final long ANY_FIELD = 0;

    /** The greatest value among resubmitted requests, and the original of the one that has it. */
    public record Maximum(long value, long originalId) {
        static final Maximum NONE = new Maximum(0, 0);

        Maximum merge(Maximum other) {
            return value >= other.value ? this : other;
        }

        long getValueForOther(long otherOriginalId) {
            return originalId == otherOriginalId ? 0 : value;
        }
    }

    static String getKind(Op.Write write) {
        return switch (write) {
            case Op.Put _ -> "put";
            case Op.Add _ -> "add";
            case Op.Apply apply -> "apply " + apply.operation();
        };
    }

    FieldWrites withTerm(long otherTerm) {
        return new FieldWrites(
                otherTerm, kind, position, timeMillis, unpositionedMillis, lastPosition, dueMillis, startedDueMillis);
    }

    FieldWrites merge(FieldWrites other) {
        return new FieldWrites(
                term,
                kind,
                Math.max(position, other.position),
                Math.max(timeMillis, other.timeMillis),
                Math.max(unpositionedMillis, other.unpositionedMillis),
                lastPosition.merge(other.lastPosition),
                dueMillis.merge(other.dueMillis),
                startedDueMillis.merge(other.startedDueMillis));
    }

    /** Returns whether another request's restored child was due after {@code scheduledMillis}. A tie has no order. */
    boolean isDueAfter(long originalId, long originalPosition, long scheduledMillis) {
        return dueMillis.getValueForOther(originalId) > scheduledMillis
                || (originalPosition == 0 && startedDueMillis.getValueForOther(originalId) > scheduledMillis);
    }

    /** {@code originalPosition} is 0 if only the time is known. Within one millisecond, the answer is then true. */
    boolean isAfter(long originalId, long originalPosition, long originalMillis) {
        return originalPosition > 0
                ? Math.max(position, lastPosition.getValueForOther(originalId)) > originalPosition
                        || unpositionedMillis >= originalMillis
                : timeMillis >= originalMillis;
    }
}
