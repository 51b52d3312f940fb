package dev.untaint.core.effect;

import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.EffectResult;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.step.ServiceCode;
import dev.untaint.core.store.PairingLayout;
import dev.untaint.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides the statuses of a key's effects in the repair of {@code irreversible}'s epoch, for its plan or its sweep. The
 * result is final if {@code store} has all records before the activation, and the key's effects have been held since.
 * Thread-safe.
 */
public record PairingPlanner(Store store, ServiceCode code, IrreversibleIndex irreversible, long timeMillis) {
    /**
     * Returns what changes for {@code key}. The lost emits are first, and must be recorded first, since a new emit may
     * have the id of one. Listed effects are in the order of their ids.
     */
    public List<PairingDecision> planKey(String key, List<FeedItem.EffectItem> items) {
        var candidates = new KeyCandidates(store, irreversible, key, items);
        List<PairingDecision> decisions = new ArrayList<>();
        for (EffectPairing lost : candidates.lostEmits) {
            EffectPairing.Emit emit = Objects.requireNonNull(lost.emit());
            decisions.add(
                    decideEmit(key, lost.type(), emit, EffectStatus.CANCELLED, lost.status() == EffectStatus.HELD));
        }
        candidates.effects.sort(Comparator.comparingLong(candidate -> candidate.effect.id()));
        for (EffectCandidate candidate : candidates.effects) {
            PairingDecision decision = decideEffect(key, candidates, candidate);
            if (decision != null) {
                decisions.add(decision);
            }
        }
        for (KeyCandidates.ReversedEffect reversed : candidates.reversedEffects) {
            long abortedRunId =
                    candidates.abortedRunIdsByRequest.get(reversed.effect().ownerId());
            if (abortedRunId != Ids.NONE) {
                EffectPairing.Effect effect = reversed.effect().withAbortedRunId(abortedRunId);
                var pairing = new EffectPairing(
                        key, createSource(), reversed.type(), effect, null, reversed.status(), false, null);
                decisions.add(new PairingDecision(pairing, false, null));
            }
        }
        for (EmitCandidate candidate : candidates.emits) {
            if (!candidate.isPaired && candidate.emit.heldId() == Ids.NONE) {
                decisions.add(decideEmit(key, candidate.type, candidate.emit, EffectStatus.HELD, true));
            }
        }
        return decisions;
    }

    private PairingDecision decideEmit(
            String key, String type, EffectPairing.Emit emit, EffectStatus status, boolean isListed) {
        return new PairingDecision(
                new EffectPairing(key, createSource(), type, null, emit, status, isListed, null), false, null);
    }

    /** Returns null if nothing changes. */
    private @Nullable PairingDecision decideEffect(String key, KeyCandidates candidates, EffectCandidate candidate) {
        EffectStatus status = decideStatus(candidate);
        EffectPairing.Emit emit = candidate.partner == null ? null : candidate.partner.emit.withHeldId(Ids.NONE);
        EffectPairing.Effect old = candidate.effect;
        if (emit != null
                && status == EffectStatus.UNCHANGED
                && emit.request().id() == old.requestId()
                && emit.callId().equals(candidate.ownCallId)) {
            var pairing = new EffectPairing(key, createSource(), candidate.type, old, null, status, true, null);
            return candidate.isRecordedAsUnchanged ? null : new PairingDecision(pairing, false, null);
        }

        EffectResult result =
                code.findResultHandler(candidate.type) == null ? null : PairingLayout.readResult(store, old.id());
        boolean isResultUndone = result != null && isUndone(result, old, candidates);
        boolean isListed = hasNewPartner(candidate);
        // The new run finds the effect only through this record, even if an earlier repair has listed its status.
        long abortedRunId = findAbortedRunId(candidates, candidate);
        if (!isListed && abortedRunId == Ids.NONE && (result == null || isResultUndone == old.isResultUndone())) {
            return null;
        }
        var effect = new EffectPairing.Effect(
                old.id(),
                old.requestId(),
                old.ownerId(),
                emit != null && status == EffectStatus.REPLACED ? emit.payload() : old.payload(),
                old.isAbandoned(),
                isResultUndone && emit == null,
                abortedRunId);
        var pairing = new EffectPairing(
                key,
                createSource(),
                candidate.type,
                effect,
                emit,
                status,
                isListed,
                planReconciliation(candidate),
                status == EffectStatus.REPLACED ? old.payload() : null);
        if (emit != null) {
            return new PairingDecision(pairing, false, isResultUndone ? result : null);
        } else if (!isListed) {
            return new PairingDecision(
                    old.isAbandoned() ? pairing : pairing.withRemovalStatus(EffectStatus.IRREVERSIBLE), false, null);
        }
        boolean isProvisional = status == EffectStatus.COMPENSATED
                || (candidate.isAttempted && (candidate.isInOutbox || !code.hasEffectType(candidate.type)));
        return new PairingDecision(pairing, isProvisional, null);
    }

    /** Returns the {@code abortedRunId} of the effect's owner, else that of its previous emit's request, or 0. */
    private static long findAbortedRunId(KeyCandidates candidates, EffectCandidate candidate) {
        long ownerRunId = candidates.abortedRunIdsByRequest.get(candidate.effect.ownerId());
        return ownerRunId != Ids.NONE || candidate.previousEmitId == null
                ? ownerRunId
                : candidates.abortedRunIdsByRequest.get(candidate.previousEmitId.requestId());
    }

    private EffectStatus decideStatus(EffectCandidate candidate) {
        if (candidate.partner != null) {
            if (Arrays.equals(candidate.partner.emit.payload(), candidate.effect.payload())) {
                return EffectStatus.UNCHANGED;
            }
            return candidate.isAttempted ? EffectStatus.CHANGED : EffectStatus.REPLACED;
        } else if (!candidate.isAttempted) {
            return EffectStatus.CANCELLED;
        } else if (candidate.isInOutbox || candidate.effect.isAbandoned()) {
            return EffectStatus.UNKNOWN;
        }
        return code.hasCompensator(candidate.type) ? EffectStatus.COMPENSATED : EffectStatus.IRREVERSIBLE;
    }

    private static boolean hasNewPartner(EffectCandidate candidate) {
        EmitCandidate partner = candidate.partner;
        return partner == null
                ? candidate.previousPayload != null
                : !partner.isStored || !partner.emit.getId().equals(candidate.previousEmitId);
    }

    /** Returns whether the corrected history has no child request with {@code result}. */
    private static boolean isUndone(EffectResult result, EffectPairing.Effect effect, KeyCandidates candidates) {
        return result.senderId() == Ids.NONE
                || candidates.removedRequestIds.contains(result.senderId())
                || (effect.isResultUndone() && !candidates.survivingRequestIds.contains(result.senderId()));
    }

    private EffectPairing.@Nullable Reconciliation planReconciliation(EffectCandidate candidate) {
        byte[] payload = candidate.partner == null ? null : candidate.partner.emit.payload();
        return candidate.isAttempted
                        && code.hasReconciler(candidate.type)
                        && !Arrays.equals(candidate.previousPayload, payload)
                ? new EffectPairing.Reconciliation(Ids.NONE, candidate.previousPayload)
                : null;
    }

    private EffectPairing.Source createSource() {
        return new EffectPairing.Source(irreversible.getEpoch(), timeMillis, false);
    }
}
