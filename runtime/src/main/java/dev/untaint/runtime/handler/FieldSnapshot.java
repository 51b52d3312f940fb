package dev.untaint.runtime.handler;

import dev.untaint.api.Field;
import dev.untaint.api.FieldValues;
import dev.untaint.model.record.Value;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The typed view of a key's present fields. */
record FieldSnapshot(SortedMap<String, Value> values, ObservedFields observedFields) implements FieldValues {
    @Override
    public List<String> names() {
        return List.copyOf(values.keySet());
    }

    @Override
    public <T> @Nullable T get(Field<T> field) {
        return observedFields.decodeField(field, values.getOrDefault(field.name(), Value.ABSENT));
    }
}
