package dev.untaint.shard.replay;

import dev.untaint.model.record.Value;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The writes of the reruns so far, which the engine's predictions for later steps lack. They let one task follow a
 * read-modify-write chain. Not thread-safe.
 */
final class CarriedWrites {
    private record FieldId(String key, String field) {}

    /**
     * The last write of a field.
     *
     * @param predicted what the engine assumed after the step, or null if it has predicted nothing
     * @param isAdd whether the write was an add, so that further adds may follow
     */
    record Write(long timestamp, @Nullable Value predicted, Value actual, boolean isAdd) {
        /** Corrects a prediction for a later step. It changes nothing if this write was predicted correctly. */
        Value adjust(Value later) {
            if (later.equals(predicted)) {
                return actual;
            } else if (isAdd
                    && later instanceof Value.Int(long number)
                    && predicted instanceof Value.Int(long before)
                    && actual instanceof Value.Int(long after)) {
                return new Value.Int(number + after - before);
            }
            return later;
        }
    }

    private final Map<FieldId, Write> writes = new HashMap<>();

    @Nullable Write findWrite(String key, String field) {
        return writes.get(new FieldId(key, field));
    }

    void putWrite(String key, String field, Write write) {
        writes.put(new FieldId(key, field), write);
    }
}
