package dev.untaint.core.record;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An effect and the emit that accounts for it, or either without a partner. It holds until a later pairing has the same
 * effect or emit.
 *
 * <pre>
 * effect  emit  status
 * yes     yes   UNCHANGED, REPLACED or CHANGED
 * yes     no    UNCHANGED if it keeps the emit that created it, else a status of a removal
 * no      yes   HELD, or CANCELLED if the history has lost the emit
 * </pre>
 *
 * @param isListed the repair's report has a row for it
 * @param reconciliation present if a reconciler books the change
 * @param replacedPayload with the status REPLACED, what the effect had before it got the emit's payload
 */
public record EffectPairing(
        String key,
        Source source,
        String type,
        @Nullable Effect effect,
        @Nullable Emit emit,
        EffectStatus status,
        boolean isListed,
        @Nullable Reconciliation reconciliation,
        byte @Nullable [] replacedPayload) {
    public static final Codec<EffectPairing> CODEC = Codecs.get(EffectPairing.class);

    private static final int OVERHEAD_BYTES = 128;

    /** Creates a pairing that replaces no payload. */
    public EffectPairing(
            String key,
            Source source,
            String type,
            @Nullable Effect effect,
            @Nullable Emit emit,
            EffectStatus status,
            boolean isListed,
            @Nullable Reconciliation reconciliation) {
        this(key, source, type, effect, emit, status, isListed, reconciliation, null);
    }

    /** Says when the pairing was made: by the repair of {@code epoch}, or {@code isLate} after it had finished. */
    public record Source(int epoch, long timeMillis, boolean isLate) {}

    /**
     * An attempted or pending effect.
     *
     * @param ownerId the request that counts in a pairing by request: {@code requestId}, or the new run of that
     * @param isAbandoned a repair has ended its attempts without a known outcome
     * @param isResultUndone a repair has removed the child request that got its result
     * @param abortedRunId the {@link KeyedRun#firstRequestId} of the request that may take it over, or 0
     */
    public record Effect(
            long id,
            long requestId,
            long ownerId,
            byte[] payload,
            boolean isAbandoned,
            boolean isResultUndone,
            long abortedRunId) {
        /** Creates an effect that no repair has changed. */
        public Effect(long id, long requestId, byte[] payload) {
            this(id, requestId, requestId, payload, false, false, Ids.NONE);
        }

        /** Creates an effect whose request a repair has removed. */
        public static Effect createRemoved(long id, long requestId, byte[] payload, EffectStatus status) {
            return new Effect(id, requestId, requestId, payload, status == EffectStatus.UNKNOWN, true, Ids.NONE);
        }

        public Effect withAbortedRunId(long runId) {
            return new Effect(id, requestId, ownerId, payload, isAbandoned, isResultUndone, runId);
        }
    }

    /**
     * An emit of the corrected history.
     *
     * @param index increases within the call
     * @param heldId the id under which an operator can release it, or 0
     */
    public record Emit(
            RequestInfo request,
            String callId,
            long index,
            byte[] payload,
            long dueMillis,
            long timestamp,
            byte[] tieOrder,
            long heldId) {
        public Emit withHeldId(long id) {
            return new Emit(request, callId, index, payload, dueMillis, timestamp, tieOrder, id);
        }

        public Emit withTimestamp(long other) {
            return new Emit(request, callId, index, payload, dueMillis, other, tieOrder, heldId);
        }

        /** Returns the effect that a release creates. */
        public Effect toHeldEffect() {
            return new Effect(heldId, request.id(), payload);
        }

        public EmitId getId() {
            return new EmitId(request.id(), callId, index);
        }

        /** Returns the op of an effect with {@code effectId} that executes this emit. */
        public Op.Emit createOp(long effectId, String type) {
            return new Op.Emit(effectId, type, payload, Math.max(0, dueMillis - Ids.getTimeMillis(effectId)));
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

    /** Returns the payload that the effect had before this pairing. */
    public byte @Nullable [] getOriginalPayload() {
        return replacedPayload != null || effect == null ? replacedPayload : effect.payload;
    }

    public byte @Nullable [] getEmitPayload() {
        return emit == null ? null : emit.payload;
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
                + (replacedPayload == null ? 0 : replacedPayload.length)
                + (previousPayload == null ? 0 : previousPayload.length);
    }

    public EffectPairing withEmit(Emit other) {
        return new EffectPairing(key, source, type, effect, other, status, isListed, reconciliation, replacedPayload);
    }

    public EffectPairing withReconciliation(Reconciliation other) {
        return new EffectPairing(key, source, type, effect, emit, status, isListed, other, replacedPayload);
    }

    public EffectPairing withoutListing() {
        return new EffectPairing(key, source, type, effect, emit, status, false, reconciliation);
    }

    /** Only for an effect without an emit. */
    public EffectPairing withRemovalStatus(EffectStatus other) {
        Effect old = Objects.requireNonNull(effect);
        var resolved = new Effect(
                old.id,
                old.requestId,
                old.ownerId,
                old.payload,
                other == EffectStatus.UNKNOWN,
                old.isResultUndone,
                old.abortedRunId);
        return new EffectPairing(key, source, type, resolved, null, other, isListed, reconciliation);
    }
}
