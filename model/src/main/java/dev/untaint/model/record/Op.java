package dev.untaint.model.record;

import dev.untaint.model.codec.Tag;
import dev.untaint.model.id.Ids;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One operation of a step. A write holds the value before it, so a fold can start at any write. */
public sealed interface Op {
    /** An operation on one named field. */
    sealed interface FieldOp extends Op {
        String field();
    }

    sealed interface Write extends FieldOp {
        Value before();

        Value after();
    }

    /** {@code version} is the position of the field's last write or compensation, or 0 if the field is absent. */
    @Tag(0)
    record Get(String field, long version) implements FieldOp {}

    @Tag(1)
    record GetAll() implements Op {}

    /** An {@code implicit} one is no op of the handler. It stands for what a failed step observed through its adds. */
    @Tag(2)
    record AtLeast(String field, long threshold, boolean result, boolean implicit) implements FieldOp {
        public AtLeast(String field, long threshold, boolean result) {
            this(field, threshold, result, false);
        }
    }

    /** A {@code set}, or a {@code delete} if {@code after} is absent. */
    @Tag(3)
    record Put(String field, Value before, Value after) implements Write {}

    @Tag(4)
    record Add(String field, Value before, long delta) implements Write {
        @Override
        public Value after() {
            return Objects.requireNonNull(before.add(delta), "a recorded add applies");
        }
    }

    /**
     * An operation that the service defines.
     *
     * @param usesStoredOrder it has read sets and maps in their stored order; earlier releases used the hash order
     * @param schema the hashed names and types of the members of its value and its argument, or none if those are
     *     scalars, or are not canonical JSON. See also {@link #createNew}.
     */
    @Tag(5)
    record Apply(
            String field,
            Value before,
            String operation,
            Value argument,
            Value after,
            boolean usesStoredOrder,
            List<Long> schema)
            implements Write {
        /** The schema of a type without members, and of a failed step's operation, whose result is only compared. */
        public static final List<Long> UNRECORDED_SCHEMA = List.of(-1L);

        /** A schema with types has an entry whose high half is the hash of this path. */
        public static final String VALUE_PATH = "value/";

        public Apply(
                String field, Value before, String operation, Value argument, Value after, boolean usesStoredOrder) {
            this(field, before, operation, argument, after, usesStoredOrder, List.of());
        }

        public Apply(String field, Value before, String operation, Value argument, Value after) {
            this(field, before, operation, argument, after, false);
        }

        /** Creates an op of this release. It has a schema if its strings or bytes would pass for legacy JSON. */
        public static Apply createNew(
                String field, Value before, String operation, Value argument, Value after, List<Long> schema) {
            var op = new Apply(field, before, operation, argument, after, true, schema);
            return schema.isEmpty() && op.hasLegacyJson()
                    ? new Apply(field, before, operation, argument, after, true, UNRECORDED_SCHEMA)
                    : op;
        }

        /** Returns whether an earlier release has recorded it with an object or an array, and without their types. */
        public boolean hasLegacyJson() {
            if (schema.isEmpty()) {
                return JsonMarker.isUnmarkedContainer(after) || JsonMarker.isContainer(argument);
            }
            return !schema.equals(UNRECORDED_SCHEMA)
                    && schema.stream().noneMatch(entry -> (int) (entry >> Integer.SIZE) == VALUE_PATH.hashCode());
        }
    }

    @Tag(6)
    record Send(long childId, String service, String key, String handler, byte[] input, long delayMillis)
            implements Op {}

    @Tag(7)
    record Emit(long effectId, String type, byte[] payload, long delayMillis) implements Op {
        public long getDueMillis() {
            return Ids.getTimeMillis(effectId) + delayMillis;
        }
    }

    /**
     * What a failed step observed of a field after its own operation. Only the service's code can tell whether another
     * value before the step gives the same results. Without an evaluation, it counts as a {@link Get}. It is the step's
     * last op on the field, and a later {@link GetAll} of the step does not observe the field. Without {@code updates},
     * it observes nothing, and only excludes the field from that get_all.
     */
    @Tag(8)
    record DerivedRead(String field, long version, List<DiscardedUpdate> updates) implements FieldOp {}

    /**
     * An operation or an add of a failed step, with the step's reads of its result.
     *
     * @param operation null for an add, whose delta is {@code argument}
     * @param readValue the result, or null if no get has read it
     */
    record DiscardedUpdate(
            @Nullable String operation,
            Value argument,
            List<AtLeast> checks,
            @Nullable Value readValue) {
        /** Returns whether {@code result} gives each read its recorded result. */
        public boolean matchesReads(Value result) {
            return (readValue == null || readValue.equals(result))
                    && checks.stream().allMatch(check -> result.isAtLeast(check.threshold()) == check.result());
        }
    }
}
