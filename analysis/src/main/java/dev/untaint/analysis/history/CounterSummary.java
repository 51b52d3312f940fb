package dev.untaint.analysis.history;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.FieldEvent;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Value;

/**
 * What some records recorded about a field, if all their operations on it are small adds and at_leasts. It does not
 * depend on the members, and records may be added in any order. Not thread-safe.
 */
public final class CounterSummary {
    /** Bounds values, deltas and the sum of members' deltas, so that no clean value overflows. */
    static final long MAX_MAGNITUDE = 1L << 60;

    private static final int WAS_ABSENT = 1;
    private static final int HAS_REACHED = 2;
    private static final int HAS_MISSED = 4;

    /** False once a record has another operation on the field. The other components are then meaningless. */
    public boolean isCounter = true;

    /** The field was absent before one of the adds, which can only be the first. */
    public boolean wasAbsent;

    public long addCount;
    public long lastValue;
    public long lastWritePosition;
    public int lastShardId;

    long minPosition = Long.MAX_VALUE;

    private long firstOffset = Long.MAX_VALUE;
    private long lastOffset = -1;
    private long lastWriteOffset = -1;
    private long minValue = 2 * MAX_MAGNITUDE;
    private long maxValue = -2 * MAX_MAGNITUDE;
    private long maxReachedThreshold = Long.MIN_VALUE;
    private long minMissedThreshold = Long.MAX_VALUE;

    public static boolean isSmall(long value) {
        return -MAX_MAGNITUDE <= value && value <= MAX_MAGNITUDE;
    }

    /** Returns the summary that {@link #writeTo} wrote. */
    public static CounterSummary readFrom(ByteReader reader, long firstOffset, long lastOffset) {
        CounterSummary summary = new CounterSummary();
        summary.firstOffset = firstOffset;
        summary.lastOffset = lastOffset;
        summary.lastShardId = (int) reader.readUnsigned();
        summary.minPosition = reader.readUnsigned();
        int flags = reader.readByte();
        summary.wasAbsent = (flags & WAS_ABSENT) != 0;
        summary.maxReachedThreshold = (flags & HAS_REACHED) != 0 ? reader.readSigned() : Long.MIN_VALUE;
        summary.minMissedThreshold = (flags & HAS_MISSED) != 0 ? reader.readSigned() : Long.MAX_VALUE;
        summary.addCount = reader.readUnsigned();
        if (summary.addCount > 0) {
            summary.lastWriteOffset = lastOffset - reader.readUnsigned();
            summary.lastWritePosition = summary.minPosition + reader.readUnsigned();
            summary.lastValue = reader.readSigned();
            summary.minValue = summary.lastValue - reader.readUnsigned();
            summary.maxValue = summary.lastValue + reader.readUnsigned();
        }
        return summary;
    }

    /** Writes the summary of a counter, without its first and last offset. It is part of the stored format. */
    public void writeTo(ByteWriter writer) {
        writer.writeUnsigned(lastShardId);
        writer.writeUnsigned(minPosition);
        boolean hasReached = maxReachedThreshold != Long.MIN_VALUE;
        boolean hasMissed = minMissedThreshold != Long.MAX_VALUE;
        writer.writeByte((wasAbsent ? WAS_ABSENT : 0) | (hasReached ? HAS_REACHED : 0) | (hasMissed ? HAS_MISSED : 0));
        if (hasReached) {
            writer.writeSigned(maxReachedThreshold);
        }
        if (hasMissed) {
            writer.writeSigned(minMissedThreshold);
        }
        writer.writeUnsigned(addCount);
        if (addCount > 0) {
            writer.writeUnsigned(lastOffset - lastWriteOffset);
            writer.writeUnsigned(lastWritePosition - minPosition);
            writer.writeSigned(lastValue);
            writer.writeUnsigned(lastValue - minValue);
            writer.writeUnsigned(maxValue - lastValue);
        }
    }

    /** Adds an event of the field, which it reads with {@code view}. */
    public void addEvent(FieldEvent event, RecordView view) {
        isCounter &= event.opCount > 0;
        for (OpCursor op = view.wrapEvent(event).rewindOps(); isCounter && op.next(); ) {
            isCounter = op.repeatsField();
            addOp(op, event.offset, event.streamId, event.position);
        }
    }

    /** Adds an operation on the field. The other parameters locate its record. */
    public void addOp(OpCursor op, long offset, int shardId, long position) {
        recordAccess(offset, shardId, position);
        switch (op.getKind()) {
            case ADD -> addDelta(op.decodeBefore(), op.getNumber(), offset, position);
            case AT_LEAST -> addThreshold(op.getNumber(), op.getResult());
            default -> isCounter = false;
        }
    }

    /** Like the overload for a cursor. It ignores a get_all, which {@code KeyScans} finds. */
    public void addOp(Op op, long offset, int shardId, long position) {
        switch (op) {
            case Op.GetAll _ -> {
                return;
            }
            case Op.Add add -> addDelta(add.before(), add.delta(), offset, position);
            case Op.AtLeast atLeast -> addThreshold(atLeast.threshold(), atLeast.result());
            default -> isCounter = false;
        }
        recordAccess(offset, shardId, position);
    }

    public long getFirstOffset() {
        return firstOffset;
    }

    public long getLastOffset() {
        return lastOffset;
    }

    /** Adds the records of {@code other}, none of which this summary has. */
    public void addAll(CounterSummary other) {
        isCounter &= other.isCounter;
        wasAbsent |= other.wasAbsent;
        addCount += other.addCount;
        firstOffset = Math.min(firstOffset, other.firstOffset);
        minPosition = Math.min(minPosition, other.minPosition);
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

    /** Returns whether the result of an at_least could depend on the value. */
    public boolean hasThresholds() {
        return maxReachedThreshold != Long.MIN_VALUE || minMissedThreshold != Long.MAX_VALUE;
    }

    /** Returns whether every at_least keeps its result if values fall or rise by up to these small amounts. */
    public boolean keepsResults(long maxFall, long maxRise) {
        return minValue - maxFall >= maxReachedThreshold && maxValue + maxRise < minMissedThreshold;
    }

    private void recordAccess(long offset, int shardId, long position) {
        firstOffset = Math.min(firstOffset, offset);
        minPosition = Math.min(minPosition, position);
        if (offset > lastOffset) {
            lastOffset = offset;
            lastShardId = shardId;
        }
    }

    /** Makes {@link #keepsResults} require this result of an at_least too. */
    public void addThreshold(long threshold, boolean isReached) {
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
