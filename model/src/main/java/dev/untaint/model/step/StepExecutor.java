package dev.untaint.model.step;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Defines what the ops of one step do. It only reads the key: the writes stay in its ops, which its owner commits.
 *
 * <p>The monitor is uncontended, except when the owner thread closes the step under a handler that has not ended it.
 * From then on, that handler can touch neither the key nor the store.
 *
 * <p>A failure reaches the caller, so one that depends on stored state records a read of that state.
 */
public final class StepExecutor implements StepContext {
    private static final int OP_OVERHEAD_BYTES = 16;
    /** An append has room for this much input beside the largest step. More input counts against the step. */
    private static final int UNCOUNTED_INPUT_BYTES = 6 << 20;

    private static final Op.GetAll GET_ALL = new Op.GetAll();

    private final KeyView key;
    private final StepSink sink;
    private final StepParameters parameters;
    private final Limits limits;
    private final List<Op> ops = new ArrayList<>(4);

    private @Nullable Map<String, OwnWrite> ownWrites;
    private @Nullable StepException failure;
    private @Nullable RuntimeException storeError;
    private int addedFieldCount;
    private long recordBytes;
    /** The byte strings that at_least has loaded. */
    private long comparedBytes;
    /** The UTF-8 length of the field name of the current op. */
    private int fieldNameBytes;

    /** The step's failure depends on the whole key before it, including the fields that it has overwritten. */
    private boolean observesStoredKey;

    private boolean timeRead;
    private boolean randomUsed;
    private boolean outOfMemory;
    private boolean closed;

    /** {@code blind} if the value does not depend on the field's value before the step. */
    private record OwnWrite(Value value, boolean blind) {}

    public StepExecutor(KeyView key, StepSink sink, StepParameters parameters) {
        this.key = key;
        this.sink = sink;
        this.parameters = parameters;
        limits = parameters.limits();
        recordBytes = countInputBytes(parameters);
    }

    private static long countInputBytes(StepParameters parameters) {
        return Math.max(0, parameters.inputBytes() - UNCOUNTED_INPUT_BYTES);
    }

    /** Takes the step from its handler. The owner thread may then call the accessors. */
    public synchronized void close() {
        closed = true;
    }

    public synchronized List<Op> getOps() {
        return ops;
    }

    /**
     * Returns what a failed step observed of the state before it, or a read of the whole key if no record can hold
     * that. Observations can be larger than the step's ops, so this raises {@link #getRecordBytes} to their size.
     */
    public synchronized List<Op> getObservations() {
        List<Op> observations = Observations.listObservations(ops, key, observesStoredKey);
        long observedBytes = countInputBytes(parameters) + OpCursor.measureReads(observations);
        if (observedBytes > Limits.MAX_STEP_BYTES) {
            return List.of(GET_ALL);
        }
        recordBytes = Math.max(recordBytes, observedBytes);
        return observations;
    }

    public synchronized boolean hasReadTime() {
        return timeRead;
    }

    public synchronized boolean hasUsedRandom() {
        return randomUsed;
    }

    /** Returns what the step counts against {@link Limits#maxStepBytes}. */
    public synchronized long getRecordBytes() {
        return recordBytes;
    }

    /** Returns whether the step writes, sends or emits. */
    public synchronized boolean hasOutputs() {
        for (Op op : ops) {
            if (op instanceof Op.Write || op instanceof Op.Send || op instanceof Op.Emit) {
                return true;
            }
        }
        return false;
    }

    public synchronized @Nullable StepException getFailure() {
        return failure;
    }

    /** Returns whether the step that ends with {@code result} has met a full heap, so that it has no result. */
    public synchronized boolean isOutOfMemory(StepResult result) {
        return outOfMemory || StepResult.Defer.OUT_OF_MEMORY.equals(result);
    }

    public synchronized @Nullable RuntimeException getStoreError() {
        return storeError;
    }

    @Override
    public List<CallOutput> getCallOutputs() {
        return parameters.callOutputs();
    }

    @Override
    public synchronized boolean needsConfirmations() {
        return parameters.unconfirmed() && ops.isEmpty();
    }

    @Override
    public synchronized long getTimeMillis() {
        timeRead = true;
        return parameters.timeMillis();
    }

    @Override
    public synchronized void markRandomUse() {
        randomUsed = true;
    }

    @Override
    public Value get(String field) {
        return runOp(() -> {
            Value value = readObservedValue(field, false);
            if (!isBlind(field)) {
                addOp(createGet(field), fieldNameBytes);
            }
            return value;
        });
    }

    @Override
    public NavigableMap<String, Value> getAll() {
        return runOp(() -> {
            key.checkRead(null, false);
            addOp(GET_ALL, 0);
            NavigableMap<String, Value> values = readStoredFields();
            if (ownWrites != null) {
                ownWrites.forEach((field, write) ->
                        values.compute(field, (_, _) -> write.value() instanceof Value.Absent ? null : write.value()));
            }
            return values;
        });
    }

    @Override
    public boolean atLeast(String field, long threshold) {
        return runOp(() -> {
            Value value = readObservedValue(field, true);
            boolean result = value.isAtLeast(threshold);
            if (!isBlind(field)) {
                addOp(new Op.AtLeast(field, threshold, result), fieldNameBytes);
                countComparedValue(value);
            }
            return result;
        });
    }

    @Override
    public synchronized @Nullable List<Op> findRemainingOps() {
        return key.findRemainingOps(ops);
    }

    @Override
    public synchronized Op.@Nullable Write findRecordedWrite(String field) {
        return key.findRecordedWrite(field, ops);
    }

    @Override
    public void put(String field, Value value) {
        runCommandOp(() -> addWrite(new Op.Put(field, readValue(field), value), 0));
    }

    @Override
    public void add(String field, long delta) {
        runCommandOp(() -> {
            Value before = readValue(field);
            if (before.add(delta) == null) {
                observeField(field);
                String reason = before instanceof Value.Int ? "the sum overflows" : "it is not an integer";
                throw new StepException(
                        Outcome.HANDLER_FAILED, "cannot add " + delta + " to field " + field + ": " + reason);
            }
            return addWrite(new Op.Add(field, before, delta), 0);
        });
    }

    @Override
    public void apply(String field, String operation, Value argument) {
        runCommandOp(() -> {
            limits.checkValue(argument);
            Op.Apply op = applyOperation(field, operation, readObservedValue(field, false), argument);
            return addWrite(
                    op,
                    (long) Long.BYTES * op.schema().size()
                            + Limits.countUtf8Bytes(operation)
                            + Limits.getValueBytes(argument));
        });
    }

    @Override
    public long send(String service, String childKey, String handler, byte[] input, long delayMillis) {
        return runCommandOp(() -> {
                    sink.checkSend(service, childKey, handler, input);
                    Op.Send op = new Op.Send(
                            checkId(sink.createChildId(service, childKey, handler, checkDelay(delayMillis))),
                            service,
                            childKey,
                            handler,
                            input,
                            delayMillis);
                    return addOp(
                            op,
                            Limits.countUtf8Bytes(service)
                                    + Limits.countUtf8Bytes(childKey)
                                    + Limits.countUtf8Bytes(handler)
                                    + input.length);
                })
                .childId();
    }

    @Override
    public long emit(String type, byte[] payload, long delayMillis) {
        return runCommandOp(() -> {
            limits.checkInput("payload", payload);
            checkDelay(delayMillis);
            Op.Emit op = countOp(
                    new Op.Emit(checkId(sink.createEffectId(type)), type, payload, delayMillis),
                    Limits.countUtf8Bytes(type) + payload.length);
            long replacementId = sink.withholdEmit(op);
            if (replacementId != Ids.NONE) {
                countOp(op, sink.getWithholdingBytes(op));
                if (sink.keepsWithheldEmits()) {
                    ops.add(new Op.Emit(replacementId, type, payload, delayMillis));
                }
                return replacementId;
            }
            ops.add(op);
            return op.effectId();
        });
    }

    @Override
    public void end(StepResult result) {
        sink.onStepEnded(result);
    }

    private <T> T runCommandOp(Supplier<T> op) {
        if (parameters.mode() == StepParameters.Mode.COMMAND) {
            return runOp(op);
        }
        return runOp(() -> {
            throw new StepException(Outcome.INVALID_REQUEST, "a query cannot write, send or emit");
        });
    }

    private synchronized <T> T runOp(Supplier<T> op) {
        if (closed) {
            throw new StepException(Outcome.UNAVAILABLE, "the step has ended");
        }
        if (failure == null) {
            try {
                return op.get();
            } catch (StepException error) {
                failure = error;
            } catch (OutOfMemoryError _) {
                outOfMemory = true;
                failure = new StepException(Outcome.UNAVAILABLE, StepResult.Defer.OUT_OF_MEMORY.reason());
            } catch (RuntimeException error) {
                storeError = error;
                failure = new StepException(Outcome.UNAVAILABLE, "the store cannot be read");
            }
        }
        throw failure;
    }

    private Op.Apply applyOperation(String field, String operation, Value before, Value argument) {
        if (!parameters.operations().hasOperation(operation)) {
            throw new StepException(Outcome.HANDLER_FAILED, "operation " + operation + " is not registered");
        }
        try {
            return parameters
                    .operations()
                    .createApply(field, before, operation, argument, key.findRecordedWrite(field, ops));
        } catch (RuntimeException | Error error) {
            observeField(field);
            if (error instanceof OutOfMemoryError) {
                throw error;
            }
            // The exception's own message may hold the stored value, which the client must not see.
            throw new StepException(
                    Outcome.HANDLER_FAILED,
                    "operation " + operation + " failed: " + error.getClass().getName());
        }
    }

    private static long checkDelay(long delayMillis) {
        Limits.check("delay", delayMillis, "max_delay_millis", Limits.MAX_DELAY_MILLIS);
        return delayMillis;
    }

    private static long checkId(long id) {
        if (id == Ids.NONE) {
            throw new StepException(Outcome.UNAVAILABLE, "the shard has used up its reserved ids");
        }
        return id;
    }

    private Op.Get createGet(String field) {
        return new Op.Get(field, parameters.mode() == StepParameters.Mode.QUERY ? 0 : key.getVersion(field));
    }

    private Value readValue(String field) {
        fieldNameBytes = limits.checkName("field name", field);
        OwnWrite write = ownWrites == null ? null : ownWrites.get(field);
        return write == null ? key.getValue(field) : write.value();
    }

    private Value readObservedValue(String field, boolean isComparison) {
        Value value = readValue(field);
        if (!isBlind(field)) {
            key.checkRead(field, isComparison);
        }
        return value;
    }

    private NavigableMap<String, Value> readStoredFields() {
        try {
            return key.getAll(limits);
        } catch (RuntimeException | Error error) {
            observesStoredKey = true;
            throw error;
        }
    }

    private boolean isBlind(String field) {
        OwnWrite write = ownWrites == null ? null : ownWrites.get(field);
        return write != null && write.blind();
    }

    private Op addWrite(Op.Write write, long extraBytes) {
        Value after = write.after();
        // A repair can leave a value or a key beyond its limit. Only growth fails, so that a service can shrink them.
        if (after instanceof Value.Bytes(byte[] bytes)
                && bytes.length > limits.maxValueBytes()
                && !(write instanceof Op.Apply
                        && write.before() instanceof Value.Bytes(byte[] before)
                        && bytes.length <= before.length)) {
            if (write instanceof Op.Apply) {
                observeField(write.field());
            }
            limits.checkValue(after);
        }
        int change = (write.before() instanceof Value.Absent ? 1 : 0) - (after instanceof Value.Absent ? 1 : 0);
        addedFieldCount += change;
        if (change > 0 && addedFieldCount > 0) {
            checkFieldCount();
        }
        if (ownWrites == null) {
            ownWrites = new HashMap<>();
        }
        ownWrites.put(write.field(), new OwnWrite(after, write instanceof Op.Put || isBlind(write.field())));
        return addOp(
                write,
                extraBytes + fieldNameBytes + Limits.getValueBytes(write.before()) + Limits.getValueBytes(after));
    }

    private void checkFieldCount() {
        long fieldCount = (long) key.countFields(limits.maxFieldsPerKey()) + addedFieldCount;
        if (fieldCount > limits.maxFieldsPerKey()) {
            ops.add(GET_ALL);
            observesStoredKey = true;
            Limits.check("field count", fieldCount, "max_fields_per_key", limits.maxFieldsPerKey());
        }
    }

    private void countComparedValue(Value value) {
        comparedBytes += value instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0;
        if (comparedBytes > limits.maxScanBytes()) {
            observeStoredValues(ops.stream().filter(Op.AtLeast.class::isInstance));
            Limits.check("at_least", comparedBytes, "max_scan_bytes", limits.maxScanBytes());
        }
    }

    /** Records that the imminent failure depends on the present value of {@code field}. */
    private void observeField(String field) {
        if (!isBlind(field)) {
            ops.add(createGet(field));
        }
    }

    /** Records that the imminent failure depends on what the fields of {@code causes} held before the step. */
    private void observeStoredValues(Stream<Op> causes) {
        ops.addAll(
                0,
                causes.map(op -> ((Op.FieldOp) op).field())
                        .distinct()
                        .map(this::createGet)
                        .toList());
    }

    private <T extends Op> T addOp(T op, long bytes) {
        ops.add(countOp(op, bytes));
        return op;
    }

    /** An op that is withheld takes room in the log, too. */
    private <T extends Op> T countOp(T op, long bytes) {
        recordBytes += OP_OVERHEAD_BYTES + bytes;
        if (recordBytes > limits.maxStepBytes()) {
            failOnRecordSize(op);
        }
        return op;
    }

    private void failOnRecordSize(Op lastOp) {
        observeStoredValues(Stream.concat(ops.stream(), Stream.of(lastOp)).filter(Op.Write.class::isInstance));
        Limits.check("step record", recordBytes, "max_step_bytes", limits.maxStepBytes());
    }
}
