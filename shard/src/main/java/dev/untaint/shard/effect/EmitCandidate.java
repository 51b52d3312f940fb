package dev.untaint.shard.effect;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import java.util.Objects;

/** An emit of the corrected history during the pairing of its key. */
final class EmitCandidate {
    final EffectPairing.Kind kind;
    final EffectPairing.Emit emit;

    /** An earlier pairing has it, and this repair does not change its call. */
    final boolean isStored;

    /** Its stored pairing holds it. */
    final boolean isHeld;

    boolean isPaired;

    EmitCandidate(EffectPairing.Kind kind, EffectPairing.Emit emit) {
        this.kind = kind;
        this.emit = emit;
        isStored = false;
        isHeld = false;
    }

    EmitCandidate(EffectPairing stored) {
        EffectPairing.Emit storedEmit = Objects.requireNonNull(stored.emit());
        kind = stored.kind();
        isStored = true;
        isHeld = stored.status() == EffectStatus.HELD;
        emit = isHeld ? storedEmit : storedEmit.withHeldId(Ids.NONE);
    }
}
