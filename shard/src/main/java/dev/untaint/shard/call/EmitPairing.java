package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Rerun.PriorEffect;
import dev.untaint.model.record.StepDetails.PairedEmit;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.step.StepException;
import dev.untaint.model.store.KeyedEffect;
import dev.untaint.model.store.PairingLayout;
import dev.untaint.model.store.RunEffects;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link EffectRule} to the emits of one step of a command that runs anew, and
 * collects the records of its decisions. It belongs to the holder of the key's lock.
 */
final class EmitPairing {
    private static final long DEFERRAL_OVERHEAD_BYTES = 64;

    private final ShardContext context;
    private final Call call;
    private final long timeMillis;
    private final List<PairedEmit> pairedEmits = new ArrayList<>();
    private final List<StreamRecord.DeferredEffect> deferredEffects = new ArrayList<>();
    private final Set<Long> pairedEffectIds = new HashSet<>();
    private final Set<Long> storedDigests = new HashSet<>();
    private final Map<Long, Long> runIdsByCancelledId = new HashMap<>();
    private final List<EffectPairing> latePairings = new ArrayList<>();
    private @Nullable EffectRule rule;

    EmitPairing(ShardContext context, Call call, long timeMillis) {
        this.context = context;
        this.call = call;
        this.timeMillis = timeMillis;
    }

    List<PairedEmit> getPairedEmits() {
        return pairedEmits;
    }

    List<EffectPairing> getLatePairings() {
        return latePairings;
    }

    /** Returns the size of what the last emit adds to the records that follow the step. */
    long getExtraBytes() {
        return pairedEmits.getLast().isRepetition() ? latePairings.getLast().estimateBytes() : DEFERRAL_OVERHEAD_BYTES;
    }

    /**
     * Pairs {@code emit} with the attempted effect {@code effectId}, which a repair has left without an emit, so that
     * later repairs take it for one of this request. Returns false if another emit has taken the effect since. Unless
     * the payloads are {@code equal}, it also needs the effect's delay, and a reconciler that books the difference.
     */
    private boolean addLatePairing(Op.Emit emit, long effectId, boolean equal) {
        EffectPairing previous = PairingLayout.readEffectPairing(context.store, call.key, effectId);
        if ((previous != null && (previous.emit() != null || previous.isReversed()))
                || pairedEffectIds.contains(effectId)) {
            return false;
        }
        byte[] payload = emit.payload();
        if (!equal) {
            if (previous == null
                    || !context.code.hasReconciler(emit.type())
                    || previous.kind().delayMillis() != emit.delayMillis()) {
                return false;
            }
            payload = Objects.requireNonNull(previous.effect()).payload();
        }
        pairedEffectIds.add(effectId);
        EffectPairing.Reconciliation reconciliation = null;
        // A repair that has run the reconciler has left a pairing.
        if (previous != null && context.code.hasReconciler(emit.type())) {
            reconciliation = new EffectPairing.Reconciliation(context.ids.createId(timeMillis, false), null);
            if (reconciliation.requestId() == Ids.NONE) {
                throw new StepException(Outcome.UNAVAILABLE, "the shard has used up its reserved ids");
            }
        }
        PairingLayout.StatusMarker marker = PairingLayout.readMarker(context.store, effectId);
        latePairings.add(new EffectPairing(
                call.key,
                new EffectPairing.Source(call.epoch, timeMillis, true),
                new EffectPairing.Kind(emit.type(), emit.delayMillis()),
                new EffectPairing.Effect(
                        effectId,
                        call.request.id(),
                        payload,
                        previous != null
                                ? previous.hasUnknownOutcome()
                                : marker != null && marker.status() == EffectStatus.UNKNOWN),
                new EffectPairing.Emit(
                        call.request,
                        call.path,
                        emit.effectId(),
                        emit.payload(),
                        Timestamps.createFirst(timeMillis),
                        new byte[0],
                        Ids.NONE,
                        null),
                equal ? EffectStatus.UNCHANGED : EffectStatus.CHANGED,
                false,
                reconciliation));
        return true;
    }

    List<StreamRecord.DeferredEffect> getDeferredEffects() {
        return deferredEffects;
    }

    /**
     * Returns the id that the handler gets: that of the effect that {@code emit} repeats, or its own if it is deferred.
     */
    long withholdEmit(Op.Emit emit, int outputIndex) {
        if (rule == null) {
            rule = loadRule();
        }
        long payloadDigest = PriorEffect.computeDigest(emit.payload());
        PriorEffect effect = new PriorEffect(
                getTypeDigest(emit.type()),
                payloadDigest,
                EffectStatus.UNKNOWN,
                emit.effectId(),
                0,
                0,
                emit.getDueMillis());
        long oldDigest = KeyedEffect.computeOldDigest(emit);
        if (storedDigests.contains(oldDigest)) {
            effect = effect.withPayloadDigest(oldDigest);
        }
        EffectRule.Verdict verdict = rule.classifyNewRunEmit(effect);
        PriorEffect partner = verdict.partner();
        long partnerId = partner == null ? Ids.NONE : partner.effectId();
        boolean isEqual = verdict.kind() == WithheldKind.UNCHANGED_EFFECT;
        // A partner without a due time was on a worklist, and was never attempted by the service.
        boolean isRepetition = partner != null
                && partner.status() != EffectStatus.CANCELLED
                && partner.dueMillis() != 0
                && addLatePairing(emit, partnerId, isEqual);
        boolean isListed = !isRepetition && verdict.kind() != null;
        long effectId = isRepetition ? partnerId : emit.effectId();
        pairedEmits.add(new PairedEmit(
                outputIndex,
                effectId,
                !isRepetition,
                partner != null && partner.payloadDigest() == effect.payloadDigest(),
                new PairedEmit.Pairing(
                        emit.type(),
                        payloadDigest,
                        partnerId,
                        partner == null ? 0 : partner.payloadDigest(),
                        isListed)));
        if (!isRepetition) {
            deferredEffects.add(new StreamRecord.DeferredEffect(
                    effectId,
                    emit.type(),
                    emit.delayMillis(),
                    runIdsByCancelledId.getOrDefault(partnerId, Ids.NONE),
                    isListed));
        }
        return effectId;
    }

    private EffectRule loadRule() {
        RunEffects stored = RunEffects.readKey(context.store, Objects.requireNonNull(call.keyedRun), call.key);
        return new EffectRule(listAbortedEffects(stored), stored.getConsumedById());
    }

    /** Omits each cancelled effect in whose place a later run may have attempted another on this key. */
    private List<PriorEffect> listAbortedEffects(RunEffects stored) {
        List<RunEffects.Entry> entries = new ArrayList<>(stored.getEntries());
        Map<String, Long> lastRunIdsByType = new HashMap<>();
        entries.stream()
                .filter(RunEffects.Entry::attempted)
                .forEach(entry -> lastRunIdsByType.merge(entry.effect().type(), entry.runId(), Math::max));
        entries.removeIf(entry -> !entry.attempted()
                && (stored.isReplaced(entry.id())
                        || lastRunIdsByType.getOrDefault(entry.effect().type(), Ids.NONE) > entry.runId()));
        for (RunEffects.Entry entry : entries) {
            storedDigests.add(entry.effect().payloadDigest());
            if (!entry.attempted()) {
                runIdsByCancelledId.put(entry.id(), entry.runId());
            }
        }
        return entries.stream().map(this::convertEntry).toList();
    }

    private PriorEffect convertEntry(RunEffects.Entry entry) {
        return new PriorEffect(
                getTypeDigest(entry.effect().type()),
                entry.effect().payloadDigest(),
                entry.attempted() ? EffectStatus.UNKNOWN : EffectStatus.CANCELLED,
                entry.id(),
                0,
                0,
                entry.effect().dueMillis());
    }

    private long getTypeDigest(String type) {
        return Terms.ofKey(context.info.service(), type);
    }
}
