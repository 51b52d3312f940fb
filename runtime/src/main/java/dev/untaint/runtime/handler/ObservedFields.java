package dev.untaint.runtime.handler;

import dev.untaint.api.Field;
import dev.untaint.api.ValueType;
import dev.untaint.json.CanonicalJson;
import dev.untaint.json.LegacyJson;
import dev.untaint.model.record.JsonMarker;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.StepContext;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and encodes the fields of one call, so that a write keeps the unknown members of what the call has read.
 * Confined to its {@link HandlerThread}.
 */
final class ObservedFields {
    private final CanonicalJson json = new CanonicalJson();

    /** The last value that the call has decoded from each JSON field. A blind write has no entry. */
    private final Map<String, CanonicalJson.Decoded> decodedValues = new HashMap<>();

    /** The bytes of {@link #decodedValues}, or what a repeated write of an earlier release has put over them. */
    private final Map<String, Value> storedValues = new HashMap<>();

    /** What the current step has deleted of {@link #decodedValues}. */
    private final Map<String, CanonicalJson.Decoded> deletedValues = new HashMap<>();

    private @Nullable StepContext lastStep;

    <T> @Nullable T decodeField(Field<T> field, Value value) {
        forgetField(field);
        return ValueCodec.decode(field.type(), value, field.name(), json, decoded -> {
            decodedValues.put(field.name(), decoded);
            storedValues.put(field.name(), value);
        });
    }

    /** {@code recordedOp} is the op that this write repeats. An earlier release's bytes stay if the value is equal. */
    <T> Value encodeField(Field<T> field, T object, @Nullable Op recordedOp) {
        CanonicalJson.Decoded deleted = deletedValues.remove(field.name());
        if (deleted != null) {
            json.permitLoss(deleted);
        }
        if (recordedOp instanceof Op.Put put
                && isLegacyJsonOf(put.after(), field.type(), object)
                && (put.before().equals(storedValues.get(field.name())) || !hasUnknownMembers(put.after(), field))) {
            storedValues.computeIfPresent(field.name(), (_, _) -> put.after());
            return put.after();
        }
        return ValueCodec.encodeVerified(field.type(), object, json, decodedValues.get(field.name()));
    }

    /** An argument has only the members that the operation can read. */
    <A> Value encodeArgument(ValueType<A> type, A argument, @Nullable Op recordedOp) {
        if (recordedOp instanceof Op.Apply apply && isLegacyJsonOf(apply.argument(), type, argument)) {
            return apply.argument();
        }
        Value value = ValueCodec.encodeVerified(type, argument);
        if (type.encoding() == ValueType.Encoding.JSON) {
            ValueCodec.refuseLoss(json.recordArgument(argument, type.javaType()));
        }
        return value;
    }

    /** Throws if the step may have copied the field's value without its unknown members. */
    void deleteField(Field<?> field) {
        CanonicalJson.Decoded deleted = decodedValues.get(field.name());
        if (deleted != null) {
            ValueCodec.refuseLoss(json.recordDeletion(deleted));
            deletedValues.put(field.name(), deleted);
        }
        forgetField(field);
    }

    /** Must precede each write. */
    ObservedFields inStep(StepContext step) {
        if (!step.equals(lastStep)) {
            lastStep = step;
            deletedValues.clear();
            json.beginStep();
        }
        return this;
    }

    private void forgetField(Field<?> field) {
        decodedValues.remove(field.name());
        storedValues.remove(field.name());
    }

    private static boolean isLegacyJsonOf(Value recorded, ValueType<?> type, @Nullable Object object) {
        return type.encoding() == ValueType.Encoding.JSON
                && object != null
                && recorded instanceof Value.Bytes(byte[] bytes)
                && !JsonMarker.isMarked(bytes)
                && LegacyJson.readsAs(bytes, object, type.javaType());
    }

    /** The recorded write has copied them from the value that it had read, which a replay may have corrected. */
    private static boolean hasUnknownMembers(Value recorded, Field<?> field) {
        return !LegacyJson.listDroppedNames(
                        ((Value.Bytes) recorded).value(), field.type().javaType())
                .isEmpty();
    }
}
