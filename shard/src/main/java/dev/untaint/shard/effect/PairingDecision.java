package dev.untaint.shard.effect;

import dev.untaint.model.record.EffectPairing;

/**
 * A pairing that a shard has yet to record. It lacks the id of a held emit and of a reconciler's request.
 *
 * @param isProvisional the status is a forecast: it depends on an attempt, a compensator or a deployment
 */
public record PairingDecision(EffectPairing pairing, boolean isProvisional) {
    /** Returns about the size of the records that carry it out. */
    public long estimateBytes() {
        return 2 * pairing.estimateBytes();
    }
}
