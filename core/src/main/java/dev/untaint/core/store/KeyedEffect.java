package dev.untaint.core.store;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.record.ByteSlice;
import dev.untaint.core.record.Op;

/** An effect of a command with an idempotency key, or of a descendant. */
public record KeyedEffect(String key, String type, long payloadDigest) {
    public static final Codec<KeyedEffect> CODEC = Codecs.get(KeyedEffect.class);

    /** Returns the {@code payloadDigest} that an entry of schema version 4 has. */
    public static long computeOldDigest(Op.Emit emit) {
        return ByteSlice.computeHash(0, emit.payload());
    }

    /** Returns the entry that says that a later run has paired an emit with the effect. */
    static KeyedEffect createPairing(String key, boolean consuming) {
        return new KeyedEffect(key, "", consuming ? 1 : 0);
    }

    /** Only for a pairing. Returns whether no further emit of that run can repeat the effect. */
    boolean isConsuming() {
        return payloadDigest == 1;
    }

    public boolean isPairing() {
        return type.isEmpty();
    }
}
