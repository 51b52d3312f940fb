package dev.untaint.shard.effect;

import dev.untaint.model.record.EffectPairing;
import org.jspecify.annotations.Nullable;

/** An attempted or pending effect during the pairing of its key. */
final class EffectCandidate {
    final EffectPairing.Kind kind;
    final EffectPairing.Effect effect;

    /** The payload of its emit before this repair, or null if it had none. */
    final byte @Nullable [] previousPayload;

    /** Its emit before this repair, if a pairing names that. */
    EffectPairing.@Nullable EmitId previousEmitId;

    /** The call whose emit created it, if it still had that emit before this repair. */
    @Nullable String ownCallId;

    /** This repair has recorded, before a crash, that it keeps that emit. */
    boolean isRecordedAsUnchanged;

    boolean isInOutbox;
    boolean isAttempted;

    /** {@link Long#MAX_VALUE} unless it is pending. */
    long dueMillis = Long.MAX_VALUE;

    @Nullable EmitCandidate partner;

    EffectCandidate(EffectPairing.Kind kind, EffectPairing.Effect effect, byte @Nullable [] previousPayload) {
        this.kind = kind;
        this.effect = effect;
        this.previousPayload = previousPayload;
    }
}
