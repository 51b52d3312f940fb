package dev.untaint.core.effect;

import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.EffectResult;
import org.jspecify.annotations.Nullable;

/**
 * A pairing that a shard has yet to record. It lacks the id of a held emit and of a reconciler's request.
 *
 * @param isProvisional the status is a forecast: it depends on an attempt, a compensator or a deployment
 * @param undeliveredResult the effect's result, if the emit's request must get it as a child
 */
public record PairingDecision(
        EffectPairing pairing,
        boolean isProvisional,
        @Nullable EffectResult undeliveredResult) {
    /** Returns about the size of the records that carry it out. */
    public long estimateBytes() {
        return 2 * (pairing.estimateBytes() + (undeliveredResult == null ? 0 : undeliveredResult.value().length));
    }
}
