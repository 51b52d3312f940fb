package dev.untaint.shard.effect;

import dev.untaint.model.record.EffectPairing;

/** An emit of the corrected history during the pairing of its key. */
final class EmitCandidate {
    final EffectPairing.Kind kind;
    final EffectPairing.Emit emit;

    /** An earlier pairing has it, and this repair does not change its call. */
    final boolean isStored;

    boolean isPaired;

    EmitCandidate(EffectPairing.Kind kind, EffectPairing.Emit emit, boolean isStored) {
        this.kind = kind;
        this.emit = emit;
        this.isStored = isStored;
    }
}
