package dev.untaint.shard.effect;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.store.PairingLayout;
import dev.untaint.model.store.Store;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides the statuses of a key's effects in the repair of {@code irreversible}'s epoch, for its plan or its sweep. The
 * result is final if {@code store} has all records before the activation, and the key's effects have been held since.
 * Thread-safe.
 *
 * @param heapBytes for one key, beyond which its pairing uses the store's disk
 */
public record PairingPlanner(
        Store store,
        ServiceCode code,
        IrreversibleIndex irreversible,
        Predicate<Op.Emit> mayHaveLostAttempt,
        Predicate<EffectPairing> mayHaveLostRelease,
        long timeMillis,
        long heapBytes) {
    /**
     * Returns what changes for {@code key}. The lost emits are first, and must be recorded first, since a new emit may
     * have the id of one. Listed effects are in the order of their ids.
     */
    public KeyPlan planKey(String key, EffectItems items) {
        var plan = new KeyPlan(createScratch());
        try (Scratch scratch = createScratch()) {
            decideKey(key, collectCandidates(key, items, scratch), plan::addDecision);
            return plan;
        } catch (RuntimeException error) {
            plan.close();
            throw error;
        }
    }

    /** Adds what a report would list of {@link #planKey} to {@code pairings}, and the key's {@code findings}. */
    public void previewKey(
            String service, String key, EffectItems items, List<EffectPairing> pairings, List<Finding> findings) {
        try (Scratch scratch = createScratch()) {
            KeyCandidates candidates = collectCandidates(key, items, scratch);
            decideKey(key, candidates, decision -> {
                if (decision.pairing().isListed()) {
                    pairings.add(decision.pairing());
                }
            });
            findings.addAll(createForecast(service, candidates).findings());
            Map<Finding, Long> counts = new HashMap<>();
            candidates.forEachEffect(candidate -> {
                if (candidate.partner == null && !hasNewPartner(candidate)) {
                    countFinding(
                            counts,
                            new Finding(Finding.Kind.UNPAIRED_EFFECTS, service + "/" + candidate.kind.type(), 1));
                }
            });
            findings.addAll(sumFindings(counts));
        }
    }

    private Scratch createScratch() {
        return new Scratch(heapBytes / 2, store::createSpillFile);
    }

    private KeyCandidates collectCandidates(String key, EffectItems items, Scratch scratch) {
        return new KeyCandidates(store, irreversible, mayHaveLostAttempt, key, items, scratch);
    }

    private static void countFinding(Map<Finding, Long> counts, @Nullable Finding finding) {
        if (finding != null) {
            counts.merge(finding, finding.count(), Long::sum);
        }
    }

    private static List<Finding> sumFindings(Map<Finding, Long> counts) {
        return Finding.sumCounts(counts.entrySet().stream()
                .map(entry -> new Finding(entry.getKey().kind(), entry.getKey().subject(), entry.getValue())));
    }

    private void decideKey(String key, KeyCandidates candidates, Consumer<PairingDecision> sink) {
        candidates.forEachLostEmit(false, lost -> decideLostEmit(key, lost, sink));
        candidates.forEachEffect(candidate -> {
            PairingDecision decision = decideEffect(key, candidate);
            if (decision != null) {
                sink.accept(decision);
            }
        });
        candidates.forEachUnpairedEmit(candidate -> {
            if (!candidate.isHeld()) {
                sink.accept(decideEmit(
                        key,
                        candidate.kind(),
                        candidate.emit(),
                        EffectStatus.HELD,
                        candidate.emit().heldId() == Ids.NONE));
            }
        });
        // A repeated emit may have another order, so it has a new entry. After a crash, that one identifies the old.
        candidates.forEachLostEmit(
                true,
                lost -> sink.accept(decideEmit(
                        key, lost.kind(), Objects.requireNonNull(lost.emit()), EffectStatus.CANCELLED, false)));
    }

    /** If a restore or an accepted loss may have dropped its release, a held emit ends like an attempted effect. */
    private void decideLostEmit(String key, EffectPairing lost, Consumer<PairingDecision> sink) {
        EffectPairing.Emit emit = Objects.requireNonNull(lost.emit());
        boolean isHeld = lost.status() == EffectStatus.HELD;
        boolean mayBeReleased = isHeld && mayHaveLostRelease.test(lost);
        // The emit's entry goes last. After a crash in between, the store already has the effect's.
        if (mayBeReleased && !isRecordedAsUnknown(key, emit.heldId())) {
            boolean hasReconciler = code.hasReconciler(lost.type());
            var pairing = new EffectPairing(
                    key,
                    createSource(),
                    lost.kind(),
                    emit.toHeldEffect().withAbandoned(true).withUnbooked(!hasReconciler),
                    null,
                    EffectStatus.UNKNOWN,
                    true,
                    hasReconciler ? new EffectPairing.Reconciliation(Ids.NONE, emit.payload()) : null);
            sink.accept(new PairingDecision(pairing, false));
        }
        sink.accept(decideEmit(key, lost.kind(), emit, EffectStatus.CANCELLED, isHeld && !mayBeReleased));
    }

    private boolean isRecordedAsUnknown(String key, long effectId) {
        EffectPairing stored = PairingLayout.readEffectPairing(store, key, effectId);
        return stored != null && stored.status() == EffectStatus.UNKNOWN;
    }

    /** Returns what {@link #planKey} would change of the findings of {@code service}. */
    public KeyForecast forecastKey(String service, String key, EffectItems items) {
        try (Scratch scratch = createScratch()) {
            return createForecast(service, collectCandidates(key, items, scratch));
        }
    }

    private KeyForecast createForecast(String service, KeyCandidates candidates) {
        Map<Finding, Long> counts = new HashMap<>();
        candidates.storedEmits.stream()
                .filter(stored -> code.hasCompensator(stored.type()))
                .forEach(stored -> countFinding(counts, createFinding(service, stored.type(), stored.status(), -1)));
        candidates.forEachUnpairedEmit(candidate -> {
            if (code.hasCompensator(candidate.kind().type())) {
                countFinding(counts, createFinding(service, candidate.kind().type(), EffectStatus.HELD, 1));
            }
        });
        long[] validUntilMillis = {Long.MAX_VALUE};
        candidates.forEachEffect(candidate -> {
            if (code.hasCompensator(candidate.kind.type()) && (candidate.partner != null || hasNewPartner(candidate))) {
                // An attempt that is still running may succeed.
                EffectStatus status = candidate.partner == null && candidate.isAttempted && candidate.isInOutbox
                        ? EffectStatus.COMPENSATED
                        : decideStatus(candidate);
                countFinding(counts, createFinding(service, candidate.kind.type(), status, 1));
                validUntilMillis[0] = Math.min(validUntilMillis[0], candidate.dueMillis);
            }
        });
        return new KeyForecast(sumFindings(counts), validUntilMillis[0], candidates.lacksStatus);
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
        EffectPairing.Emit emit = candidate.partner == null ? null : candidate.partner.emit();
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
        EffectPairing.Reconciliation reconciliation = planReconciliation(candidate);
        EffectPairing.Effect effect = old.withAbandoned(endsAttempts || old.isAbandoned())
                .withUnbooked(
                        reconciliation == null && (old.isUnbooked() || !code.hasReconciler(candidate.kind.type())));
        return new PairingDecision(
                new EffectPairing(key, createSource(), candidate.kind, effect, emit, status, true, reconciliation),
                isProvisional);
    }

    private EffectStatus decideStatus(EffectCandidate candidate) {
        if (candidate.partner != null) {
            if (Arrays.equals(candidate.partner.emit().payload(), candidate.effect.payload())) {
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
                : !partner.isStored() || !partner.emit().getId().equals(candidate.previousEmitId);
    }

    private EffectPairing.@Nullable Reconciliation planReconciliation(EffectCandidate candidate) {
        byte[] payload =
                candidate.partner == null ? null : candidate.partner.emit().payload();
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
