package dev.untaint.runtime.handler;

import dev.untaint.api.Operation;
import dev.untaint.api.ValueType;
import dev.untaint.json.CanonicalJson;
import dev.untaint.json.CanonicalJson.Decoded;
import dev.untaint.json.EarlierMapping;
import dev.untaint.model.record.Value;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One evaluation of a service's operation on the value {@code current}. Not thread-safe. */
final class OperationRun<T, A> {
    private final Operation<T, A> operation;
    private final Value current;
    private final Value argument;
    private final CanonicalJson json = new CanonicalJson();
    private @Nullable Decoded replaced;

    OperationRun(Operation<T, A> operation, Value current, Value argument) {
        this.operation = operation;
        this.current = current;
        this.argument = argument;
    }

    Value evaluateLive() {
        T result = runBody(true);
        return ValueCodec.encodeVerified(operation.valueType(), result, json, replaced);
    }

    Value repeatCanonical(List<Long> recordedSchema) {
        T result = runBody(true);
        return operation.valueType().encoding() == ValueType.Encoding.JSON
                ? ValueCodec.encodeRepeated(operation.valueType(), result, json, replaced, recordedSchema)
                : ValueCodec.encodeLegacy(operation.valueType(), result);
    }

    /** Repeats an operation whose recorded result is not canonical JSON, and so cannot keep unknown members. */
    Value repeatLegacy(boolean usesStoredOrder) {
        T result = runBody(usesStoredOrder);
        if (replaced != null) {
            refuseUnknownMembers(replaced);
        }
        return ValueCodec.encodeLegacy(operation.valueType(), result);
    }

    private T runBody(boolean usesStoredOrder) {
        T before = EarlierMapping.runForOperation(
                usesStoredOrder,
                () -> ValueCodec.decode(
                        operation.valueType(), current, operation.name(), json, decoded -> replaced = decoded));
        A input = EarlierMapping.runForOperation(
                usesStoredOrder,
                () -> ValueCodec.decode(
                        operation.argumentType(),
                        argument,
                        operation.name(),
                        json,
                        OperationRun::refuseUnknownMembers));
        return operation.body().apply(before, Objects.requireNonNull(input));
    }

    private static void refuseUnknownMembers(Decoded decoded) {
        ValueCodec.refuseLoss(decoded.listUnknownNames());
    }
}
