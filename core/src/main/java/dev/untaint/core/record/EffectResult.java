package dev.untaint.core.record;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;

/**
 * The result of an executed effect, and the handler that gets it on {@code key}.
 *
 * @param senderId the request whose child has got it, or 0 if the effect had no emit when it ended
 */
public record EffectResult(String key, long effectId, String service, String handler, byte[] value, long senderId) {
    public static final Codec<EffectResult> CODEC = Codecs.get(EffectResult.class);

    public EffectResult withSenderId(long requestId) {
        return new EffectResult(key, effectId, service, handler, value, requestId);
    }
}
