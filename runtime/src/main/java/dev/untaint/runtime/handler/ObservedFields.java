package dev.untaint.runtime.handler;

import dev.untaint.api.Field;
import dev.untaint.api.ValueType;
import dev.untaint.json.CanonicalJson;
import dev.untaint.json.LegacyJson;
import dev.untaint.model.record.JsonMarker;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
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

    <T> @Nullable T decodeField(Field<T> field, Value value) {
        forgetField(field);
        return ValueCodec.decode(field.type(), value, field.name(), json, decoded -> {
            decodedValues.put(field.name(), decoded);
            storedValues.put(field.name(), value);
        });
    }

    /** {@code recordedOp} is the op that this write repeats. An earlier release's bytes stay if the value is equal. */
    <T> Value encodeField(Field<T> field, T object, @Nullable Op recordedOp) {
        if (recordedOp instanceof Op.Put put
                && isLegacyJsonOf(put.after(), field.type(), object)
                && (put.before().equals(storedValues.get(field.name())) || !hasUnknownMembers(put.after(), field))) {
            storedValues.computeIfPresent(field.name(), (_, _) -> put.after());
            return put.after();
        }
        return ValueCodec.encodeVerified(field.type(), object, json, decodedValues.get(field.name()));
    }

    /** An argument has only the members that the operation can read. */
    static <A> Value encodeArgument(ValueType<A> type, A argument, @Nullable Op recordedOp) {
        return recordedOp instanceof Op.Apply apply && isLegacyJsonOf(apply.argument(), type, argument)
                ? apply.argument()
                : ValueCodec.encodeVerified(type, argument);
    }

    void forgetField(Field<?> field) {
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
