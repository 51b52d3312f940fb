package dev.untaint.shard.effect;

import dev.untaint.model.record.EffectPairing;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Matches the emits of one key with its effects of the same type and delay, each time in order: by request and
 * payload, attempted effects first; then only with attempted effects, by payload and then by request.
 *
 * <p>Leaving out a pair, or an element without a partner, changes no other pair. So a pairing that a crash interrupts
 * continues with what is left.
 */
final class EffectMatcher {

    private static final Comparator<EmitCandidate> EMIT_ORDER = Comparator.<EmitCandidate>comparingLong(
                    candidate -> candidate.emit().timestamp())
            .thenComparing(candidate -> candidate.emit().tieOrder(), Arrays::compareUnsigned)
            .thenComparingLong(candidate -> candidate.emit().request().id())
            .thenComparing(candidate -> candidate.emit().callId())
            .thenComparingLong(candidate -> candidate.emit().index());

    private static final byte[] NO_PAYLOAD = new byte[0];

    private enum Stage {
        REQUEST_AND_PAYLOAD,
        PAYLOAD,
        REQUEST
    }

    /** What the stages compare, of each element of one list. Equal kinds and equal contents have equal numbers. */
    private final class Keys {
        final LongBuffer requestIds;
        final IntBuffer kindNumbers;
        final IntBuffer contentNumbers;
        private EffectPairing.@Nullable Kind lastKind;
        private int lastKindNumber;

        Keys(int count) {
            requestIds = scratch.allocateLongs(count);
            kindNumbers = scratch.allocateInts(count);
            contentNumbers = scratch.allocateInts(count);
        }

        void add(EffectPairing.Kind kind, long requestId, byte[] payload) {
            if (!kind.equals(lastKind)) {
                lastKind = kind;
                lastKindNumber = assignNumber(kind, NO_PAYLOAD);
            }
            requestIds.put(requestId);
            kindNumbers.put(lastKindNumber);
            contentNumbers.put(assignNumber(kind, payload));
        }

        Digest createKey(Stage stage, int index) {
            return Digest.ofPair(
                    stage == Stage.PAYLOAD ? 0 : requestIds.get(index),
                    (stage == Stage.REQUEST ? kindNumbers : contentNumbers).get(index));
        }
    }

    private final Scratch scratch;
    private final List<EffectCandidate> effects;
    private final List<EmitCandidate> emits;

    /** The effects' indexes in the order of their ids. */
    private final IntBuffer effectOrder;

    private final IntBuffer emitOrder;

    /** By effect: 1 if it is attempted. */
    private final ByteBuffer attemptFlags;

    /** By effect: the index of its partner plus 1, or 0. */
    private final IntBuffer partners;

    /** By emit: the ordinal of the stage that has paired it plus 1, or 0. */
    private final IntBuffer emitStages;

    /** By the digest of a kind and a payload, from 1. */
    private final DigestMap numbers;

    private int numberCount;
    private int pairCount;

    /** Matches the present elements of the lists. */
    EffectMatcher(Scratch scratch, List<EffectCandidate> effects, List<EmitCandidate> emits) {
        this.scratch = scratch;
        this.effects = effects;
        this.emits = emits;
        LongBuffer ids = scratch.allocateLongs(effects.size());
        attemptFlags = scratch.allocate(effects.size());
        for (EffectCandidate candidate : effects) {
            ids.put(candidate.effect.id());
            attemptFlags.put((byte) (candidate.isAttempted ? 1 : 0));
        }
        effectOrder = scratch.sortIndexes(effects.size(), (left, right) -> Long.compare(ids.get(left), ids.get(right)));
        emitOrder = sortEmits(scratch, emits);
        partners = scratch.allocateInts(effects.size());
        emitStages = scratch.allocateInts(emits.size());
        numbers = new DigestMap(scratch);
        if (!effects.isEmpty() && !emits.isEmpty()) {
            matchStages();
        }
    }

    private void matchStages() {
        var effectKeys = new Keys(effects.size());
        effects.forEach(
                candidate -> effectKeys.add(candidate.kind, candidate.effect.requestId(), candidate.effect.payload()));
        var emitKeys = new Keys(emits.size());
        emits.forEach(candidate -> emitKeys.add(
                candidate.kind(),
                candidate.emit().request().id(),
                candidate.emit().payload()));
        for (Stage stage : Stage.values()) {
            if (pairCount < Math.min(effects.size(), emits.size())) {
                matchStage(stage, effectKeys, emitKeys);
            }
        }
    }

    private int assignNumber(EffectPairing.Kind kind, byte[] payload) {
        Digest digest = Digest.compute(writer -> {
            writer.writeString(kind.type());
            writer.writeSigned(kind.delayMillis());
            writer.writeRaw(payload, 0, payload.length);
        });
        int number = (int) numbers.get(digest);
        if (number == 0) {
            number = ++numberCount;
            numbers.put(digest, number);
        }
        return number;
    }

    /**
     * It decodes emits only for a tie between two runs. A run is a sorted range of the list, such as one call's emits.
     */
    private static IntBuffer sortEmits(Scratch scratch, List<EmitCandidate> emits) {
        LongBuffer timestamps = scratch.allocateLongs(emits.size());
        IntBuffer runs = scratch.allocateInts(emits.size());
        EmitCandidate previous = null;
        for (EmitCandidate candidate : emits) {
            boolean continuesRun = previous != null && EMIT_ORDER.compare(previous, candidate) < 0;
            runs.put(continuesRun ? runs.get(runs.position() - 1) : runs.position());
            timestamps.put(candidate.emit().timestamp());
            previous = candidate;
        }
        return scratch.sortIndexes(emits.size(), (left, right) -> {
            if (runs.get(left) == runs.get(right)) {
                return Integer.compare(left, right);
            }
            int result = Long.compare(timestamps.get(left), timestamps.get(right));
            return result != 0 ? result : EMIT_ORDER.compare(emits.get(left), emits.get(right));
        });
    }

    /** Visits the effects in the order of their ids, each with its partner. */
    void forEachEffect(Consumer<EffectCandidate> action) {
        for (int position = 0; position < effectOrder.capacity(); position++) {
            int index = effectOrder.get(position);
            EffectCandidate candidate = effects.get(index);
            candidate.partner = partners.get(index) == 0 ? null : emits.get(partners.get(index) - 1);
            action.accept(candidate);
        }
    }

    /** Visits the emits without a partner in their order, each with its index. */
    void forEachUnpairedEmit(ObjIntConsumer<EmitCandidate> action) {
        for (int position = 0; position < emitOrder.capacity(); position++) {
            int index = emitOrder.get(position);
            if (emitStages.get(index) == 0) {
                action.accept(emits.get(index), index);
            }
        }
    }

    /** Returns whether the emit's partner has its request and its payload. */
    boolean hasExactMatch(int emitIndex) {
        return emitStages.get(emitIndex) == Stage.REQUEST_AND_PAYLOAD.ordinal() + 1;
    }

    private void matchStage(Stage stage, Keys effectKeys, Keys emitKeys) {
        var queues = new DigestQueues(scratch, emits.size());
        for (int position = 0; position < emitOrder.capacity(); position++) {
            int index = emitOrder.get(position);
            if (emitStages.get(index) == 0) {
                queues.add(emitKeys.createKey(stage, index), index);
            }
        }
        matchEffects(stage, effectKeys, queues, true);
        if (stage == Stage.REQUEST_AND_PAYLOAD) {
            matchEffects(stage, effectKeys, queues, false);
        }
    }

    private void matchEffects(Stage stage, Keys effectKeys, DigestQueues queues, boolean areAttempted) {
        for (int position = 0; position < effectOrder.capacity(); position++) {
            int index = effectOrder.get(position);
            if (partners.get(index) != 0 || (attemptFlags.get(index) == 1) != areAttempted) {
                continue;
            }
            int emitIndex = queues.takeFirst(effectKeys.createKey(stage, index));
            if (emitIndex != DigestQueues.NONE) {
                partners.put(index, emitIndex + 1);
                emitStages.put(emitIndex, stage.ordinal() + 1);
                pairCount++;
            }
        }
    }
}
