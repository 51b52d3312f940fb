package dev.untaint.core.resubmission;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.OrderedWrite;

/**
 * The last write of one kind to a field, among the requests that are not undone. A resubmitted request's write is
 * "restored", and counts at its {@link WriteOrigin}. Two writes are ordered by position if both have one, else by time.
 *
 * @param term the field's index term, or {@link #ANY_FIELD}
 * @param position that of the last write that is not restored
 * @param timeMillis the time of that write
 * @param restoredPosition the last position that the trees of the restored writes have for the field, by tree
 * @param stepPosition like {@code restoredPosition}, but by original, and an {@link OrderedWrite} has its own position
 * @param restoredMillis the last time of the restored writes, by the epoch of their repair
 * @param unpositionedMillis the last time of the restored writes that have no position, by original
 * @param scheduledMillis the last scheduled time of the restored writes, by original
 * @param orderedPosition the last position of the restored writes that repeat an {@link OrderedWrite}
 * @param logPosition the last log position of the restored writes, by the epoch of their repair
 * @param replacedPosition the last log position of the restored writes that they replace, or their own, by original
 */
public record FieldWrites(
        long term,
        String kind,
        long position,
        long timeMillis,
        Maximum restoredPosition,
        Maximum stepPosition,
        Maximum restoredMillis,
        Maximum unpositionedMillis,
        Maximum scheduledMillis,
        long orderedPosition,
        Maximum logPosition,
        Maximum replacedPosition) {
    /** Stands for the fields that a {@link KeyWrites} has evicted. */
    static final long ANY_FIELD = 0;

    /** Concurrent requests can send in another order than they started. Due times this close do not order them. */
    private static final long SEND_JITTER_MILLIS = 1_000;

    /** The greatest value, the id of its source, and the greatest value of all other sources. */
    public record Maximum(long value, long sourceId, long otherValue) {
        static final Maximum NONE = new Maximum(0, 0, 0);

        Maximum merge(Maximum other) {
            return value >= other.value
                    ? new Maximum(value, sourceId, Math.max(otherValue, other.getValueExcluding(sourceId)))
                    : other.merge(this);
        }

        Maximum omitValuesBelow(long minValue) {
            return value < minValue ? NONE : new Maximum(value, sourceId, otherValue < minValue ? 0 : otherValue);
        }

        long getValueExcluding(long excludedSourceId) {
            return sourceId == excludedSourceId ? otherValue : value;
        }
    }

    static FieldWrites createLive(long term, String kind, long position, long timeMillis) {
        return new FieldWrites(
                term,
                kind,
                position,
                timeMillis,
                Maximum.NONE,
                Maximum.NONE,
                Maximum.NONE,
                Maximum.NONE,
                Maximum.NONE,
                0,
                Maximum.NONE,
                Maximum.NONE);
    }

    static FieldWrites createRestored(
            long term, String kind, WriteOrigin origin, long orderedPosition, long logPosition) {
        long replacedPosition = origin.lastReplacedPosition() > 0 ? origin.lastReplacedPosition() : logPosition;
        return new FieldWrites(
                term,
                kind,
                0,
                0,
                new Maximum(origin.lastPosition(), origin.treeId(), 0),
                new Maximum(orderedPosition > 0 ? orderedPosition : origin.lastPosition(), origin.originalId(), 0),
                new Maximum(origin.lastMillis(), origin.epoch(), 0),
                origin.position() > 0 ? Maximum.NONE : new Maximum(origin.lastMillis(), origin.originalId(), 0),
                new Maximum(origin.scheduledMillis(), origin.originalId(), 0),
                orderedPosition,
                new Maximum(logPosition, origin.epoch(), 0),
                new Maximum(replacedPosition, origin.originalId(), 0));
    }

    static String getKind(Op.Write write) {
        return switch (write) {
            case Op.Put _ -> "put";
            case Op.Add _ -> "add";
            case Op.Apply apply -> "apply " + apply.operation();
        };
    }

    FieldWrites withTerm(long otherTerm) {
        return createCopy(otherTerm, stepPosition);
    }

    /**
     * Returns a copy for a write that repeats the {@link OrderedWrite} at {@code ownPosition}, or none if that is 0.
     * The earlier writes of its own tree do not conflict with it.
     */
    FieldWrites omitStepsBefore(long ownPosition) {
        return createCopy(term, stepPosition.omitValuesBelow(ownPosition));
    }

    private FieldWrites createCopy(long otherTerm, Maximum otherStepPosition) {
        return new FieldWrites(
                otherTerm,
                kind,
                position,
                timeMillis,
                restoredPosition,
                otherStepPosition,
                restoredMillis,
                unpositionedMillis,
                scheduledMillis,
                orderedPosition,
                logPosition,
                replacedPosition);
    }

    FieldWrites merge(FieldWrites other) {
        return new FieldWrites(
                term,
                kind,
                Math.max(position, other.position),
                Math.max(timeMillis, other.timeMillis),
                restoredPosition.merge(other.restoredPosition),
                stepPosition.merge(other.stepPosition),
                restoredMillis.merge(other.restoredMillis),
                unpositionedMillis.merge(other.unpositionedMillis),
                scheduledMillis.merge(other.scheduledMillis),
                Math.max(orderedPosition, other.orderedPosition),
                logPosition.merge(other.logPosition),
                replacedPosition.merge(other.replacedPosition));
    }

    /** Returns whether one of the writes follows {@code origin}. In the same millisecond, only a live write does. */
    boolean isAfter(WriteOrigin origin) {
        long originalId = origin.originalId();
        long originMillis = origin.timeMillis();
        if (origin.position() > 0) {
            // Two writes of one tree share a position only if one has none of its own.
            long otherStepPosition = stepPosition.getValueExcluding(originalId);
            return Math.max(position, restoredPosition.getValueExcluding(origin.treeId())) > origin.position()
                    || otherStepPosition > origin.position()
                    || (otherStepPosition == origin.position() && !precedesReplacedWrite(origin))
                    || unpositionedMillis.getValueExcluding(originalId) > originMillis;
        }
        // Times cannot order the writes of one tree, but the run that origin replaces has done so.
        if (origin.firstReplacedPosition() > 0 && findLastRunPosition(origin) > 0) {
            return timeMillis >= originMillis || !precedesReplacedWrite(origin);
        }
        // Within one repair, a write that ran preceded each dropped request, however long that was overdue. So a
        // later time alone does not make it the later write.
        return timeMillis >= originMillis
                || restoredMillis.getValueExcluding(origin.epoch()) > originMillis
                || unpositionedMillis.getValueExcluding(originalId) > originMillis + SEND_JITTER_MILLIS
                || (restoredMillis.value() > originMillis
                        && scheduledMillis.getValueExcluding(originalId) > origin.scheduledMillis());
    }

    /** Returns whether the restored writes are known to have run before the one that {@code origin} replaces. */
    private boolean precedesReplacedWrite(WriteOrigin origin) {
        long runPosition = findLastRunPosition(origin);
        return runPosition > 0 && runPosition < origin.firstReplacedPosition();
    }

    /** A write with the epoch of {@code origin} counts at the one that it replaces: one repair undid both. */
    private long findLastRunPosition(WriteOrigin origin) {
        return Math.max(
                logPosition.getValueExcluding(origin.epoch()), replacedPosition.getValueExcluding(origin.originalId()));
    }
}
