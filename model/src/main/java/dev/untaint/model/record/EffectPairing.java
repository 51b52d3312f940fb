package dev.untaint.model.record;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An effect and the emit that accounts for it, or either without a partner. It holds until a later pairing has the same
 * effect or emit.
 *
 * <pre>
 * effect  emit  status
 * yes     yes   UNCHANGED or CHANGED
 * yes     no    UNCHANGED if it keeps the emit that created it, else a status of a removal
 * no      yes   HELD, or CANCELLED if the history has lost the emit
 * </pre>
 *
 * @param isListed the repair's report has a row for it
 * @param reconciliation present if a reconciler books the change
 */
@Evolvable
public record EffectPairing(
        String key,
        Source source,
        Kind kind,
        @Nullable Effect effect,
        @Nullable Emit emit,
        EffectStatus status,
        boolean isListed,
        @Nullable Reconciliation reconciliation) {
    public static final Codec<EffectPairing> CODEC = Codecs.get(EffectPairing.class);

    private static final int OVERHEAD_BYTES = 128;

    /** An effect is paired only with an emit of its key and kind. */
    public record Kind(String type, long delayMillis) {}

    /** Says when the pairing was made: by the repair of {@code epoch}, or {@code isLate} after it had finished. */
    public record Source(int epoch, long timeMillis, boolean isLate) {}

    /**
     * An attempted or pending effect.
     *
     * @param isAbandoned a repair has ended its attempts, and its outcome is not recorded
     * @param isUnbooked it was paired without a reconciler, and none has run since; false up to schema version 11
     */
    public record Effect(long id, long requestId, byte[] payload, boolean isAbandoned, boolean isUnbooked) {
        public Effect(long id, long requestId, byte[] payload, boolean isAbandoned) {
            this(id, requestId, payload, isAbandoned, false);
        }

        public Effect withAbandoned(boolean other) {
            return new Effect(id, requestId, payload, other, isUnbooked);
        }

        public Effect withUnbooked(boolean other) {
            return new Effect(id, requestId, payload, isAbandoned, other);
        }
    }

    /**
     * An emit of the corrected history.
     *
     * @param index increases within the call
     * @param heldId the id under which an operator can release it, or 0. The pairing that ends its hold has it too.
     * @param keyedRun that of its request, unless the request's own step has made the pairing
     */
    public record Emit(
            RequestInfo request,
            String callId,
            long index,
            byte[] payload,

            long timestamp,
            byte[] tieOrder,
            long heldId,
            @Nullable KeyedRun keyedRun) {
        public Emit withHeldId(long id) {
            return new Emit(request, callId, index, payload, timestamp, tieOrder, id, keyedRun);
        }

        /** Returns the effect that a release creates. */
        public Effect toHeldEffect() {
            return new Effect(heldId, request.id(), payload, false);
        }

        /** Returns whether a new run has listed it, so that it is held under the id that its handler got. */
        public boolean isListedByNewRun() {
            return heldId != Ids.NONE && heldId == index;
        }

        public EmitId getId() {
            return new EmitId(request.id(), callId, index);
        }
    }

    /** Identifies an {@link Emit} within its key. */
    public record EmitId(long requestId, String callId, long index) {}

    /**
     * One run of a reconciler. Its pairing is recorded twice: when it becomes due, and with its step.
     *
     * @param previousPayload that of the effect's previous emit, if it had one
     * @param error why it changed nothing, or an empty string
     */
    public record Reconciliation(long requestId, byte @Nullable [] previousPayload, boolean hasEnded, String error) {
        /** Creates one that is due. */
        public Reconciliation(long requestId, byte @Nullable [] previousPayload) {
            this(requestId, previousPayload, false, "");
        }
    }

    /** Returns the effect's id, or else the one that a release would give it. */
    public long getEffectId() {
        return effect != null ? effect.id : Objects.requireNonNull(emit).heldId;
    }

    public String type() {
        return kind.type;
    }

    /** Returns the entry that the release of this held emit adds to the outbox. */
    public Op.Emit createReleasedEmit() {
        return new Op.Emit(
                getEffectId(),
                kind.type,
                Objects.requireNonNull(emit).payload,
                Math.max(
                        0,
                        Timestamps.getTimeMillis(emit.timestamp)
                                + kind.delayMillis
                                - Ids.getTimeMillis(getEffectId())));
    }

    public byte @Nullable [] getEmitPayload() {
        return emit == null ? null : emit.payload;
    }

    /** Returns the reconciler's second payload. That of a cancelled effect is its own, which reverses all bookings. */
    public byte @Nullable [] getReconciledPayload() {
        return status == EffectStatus.CANCELLED && effect != null ? effect.payload : getEmitPayload();
    }

    /** Returns whether the effect is no longer attempted, and nobody has said whether it was executed. */
    public boolean hasUnknownOutcome() {
        return effect != null && effect.isAbandoned && !isReversed();
    }

    /** Returns whether the outside world is as it would be without the effect, so that no emit may rely on it. */
    public boolean isReversed() {
        return status.isReversed() || isReplacedByRelease();
    }

    public boolean isReconciliationDue() {
        return reconciliation != null && !reconciliation.hasEnded;
    }

    /** Returns whether this is the record of the pairing that reports show. */
    public boolean isReported() {
        return isListed && !isReconciliationDue();
    }

    /** Returns about the length of the encoding. */
    public long estimateBytes() {
        byte[] previousPayload = reconciliation == null ? null : reconciliation.previousPayload;
        return (long) OVERHEAD_BYTES
                + key.length()
                + (effect == null ? 0 : effect.payload.length)
                + (emit == null ? 0 : emit.payload.length + emit.callId.length() + emit.tieOrder.length)
                + (previousPayload == null ? 0 : previousPayload.length);
    }

    public EffectPairing withEmit(Emit other) {
        return new EffectPairing(key, source, kind, effect, other, status, isListed, reconciliation);
    }

    public EffectPairing withReconciliation(Reconciliation other) {
        return new EffectPairing(key, source, kind, effect, emit, status, isListed || !other.error.isEmpty(), other);
    }

    /** Returns this changed effect without its emit, which an operator releases as a new effect. */
    public EffectPairing replaceByRelease(Source release) {
        return new EffectPairing(key, release, kind, effect, null, EffectStatus.COMPENSATED, false, null);
    }

    /** Returns whether this is a result of {@link #replaceByRelease}. Schema version 11 has given it other statuses. */
    public boolean isReplacedByRelease() {
        return source.isLate && effect != null && emit == null && !isListed && status != EffectStatus.CANCELLED;
    }

    /** Returns what replaces this pairing once its abandoned effect is known to be executed. No report has that. */
    public EffectPairing confirmExecution() {
        EffectPairing executed = withRemovalStatus(EffectStatus.IRREVERSIBLE);
        return new EffectPairing(key, source, kind, executed.effect, emit, executed.status, false, null);
    }

    public EffectPairing withoutListing() {
        return new EffectPairing(key, source, kind, effect, emit, status, false, reconciliation);
    }

    /**
     * Applies the status that the effect would have without an emit. With one, it says only whether it is abandoned.
     */
    public EffectPairing withRemovalStatus(EffectStatus other) {
        Effect resolved = Objects.requireNonNull(effect).withAbandoned(other == EffectStatus.UNKNOWN);
        return new EffectPairing(
                key, source, kind, resolved, emit, emit == null ? other : status, isListed, reconciliation);
    }
}
