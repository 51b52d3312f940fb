package dev.untaint.core.store;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.record.ByteSlice;
import dev.untaint.core.record.Op;

/** An effect of a command with an idempotency key, or of a descendant.  */
public record KeyedEffect(String key, String type, long payloadDigest) {
    public static final Codec<KeyedEffect> CODEC = Codecs.get(KeyedEffect.class);

    public static KeyedEffect create(String key, Op.Emit emit) {
        return new KeyedEffect(key, emit.type(), ByteSlice.computeHash(0, emit.payload()));
    }

    /** Returns the entry that says that a later run has paired an emit with the effect. */
    public static KeyedEffect createPairing(String key, boolean samePayload) {
        return new KeyedEffect(key, "", samePayload ? 1 : 0);
    }

    public boolean isPairing() {
        return type.isEmpty();
    }
}
