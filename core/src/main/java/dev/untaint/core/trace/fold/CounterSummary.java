package dev.untaint.core.trace.fold;

import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.OpCursor;
import dev.untaint.core.record.Value;

/**
 * What some records recorded about a field, if all their operations on it are small adds and at_leasts. It does not
 * depend on the members, and records may be added in any order. Not thread-safe.
 */
public final class CounterSummary {
    /** Bounds values, deltas and the sum of members' deltas, so that no clean value overflows. */
    static final long MAX_MAGNITUDE = 1L << 60;

    /** False once a record has another operation on the field. The other components are then meaningless. */
    public boolean isCounter = true;

    /** The field was absent before one of the adds, which can only be the first. */
    boolean wasAbsent;

    long addCount;
    long lastValue;
    public long lastWritePosition;
    public int lastShardId;

    private long lastOffset = -1;
    private long lastWriteOffset = -1;
    private long minValue = 2 * MAX_MAGNITUDE;
    private long maxValue = -2 * MAX_MAGNITUDE;
    private long maxReachedThreshold = Long.MIN_VALUE;
    private long minMissedThreshold = Long.MAX_VALUE;

    public static boolean isSmall(long value) {
        return -MAX_MAGNITUDE <= value && value <= MAX_MAGNITUDE;
    }

    /** Adds an operation on the field. {@code reader} has just returned its record, which is at {@code offset}. */
    public void addOp(OpCursor op, HistoryReader reader, long offset) {
        recordAccess(offset, reader.getShardId());
        switch (op.getKind()) {
            case ADD -> addDelta(op.decodeBefore(), op.getNumber(), offset, reader.getPosition());
            case AT_LEAST -> addThreshold(op.getNumber(), op.getResult());
            default -> isCounter = false;
        }
    }

    /** Like the overload for a cursor. It ignores a get_all, which {@code KeyScans} finds. */
    public void addOp(Op op, RecordHeader record, long offset) {
        switch (op) {
            case Op.GetAll _ -> {
                return;
            }
            case Op.Add add -> addDelta(add.before(), add.delta(), offset, record.position());
            case Op.AtLeast atLeast -> addThreshold(atLeast.threshold(), atLeast.result());
            default -> isCounter = false;
        }
        recordAccess(offset, record.shardId());
    }

    /** Adds the records of {@code other}, none of which this summary has. */
    public void addAll(CounterSummary other) {
        isCounter &= other.isCounter;
        wasAbsent |= other.wasAbsent;
        addCount += other.addCount;
        minValue = Math.min(minValue, other.minValue);
        maxValue = Math.max(maxValue, other.maxValue);
        maxReachedThreshold = Math.max(maxReachedThreshold, other.maxReachedThreshold);
        minMissedThreshold = Math.min(minMissedThreshold, other.minMissedThreshold);
        if (other.lastOffset > lastOffset) {
            lastOffset = other.lastOffset;
            lastShardId = other.lastShardId;
        }
        if (other.lastWriteOffset > lastWriteOffset) {
            lastWriteOffset = other.lastWriteOffset;
            lastWritePosition = other.lastWritePosition;
            lastValue = other.lastValue;
        }
    }

    /** Returns whether every at_least keeps its result if values fall or rise by up to these small amounts. */
    boolean keepsResults(long maxFall, long maxRise) {
        return minValue - maxFall >= maxReachedThreshold && maxValue + maxRise < minMissedThreshold;
    }

    private void recordAccess(long offset, int shardId) {
        if (offset > lastOffset) {
            lastOffset = offset;
            lastShardId = shardId;
        }
    }

    private void addThreshold(long threshold, boolean isReached) {
        if (isReached) {
            maxReachedThreshold = Math.max(maxReachedThreshold, threshold);
        } else {
            minMissedThreshold = Math.min(minMissedThreshold, threshold);
        }
    }

    private void addDelta(Value before, long delta, long offset, long position) {
        long value = before instanceof Value.Int(long number) ? number : 0;
        isCounter &= isSmall(value) && isSmall(delta);
        wasAbsent |= before instanceof Value.Absent;
        addCount++;
        minValue = Math.min(minValue, Math.min(value, value + delta));
        maxValue = Math.max(maxValue, Math.max(value, value + delta));
        if (offset >= lastWriteOffset) {
            lastWriteOffset = offset;
            lastWritePosition = position;
            lastValue = value + delta;
        }
    }
}
