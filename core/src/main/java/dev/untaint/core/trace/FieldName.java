package dev.untaint.core.trace;

import dev.untaint.core.history.Terms;
import java.nio.charset.StandardCharsets;

/** Identifies a field and its key, and holds their index terms. Names are UTF-8. */
final class FieldName {
    final long serviceHash;
    final byte[] key;
    final byte[] field;
    final long keyTerm;
    final long fieldTerm;

    FieldName(long serviceHash, byte[] key, byte[] field, long keyTerm) {
        this.serviceHash = serviceHash;
        this.key = key;
        this.field = field;
        this.keyTerm = keyTerm;
        this.fieldTerm = Terms.ofField(keyTerm, field);
    }

    String getKey() {
        return new String(key, StandardCharsets.UTF_8);
    }

    String getField() {
        return new String(field, StandardCharsets.UTF_8);
    }
}
