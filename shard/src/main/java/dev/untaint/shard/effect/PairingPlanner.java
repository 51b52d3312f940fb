package dev.untaint.shard.effect;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the statuses of a key's effects in the repair of {@code irreversible}'s epoch, for its plan or its sweep. The
 * result is final if {@code store} has all records before the activation, and the key's effects have been held since.
 * Thread-safe.
 */
public record PairingPlanner(
        Store store,
        ServiceCode code,
        IrreversibleIndex irreversible,
        Predicate<Op.Emit> mayHaveLostAttempt,
        long timeMillis) {
    /**
     * Returns what changes for {@code key}. The lost emits are first, and must be recorded first, since a new emit may
     * have the id of one. Listed effects are in the order of their ids.
     */
    public List<PairingDecision> planKey(String key, List<FeedItem.EffectItem> items) {
        return decideKey(key, new KeyCandidates(store, irreversible, mayHaveLostAttempt, key, items));
    }

    /** Adds what a report would list of {@link #planKey} to {@code pairings}, and the key's {@code findings}. */
    public void previewKey(
            String service,
            String key,
            List<FeedItem.EffectItem> items,
            List<EffectPairing> pairings,
            List<Finding> findings) {
        var candidates = new KeyCandidates(store, irreversible, mayHaveLostAttempt, key, items);
        decideKey(key, candidates).stream()
                .map(PairingDecision::pairing)
                .filter(EffectPairing::isListed)
                .forEach(pairings::add);
        findings.addAll(createForecast(service, candidates).findings());
        candidates.effects.stream()
                .filter(candidate -> candidate.partner == null && !hasNewPartner(candidate))
                .forEach(candidate -> findings.add(
                        new Finding(Finding.Kind.UNPAIRED_EFFECTS, service + "/" + candidate.kind.type(), 1)));
    }

    private List<PairingDecision> decideKey(String key, KeyCandidates candidates) {
        List<PairingDecision> decisions = new ArrayList<>();
        for (EffectPairing lost : candidates.lostEmits) {
            EffectPairing.Emit emit = Objects.requireNonNull(lost.emit());
            decisions.add(
                    decideEmit(key, lost.kind(), emit, EffectStatus.CANCELLED, lost.status() == EffectStatus.HELD));
        }
        candidates.effects.sort(Comparator.comparingLong(candidate -> candidate.effect.id()));
        for (EffectCandidate candidate : candidates.effects) {
            PairingDecision decision = decideEffect(key, candidate);
            if (decision != null) {
                decisions.add(decision);
            }
        }

        for (EmitCandidate candidate : candidates.emits) {
            if (!candidate.isPaired && !candidate.isHeld) {
                decisions.add(decideEmit(key, candidate.kind, candidate.emit, EffectStatus.HELD, true));
            }
        }
        return decisions;
    }

    /** Returns what {@link #planKey} would change of the findings of {@code service}. */
    public KeyForecast forecastKey(String service, String key, List<FeedItem.EffectItem> items) {
        return createForecast(service, new KeyCandidates(store, irreversible, mayHaveLostAttempt, key, items));
    }

    private KeyForecast createForecast(String service, KeyCandidates candidates) {
        List<@Nullable Finding> findings = new ArrayList<>();
        candidates.storedEmits.stream()
                .filter(stored -> code.hasCompensator(stored.type()))
                .forEach(stored -> findings.add(createFinding(service, stored.type(), stored.status(), -1)));
        candidates.emits.stream()
                .filter(candidate -> !candidate.isPaired && code.hasCompensator(candidate.kind.type()))
                .forEach(
                        candidate -> findings.add(createFinding(service, candidate.kind.type(), EffectStatus.HELD, 1)));
        long validUntilMillis = Long.MAX_VALUE;
        for (EffectCandidate candidate : candidates.effects) {
            if (code.hasCompensator(candidate.kind.type()) && (candidate.partner != null || hasNewPartner(candidate))) {
                // An attempt that is still running may succeed.
                EffectStatus status = candidate.partner == null && candidate.isAttempted && candidate.isInOutbox
                        ? EffectStatus.COMPENSATED
                        : decideStatus(candidate);
                findings.add(createFinding(service, candidate.kind.type(), status, 1));
                validUntilMillis = Math.min(validUntilMillis, candidate.dueMillis);
            }
        }
        return new KeyForecast(
                Finding.sumCounts(findings.stream().flatMap(Stream::ofNullable)),
                validUntilMillis,
                candidates.lacksStatus);
    }

    /** Returns null if no confirmation depends on {@code status}. */
    public static @Nullable Finding createFinding(String service, String type, EffectStatus status, long count) {
        Finding.Kind kind = switch (status) {
            case COMPENSATED -> Finding.Kind.COMPENSATED_EFFECTS;
            case HELD -> Finding.Kind.HELD_EFFECTS;
            case CHANGED -> Finding.Kind.CHANGED_EFFECTS;
            default -> null;
        };
        return kind == null ? null : new Finding(kind, service + "/" + type, count);
    }

    private PairingDecision decideEmit(
            String key, EffectPairing.Kind kind, EffectPairing.Emit emit, EffectStatus status, boolean isListed) {
        return new PairingDecision(
                new EffectPairing(key, createSource(), kind, null, emit, status, isListed, null), false);
    }

    /** Returns null if nothing changes. */
    private @Nullable PairingDecision decideEffect(String key, EffectCandidate candidate) {
        EffectStatus status = decideStatus(candidate);
        EffectPairing.Emit emit = candidate.partner == null ? null : candidate.partner.emit;
        EffectPairing.Effect old = candidate.effect;
        if (emit != null
                && status == EffectStatus.UNCHANGED
                && !old.isAbandoned()
                && emit.request().id() == old.requestId()
                && emit.callId().equals(candidate.ownCallId)) {
            var pairing = new EffectPairing(key, createSource(), candidate.kind, old, null, status, true, null);
            return candidate.isRecordedAsUnchanged ? null : new PairingDecision(pairing, false);
        }
        if (!hasNewPartner(candidate)) {
            return null;
        }
        // An effect that leaves the outbox may have a running attempt.
        boolean endsAttempts = status != EffectStatus.UNCHANGED && candidate.isAttempted && candidate.isInOutbox;
        boolean isProvisional = endsAttempts
                || status == EffectStatus.COMPENSATED
                || (emit == null
                        && candidate.isAttempted
                        && !old.isAbandoned()
                        && !code.hasEffectType(candidate.kind.type()));
        return new PairingDecision(
                new EffectPairing(
                        key,
                        createSource(),
                        candidate.kind,
                        endsAttempts ? old.withAbandoned(true) : old,
                        emit,
                        status,
                        true,
                        planReconciliation(candidate)),
                isProvisional);
    }

    private EffectStatus decideStatus(EffectCandidate candidate) {
        if (candidate.partner != null) {
            if (Arrays.equals(candidate.partner.emit.payload(), candidate.effect.payload())) {
                return EffectStatus.UNCHANGED;
            }
            return EffectStatus.CHANGED;
        } else if (!candidate.isAttempted) {
            return EffectStatus.CANCELLED;
        } else if (candidate.isInOutbox || candidate.effect.isAbandoned()) {
            return EffectStatus.UNKNOWN;
        }
        return code.hasCompensator(candidate.kind.type()) ? EffectStatus.COMPENSATED : EffectStatus.IRREVERSIBLE;
    }

    private static boolean hasNewPartner(EffectCandidate candidate) {
        EmitCandidate partner = candidate.partner;
        return partner == null
                ? candidate.previousPayload != null
                : !partner.isStored || !partner.emit.getId().equals(candidate.previousEmitId);
    }

    private EffectPairing.@Nullable Reconciliation planReconciliation(EffectCandidate candidate) {
        byte[] payload = candidate.partner == null ? null : candidate.partner.emit.payload();
        return candidate.isAttempted
                        && code.hasReconciler(candidate.kind.type())
                        && !Arrays.equals(candidate.previousPayload, payload)
                ? new EffectPairing.Reconciliation(Ids.NONE, candidate.previousPayload)
                : null;
    }

    private EffectPairing.Source createSource() {
        return new EffectPairing.Source(irreversible.getEpoch(), timeMillis, false);
    }
}
