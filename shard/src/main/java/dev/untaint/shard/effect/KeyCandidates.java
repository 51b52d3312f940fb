package dev.untaint.shard.effect;

import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.store.PairingLayout;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.Table;
import java.nio.IntBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects and matches the effects and emits of one key that a repair may pair differently: those of the calls that it
 * changes, and those that earlier repairs have left in the store. Any other effect keeps the emit that created it.
 * What the repair has recorded before a crash is left out.
 */
final class KeyCandidates {
    private static final long WHOLE_CALL = -1;

    /** The pairings of all emits before this repair. */
    final List<EffectPairing> storedEmits;

    /** The store has nothing about an effect that an earlier repair has resolved. */
    boolean lacksStatus;

    private final Scratch scratch;
    private final List<EffectCandidate> effects;
    private final List<EmitCandidate> emits;
    private final EffectMatcher matcher;

    /** The pairings of the earlier emits of the changed calls. */
    private final List<EffectPairing> lostEmits;

    /** By index in {@link #lostEmits}: 1 if its call repeats it. */
    private final IntBuffer keptLostEmits;

    /** By index in {@link #emits}: the index of the lost emit that it repeats plus 1, or 0. */
    private final IntBuffer keptEmits;

    /** The removed requests, and the changed calls. It is filled only if there are {@link #storedEmits}. */
    private final DigestMap changedIds;

    /** The emits that this repair has recorded, and their held ids. */
    private final DigestMap recordedIds;

    private final Predicate<Op.Emit> mayHaveLostAttempt;

    private final Store store;
    private final IrreversibleIndex irreversible;
    private final int epoch;
    private final String key;
    private final DigestMap seenEffectIds;

    KeyCandidates(
            Store store,
            IrreversibleIndex irreversible,
            Predicate<Op.Emit> mayHaveLostAttempt,
            String key,
            EffectItems items,
            Scratch scratch) {
        this.mayHaveLostAttempt = mayHaveLostAttempt;
        this.store = store;
        this.irreversible = irreversible;
        this.key = key;
        epoch = irreversible.getEpoch();
        this.scratch = scratch;
        effects = new ScratchList<>(scratch, EffectCandidate.CODEC, EffectCandidate::countPayloadBytes);
        emits = new ScratchList<>(
                scratch,
                Codecs.get(EmitCandidate.class),
                candidate -> candidate.emit().payload().length);
        storedEmits = new ScratchList<>(scratch, EffectPairing.CODEC, EffectPairing::estimateBytes);
        lostEmits = new ScratchList<>(scratch, EffectPairing.CODEC, EffectPairing::estimateBytes);
        seenEffectIds = new DigestMap(scratch);
        changedIds = new DigestMap(scratch);
        recordedIds = new DigestMap(scratch);

        PairingLayout.forEachPairing(store, Table.PAIRED_EFFECT, key, this::addStoredEffect);
        PairingLayout.forEachPairing(store, Table.PAIRED_EMIT, key, this::addStoredEmit);
        items.forEach(this::addItem);
        storedEmits.forEach(this::classifyStoredEmit);
        var first = new EffectMatcher(scratch, effects, emits);
        matcher = addIrreversibleEffects(first) ? new EffectMatcher(scratch, effects, emits) : first;
        keptLostEmits = scratch.allocateInts(lostEmits.size());
        keptEmits = scratch.allocateInts(emits.size());
        keepHeldEmits();
    }

    /** Visits the effects in the order of their ids, each with its partner. */
    void forEachEffect(Consumer<EffectCandidate> action) {
        matcher.forEachEffect(action);
    }

    /** Visits the emits without a partner, in their order. One that repeats a held emit has its id. */
    void forEachUnpairedEmit(Consumer<EmitCandidate> action) {
        matcher.forEachUnpairedEmit((candidate, index) -> action.accept(
                keptEmits.get(index) == 0
                        ? candidate
                        : new EmitCandidate(
                                candidate.kind(),
                                candidate
                                        .emit()
                                        .withHeldId(lostEmits
                                                .get(keptEmits.get(index) - 1)
                                                .getEffectId()))));
    }

    /**
     * Visits the pairings of the changed calls' earlier emits: the held ones that {@code areRepeated}, or the others.
     */
    void forEachLostEmit(boolean areRepeated, Consumer<EffectPairing> action) {
        for (int index = 0; index < lostEmits.size(); index++) {
            if ((keptLostEmits.get(index) == 1) == areRepeated) {
                action.accept(lostEmits.get(index));
            }
        }
    }

    /** A held emit that its call repeats keeps its id, and so the sign-offs of its worklist row. */
    private void keepHeldEmits() {
        if (lostEmits.isEmpty()) {
            return;
        }
        var held = new DigestQueues(scratch, lostEmits.size());
        for (int index = 0; index < lostEmits.size(); index++) {
            EffectPairing lost = lostEmits.get(index);
            if (lost.status() == EffectStatus.HELD && recordedIds.contains(Digest.ofId(lost.getEffectId()))) {
                keptLostEmits.put(index, 1);
            } else if (lost.status() == EffectStatus.HELD) {
                held.add(digestContent(EmitCandidate.ofStored(lost)), index);
            }
        }
        matcher.forEachUnpairedEmit((candidate, index) -> {
            int lostIndex = candidate.isStored() ? DigestQueues.NONE : held.takeFirst(digestContent(candidate));
            if (lostIndex != DigestQueues.NONE) {
                keptLostEmits.put(lostIndex, 1);
                keptEmits.put(index, lostIndex + 1);
            }
        });
    }

    private static Digest digestContent(EmitCandidate candidate) {
        return Digest.compute(writer -> {
            writer.writeFixedLong(candidate.emit().request().id());
            writer.writeString(candidate.emit().callId());
            writer.writeString(candidate.kind().type());
            writer.writeSigned(candidate.kind().delayMillis());
            writer.writeBytes(candidate.emit().payload());
        });
    }

    /** {@code index} is that of an emit, or {@link #WHOLE_CALL}. */
    private static Digest digestId(long requestId, String callId, long index) {
        return Digest.compute(writer -> {
            writer.writeFixedLong(requestId);
            writer.writeString(callId);
            writer.writeFixedLong(index);
        });
    }

    private void addItem(FeedItem.EffectItem item) {
        if (item instanceof FeedItem.MemberEffect member) {
            if (!storedEmits.isEmpty()) {
                changedIds.add(Digest.ofId(member.requestId()));
            }
            addOriginal(member, null);
        } else if (item instanceof FeedItem.CallEmits call) {
            long requestId = call.request().id();
            if (!storedEmits.isEmpty()) {
                changedIds.add(
                        call.isRemoved() ? Digest.ofId(requestId) : digestId(requestId, call.callId(), WHOLE_CALL));
            }
            call.originals()
                    .forEach(original -> addOriginal(new FeedItem.MemberEffect(key, requestId, original), call));
            addEmits(call);
        }
    }

    private boolean isExpired(EffectPairing stored) {
        return PairingLayout.isExpired(stored, irreversible.getExpiredEpoch());
    }

    private void addStoredEffect(EffectPairing stored) {
        EffectPairing.Effect effect = stored.effect();
        seenEffectIds.add(Digest.ofId(stored.getEffectId()));
        if (effect != null && stored.source().epoch() != epoch && !stored.isReversed() && !isExpired(stored)) {
            EffectPairing.Emit emit = stored.emit();
            EffectCandidate candidate = createCandidate(stored.kind(), effect, stored.getEmitPayload());
            candidate.previousEmitId = emit == null ? null : emit.getId();
            effects.add(candidate);
        }
    }

    private void addOriginal(FeedItem.MemberEffect original, FeedItem.@Nullable CallEmits call) {
        long id = original.effectId();
        if (!seenEffectIds.add(Digest.ofId(id))) {
            return;
        }
        PairingLayout.StatusMarker marker = PairingLayout.readMarker(store, id);
        // The tracer's members are in no earlier closure.
        if (call != null && irreversible.containsEffect(id)) {
            effects.add(createCandidate(original.getKind(), original.createEffect(false), null));
        } else if (marker == null || marker.status() == EffectStatus.UNCHANGED || hasEntry(Table.ATTEMPT, id)) {
            EffectCandidate candidate =
                    createCandidate(original.getKind(), original.createEffect(false), original.payload());
            candidate.ownCallId = call == null ? null : call.callId();
            lacksStatus |= call != null && call.wasRemoved() && marker == null && !candidate.isInOutbox;
            candidate.isRecordedAsUnchanged = marker != null && marker.epoch() == epoch;
            effects.add(candidate);
        } else if (!marker.status().isReversed() && marker.status() != EffectStatus.HELD) {
            effects.add(createCandidate(
                    original.getKind(), original.createEffect(marker.status() == EffectStatus.UNKNOWN), null));
        }
    }

    private boolean hasEntry(Table table, long effectId) {
        return store.get(table.createKey(effectId)) != null;
    }

    private EffectCandidate createCandidate(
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
        return candidate;
    }

    private void addStoredEmit(EffectPairing stored) {
        EffectPairing.Emit emit = Objects.requireNonNull(stored.emit());
        if (!isExpired(stored)) {
            storedEmits.add(stored);
            if (stored.source().epoch() == epoch) {
                recordedIds.add(digestId(emit.request().id(), emit.callId(), emit.index()));
                recordedIds.add(Digest.ofId(emit.heldId()));
            }
        }
    }

    private void classifyStoredEmit(EffectPairing stored) {
        EffectPairing.Emit emit = Objects.requireNonNull(stored.emit());
        long requestId = emit.request().id();
        if (stored.source().epoch() == epoch) {
            return;
        } else if (changedIds.contains(Digest.ofId(requestId))
                || changedIds.contains(digestId(requestId, emit.callId(), WHOLE_CALL))) {
            lostEmits.add(stored);
        } else {
            emits.add(EmitCandidate.ofStored(stored));
        }
    }

    private void addEmits(FeedItem.CallEmits call) {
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
            if (recordedIds.isEmpty()
                    || !recordedIds.contains(digestId(call.request().id(), call.callId(), emit.index()))) {
                emits.add(new EmitCandidate(new EffectPairing.Kind(corrected.type(), corrected.delayMillis()), emit));
            }
        }
    }

    /** Adds the effects of earlier removals that an emit without an exact match may take. Returns whether any exist. */
    private boolean addIrreversibleEffects(EffectMatcher matches) {
        BitSet batchIndexes = new BitSet();
        for (int index = 0; index < emits.size(); index++) {
            if (!matches.hasExactMatch(index)) {
                EmitCandidate candidate = emits.get(index);
                irreversible.findBatches(key, candidate.kind().type(), candidate.emit(), batchIndexes);
            }
        }
        int previousCount = effects.size();
        irreversible.forEachEffect(batchIndexes, member -> {
            if (member.key().equals(key) && seenEffectIds.add(Digest.ofId(member.effectId()))) {
                effects.add(createCandidate(member.getKind(), member.createEffect(false), null));
            }
        });
        return effects.size() > previousCount;
    }
}
