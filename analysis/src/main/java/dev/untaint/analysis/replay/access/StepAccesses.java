package dev.untaint.analysis.replay.access;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.Observations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The accesses of one step. Immutable.
 *
 * @param writtenBeforeScan null if the step has no get_all. That of a field in this set is a part of the field's
 *     access.
 */
public record StepAccesses(
        Map<String, FieldAccess> fields, @Nullable Set<String> writtenBeforeScan) {
    public static final StepAccesses NONE = new StepAccesses(Map.of(), null);
    private static final Access READ_RECORDED = new Access.Get(null);

    /** The values are present only if the step is recorded, and writes the field. */
    public record FieldAccess(
            Access access,
            @Nullable Value recordedBefore,
            @Nullable Value recordedAfter) {}

    private static final class Builder {
        final List<Access> parts = new ArrayList<>(2);

        @Nullable Value before;

        @Nullable Value current;

        /** A later get_all does not observe the value before the step. */
        boolean blind;

        void addOp(Op.FieldOp op) {
            parts.add(
                    switch (op) {
                        case Op.Get _ -> current == null ? READ_RECORDED : new Access.Get(current);
                        case Op.DerivedRead read -> new Access.DerivedRead(current, read.updates());
                        case Op.AtLeast check -> new Access.AtLeast(check.threshold(), check.result());
                        case Op.Add add -> new Access.Add(add.delta());
                        case Op.Put put -> new Access.Put(put.after());
                        case Op.Apply apply -> new Access.Apply(apply);
                    });
            if (op instanceof Op.Add add) {
                current = current == null ? null : current.add(add.delta());
            } else if (op instanceof Op.Write write) {
                current = write.after();
            }
            blind |= op instanceof Op.Put || op instanceof Op.DerivedRead;
        }

        FieldAccess build() {
            Access access = parts.size() == 1 ? parts.getFirst() : new Access.Sequence(List.copyOf(parts));
            return new FieldAccess(access, before, before == null ? null : current);
        }
    }

    /** Returns the accesses of a record with {@code ops}. */
    public static StepAccesses ofRecord(List<Op> ops) {
        Map<String, Builder> builders = new LinkedHashMap<>(4);
        for (Op op : ops) {
            if (op instanceof Op.Write write && !builders.containsKey(write.field())) {
                Builder builder = new Builder();
                builder.before = write.before();
                builder.current = write.before();
                builders.put(write.field(), builder);
            }
        }
        return build(ops, builders);
    }

    public static StepAccesses ofStep(ExecutedStep step) {
        Map<String, Builder> builders = new LinkedHashMap<>(4);
        for (ResumePoint.ObservedField observed : step.observedFields()) {
            builders.computeIfAbsent(observed.field(), _ -> new Builder()).current = observed.value();
        }
        return build(step.ops(), builders);
    }

    private static StepAccesses build(List<Op> ops, Map<String, Builder> builders) {
        if (ops.isEmpty()) {
            return NONE;
        }
        Set<String> written = null;
        for (Op op : ops) {
            if (op instanceof Op.FieldOp fieldOp) {
                builders.computeIfAbsent(fieldOp.field(), _ -> new Builder()).addOp(fieldOp);
            } else if (op instanceof Op.GetAll && written == null) {
                written = Objects.requireNonNull(Observations.findWrittenBeforeScan(ops));
                for (String field : written) {
                    Builder builder = Objects.requireNonNull(builders.get(field));
                    if (!builder.blind) {
                        builder.addOp(new Op.Get(field, 0));
                    }
                }
            }
        }
        Map<String, FieldAccess> fields = LinkedHashMap.newLinkedHashMap(builders.size());
        builders.forEach((field, builder) -> fields.put(field, builder.build()));
        return new StepAccesses(fields, written);
    }

    public @Nullable Access findAccess(String field) {
        FieldAccess access = fields.get(field);
        return access == null ? null : access.access;
    }
}
