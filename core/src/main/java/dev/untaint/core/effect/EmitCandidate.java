package dev.untaint.core.effect;

import dev.untaint.core.record.EffectPairing;

/** An emit of the corrected history during the pairing of its key. */
final class EmitCandidate {
    final String type;
    final EffectPairing.Emit emit;

    /** An earlier pairing has it, and this repair does not change its call. */
    final boolean isStored;

    boolean isPaired;

    EmitCandidate(String type, EffectPairing.Emit emit, boolean isStored) {
        this.type = type;
        this.emit = emit;
        this.isStored = isStored;
    }
}
