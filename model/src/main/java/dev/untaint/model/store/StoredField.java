package dev.untaint.model.store;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.Value;
import org.jspecify.annotations.Nullable;

/** A field's value, and the position of its last write or compensation. An absent field has version 0. */
public record StoredField(long version, Value value) {
    public static final StoredField ABSENT = new StoredField(0, Value.ABSENT);
    public static final Codec<StoredField> CODEC = Codecs.get(StoredField.class);

    public static StoredField create(long position, Value value) {
        return value instanceof Value.Absent ? ABSENT : new StoredField(position, value);
    }

    /** Decodes the value of a store's entry, which is null if there is no entry. */
    public static StoredField decode(byte @Nullable [] value) {
        return value == null ? ABSENT : CODEC.decode(value);
    }

    public boolean isPresent() {
        return version != 0;
    }
}
