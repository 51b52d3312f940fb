package dev.untaint.shard.effect;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.EffectPairing;
import org.jspecify.annotations.Nullable;

/** An attempted or pending effect during the pairing of its key. */
final class EffectCandidate {
    /** The encoded form, which has no partner. */
    record Packed(
            EffectPairing.Kind kind,
            EffectPairing.Effect effect,
            byte @Nullable [] previousPayload,
            EffectPairing.@Nullable EmitId previousEmitId,
            @Nullable String ownCallId,
            boolean isRecordedAsUnchanged,
            boolean isInOutbox,
            boolean isAttempted,
            long dueMillis) {}

    static final Codec<EffectCandidate> CODEC = new Codec<>() {
        @Override
        public void write(ByteWriter writer, EffectCandidate value) {
            Codecs.get(Packed.class)
                    .write(
                            writer,
                            new Packed(
                                    value.kind,
                                    value.effect,
                                    value.previousPayload,
                                    value.previousEmitId,
                                    value.ownCallId,
                                    value.isRecordedAsUnchanged,
                                    value.isInOutbox,
                                    value.isAttempted,
                                    value.dueMillis));
        }

        @Override
        public EffectCandidate read(ByteReader reader) {
            Packed packed = Codecs.get(Packed.class).read(reader);
            var value = new EffectCandidate(packed.kind, packed.effect, packed.previousPayload);
            value.previousEmitId = packed.previousEmitId;
            value.ownCallId = packed.ownCallId;
            value.isRecordedAsUnchanged = packed.isRecordedAsUnchanged;
            value.isInOutbox = packed.isInOutbox;
            value.isAttempted = packed.isAttempted;
            value.dueMillis = packed.dueMillis;
            return value;
        }
    };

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

    long countPayloadBytes() {
        return (long) effect.payload().length + (previousPayload == null ? 0 : previousPayload.length);
    }
}
