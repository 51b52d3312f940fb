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
 * write: | ADD, CREATION or OTHER | field | delta, for ADD | shard id, position and value length, for CREATION |
 * </pre>
 */
public final class MemberWrites {
    private static final int END = 0;
    private static final int ADD = 1;
    private static final int OTHER = 2;
    private static final int CREATION = 3;

    /** A buffer that has grown beyond this is not reused. */
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    /** Where a step has created a field, and the length of the value if that is a byte string. */
    public record Creation(int shardId, long position, int valueBytes) {}

    public interface Visitor {
        /** Returns the {@code keyRow} of the step's writes. */
        int visitKey(long serviceHash, long keyTerm, byte[] key);

        /** {@code delta} is {@link #NO_DELTA} unless a {@code Counter} can take the write. */
        void visitWrite(long offset, int keyRow, long fieldTerm, byte[] field, long delta);

        /** Gets a {@linkplain OpCursor#isCreation creation} whose position is known. */
        default void visitCreation(long offset, int keyRow, long fieldTerm, byte[] field, Creation creation) {
            visitWrite(offset, keyRow, fieldTerm, field, NO_DELTA);
        }
    }

    public static final long NO_DELTA = Long.MIN_VALUE;

    private ByteWriter writer = new ByteWriter();
    private LongArrayList keyTerms = new LongArrayList();
    private LongArrayList fieldTerms = new LongArrayList();

    public int getStepCount() {
        return keyTerms.size();
    }

    /** Adds a step whose position is not known. */
    public void addStep(long offset, long serviceHash, long keyTerm, RecordView step, PinnedFields pinnedFields) {
        addStep(offset, 0, 0, serviceHash, keyTerm, step, pinnedFields);
    }

    /**
     * Leaves out the writes to {@code pinnedFields}; {@code step} must have another one. Moves its cursor.
     *
     * @param position 0 if it is not known
     */
    public void addStep(
            long offset,
            int shardId,
            long position,
            long serviceHash,
            long keyTerm,
            RecordView step,
            PinnedFields pinnedFields) {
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
                boolean isCreation = position != 0 && op.isCreation();
                writer.writeByte(isAdd ? ADD : isCreation ? CREATION : OTHER);
                fieldTerms.add(Terms.ofField(keyTerm, op.getField()));
                op.getField().writeTo(writer);
                if (isAdd) {
                    writer.writeSigned(op.getNumber());
                } else if (isCreation) {
                    writer.writeUnsigned(shardId);
                    writer.writeUnsigned(position);
                    writer.writeUnsigned(op.getAfterLength());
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
                long fieldTerm = fieldTerms.getLong(fieldIndex++);
                byte[] field = reader.readBytes();
                if (tag == CREATION) {
                    var creation = new Creation(
                            (int) reader.readUnsigned(), reader.readUnsigned(), (int) reader.readUnsigned());
                    visitor.visitCreation(offset, keyRow, fieldTerm, field, creation);
                } else {
                    visitor.visitWrite(offset, keyRow, fieldTerm, field, tag == ADD ? reader.readSigned() : NO_DELTA);
                }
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
