package dev.untaint.shard.effect;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import java.util.Objects;

/**
 * An emit of the corrected history during the pairing of its key.
 *
 * @param isStored an earlier pairing has it, and this repair does not change its call
 * @param isHeld that pairing holds it
 */
record EmitCandidate(EffectPairing.Kind kind, EffectPairing.Emit emit, boolean isStored, boolean isHeld) {
    EmitCandidate(EffectPairing.Kind kind, EffectPairing.Emit emit) {
        this(kind, emit, false, false);
    }

    static EmitCandidate ofStored(EffectPairing stored) {
        EffectPairing.Emit emit = Objects.requireNonNull(stored.emit());
        boolean isHeld = stored.status() == EffectStatus.HELD;
        return new EmitCandidate(stored.kind(), isHeld ? emit : emit.withHeldId(Ids.NONE), true, isHeld);
    }
}
