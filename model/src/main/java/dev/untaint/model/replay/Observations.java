package dev.untaint.model.replay;

import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Computes what an {@link ExecutedStep} records about the fields that it saw. The digest is part of the format. */
public final class Observations {
    private Observations() {}

    /** Returns the step with {@code ops}, which ran on {@code key}. */
    public static ExecutedStep createStep(
            List<RecordedOutput> replies, List<Op> ops, KeyView key, long derivedTimeMillis, List<OutgoingCall> calls) {
        if (ops.isEmpty()) {
            return new ExecutedStep(replies, List.of(), List.of(), 0, derivedTimeMillis, calls);
        }
        Set<String> writtenBeforeScan = findWrittenBeforeScan(ops);
        Map<String, Value> observed = new LinkedHashMap<>(4);
        List<Op> reducedOps = new ArrayList<>(ops.size());
        for (Op op : ops) {
            boolean isScannedUpdate = writtenBeforeScan != null
                    && (op instanceof Op.Add || op instanceof Op.Apply)
                    && writtenBeforeScan.contains(((Op.Write) op).field());
            if (op instanceof Op.Get || op instanceof Op.DerivedRead || isScannedUpdate) {
                observed.computeIfAbsent(((Op.FieldOp) op).field(), key::getValue);
            }
            reducedOps.add(
                    switch (op) {
                        case Op.Get get -> new Op.Get(get.field(), 0);
                        case Op.Put put -> new Op.Put(put.field(), Value.ABSENT, put.after());
                        case Op.Add add -> new Op.Add(add.field(), Value.ABSENT, add.delta());
                        default -> op;
                    });
        }
        long scanDigest = writtenBeforeScan == null ? 0 : digestFields(key.getAll(Limits.DEFAULTS), writtenBeforeScan);
        return new ExecutedStep(replies, reducedOps, listFields(observed), scanDigest, derivedTimeMillis, calls);
    }

    public static List<ResumePoint.ObservedField> listFields(Map<String, Value> values) {
        List<ResumePoint.ObservedField> fields = new ArrayList<>(values.size());
        values.forEach((field, value) -> fields.add(new ResumePoint.ObservedField(field, value)));
        return fields;
    }

    /**
     * Returns the fields that {@code ops} write before their first get_all, or null if they have none. In a failed
     * step, a derived read stands for the discarded writes.
     */
    public static @Nullable Set<String> findWrittenBeforeScan(List<Op> ops) {
        for (int index = 0; index < ops.size(); index++) {
            if (ops.get(index) instanceof Op.GetAll) {
                Set<String> fields = new HashSet<>();
                for (Op op : ops.subList(0, index)) {
                    if (op instanceof Op.Write || op instanceof Op.DerivedRead) {
                        fields.add(((Op.FieldOp) op).field());
                    }
                }
                return fields;
            }
        }
        return null;
    }

    /** Returns a hash other than 0 of the present {@code fields} that are not in {@code excluded}. */
    public static long digestFields(Map<String, Value> fields, Set<String> excluded) {
        long sum = 0;
        for (Map.Entry<String, Value> field : fields.entrySet()) {
            long nameHash = ByteSlice.computeHash(0, field.getKey());
            sum += switch (excluded.contains(field.getKey()) ? Value.ABSENT : field.getValue()) {
                case Value.Absent _ -> 0;
                case Value.Int(long number) -> HashCommon.murmurHash3(nameHash + HashCommon.murmurHash3(number));
                case Value.Bytes(byte[] bytes) -> ByteSlice.computeHash(nameHash, bytes);
            };
        }
        return sum | 1;
    }
}
