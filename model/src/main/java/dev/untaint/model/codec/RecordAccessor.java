package dev.untaint.model.codec;

import org.jspecify.annotations.Nullable;

/** Converts between a record and its components. It is public only for generated classes in other packages. */
public interface RecordAccessor {
    @Nullable Object[] getComponents(Object record);

    Object createRecord(@Nullable Object[] components);
}
