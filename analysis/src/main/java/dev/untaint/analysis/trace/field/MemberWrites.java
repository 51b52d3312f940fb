package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.trace.closure.PinnedFields;
import dev.untaint.analysis.trace.read.LargeRecordCache;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The writes of members' steps that one task read for one partition, so that the partition does not read them again.
 * One thread fills it, and later one drains it. The terms of the keys and fields are in lists of their own.
 *
 * <pre>
 * step:  | offset | service hash (8) | key | write ... | END |
 * write: | ADD or OTHER | field | delta, for ADD |
 * </pre>
 */
public final class MemberWrites {
    private static final int END = 0;
    private static final int ADD = 1;
    private static final int OTHER = 2;

    /** A buffer that has grown beyond this is not reused. */
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    public interface Visitor {
        /** Returns the {@code keyRow} of the step's writes. */
        int visitKey(long serviceHash, long keyTerm, byte[] key);

        /** {@code delta} is {@link #NO_DELTA} unless a {@code Counter} can take the write. */
        void visitWrite(long offset, int keyRow, long fieldTerm, byte[] field, long delta);
    }

    public static final long NO_DELTA = Long.MIN_VALUE;

    private ByteWriter writer = new ByteWriter();
    private LongArrayList keyTerms = new LongArrayList();
    private LongArrayList fieldTerms = new LongArrayList();

    public int getStepCount() {
        return keyTerms.size();
    }

    /** Leaves out the writes to {@code pinnedFields}; {@code step} must have another one. Moves its cursor. */
    public void addStep(long offset, long serviceHash, long keyTerm, RecordView step, PinnedFields pinnedFields) {
        writer.writeFixedLong(offset);
        writer.writeFixedLong(serviceHash);
        keyTerms.add(keyTerm);
        step.getKey().writeTo(writer);
        // A counter would parse a large record once for each of its fields.
        boolean allowsCounters = step.getOpCount() < LargeRecordCache.MIN_OP_COUNT;
        for (OpCursor op = step.rewindOps(); op.next(); ) {
            if (pinnedFields.isRemovableWrite(serviceHash, op)) {
                boolean isAdd =
                        allowsCounters && op.getKind() == OpCursor.Kind.ADD && CounterSummary.isSmall(op.getNumber());
                writer.writeByte(isAdd ? ADD : OTHER);
                fieldTerms.add(Terms.ofField(keyTerm, op.getField()));
                op.getField().writeTo(writer);
                if (isAdd) {
                    writer.writeSigned(op.getNumber());
                }
            }
        }
        writer.writeByte(END);
    }

    void prefetchRows(FieldTable table) {
        table.prefetch(keyTerms, fieldTerms);
    }

    public void drain(Visitor visitor) {
        ByteReader reader = new ByteReader(writer.getArray(), 0, writer.size());
        int fieldIndex = 0;
        for (int step = 0; step < keyTerms.size(); step++) {
            long offset = reader.readFixedLong();
            int keyRow = visitor.visitKey(reader.readFixedLong(), keyTerms.getLong(step), reader.readBytes());
            for (int tag = reader.readByte(); tag != END; tag = reader.readByte()) {
                visitor.visitWrite(
                        offset,
                        keyRow,
                        fieldTerms.getLong(fieldIndex++),
                        reader.readBytes(),
                        tag == ADD ? reader.readSigned() : NO_DELTA);
            }
        }
        if (writer.size() + (long) fieldTerms.size() * Long.BYTES > MAX_RETAINED_BYTES) {
            writer = new ByteWriter();
            keyTerms = new LongArrayList();
            fieldTerms = new LongArrayList();
        }
        writer.clear();
        keyTerms.clear();
        fieldTerms.clear();
    }
}
