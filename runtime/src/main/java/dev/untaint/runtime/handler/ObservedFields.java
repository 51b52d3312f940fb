package dev.untaint.runtime.handler;

import dev.untaint.api.Field;
import dev.untaint.api.ValueType;
import dev.untaint.core.record.JsonMarker;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Value;
import dev.untaint.runtime.json.CanonicalJson;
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

    /** {@code recordedOp} is the op that this write repeats, whose format it keeps. */
    <T> Value encodeField(Field<T> field, T object, @Nullable Op recordedOp) {
        if (!(recordedOp instanceof Op.Put put && isLegacy(put.after()))) {
            return ValueCodec.encodeVerified(field.type(), object, json, decodedValues.get(field.name()));
        }
        Value encoded = ValueCodec.encodeLegacy(field.type(), object);
        Value merged = storedValues.computeIfPresent(
                field.name(), (_, stored) -> ValueCodec.copyUnknownMembers(field.type(), stored, encoded));
        return merged == null ? encoded : merged;
    }

    /** An argument has only the members that the operation can read. */
    static <A> Value encodeArgument(ValueType<A> type, A argument, @Nullable Op recordedOp) {
        return recordedOp instanceof Op.Apply apply && isLegacy(apply.argument())
                ? ValueCodec.encodeLegacy(type, argument)
                : ValueCodec.encodeVerified(type, argument);
    }

    void forgetField(Field<?> field) {
        decodedValues.remove(field.name());
        storedValues.remove(field.name());
    }

    private static boolean isLegacy(Value value) {
        return value instanceof Value.Bytes(byte[] bytes) && !JsonMarker.isMarked(bytes);
    }
}
