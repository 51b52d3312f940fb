package dev.untaint.analysis.fold;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operations on one field within a range of offsets, and the result of their last fold. The events of one step are
 * adjacent and share their offset. Not thread-safe.
 */
public final class EventBlock {
    /** A get_all is a GET here, and a derived read is a GET with a payload. */
    public enum Kind {
        GET,
        AT_LEAST_TRUE,
        AT_LEAST_FALSE,
        ADD,
        PUT,
        APPLY,
        COMPENSATION;

        boolean isRead() {
            return this == GET || this == AT_LEAST_TRUE || this == AT_LEAST_FALSE;
        }
    }

    /** Receives an add or an operation, and returns whether to go on. */
    public interface UpdateVisitor {
        boolean visitUpdate(WritePosition position, FeedItem.OperationCall call);
    }

    public static final int NO_SHARD = -1;

    private static final Kind[] KINDS = Kind.values();
    private static final Codec<Value> VALUE_CODEC = Codecs.get(Value.class);
    private static final Codec<FeedItem.OperationCall> CALL_CODEC = Codecs.get(FeedItem.OperationCall.class);
    private static final Codec<Op.DerivedRead> DERIVED_READ_CODEC = Codecs.get(Op.DerivedRead.class);
    private static final int OFFSET = 0;
    private static final int REQUEST_ID = 1;
    /** A threshold, a delta, the integer of a put, or the position of a payload. */
    private static final int OPERAND = 2;
    /** The removal epoch, shifted left, {@link #HAS_PAYLOAD}, {@link #HAS_LEGACY_JSON} and the kind. */
    private static final int HEADER = 3;

    private static final int STRIDE = 4;
    private static final int HAS_PAYLOAD = 0x80;
    private static final int HAS_LEGACY_JSON = 0x40;
    private static final int MIN_EAGER_SUMMARY_EVENTS = 128;
    private static final int MAX_PAYLOAD_BYTES = 1 << 20;
    private static final int OVERHEAD_BYTES = 128;
    private static final int PAYLOAD_OVERHEAD_BYTES = 64;
    private static final int SCHEMA_ENTRY_BYTES = 24;

    public final long fromOffset;
    public long toOffset;
    public int lastShardId = NO_SHARD;
    /** The position of the last write or compensation, or 0. */
    public long lastWritePosition;

    /** The state at fromOffset in the last fold. */
    public @Nullable FoldState entry;
    /** The state at toOffset, or null if the events have changed since the last complete fold. */
    public @Nullable FoldState exit;

    private @Nullable BlockSummary summary;
    private long[] events;
    /**
     * For each write but an add or a put of an integer: the value after it, then an operation's call or a
     * compensation's epoch. They are encoded, because the collector would copy millions of small objects.
     */
    private @Nullable ByteWriter payloads;

    private @Nullable Value firstBefore;
    private int evaluatedBytes;
    private int size;
    private boolean evicted;

    public EventBlock(long fromOffset, int capacity) {
        this.fromOffset = fromOffset;
        this.toOffset = fromOffset;
        this.events = new long[capacity * STRIDE];
    }

    /** Returns an evicted block for a range without writes, in which the field has the untainted {@code state}. */
    public static EventBlock createSkipped(long fromOffset, long toOffset, FoldState state) {
        EventBlock block = new EventBlock(fromOffset, 0);
        block.toOffset = toOffset;
        block.entry = state;
        block.exit = state;
        block.evicted = true;
        return block;
    }

    public int size() {
        return size;
    }

    public long getOffset(int index) {
        return events[index * STRIDE + OFFSET];
    }

    public long getRequestId(int index) {
        return events[index * STRIDE + REQUEST_ID];
    }

    long getOperand(int index) {
        return events[index * STRIDE + OPERAND];
    }

    public Kind getKind(int index) {
        return KINDS[(int) events[index * STRIDE + HEADER] & (HAS_LEGACY_JSON - 1)];
    }

    public int getRemovalEpoch(int index) {
        return (int) (events[index * STRIDE + HEADER] >>> Byte.SIZE);
    }

    boolean isIntegerPut(int index) {
        return (events[index * STRIDE + HEADER] & 0xFF) == Kind.PUT.ordinal();
    }

    /** Returns null if the event at {@code index} is no derived read. */
    public Op.@Nullable DerivedRead findDerivedRead(int index) {
        return isDerivedRead(index) ? DERIVED_READ_CODEC.read(readAfterValue(index)) : null;
    }

    private boolean isDerivedRead(int index) {
        return getKind(index) == Kind.GET && (events[index * STRIDE + HEADER] & HAS_PAYLOAD) != 0;
    }

    /** The value in the payload of a derived read is its number of updates. */
    private boolean isEmptyDerivedRead(int index) {
        return isDerivedRead(index) && !getValue(index).isAtLeast(1);
    }

    private boolean endsWithDerivedRead(long stepOffset) {
        return size > 0 && getOffset(size - 1) == stepOffset && isDerivedRead(size - 1);
    }

    /** Returns whether a surviving event from {@code start} to before {@code end} is an operation on legacy JSON. */
    public boolean hasLegacyOperation(int start, int end) {
        for (int index = start; index < end; index++) {
            if ((events[index * STRIDE + HEADER] & HAS_LEGACY_JSON) != 0
                    && getRemovalEpoch(index) == FoldState.SURVIVES) {
                return true;
            }
        }
        return false;
    }

    private void setLegacyJson(boolean hasLegacyJson) {
        events[(size - 1) * STRIDE + HEADER] |= hasLegacyJson ? HAS_LEGACY_JSON : 0;
    }

    private boolean isUpdate(int index) {
        return getKind(index) == Kind.APPLY || getKind(index) == Kind.ADD;
    }

    /** Visits the surviving adds and operations from {@code from} on. Returns false if {@code visitor} stopped it. */
    public boolean visitSurvivingUpdates(WritePosition from, UpdateVisitor visitor) {
        int ordinal = 0;
        for (int index = findIndex(from.offset()); index < size; index++) {
            long offset = getOffset(index);
            ordinal = index > 0 && offset == getOffset(index - 1) ? ordinal : 0;
            if (isUpdate(index) && getRemovalEpoch(index) == FoldState.SURVIVES) {
                WritePosition position = new WritePosition(offset, ordinal++);
                if ((offset > from.offset() || position.ordinal() >= from.ordinal())
                        && !visitor.visitUpdate(position, getOperationCall(index))) {
                    return false;
                }
            }
        }
        return true;
    }

    private FeedItem.OperationCall getOperationCall(int index) {
        return getKind(index) == Kind.ADD
                ? FeedItem.OperationCall.createAdd(getOperand(index))
                : CALL_CODEC.read(readAfterValue(index));
    }

    /** Returns the index after the last event of the step that has the event at {@code index}. */
    public int findStepEnd(int index) {
        int end = index + 1;
        while (end < size && getOffset(end) == getOffset(index)) {
            end++;
        }
        return end;
    }

    /** Returns the index of the first event at or after {@code offset}, or the size. */
    public int findIndex(long offset) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getOffset(middle) < offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    public BlockSummary getSummary() {
        if (summary == null) {
            summary = new BlockSummary(this);
        }
        return summary;
    }

    public long getAllocatedBytes() {
        // The block keeps the value before its first write, and the states at its ends have about two more.
        return OVERHEAD_BYTES
                + evaluatedBytes
                + (long) events.length * Long.BYTES
                + (payloads == null ? 0 : payloads.getArray().length)
                + (firstBefore == null ? 0 : 3L * getValueBytes(firstBefore));
    }

    /** Counts the evaluated value that only the exit has. Returns the change of {@link #getAllocatedBytes}. */
    public int updateEvaluatedBytes() {
        int previousBytes = evaluatedBytes;
        evaluatedBytes = exit == null || entry == null ? 0 : exit.getAddedEvaluatedBytes(entry);
        return evaluatedBytes - previousBytes;
    }

    /** Returns whether the payloads are so large that the block should take no further record. */
    public boolean isOversized() {
        return payloads != null && payloads.size() >= MAX_PAYLOAD_BYTES;
    }

    /** An evicted block cannot be folded or changed. It must be loaded again instead. */
    public boolean isEvicted() {
        return evicted;
    }

    /** Returns a copy of a folded block with its result and summary, and only the events of a symbolic value. */
    public EventBlock createEvictedCopy() {
        EventBlock copy = new EventBlock(fromOffset, 0);
        copy.toOffset = toOffset;
        copy.lastShardId = lastShardId;
        copy.lastWritePosition = lastWritePosition;
        copy.entry = entry;
        copy.exit = exit;
        copy.summary = getSummary();
        copy.firstBefore = firstBefore;
        copy.evicted = true;
        for (int index = 0; index < size; index++) {
            if (getRemovalEpoch(index) != FoldState.SURVIVES) {
                continue;
            }
            if (getKind(index) == Kind.ADD && Objects.requireNonNull(exit).isSymbolic()) {
                copy.addEvent(getOffset(index), getRequestId(index), Kind.ADD, getOperand(index));
            } else if (getKind(index) == Kind.APPLY) {
                ByteWriter payload =
                        copy.addPayloadEvent(getOffset(index), getRequestId(index), Kind.APPLY, Value.ABSENT);
                CALL_CODEC.write(payload, getOperationCall(index));
                copy.setLegacyJson(hasLegacyOperation(index, index + 1));
            }
        }
        return copy;
    }

    public void invalidate() {
        exit = null;
        summary = null;
    }

    /** Takes the result of a fold. A large block is summarized now, or the first late member would pay for all. */
    public void setFolded(FoldState state) {
        exit = state;
        summary = size >= MIN_EAGER_SUMMARY_EVENTS ? new BlockSummary(this) : null;
    }

    /** Marks the step whose first event is at {@code start} as a member's. */
    public void removeStep(int start) {
        for (int index = findStepEnd(start) - 1; index >= start; index--) {
            int kindBits = (int) events[index * STRIDE + HEADER] & 0xFF;
            setHeader(index, kindBits, FoldState.CURRENT_EPOCH);
        }
        invalidate();
    }

    /** Finds the removal epochs of the events from {@code start}, which were just added as surviving. */
    public void setRemovalEpochs(int start, boolean keepsRemovedReads, RemovalLookup removals) {
        int end = size;
        size = start;
        for (int index = start; index < end; index++) {
            int removalEpoch = getKind(index) == Kind.COMPENSATION
                    ? FoldState.SURVIVES
                    : removals.findRemovalEpoch(getRequestId(index), getOffset(index));
            if (removalEpoch == FoldState.SURVIVES
                    || keepsRemovedReads
                    || !getKind(index).isRead()) {
                System.arraycopy(events, index * STRIDE, events, size * STRIDE, STRIDE);
                setHeader(size++, (int) events[index * STRIDE + HEADER] & 0xFF, removalEpoch);
            }
        }
    }

    /** Like the overload for a decoded operation, but decodes only what has a value that the block needs. */
    public void addOp(long offset, RecordHeader record, OpCursor op) {
        boolean isAdd = op.getKind() == OpCursor.Kind.ADD;
        if (isAdd ? firstBefore != null : op.getKind() == OpCursor.Kind.GET && !op.isDerivedRead()) {
            recordAccess(record, isAdd);
            addEvent(offset, record.requestId(), isAdd ? Kind.ADD : Kind.GET, isAdd ? op.getNumber() : 0);
        } else {
            addOp(offset, record, op.decode());
        }
    }

    /** Adds an operation of a surviving step, or a change of a compensation record. */
    public void addOp(long offset, RecordHeader record, Op op) {
        if (op instanceof Op.FieldOp) {
            recordAccess(record, op instanceof Op.Write);
        }
        if (firstBefore == null && op instanceof Op.Write write) {
            firstBefore = write.before();
        }
        long requestId = record.requestId();
        switch (op) {
            case Op.GetAll _ when endsWithDerivedRead(offset) -> {}
            case Op.Get _, Op.GetAll _ -> addEvent(offset, requestId, Kind.GET, 0);
            case Op.DerivedRead read ->
                DERIVED_READ_CODEC.write(
                        addPayloadEvent(
                                offset,
                                requestId,
                                Kind.GET,
                                new Value.Int(read.updates().size())),
                        read);
            case Op.AtLeast atLeast -> {
                Kind kind = atLeast.result() ? Kind.AT_LEAST_TRUE : Kind.AT_LEAST_FALSE;
                addEvent(offset, requestId, kind, atLeast.threshold());
            }
            case Op.Add add -> addEvent(offset, requestId, Kind.ADD, add.delta());
            case Op.Put put -> addPut(offset, record, put.after());
            case Op.Apply apply -> {
                CALL_CODEC.write(
                        addPayloadEvent(offset, requestId, Kind.APPLY, apply.after()),
                        FeedItem.OperationCall.createRepetition(apply));
                setLegacyJson(apply.hasLegacyJson());
            }
            case Op.Send _, Op.Emit _ -> throw new IllegalArgumentException("op " + op + " has no field");
        }
    }

    private void addPut(long offset, RecordHeader record, Value after) {
        if (record.compensated()) {
            addPayloadEvent(offset, Ids.NONE, Kind.COMPENSATION, after).writeUnsigned(record.epoch());
        } else if (after instanceof Value.Int(long number)) {
            addEvent(offset, record.requestId(), Kind.PUT, number);
        } else {
            addPayloadEvent(offset, record.requestId(), Kind.PUT, after);
        }
    }

    private void recordAccess(RecordHeader record, boolean isWrite) {
        lastShardId = record.shardId();
        lastWritePosition = isWrite ? record.position() : lastWritePosition;
    }

    /**
     * Returns whether the step from {@code start} to {@code end} observes a difference if it survives. An add to a
     * value that needs an evaluation is assumed to apply.
     */
    public boolean observesDifference(int start, int end, FoldState before) {
        return findDifference(start, end, before, _ -> {}, true);
    }

    /**
     * {@code evaluator} gets each observed state that needs an evaluation. One that it leaves so counts as different.
     */
    public boolean observesDifference(int start, int end, FoldState before, Consumer<FoldState> evaluator) {
        return findDifference(start, end, before, evaluator, false);
    }

    private boolean findDifference(
            int start, int end, FoldState before, Consumer<FoldState> evaluator, boolean assumesAddsApply) {
        FoldState state = end - start == 1 ? before : before.copy();
        int ordinal = 0;
        for (int index = start; index < end; index++) {
            if (isEmptyDerivedRead(index)) {
                continue;
            }
            if (state.needsEvaluation() && (getKind(index).isRead() || getKind(index) == Kind.ADD)) {
                evaluator.accept(state);
            }
            boolean differs = switch (getKind(index)) {
                case GET -> state.changesGet();
                case AT_LEAST_TRUE, AT_LEAST_FALSE -> state.changesAtLeast(getOperand(index));
                case ADD -> !(assumesAddsApply && state.needsEvaluation()) && state.changesAdd(getOperand(index));
                case PUT, APPLY, COMPENSATION -> false;
            };
            if (differs) {
                return true;
            }
            if (index + 1 < end) {
                applyEvent(index, ordinal, FoldState.SURVIVES, state);
                ordinal += isUpdate(index) ? 1 : 0;
            }
        }
        return false;
    }

    public void applyStep(int start, int end, FoldState state) {
        int ordinal = 0;
        for (int index = start; index < end; index++) {
            applyEvent(index, ordinal, getRemovalEpoch(index), state);
            ordinal += isUpdate(index) ? 1 : 0;
        }
    }

    private void applyEvent(int index, int ordinal, int removalEpoch, FoldState state) {
        Kind kind = getKind(index);
        if (kind.isRead()) {
            return;
        }
        if (!state.isInitialized()) {
            state.initialize(Objects.requireNonNull(firstBefore));
        }
        if (removalEpoch == FoldState.SURVIVES) {
            switch (kind) {
                case ADD -> {
                    state.add(getOperand(index));
                    if (state.isSymbolic()) {
                        state.appendWrites(new WritePosition(getOffset(index), ordinal), 1);
                    }
                }
                case APPLY -> state.applyOperation(new WritePosition(getOffset(index), ordinal), getValue(index));
                case COMPENSATION ->
                    state.compensate((int) readAfterValue(index).readUnsigned(), getValue(index));
                default -> state.put(getValue(index));
            }
        } else if (kind == Kind.APPLY) {
            state.skipOperation(getOffset(index), getRequestId(index), removalEpoch, getValue(index));
        } else if (kind == Kind.ADD) {
            state.skipAdd(getRequestId(index), removalEpoch, getOperand(index));
        } else {
            state.skipPut(getRequestId(index), removalEpoch, getValue(index));
        }
    }

    /** Returns the value after a write other than an add. */
    private Value getValue(int index) {
        return isIntegerPut(index) ? new Value.Int(getOperand(index)) : VALUE_CODEC.read(readPayload(index));
    }

    private ByteReader readPayload(int index) {
        ByteWriter writer = Objects.requireNonNull(payloads);
        int position = (int) getOperand(index);
        return new ByteReader(writer.getArray(), position, writer.size() - position);
    }

    private ByteReader readAfterValue(int index) {
        ByteReader reader = readPayload(index);
        VALUE_CODEC.read(reader);
        return reader;
    }

    /** Returns the writer for the rest of the payload. */
    private ByteWriter addPayloadEvent(long offset, long requestId, Kind kind, Value after) {
        if (payloads == null) {
            payloads = new ByteWriter(PAYLOAD_OVERHEAD_BYTES);
        }
        addEvent(offset, requestId, kind, payloads.size());
        events[(size - 1) * STRIDE + HEADER] |= HAS_PAYLOAD;
        VALUE_CODEC.write(payloads, after);
        return payloads;
    }

    private void addEvent(long offset, long requestId, Kind kind, long operand) {
        if (size * STRIDE == events.length) {
            events = Arrays.copyOf(events, (size + size / 2 + 2) * STRIDE);
        }
        events[size * STRIDE + OFFSET] = offset;
        events[size * STRIDE + REQUEST_ID] = requestId;
        events[size * STRIDE + OPERAND] = operand;
        setHeader(size++, kind.ordinal(), FoldState.SURVIVES);
    }

    private void setHeader(int index, int kindBits, int removalEpoch) {
        events[index * STRIDE + HEADER] = (long) removalEpoch << Byte.SIZE | kindBits;
    }

    public static int getCallBytes(FeedItem.OperationCall call) {
        return getValueBytes(call.argument())
                + SCHEMA_ENTRY_BYTES * call.schema().size();
    }

    public static int getValueBytes(Value value) {
        return PAYLOAD_OVERHEAD_BYTES + (value instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0);
    }
}
