package dev.untaint.core.effect;

import dev.untaint.core.record.CallId;
import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Op;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.store.PairingLayout;
import dev.untaint.core.store.Store;
import dev.untaint.core.store.Table;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects and matches the effects and emits of one key that a repair may pair differently: those of the calls that it
 * changes, and those that earlier repairs have left in the store. Any other effect keeps the emit that created it.
 * What the repair has recorded before a crash is left out.
 */
final class KeyCandidates {
    /** An effect that an earlier repair has cancelled or compensated. */
    record ReversedEffect(String type, EffectPairing.Effect effect, EffectStatus status) {}

    final List<EffectCandidate> effects = new ArrayList<>();
    final List<EmitCandidate> emits = new ArrayList<>();

    /** The pairings of the earlier emits of the changed calls. */
    final List<EffectPairing> lostEmits = new ArrayList<>();

    /** They get no partner, but an emit of a new run that corresponds to one must not take another effect. */
    final List<ReversedEffect> reversedEffects = new ArrayList<>();

    final LongOpenHashSet removedRequestIds = new LongOpenHashSet(0);
    final LongOpenHashSet survivingRequestIds = new LongOpenHashSet(0);
    final Long2LongOpenHashMap abortedRunIdsByRequest = new Long2LongOpenHashMap(0);

    private final Store store;
    private final IrreversibleIndex irreversible;
    private final int epoch;
    private final String key;
    private final LongOpenHashSet seenEffectIds = new LongOpenHashSet(0);

    KeyCandidates(Store store, IrreversibleIndex irreversible, String key, List<FeedItem.EffectItem> items) {
        this.store = store;
        this.irreversible = irreversible;
        this.key = key;
        epoch = irreversible.getEpoch();
        PairingLayout.readPairings(store, Table.PAIRED_EFFECT, key).forEach(this::addStoredEffect);
        List<FeedItem.CallEmits> calls = new ArrayList<>();
        for (FeedItem.EffectItem item : items) {
            if (item instanceof FeedItem.MemberEffect member) {
                removedRequestIds.add(member.requestId());
                addOriginal(
                        new Op.Emit(member.effectId(), member.type(), member.payload(), 0), member.requestId(), null);
            } else if (item instanceof FeedItem.CallEmits call) {
                long requestId = call.request().id();
                calls.add(call);
                (call.isRemoved() ? removedRequestIds : survivingRequestIds).add(requestId);
                abortedRunIdsByRequest.put(requestId, call.abortedRunId());
                call.originals().forEach(original -> addOriginal(original, requestId, call.callId()));
            }
        }
        addEmits(calls);
        EffectMatcher.matchAll(effects, emits);
        if (addIrreversibleEffects()) {
            EffectMatcher.matchAll(effects, emits);
        }
    }

    private void addStoredEffect(EffectPairing stored) {
        EffectPairing.Effect effect = stored.effect();
        seenEffectIds.add(stored.getEffectId());
        if (effect == null || stored.source().epoch() == epoch) {
            return;
        }
        if (stored.status().isReversed()) {
            reversedEffects.add(new ReversedEffect(stored.type(), effect, stored.status()));
        } else {
            EffectPairing.Emit emit = stored.emit();
            addEffect(stored.type(), effect, stored.getEmitPayload()).previousEmitId =
                    emit == null ? null : emit.getId();
        }
    }

    private void addOriginal(Op.Emit original, long requestId, @Nullable String callId) {
        long id = original.effectId();
        if (!seenEffectIds.add(id)) {
            return;
        }
        // The tracer's members are in no earlier closure.
        if (callId != null && irreversible.containsEffect(id)) {
            addIrreversibleEffect(new FeedItem.MemberEffect(id, requestId, original.type(), original.payload()));
            return;
        }
        PairingLayout.StatusMarker marker = PairingLayout.readMarker(store, id);
        var effect = new EffectPairing.Effect(id, requestId, original.payload());
        if (marker != null && marker.status().isReversed()) {
            reversedEffects.add(new ReversedEffect(original.type(), effect, marker.status()));
        } else {
            EffectCandidate candidate = addEffect(original.type(), effect, original.payload());
            candidate.ownCallId = callId;
            candidate.isRecordedAsUnchanged = marker != null && marker.epoch() == epoch;
        }
    }

    private void addIrreversibleEffect(FeedItem.MemberEffect member) {
        var effect = EffectPairing.Effect.createRemoved(
                member.effectId(), member.requestId(), member.payload(), EffectStatus.IRREVERSIBLE);
        addEffect(member.type(), effect, null);
    }

    private EffectCandidate addEffect(String type, EffectPairing.Effect effect, byte @Nullable [] previousPayload) {
        var candidate = new EffectCandidate(type, effect, previousPayload);
        candidate.isInOutbox = store.get(Table.EFFECT.createKey(effect.id())) != null;
        // An execution deletes both entries, and may do so between the reads.
        candidate.isAttempted = !candidate.isInOutbox
                || store.get(Table.ATTEMPT.createKey(effect.id())) != null
                || store.get(Table.EFFECT.createKey(effect.id())) == null;
        effects.add(candidate);
        return candidate;
    }

    private void addEmits(List<FeedItem.CallEmits> calls) {
        Set<CallId> changedCalls = new HashSet<>();
        calls.forEach(call -> changedCalls.add(new CallId(call.request().id(), call.callId())));
        Set<EffectPairing.EmitId> recordedIds = new HashSet<>();
        for (EffectPairing stored : PairingLayout.readPairings(store, Table.PAIRED_EMIT, key)) {
            EffectPairing.Emit emit = Objects.requireNonNull(stored.emit());
            long requestId = emit.request().id();
            if (stored.source().epoch() == epoch) {
                recordedIds.add(emit.getId());
            } else if (removedRequestIds.contains(requestId)
                    || changedCalls.contains(new CallId(requestId, emit.callId()))) {
                lostEmits.add(stored);
            } else {
                emits.add(new EmitCandidate(stored.type(), emit, true));
            }
        }
        for (FeedItem.CallEmits call : calls) {
            for (int index = 0; index < call.emits().size(); index++) {
                FeedItem.CorrectedEmit corrected = call.emits().get(index);
                var emit = new EffectPairing.Emit(
                        call.request(),
                        call.callId(),
                        index,
                        corrected.payload(),
                        corrected.dueMillis(),
                        corrected.timestamp(),
                        corrected.tieOrder(),
                        0);
                if (!recordedIds.contains(emit.getId())) {
                    emits.add(new EmitCandidate(corrected.type(), emit, false));
                }
            }
        }
    }

    /** Adds the effects of earlier removals that an emit without an exact match may take. Returns whether any exist. */
    private boolean addIrreversibleEffects() {
        Set<EmitCandidate> exactMatches = new HashSet<>();
        for (EffectCandidate candidate : effects) {
            EmitCandidate partner = candidate.partner;
            if (partner != null
                    && partner.emit.request().id() == candidate.effect.ownerId()
                    && Arrays.equals(partner.emit.payload(), candidate.effect.payload())) {
                exactMatches.add(partner);
            }
        }
        BitSet batchIndexes = new BitSet();
        for (EmitCandidate candidate : emits) {
            if (!exactMatches.contains(candidate)) {
                irreversible.findBatches(key, candidate.type, candidate.emit, batchIndexes);
            }
        }
        int previousCount = effects.size();
        irreversible.forEachEffect(batchIndexes, member -> {
            if (member.key().equals(key) && seenEffectIds.add(member.effectId())) {
                addIrreversibleEffect(member);
            }
        });
        return effects.size() > previousCount;
    }
}
