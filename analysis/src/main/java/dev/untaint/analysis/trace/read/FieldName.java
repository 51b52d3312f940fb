package dev.untaint.analysis.trace.read;

import dev.untaint.model.record.Terms;
import java.nio.charset.StandardCharsets;

/** Identifies a field and its key, and holds their index terms. Names are UTF-8. */
public final class FieldName {
    public final long serviceHash;
    public final byte[] key;
    public final byte[] field;
    public final long keyTerm;
    public final long fieldTerm;

    public FieldName(long serviceHash, byte[] key, byte[] field, long keyTerm) {
        this.serviceHash = serviceHash;
        this.key = key;
        this.field = field;
        this.keyTerm = keyTerm;
        this.fieldTerm = Terms.ofField(keyTerm, field);
    }

    public String getKey() {
        return new String(key, StandardCharsets.UTF_8);
    }

    public String getField() {
        return new String(field, StandardCharsets.UTF_8);
    }
}
