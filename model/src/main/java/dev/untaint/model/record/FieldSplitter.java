package dev.untaint.model.record;

import dev.untaint.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/** Splits a step or a compensation record into one {@link FieldEvent} for each term. Not thread-safe. */
public final class FieldSplitter {
    /** Larger values are not copied into timelines, because every merge would rewrite them. */
    private static final int MAX_EVENT_BYTES = 512;

    private static final int MAX_EVENT_OPS = 32;
    private static final int INITIAL_CAPACITY = 16;

    private static final int HEADER = 0;
    private static final int FIELD_OFFSET = 1;
    private static final int FIELD_LENGTH = 2;
    private static final int OPERANDS_OFFSET = 3;
    private static final int OPERANDS_LENGTH = 4;
    private static final int PRECEDING_SCAN_COUNT = 5;
    private static final int STRIDE = 6;

    private final ByteWriter encodedOps = new ByteWriter();
    private final ByteSlice field = new ByteSlice();
    private final ByteSlice previousField = new ByteSlice();
    private final IntComparator comparator = this::compareOps;

    private int[] ops = new int[INITIAL_CAPACITY * STRIDE];
    private long[] terms = new long[INITIAL_CAPACITY];
    /** The indexes of the operations, sorted by term. */
    private int[] order = new int[INITIAL_CAPACITY];

    private byte[] bytes = new byte[0];
    private int count;
    private int scanCount;
    private int nextIndex;

    /** Sets the key, request id, epoch and type of {@code event} to those of {@code record}, and moves its cursor. */
    public void reset(RecordView record, ToLongFunction<ByteSlice> fieldTerms, long scanTerm, FieldEvent event) {
        bytes = record.getKey().getArray();
        count = 0;
        scanCount = 0;
        nextIndex = 0;
        event.key.wrap(record.getKey());
        event.requestId = record.getRequestId();
        event.epoch = record.getEpoch();
        event.compensated = record.isCompensated();
        for (OpCursor op = record.rewindOps(); op.next(); ) {
            OpCursor.Kind kind = op.getKind();
            if (kind.hasField()) {
                addOp(op, fieldTerms.applyAsLong(op.getField()), op.getField().getLength());
            } else if (kind == OpCursor.Kind.GET_ALL && scanCount++ == 0) {
                addOp(op, scanTerm, 0);
            }
        }
        IntArrays.quickSort(order, 0, count, comparator);
    }

    public boolean hasNext() {
        return nextIndex < count;
    }

    /** Sets the field and the operations of {@code event} to those of the next term, and returns that term. */
    public long readNext(FieldEvent event) {
        int start = nextIndex;
        long term = terms[order[start]];
        long operandBytes = 0;
        event.writesField = false;
        for (; nextIndex < count && terms[order[nextIndex]] == term; nextIndex++) {
            int base = order[nextIndex] * STRIDE;
            operandBytes += ops[base + OPERANDS_LENGTH];
            event.writesField |= !OpCursor.getKind(ops[base + HEADER]).isRead();
        }
        int first = order[start] * STRIDE;
        event.field.wrap(bytes, ops[first + FIELD_OFFSET], ops[first + FIELD_LENGTH]);
        encodedOps.clear();
        if (OpCursor.getKind(ops[first + HEADER]) == OpCursor.Kind.GET_ALL) {
            event.opCount = encodeScan(1);
        } else if (operandBytes > MAX_EVENT_BYTES || 2 * (nextIndex - start) >= MAX_EVENT_OPS) {
            event.opCount = 0;
        } else {
            previousField.wrap(event.field);
            event.opCount = encodeOps(start);
        }
        event.ops.wrap(encodedOps.getArray(), 0, encodedOps.size());
        return term;
    }

    /** Returns the number of operations that it has encoded. */
    private int encodeOps(int start) {
        int opCount = 0;
        int seenScanCount = 0;
        for (int index = start; index < nextIndex; index++) {
            int base = order[index] * STRIDE;
            opCount += 1 + encodeScan(ops[base + PRECEDING_SCAN_COUNT] - seenScanCount);
            seenScanCount = ops[base + PRECEDING_SCAN_COUNT];
            field.wrap(bytes, ops[base + FIELD_OFFSET], ops[base + FIELD_LENGTH]);
            if (index == start || field.contentEquals(previousField)) {
                encodedOps.writeByte(ops[base + HEADER] | OpCursor.SAME_FIELD);
            } else {
                encodedOps.writeByte(ops[base + HEADER] & ~OpCursor.SAME_FIELD);
                field.writeTo(encodedOps);
                previousField.wrap(field);
            }
            encodedOps.writeRaw(bytes, ops[base + OPERANDS_OFFSET], ops[base + OPERANDS_LENGTH]);
        }
        return opCount + encodeScan(scanCount - seenScanCount);
    }

    /** Encodes one get_all for {@code consecutiveCount} of them, and returns 1, or 0 if there are none. */
    private int encodeScan(int consecutiveCount) {
        if (consecutiveCount == 0) {
            return 0;
        }
        encodedOps.writeByte(OpCursor.Kind.GET_ALL.ordinal());
        return 1;
    }

    private void addOp(OpCursor op, long term, int fieldLength) {
        if (count == terms.length) {
            terms = Arrays.copyOf(terms, 2 * count);
            order = Arrays.copyOf(order, 2 * count);
            ops = Arrays.copyOf(ops, 2 * count * STRIDE);
        }
        int base = count * STRIDE;
        ops[base + HEADER] = op.getHeader();
        ops[base + FIELD_OFFSET] = fieldLength == 0 ? 0 : op.getField().getOffset();
        ops[base + FIELD_LENGTH] = fieldLength;
        ops[base + OPERANDS_OFFSET] = op.getOperandsOffset();
        ops[base + OPERANDS_LENGTH] = op.getOperandsLength();
        ops[base + PRECEDING_SCAN_COUNT] = scanCount;
        terms[count] = term;
        order[count] = count;
        count++;
    }

    private int compareOps(int left, int right) {
        return terms[left] == terms[right] ? left - right : Long.compare(terms[left], terms[right]);
    }
}
