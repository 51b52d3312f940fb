package dev.untaint.shard.effect;

import dev.untaint.model.record.CallId;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.store.PairingLayout;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.Table;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects and matches the effects and emits of one key that a repair may pair differently: those of the calls that it
 * changes, and those that earlier repairs have left in the store. Any other effect keeps the emit that created it.
 * What the repair has recorded before a crash is left out.
 */
final class KeyCandidates {
    private record EmitContent(long requestId, String callId, EffectPairing.Kind kind, ByteBuffer payload) {
        static EmitContent create(EffectPairing.Kind kind, EffectPairing.Emit emit) {
            return new EmitContent(emit.request().id(), emit.callId(), kind, ByteBuffer.wrap(emit.payload()));
        }
    }

    final List<EffectCandidate> effects = new ArrayList<>();
    final List<EmitCandidate> emits = new ArrayList<>();

    /** The pairings of the earlier emits of the changed calls. */
    final List<EffectPairing> lostEmits = new ArrayList<>();

    /** The pairings of all emits before this repair. */
    final List<EffectPairing> storedEmits;

    /** The store has nothing about an effect that an earlier repair has resolved. */
    boolean lacksStatus;

    private final LongOpenHashSet removedRequestIds = new LongOpenHashSet(0);
    private final Predicate<Op.Emit> mayHaveLostAttempt;

    private final Store store;
    private final IrreversibleIndex irreversible;
    private final int epoch;
    private final String key;
    private final LongOpenHashSet seenEffectIds = new LongOpenHashSet(0);

    KeyCandidates(
            Store store,
            IrreversibleIndex irreversible,
            Predicate<Op.Emit> mayHaveLostAttempt,
            String key,
            List<FeedItem.EffectItem> items) {
        this.mayHaveLostAttempt = mayHaveLostAttempt;
        this.store = store;
        this.irreversible = irreversible;
        this.key = key;
        epoch = irreversible.getEpoch();
        PairingLayout.readPairings(store, Table.PAIRED_EFFECT, key).forEach(this::addStoredEffect);
        storedEmits = PairingLayout.readPairings(store, Table.PAIRED_EMIT, key);
        storedEmits.removeIf(this::isExpired);
        List<FeedItem.CallEmits> calls = new ArrayList<>();
        for (FeedItem.EffectItem item : items) {
            if (item instanceof FeedItem.MemberEffect member) {
                removedRequestIds.add(member.requestId());
                addOriginal(member, null);
            } else if (item instanceof FeedItem.CallEmits call) {
                long requestId = call.request().id();
                calls.add(call);
                if (call.isRemoved()) {
                    removedRequestIds.add(requestId);
                }
                call.originals()
                        .forEach(original -> addOriginal(new FeedItem.MemberEffect(key, requestId, original), call));
            }
        }
        addEmits(calls);
        EffectMatcher.matchAll(effects, emits);
        if (addIrreversibleEffects()) {
            EffectMatcher.matchAll(effects, emits);
        }
        keepHeldEmits();
    }

    /** A held emit that its call repeats keeps its entry, and so its id and the sign-offs of its worklist row. */
    private void keepHeldEmits() {
        Map<EmitContent, ArrayDeque<EffectPairing>> heldByContent = new HashMap<>();
        for (EffectPairing lost : lostEmits) {
            if (lost.status() == EffectStatus.HELD) {
                heldByContent
                        .computeIfAbsent(
                                EmitContent.create(lost.kind(), Objects.requireNonNull(lost.emit())),
                                _ -> new ArrayDeque<>(1))
                        .add(lost);
            }
        }
        if (heldByContent.isEmpty()) {
            return;
        }

        LongOpenHashSet keptIds = new LongOpenHashSet();
        emits.replaceAll(candidate -> {
            ArrayDeque<EffectPairing> held = candidate.isPaired || candidate.isStored
                    ? null
                    : heldByContent.get(EmitContent.create(candidate.kind, candidate.emit));
            if (held == null || held.isEmpty()) {
                return candidate;
            }
            EffectPairing kept = held.removeFirst();
            keptIds.add(kept.getEffectId());
            return new EmitCandidate(kept);
        });
        lostEmits.removeIf(lost -> keptIds.contains(lost.getEffectId()));
    }

    private boolean isExpired(EffectPairing stored) {
        return PairingLayout.isExpired(stored, irreversible.getExpiredEpoch());
    }

    private void addStoredEffect(EffectPairing stored) {
        EffectPairing.Effect effect = stored.effect();
        seenEffectIds.add(stored.getEffectId());
        if (effect != null && stored.source().epoch() != epoch && !stored.isReversed() && !isExpired(stored)) {
            EffectPairing.Emit emit = stored.emit();
            addEffect(stored.kind(), effect, stored.getEmitPayload()).previousEmitId =
                    emit == null ? null : emit.getId();
        }
    }

    private void addOriginal(FeedItem.MemberEffect original, FeedItem.@Nullable CallEmits call) {
        long id = original.effectId();
        if (!seenEffectIds.add(id)) {
            return;
        }
        PairingLayout.StatusMarker marker = PairingLayout.readMarker(store, id);
        // The tracer's members are in no earlier closure.
        if (call != null && irreversible.containsEffect(id)) {
            addEffect(original.getKind(), original.createEffect(false), null);
        } else if (marker == null || marker.status() == EffectStatus.UNCHANGED || hasEntry(Table.ATTEMPT, id)) {
            EffectCandidate candidate = addEffect(original.getKind(), original.createEffect(false), original.payload());
            candidate.ownCallId = call == null ? null : call.callId();
            lacksStatus |= call != null && call.wasRemoved() && marker == null && !candidate.isInOutbox;
            candidate.isRecordedAsUnchanged = marker != null && marker.epoch() == epoch;
        } else if (!marker.status().isReversed()) {
            addEffect(original.getKind(), original.createEffect(marker.status() == EffectStatus.UNKNOWN), null);
        }
    }

    private boolean hasEntry(Table table, long effectId) {
        return store.get(table.createKey(effectId)) != null;
    }

    private EffectCandidate addEffect(
            EffectPairing.Kind kind, EffectPairing.Effect effect, byte @Nullable [] previousPayload) {

        // An execution deletes both entries, and may do so between the reads.
        boolean hasAttempt = hasEntry(Table.ATTEMPT, effect.id());
        byte[] stored = store.get(Table.EFFECT.createKey(effect.id()));
        boolean hasTombstone = hasAttempt && stored == null && hasEntry(Table.ATTEMPT, effect.id());
        var candidate = new EffectCandidate(kind, hasTombstone ? effect.withAbandoned(true) : effect, previousPayload);
        candidate.isInOutbox = hasAttempt || stored != null;
        Op.Emit pending = hasAttempt || stored == null
                ? null
                : StoredEffect.CODEC.decode(stored).emit();
        candidate.isAttempted = pending == null || mayHaveLostAttempt.test(pending);
        candidate.dueMillis = pending == null ? Long.MAX_VALUE : pending.getDueMillis();
        effects.add(candidate);
        return candidate;
    }

    private void addEmits(List<FeedItem.CallEmits> calls) {
        Set<CallId> changedCalls = new HashSet<>();
        calls.forEach(call -> changedCalls.add(new CallId(call.request().id(), call.callId())));
        Set<EffectPairing.EmitId> recordedIds = new HashSet<>();
        for (EffectPairing stored : storedEmits) {
            EffectPairing.Emit emit = Objects.requireNonNull(stored.emit());
            long requestId = emit.request().id();
            if (stored.source().epoch() == epoch) {
                recordedIds.add(emit.getId());
            } else if (removedRequestIds.contains(requestId)
                    || changedCalls.contains(new CallId(requestId, emit.callId()))) {
                lostEmits.add(stored);
            } else {
                emits.add(new EmitCandidate(stored));
            }
        }
        for (FeedItem.CallEmits call : calls) {
            for (int index = 0; index < call.emits().size(); index++) {
                FeedItem.CorrectedEmit corrected = call.emits().get(index);
                var emit = new EffectPairing.Emit(
                        call.request(),
                        call.callId(),
                        ((long) epoch << Integer.SIZE) + index, // No kept emit of an earlier epoch has it.
                        corrected.payload(),
                        corrected.timestamp(),
                        corrected.tieOrder(),
                        0,
                        call.keyedRun());
                if (!recordedIds.contains(emit.getId())) {
                    emits.add(
                            new EmitCandidate(new EffectPairing.Kind(corrected.type(), corrected.delayMillis()), emit));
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
                    && partner.emit.request().id() == candidate.effect.requestId()
                    && Arrays.equals(partner.emit.payload(), candidate.effect.payload())) {
                exactMatches.add(partner);
            }
        }
        BitSet batchIndexes = new BitSet();
        for (EmitCandidate candidate : emits) {
            if (!exactMatches.contains(candidate)) {
                irreversible.findBatches(key, candidate.kind.type(), candidate.emit, batchIndexes);
            }
        }
        int previousCount = effects.size();
        irreversible.forEachEffect(batchIndexes, member -> {
            if (member.key().equals(key) && seenEffectIds.add(member.effectId())) {
                addEffect(member.getKind(), member.createEffect(false), null);
            }
        });
        return effects.size() > previousCount;
    }
}
