package dev.untaint.core.store;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.record.Op;

/** An effect in the outbox. It belongs to the shard that owns {@code key}, on which it was emitted. */
public record StoredEffect(String key, long requestId, String principal, Op.Emit emit) {
    public static final Codec<StoredEffect> CODEC = Codecs.get(StoredEffect.class);
}
