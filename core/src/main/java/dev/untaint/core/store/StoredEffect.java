package dev.untaint.core.store;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.record.Op;

/** An effect in the outbox, with the request that emitted it. */
public record StoredEffect(long requestId, String principal, Op.Emit emit) {
    public static final Codec<StoredEffect> CODEC = Codecs.get(StoredEffect.class);
}
