package dev.untaint.core.trace;

import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.OpCursor;
import dev.untaint.core.record.RecordView;

/**
 * The writes of members' steps that one task read for one partition, so that the partition does not read them again.
 * One thread fills it, and later one drains it.
 *
 * <pre>
 * step:  | offset | service hash (8) | key term (8) | key | write ... | END |
 * write: | ADD or OTHER | field term (8) | field | delta, for ADD |
 * </pre>
 */
final class MemberWrites {
    private static final int END = 0;
    private static final int ADD = 1;
    private static final int OTHER = 2;

    /** A buffer that has grown beyond this is not reused. */
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    interface Visitor {
        /** Returns the {@code keyRow} of the step's writes. */
        int visitKey(long serviceHash, long keyTerm, byte[] key);

        /** {@code delta} is {@link #NO_DELTA} unless a {@link Counter} can take the write. */
        void visitWrite(long offset, int keyRow, long fieldTerm, byte[] field, long delta);
    }

    static final long NO_DELTA = Long.MIN_VALUE;

    private ByteWriter writer = new ByteWriter();
    private int stepCount;

    int getStepCount() {
        return stepCount;
    }

    /** Moves the cursor of {@code step}. */
    void addStep(long offset, long serviceHash, long keyTerm, RecordView step) {
        stepCount++;
        writer.writeFixedLong(offset);
        writer.writeFixedLong(serviceHash);
        writer.writeFixedLong(keyTerm);
        step.getKey().writeTo(writer);
        // A counter would parse a large record once for each of its fields.
        boolean allowsCounters = step.getOpCount() < LargeRecordCache.MIN_OP_COUNT;
        for (OpCursor op = step.rewindOps(); op.next(); ) {
            if (op.getKind().hasField() && !op.getKind().isRead()) {
                boolean isAdd =
                        allowsCounters && op.getKind() == OpCursor.Kind.ADD && CounterSummary.isSmall(op.getNumber());
                writer.writeByte(isAdd ? ADD : OTHER);
                writer.writeFixedLong(Terms.ofField(keyTerm, op.getField()));
                op.getField().writeTo(writer);
                if (isAdd) {
                    writer.writeSigned(op.getNumber());
                }
            }
        }
        writer.writeByte(END);
    }

    void drain(Visitor visitor) {
        ByteReader reader = new ByteReader(writer.getArray(), 0, writer.size());
        for (; stepCount > 0; stepCount--) {
            long offset = reader.readFixedLong();
            int keyRow = visitor.visitKey(reader.readFixedLong(), reader.readFixedLong(), reader.readBytes());
            for (int tag = reader.readByte(); tag != END; tag = reader.readByte()) {
                visitor.visitWrite(
                        offset,
                        keyRow,
                        reader.readFixedLong(),
                        reader.readBytes(),
                        tag == ADD ? reader.readSigned() : NO_DELTA);
            }
        }
        writer = writer.size() > MAX_RETAINED_BYTES ? new ByteWriter() : writer;
        writer.clear();
    }
}
