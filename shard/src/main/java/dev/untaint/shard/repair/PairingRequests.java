package dev.untaint.shard.repair;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.store.ListedEmit;
import dev.untaint.model.store.PairingLayout;
import dev.untaint.model.store.Table;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.InspectionMessage.HeldEffect;
import dev.untaint.shard.effect.PairingPlanner;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Serves the admin API's requests about pairings: the preview of a plan, the release of held effects, and the outcomes
 * of abandoned ones. A shard that cannot serve one now does not respond, and the log node repeats it. Owner thread
 * only.
 */
public final class PairingRequests {
    private static final int MAX_ACTIVE_PREVIEWS = 64;

    /** One step of a release ends with the effect that reaches this size. */
    private static final long FULL_RELEASE_BYTES = 4 << 20;

    /** {@code releasedIds} are those that have been released before. */
    private record ReleaseStep(
            List<EffectPairing> held, List<StreamRecord.EmitsDeferred> listed, LongArrayList releasedIds) {}

    private record OutcomeStep(List<EffectPairing> unknown, LongArrayList refusedIds) {}

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    /** The abandoned effects whose last attempts have succeeded, until that is recorded. */
    private final Set<HeldEffect> lateSuccesses = new LinkedHashSet<>();

    private int previewCount;

    /** One release or outcome runs at a time, so that each reads what the previous one wrote. */
    private boolean updating;

    PairingRequests(RepairFollower repair) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
    }

    public void onPreview(int senderNodeId, InspectionMessage.PreviewPairings request) {
        if (!NodeIds.isLogNode(senderNodeId) || !isSettled() || previewCount >= MAX_ACTIVE_PREVIEWS) {
            return;
        }
        previewCount++;
        int epoch = repair.getEpoch() + 1;
        repair.pairings.awaitStore(() -> {
            PairingPlanner planner = repair.pairings.createPlanner(epoch);
            session.submit(
                    () -> previewCalls(planner, request),
                    preview -> {
                        previewCount--;
                        send(senderNodeId, preview);
                    },
                    error -> {
                        previewCount--;
                        session.onStoreError(error);
                    });
        });
    }

    public void onRelease(int senderNodeId, InspectionMessage.ReleaseEffects request) {
        if (NodeIds.isLogNode(senderNodeId)) {
            startUpdate(
                    request.epoch(),
                    request.effects(),
                    () -> readHeldEffects(request.effects()),
                    step -> releaseEffects(senderNodeId, request, step));
        }
    }

    public void onRecordOutcomes(int senderNodeId, InspectionMessage.RecordOutcomes request) {
        if (NodeIds.isLogNode(senderNodeId)) {
            recordOutcomes(
                    request.epoch(),
                    request.worklistEpoch(),
                    request.isExecuted(),
                    request.effects(),
                    this::mayStillSucceed,
                    refusedIds -> send(
                            senderNodeId, new InspectionMessage.OutcomesRecorded(request.inspectionId(), refusedIds)));
        }
    }

    /** The last attempt of an effect has succeeded after a repair had stopped waiting for it. */
    void addLateSuccess(String key, long effectId) {
        lateSuccesses.add(new HeldEffect(key, effectId));
    }

    void onTick() {
        if (!lateSuccesses.isEmpty()) {
            lateSuccesses.removeIf(effect -> !context.ownsKey(effect.key()));
            List<HeldEffect> effects = List.copyOf(lateSuccesses);
            recordOutcomes(
                    repair.getEpoch(), 0, true, effects, _ -> false, _ -> effects.forEach(lateSuccesses::remove));
        }
    }

    private boolean isSettled() {
        return session.isServing(context.getMonotonicMillis()) && session.isRepairFinished();
    }

    private InspectionMessage.PairingsPreviewed previewCalls(
            PairingPlanner planner, InspectionMessage.PreviewPairings request) {
        Map<String, List<FeedItem.EffectItem>> callsByKey = new LinkedHashMap<>();
        request.calls()
                .forEach(call -> callsByKey
                        .computeIfAbsent(call.key(), _ -> new ArrayList<>())
                        .add(call));
        List<EffectPairing> pairings = new ArrayList<>();
        List<Finding> findings = new ArrayList<>();
        callsByKey.forEach(
                (key, items) -> planner.previewKey(context.info.service(), key, items::forEach, pairings, findings));
        return new InspectionMessage.PairingsPreviewed(
                request.inspectionId(), pairings, Finding.sumCounts(findings.stream()));
    }

    private <T> void startUpdate(int epoch, List<HeldEffect> effects, Supplier<T> read, Predicate<T> write) {
        if (isSettled() && !updating && epoch == repair.getEpoch()) {
            updating = true;
            runUpdateStep(() -> epoch == repair.getEpoch() && canUpdate(effects), read, write);
        }
    }

    /**
     * Repeats {@code read} in the background, and {@code write}, until that returns true because it has found nothing
     * to change. So a response names only what is durable.
     */
    private <T> void runUpdateStep(BooleanSupplier isAllowed, Supplier<T> read, Predicate<T> write) {
        long recordCount = repair.pairings.getRecordCount();
        session.stream.awaitDurable(
                session.stream.getLastPosition(),
                () -> session.storeWriter.submit(read, session.guard(result -> {
                    // A new run may have paired one of the effects meanwhile.
                    boolean isCurrent = recordCount == repair.pairings.getRecordCount();
                    updating = isAllowed.getAsBoolean() && !(isCurrent && write.test(result));
                    if (updating) {
                        runUpdateStep(isAllowed, read, write);
                    }
                })));
    }

    private boolean releaseEffects(int senderNodeId, InspectionMessage.ReleaseEffects request, ReleaseStep step) {
        step.held.removeIf(pairing -> mayStillSucceed(new HeldEffect(pairing.key(), pairing.getEffectId())));
        step.held.forEach(repair.pairings::releaseEffect);
        step.listed.forEach(repair.host::releaseListedEmit);
        boolean isDone = step.held.isEmpty() && step.listed.isEmpty();
        if (isDone) {
            send(
                    senderNodeId,
                    new InspectionMessage.EffectsReleased(request.inspectionId(), step.releasedIds.toLongArray()));
        }
        return isDone;
    }

    /** {@code onDone} gets the ids of the effects that pass {@code isRefused}, or that have the other outcome. */
    private void recordOutcomes(
            int epoch,
            int worklistEpoch,
            boolean isExecuted,
            List<HeldEffect> effects,
            Predicate<HeldEffect> isRefused,
            Consumer<long[]> onDone) {
        // An effect whose attempt ends during the call stays refused.
        Set<HeldEffect> refused = effects.stream().filter(isRefused).collect(Collectors.toSet());
        startUpdate(epoch, effects, () -> readOutcomes(effects, isExecuted, refused), step -> {
            // A step of a new run may have read the pairing, and would record the next one.
            step.unknown.stream()
                    .filter(pairing ->
                            !repair.cache.contains(pairing.key()) || !repair.cache.getState(pairing.key()).locked)
                    .forEach(pairing -> repair.pairings.recordOutcome(pairing, isExecuted, worklistEpoch));
            if (step.unknown.isEmpty()) {
                onDone.accept(step.refusedIds.toLongArray());
            }
            return step.unknown.isEmpty();
        });
    }

    private boolean mayStillSucceed(HeldEffect effect) {
        return lateSuccesses.contains(effect) || repair.effects.hasRunningAttempt(effect.effectId());
    }

    /** Runs on a background thread. */
    private OutcomeStep readOutcomes(List<HeldEffect> effects, boolean isExecuted, Set<HeldEffect> refused) {
        var step = new OutcomeStep(new ArrayList<>(), new LongArrayList());
        long byteCount = 0;
        for (HeldEffect effect : new LinkedHashSet<>(effects)) {
            EffectPairing pairing = PairingLayout.readEffectPairing(context.store, effect.key(), effect.effectId());
            if (byteCount >= FULL_RELEASE_BYTES) {
                break;
            } else if (refused.contains(effect)
                    || (pairing != null
                            && !pairing.hasUnknownOutcome()
                            && isExecuted == (pairing.status() == EffectStatus.CANCELLED))) {
                step.refusedIds.add(effect.effectId());
            } else if (pairing != null && pairing.hasUnknownOutcome()) {
                step.unknown.add(pairing);
                byteCount += pairing.estimateBytes();
            }
        }
        return step;
    }

    private boolean canUpdate(List<HeldEffect> effects) {
        return session.isDispatching(context.getMonotonicMillis())
                && !repair.isHoldingCommands()
                && effects.stream()
                        .allMatch(effect -> context.ownsKey(effect.key()) && !repair.host.isKeyDraining(effect.key()));
    }

    /** Runs on a background thread. */
    private ReleaseStep readHeldEffects(List<HeldEffect> effects) {
        var step = new ReleaseStep(new ArrayList<>(), new ArrayList<>(), new LongArrayList());
        Map<String, LongSet> idsByKey = new LinkedHashMap<>();
        long byteCount = 0;
        for (HeldEffect effect : effects) {
            ListedEmit listed = ListedEmit.read(context.store, effect.effectId());
            EffectPairing stored = PairingLayout.readEffectPairing(context.store, effect.key(), effect.effectId());
            if (byteCount >= FULL_RELEASE_BYTES) {
                return step;
            } else if (effect.changedEpoch() != 0) {
                byteCount += readChangedEffect(effect, stored, step);
            } else if (listed != null && listed.emit() != null) {
                step.listed.add(listed.emit());
                byteCount += listed.emit().emits().getFirst().emit().payload().length;
            } else if (stored != null && stored.hasUnknownOutcome()) {
                if (stored.status() == EffectStatus.UNCHANGED) {
                    step.held.add(stored);
                    byteCount += stored.estimateBytes();
                }
            } else if (listed != null || stored != null) {
                step.releasedIds.add(effect.effectId());
            } else {
                idsByKey.computeIfAbsent(effect.key(), _ -> new LongLinkedOpenHashSet())
                        .add(effect.effectId());
            }
        }
        long[] remainingBytes = {FULL_RELEASE_BYTES - byteCount};
        idsByKey.forEach((key, ids) -> PairingLayout.scanPairings(context.store, Table.PAIRED_EMIT, key, pairing -> {
            if (remainingBytes[0] > 0 && pairing.status() == EffectStatus.HELD && ids.remove(pairing.getEffectId())) {
                step.held.add(pairing);
                remainingBytes[0] -= pairing.estimateBytes();
            }
            return remainingBytes[0] > 0 && !ids.isEmpty();
        }));
        return step;
    }

    /**
     * A reconciler has booked the difference, and nothing would compensate the earlier payload after a release. An
     * effect that is still attempted could overtake its correction. Returns the size of what it adds to {@code step}.
     */
    private long readChangedEffect(HeldEffect effect, @Nullable EffectPairing pairing, ReleaseStep step) {
        if (pairing != null && pairing.isReplacedByRelease()) {
            step.releasedIds.add(effect.effectId());
        } else if (pairing != null
                && pairing.status() == EffectStatus.CHANGED
                && pairing.source().epoch() == effect.changedEpoch()
                && !pairing.source().isLate()
                && !context.code.hasCompensator(pairing.type())
                && !context.code.hasReconciler(pairing.type())
                && context.store.get(Table.ATTEMPT.createKey(effect.effectId())) == null
                && context.store.get(Table.EFFECT.createKey(effect.effectId())) == null) {
            step.held.add(pairing);
            return pairing.estimateBytes();
        }
        return 0;
    }

    private void send(int nodeId, InspectionMessage message) {
        context.environment.network().send(nodeId, message);
    }
}
