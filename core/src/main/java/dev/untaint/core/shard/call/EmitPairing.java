package dev.untaint.core.shard.call;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.KeyedRun;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.Rerun.PriorEffect;
import dev.untaint.core.record.StepDetails.PairedEmit;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.resubmission.EffectRule;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.store.KeyedEffect;
import dev.untaint.core.store.RunEffects;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link EffectRule} to the emits of one step of a resubmitted request, or of a command that runs anew, and
 * collects the records of its decisions. It belongs to the holder of the key's lock.
 */
final class EmitPairing {
    private final ShardContext context;
    private final Call call;
    private final long timeMillis;
    private final List<PairedEmit> pairedEmits = new ArrayList<>();
    private final List<StreamRecord.Withheld> records = new ArrayList<>();
    private final List<StreamRecord.DeferredEmit> deferredEmits = new ArrayList<>();
    private final Set<Long> storedDigests = new HashSet<>();
    private final Map<Long, Long> runIdsByCancelledId = new HashMap<>();
    private @Nullable EffectRule rule;

    EmitPairing(ShardContext context, Call call, long timeMillis) {
        this.context = context;
        this.call = call;
        this.timeMillis = timeMillis;
    }

    List<PairedEmit> getPairedEmits() {
        return pairedEmits;
    }

    List<StreamRecord.Withheld> getRecords() {
        return records;
    }

    List<StreamRecord.DeferredEmit> getDeferredEmits() {
        return deferredEmits;
    }

    /** Returns {@link Ids#NONE} if the step's ops get {@code emit}, and otherwise the id that the handler gets. */
    long withholdEmit(Op.Emit emit, int outputIndex) {
        if (rule == null) {
            rule = loadRule();
        }
        long payloadDigest = PriorEffect.computeDigest(emit.payload());
        RerunGuard guard = call.guard;
        PriorEffect effect = new PriorEffect(
                getTypeDigest(emit.type()),
                payloadDigest,
                EffectStatus.UNKNOWN,
                emit.effectId(),
                guard == null ? 0 : guard.createNextSite(emit.type()),
                guard == null || mayLackPairings() ? 0 : guard.getScope(),
                emit.getDueMillis());
        long oldDigest = KeyedEffect.computeOldDigest(emit);
        // An equal effect in the footprint has the current digest, even if one in the store has the old one.
        if (storedDigests.contains(oldDigest) && (guard == null || !rule.hasEqualAttempt(effect))) {
            effect = effect.withPayloadDigest(oldDigest);
        }
        EffectRule.Verdict verdict =
                guard == null ? rule.classifyNewRunEmit(effect) : rule.classifyResubmittedEmit(effect);
        WithheldKind kind = verdict.kind() == WithheldKind.NEW_EFFECT && mayLackAbortedEffects()
                ? WithheldKind.CHANGED_EFFECT
                : verdict.kind();
        PriorEffect partner = verdict.partner();
        // An emit that repeats an effect without an id stands for that effect from now on.
        long partnerId = partner != null
                ? partner.effectId()
                : kind == WithheldKind.UNCHANGED_EFFECT ? emit.effectId() : Ids.NONE;
        long effectId = kind == WithheldKind.UNCHANGED_EFFECT ? partnerId : emit.effectId();
        boolean isDeferred = kind == null && needsDecision(partner);
        boolean isWithheld = kind != null || isDeferred;
        if (isWithheld || partner != null) {
            pairedEmits.add(new PairedEmit(
                    outputIndex,
                    effectId,
                    isWithheld,
                    partner != null && partner.payloadDigest() == effect.payloadDigest(),
                    new PairedEmit.Pairing(
                            emit.type(),
                            payloadDigest,
                            partnerId,
                            partner == null ? 0 : partner.payloadDigest(),
                            guard == null && kind == WithheldKind.CHANGED_EFFECT)));
        }
        if (kind != null) {
            records.add(createRecord(kind, emit, effectId));
        } else if (isDeferred) {
            deferredEmits.add(
                    new StreamRecord.DeferredEmit(emit, runIdsByCancelledId.getOrDefault(partnerId, Ids.NONE)));
        }
        return isWithheld ? effectId : Ids.NONE;
    }

    /**
     * Returns whether an emit that the rule executes must be deferred. A cancelled {@code partner} without a due time
     * was itself deferred and had no decision, so it may be an attempted effect of an aborted run with another payload.
     */
    private boolean needsDecision(@Nullable PriorEffect partner) {
        KeyedRun run = call.keyedRun;
        if (run == null || !run.followsAbortedRun()) {
            return false;
        }
        return call.guard == null ? !mayLackAbortedEffects() : partner != null && partner.dueMillis() == 0;
    }

    private boolean mayLackAbortedEffects() {
        KeyedRun run = call.keyedRun;
        return run != null && run.followsAbortedRun() && KeyedCommandExpiry.mayHaveExpiredEffects(run, timeMillis);
    }

    /** A new run does not know which repair has aborted its predecessor, and takes the newest. */
    private StreamRecord.Withheld createRecord(WithheldKind kind, Op.Emit emit, long effectId) {
        Rerun rerun = call.request.rerun();
        return new StreamRecord.Withheld(
                rerun == null ? call.epoch : rerun.epoch(),
                rerun == null ? Objects.requireNonNull(call.keyedRun).firstRequestId() : rerun.originalId(),
                call.request.id(),
                call.key,
                kind,
                emit.type(),
                effectId,
                emit.payload());
    }

    private boolean mayLackPairings() {
        return timeMillis - Ids.getTimeMillis(call.request.id()) >= CallJournal.KEY_LIFETIME_MILLIS;
    }

    private EffectRule loadRule() {
        Rerun rerun = call.request.rerun();
        KeyedRun run = rerun == null ? Objects.requireNonNull(call.keyedRun) : KeyedRun.create(call.request.id());
        RunEffects stored = RunEffects.readKey(context.store, run, call.key);
        return new EffectRule(
                rerun == null ? listAbortedEffects(stored) : listOriginalEffects(rerun), stored.getConsumedById());
    }

    /**
     * The original of a resubmitted request may belong to a new run, and may not have repeated all attempted effects of
     * the aborted runs. Its footprint lacks those, or has them without a site. Any request of the run can consume them.
     */
    private List<PriorEffect> listOriginalEffects(Rerun rerun) {
        KeyedRun run = call.keyedRun;
        if (run == null || !run.followsAbortedRun()) {
            return rerun.effects();
        }
        RunEffects stored = RunEffects.readKey(context.store, run, call.key);
        Map<Long, RunEffects.Entry> entriesById = new LinkedHashMap<>();
        stored.getEntries().forEach(entry -> entriesById.put(entry.id(), entry));
        List<PriorEffect> effects = new ArrayList<>(rerun.effects());
        effects.removeIf(effect -> effect.site() == 0 && entriesById.containsKey(effect.effectId()));
        effects.forEach(effect -> entriesById.remove(effect.effectId()));
        long scope = Objects.requireNonNull(call.guard).getScope();
        // A step of schema version 4 does not describe the effects that it has repeated.
        List<Long> repeatingScopes = effects.stream()
                .filter(effect -> effect.typeDigest() == EffectRule.ANY_TYPE)
                .map(PriorEffect::scope)
                .toList();
        boolean lacksRepeated = !repeatingScopes.isEmpty();
        boolean mayHaveRepeated = repeatingScopes.contains(scope) || repeatingScopes.contains(0L);
        entriesById.values().removeIf(entry -> lacksRepeated ? !entry.attempted() : !stored.isUnrepeated(entry));
        entriesById.values().forEach(entry -> storedDigests.add(entry.effect().payloadDigest()));
        // The rule prefers later attempted effects, and only this request can consume those with its scope.
        effects.addAll(
                0,
                entriesById.values().stream()
                        .sorted(Comparator.comparing(entry -> !hasCurrentConsumer(rerun, stored, entry.id())))
                        .map(entry -> convertEntry(entry)
                                .withSite(0, mayHaveRepeated || stored.isUnrepeated(entry) ? scope : 0))
                        .toList());
        return effects;
    }

    /** Returns whether a resubmitted request that {@code rerun} does not replace has consumed the effect. */
    private static boolean hasCurrentConsumer(Rerun rerun, RunEffects stored, long effectId) {
        return stored.getResubmittedConsumerIds(effectId).stream()
                .anyMatch(id -> id != rerun.originalId()
                        && !rerun.earlierIds().contains(id)
                        && !rerun.descendantIds().contains(id));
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
