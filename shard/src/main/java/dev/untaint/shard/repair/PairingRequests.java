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
import java.util.List;
import java.util.Map;

/**
 * Serves the admin API's requests about pairings: the preview of a plan, and the release of held effects. A shard that
 * cannot serve one now does not respond, and the log node repeats it. Owner thread only.
 */
public final class PairingRequests {
    private static final int MAX_ACTIVE_PREVIEWS = 64;

    /** One step of a release ends with the effect that reaches this size. */
    private static final long FULL_RELEASE_BYTES = 4 << 20;

    /** {@code releasedIds} are those that have been released before. */
    private record ReleaseStep(
            List<EffectPairing> held, List<StreamRecord.EmitsDeferred> listed, LongArrayList releasedIds) {}

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private int previewCount;

    /** One release runs at a time, so that each reads what the previous one wrote. */
    private boolean releasing;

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
        if (NodeIds.isLogNode(senderNodeId) && isSettled() && !releasing && request.epoch() == repair.getEpoch()) {
            releasing = true;
            runReleaseStep(senderNodeId, request);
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
        callsByKey.forEach((key, items) -> planner.previewKey(context.info.service(), key, items, pairings, findings));
        return new InspectionMessage.PairingsPreviewed(
                request.inspectionId(), pairings, Finding.sumCounts(findings.stream()));
    }

    /** The last step finds nothing held, so the response names only what is durable. */
    private void runReleaseStep(int senderNodeId, InspectionMessage.ReleaseEffects request) {
        session.stream.awaitDurable(
                session.stream.getLastPosition(),
                () -> session.storeWriter.submit(() -> readHeldEffects(request.effects()), session.guard(step -> {
                    releasing = request.epoch() == repair.getEpoch() && canRelease(request.effects());
                    if (releasing && step.held.isEmpty() && step.listed.isEmpty()) {
                        releasing = false;
                        send(
                                senderNodeId,
                                new InspectionMessage.EffectsReleased(
                                        request.inspectionId(), step.releasedIds.toLongArray()));
                    } else if (releasing) {
                        step.held.forEach(repair.pairings::releaseEffect);
                        step.listed.forEach(repair.host::releaseListedEmit);
                        runReleaseStep(senderNodeId, request);
                    }
                })));
    }

    private boolean canRelease(List<HeldEffect> effects) {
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
            if (byteCount >= FULL_RELEASE_BYTES) {
                return step;
            } else if (effect.changedEpoch() != 0) {
                byteCount += readChangedEffect(effect, step);
            } else if (listed != null && listed.emit() != null) {
                step.listed.add(listed.emit());
                byteCount += listed.emit().emits().getFirst().emit().payload().length;
            } else if (listed != null
                    || PairingLayout.readEffectPairing(context.store, effect.key(), effect.effectId()) != null) {
                step.releasedIds.add(effect.effectId());
            } else {
                idsByKey.computeIfAbsent(effect.key(), _ -> new LongLinkedOpenHashSet())
                        .add(effect.effectId());
            }
        }
        for (Map.Entry<String, LongSet> entry : idsByKey.entrySet()) {
            for (EffectPairing pairing : PairingLayout.readPairings(context.store, Table.PAIRED_EMIT, entry.getKey())) {
                if (byteCount >= FULL_RELEASE_BYTES) {
                    return step;
                } else if (pairing.status() == EffectStatus.HELD
                        && entry.getValue().contains(pairing.getEffectId())) {
                    step.held.add(pairing);
                    byteCount += pairing.estimateBytes();
                }
            }
        }
        return step;
    }

    /**
     * A reconciler has booked the difference, and nothing would compensate the earlier payload after a release. An
     * effect that is still attempted could overtake its correction. Returns the size of what it adds to {@code step}.
     */
    private long readChangedEffect(HeldEffect effect, ReleaseStep step) {
        EffectPairing pairing = PairingLayout.readEffectPairing(context.store, effect.key(), effect.effectId());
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
