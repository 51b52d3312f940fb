package dev.untaint.model.step;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives a step that runs again the values and ids that its record has. It changes nothing. */
public final class RecordedStep implements KeyView {
    private static final Codec<Op> OP_CODEC = Codecs.get(Op.class);

    private final List<Op> ops;

    private final NavigableMap<String, Value> values = new TreeMap<>();
    private final Map<String, Long> versions = new HashMap<>();
    private final LongArrayList ids = new LongArrayList();
    private final LongOpenHashSet withheldIds = new LongOpenHashSet(0);

    private @Nullable RecordedWrites writes;
    private int idCount;
    private boolean checksValues;

    /** {@code observedFields} has the values that the step has read, and not written. */
    public RecordedStep(List<Op> ops, List<ResumePoint.ObservedField> observedFields) {
        this.ops = ops;
        for (Op op : ops) {
            switch (op) {
                case Op.Write write -> values.putIfAbsent(write.field(), write.before());
                case Op.Get get -> versions.put(get.field(), get.version());
                case Op.Send send -> ids.add(send.childId());
                case Op.Emit emit -> ids.add(emit.effectId());
                case Op.GetAll _, Op.AtLeast _, Op.DerivedRead _ -> {}
            }
        }
        observedFields.forEach(observed -> values.put(observed.field(), observed.value()));
    }

    /** {@code record} is null for a step without ops that has none, and otherwise has a resume point. */
    public RecordedStep(StreamRecord.@Nullable Step record) {
        this(record == null ? List.of() : record.ops(), List.of());
        ResumePoint point = record == null ? null : record.details().resumePoint();
        if (record != null && point != null) {
            point.observedFields().forEach(observed -> values.put(observed.field(), observed.value()));
            addOmittedEmits(record.listOmittedEmits());
        }
    }

    /** Adds the ids of the emits that the ops lack. */
    public void addOmittedEmits(List<StepDetails.PairedEmit> emits) {
        for (StepDetails.PairedEmit paired : emits) {
            ids.add(paired.outputIndex(), paired.effectId());
            withheldIds.add(paired.effectId());
        }
    }

    /**
     * Returns the {@link ResumePoint#observedFields} of a step with {@code ops}, before they are applied to the key.
     */
    public static List<ResumePoint.ObservedField> listObservedFields(List<Op> ops, KeyView key, Limits limits) {
        Map<String, Value> observed = ops.contains(new Op.GetAll()) ? key.getAll(limits) : new TreeMap<>();
        for (Op op : ops) {
            if (op instanceof Op.Get get) {
                observed.put(get.field(), key.getValue(get.field()));
            } else if (op instanceof Op.AtLeast check) {
                Value value = key.getValue(check.field());
                observed.putIfAbsent(
                        check.field(), value instanceof Value.Bytes ? new Value.Bytes(new byte[0]) : value);
            }
        }
        for (Op op : ops) {
            if (op instanceof Op.Write write) {
                observed.remove(write.field());
            }
        }
        List<ResumePoint.ObservedField> fields = new ArrayList<>();
        observed.forEach((field, value) -> {
            if (!(value instanceof Value.Absent)) {
                fields.add(new ResumePoint.ObservedField(field, value));
            }
        });
        return fields;
    }

    /** Returns the index of the first of {@code actualOps} that differs from the record, or -1 if there is none. */
    public int findMismatch(List<Op> actualOps) {
        int commonCount = Math.min(ops.size(), actualOps.size());
        for (int index = 0; index < commonCount; index++) {
            if (!isEquivalent(ops.get(index), actualOps.get(index))) {
                return index;
            }
        }
        return ops.size() == actualOps.size() ? -1 : commonCount;
    }

    /** Returns {@code operations}, with the recorded results of those that had an earlier release's JSON mapping. */
    public Operations withEarlierResults(Operations operations) {
        Iterator<Op.Apply> recordedOps = ops.stream()
                .filter(Op.Apply.class::isInstance)
                .map(Op.Apply.class::cast)
                .iterator();
        return new Operations() {
            @Override
            public boolean hasOperation(String name) {
                return operations.hasOperation(name);
            }

            @Override
            public List<Long> getSchema(String name) {
                return operations.getSchema(name);
            }

            // If the step diverges, findMismatch compares the other components.
            @Override
            public Value applyOperation(String name, Value current, Value argument) {
                Op.Apply recorded = recordedOps.hasNext() ? recordedOps.next() : null;
                return recorded == null
                                || (recorded.usesStoredOrder()
                                        && recorded.schema().isEmpty()
                                                == getSchema(name).isEmpty())
                        ? operations.applyOperation(name, current, argument)
                        : recorded.after();
            }
        };
    }

    /** Returns whether the ops differ at most in JSON members that have their default value. */
    public static boolean isEquivalent(Op recorded, Op actual) {
        return Arrays.equals(
                        encodeOp(recorded, DefaultMembers::removeFrom), encodeOp(actual, DefaultMembers::removeFrom))
                || Arrays.equals(
                        encodeOp(recorded, DefaultMembers::removeAndSortSets),
                        encodeOp(actual, DefaultMembers::removeAndSortSets));
    }

    private static byte[] encodeOp(Op op, UnaryOperator<byte[]> mapper) {
        return OP_CODEC.encode(DefaultMembers.mapJson(op, mapper));
    }

    @Override
    public Value getValue(String field) {
        return values.getOrDefault(field, Value.ABSENT);
    }

    @Override
    public long getVersion(String field) {
        return versions.getOrDefault(field, 0L);
    }

    @Override
    public NavigableMap<String, Value> getAll(Limits limits) {
        NavigableMap<String, Value> present = new TreeMap<>(values);
        present.values().removeIf(Value.Absent.class::isInstance);
        return present;
    }

    /** The step has passed the check of the limit. */
    @Override
    public int countFields(long limit) {
        return 0;
    }

    /** A step that needs more ids than its record has gets a wrong one, so its ops differ. */
    public long takeId() {
        return idCount < ids.size() ? ids.getLong(idCount++) : Long.MAX_VALUE;
    }

    public boolean isWithheld(Op.Emit emit) {
        return withheldIds.contains(emit.effectId());
    }

    @Override
    public @Nullable List<Op> findRemainingOps(List<Op> previousOps) {
        return checksValues ? null : ops.subList(Math.min(previousOps.size(), ops.size()), ops.size());
    }

    /** Makes the host check what the step sends, emits and passes to callees, as in a new step. */
    public void enableValueChecks() {
        checksValues = true;
    }

    @Override
    public Op.@Nullable Write findRecordedWrite(String field, List<Op> previousOps) {
        writes = writes == null ? new RecordedWrites(ops) : writes;
        return writes.findNext(field, previousOps);
    }
}
