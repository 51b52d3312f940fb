package dev.untaint.shard.effect;

import dev.untaint.model.record.EffectPairing;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Matches the emits of one key with its effects of the same type and delay, each time in order: by request and
 * payload, attempted effects first; then only with attempted effects, by payload and then by request.
 *
 * <p>Leaving out a pair, or an element without a partner, changes no other pair. So a pairing that a crash interrupts
 * continues with what is left.
 */
final class EffectMatcher {
    private static final Comparator<EffectCandidate> EFFECT_ORDER = Comparator.<EffectCandidate, Boolean>comparing(
                    candidate -> !candidate.isAttempted)
            .thenComparingLong(candidate -> candidate.effect.id());
    private static final Comparator<EmitCandidate> EMIT_ORDER = Comparator.<EmitCandidate>comparingLong(
                    candidate -> candidate.emit.timestamp())
            .thenComparing(candidate -> candidate.emit.tieOrder(), Arrays::compareUnsigned)
            .thenComparingLong(candidate -> candidate.emit.request().id())
            .thenComparing(candidate -> candidate.emit.callId())
            .thenComparingLong(candidate -> candidate.emit.index());

    private enum Stage {
        REQUEST_AND_PAYLOAD,
        PAYLOAD,
        REQUEST;

        MatchKey createKey(EffectPairing.Kind kind, long requestId, byte[] payload) {
            return new MatchKey(
                    kind, this == PAYLOAD ? 0 : requestId, this == REQUEST ? null : ByteBuffer.wrap(payload));
        }
    }

    private record MatchKey(
            EffectPairing.Kind kind,
            long requestId,
            @Nullable ByteBuffer payload) {}

    private EffectMatcher() {}

    /** Sets the partners, replacing earlier ones. */
    static void matchAll(Collection<EffectCandidate> effects, List<EmitCandidate> emits) {
        effects.forEach(candidate -> candidate.partner = null);
        emits.forEach(candidate -> candidate.isPaired = false);
        emits.sort(EMIT_ORDER);
        List<EffectCandidate> sortedEffects = emits.isEmpty()
                ? List.of()
                : effects.stream().sorted(EFFECT_ORDER).toList();
        int unpairedCount = emits.size();
        for (Stage stage : Stage.values()) {
            unpairedCount -= unpairedCount == 0 ? 0 : matchStage(stage, sortedEffects, emits);
        }
    }

    /** Returns the number of new pairs. */
    private static int matchStage(Stage stage, List<EffectCandidate> effects, List<EmitCandidate> emits) {
        Map<MatchKey, ArrayDeque<EmitCandidate>> queues = new HashMap<>();
        for (EmitCandidate candidate : emits) {
            if (!candidate.isPaired) {
                MatchKey key =
                        stage.createKey(candidate.kind, candidate.emit.request().id(), candidate.emit.payload());
                queues.computeIfAbsent(key, _ -> new ArrayDeque<>(1)).add(candidate);
            }
        }
        int pairCount = 0;
        for (EffectCandidate candidate : effects) {
            ArrayDeque<EmitCandidate> queue =
                    candidate.partner != null || (!candidate.isAttempted && stage != Stage.REQUEST_AND_PAYLOAD)
                            ? null
                            : queues.get(stage.createKey(
                                    candidate.kind, candidate.effect.requestId(), candidate.effect.payload()));
            if (queue != null && !queue.isEmpty()) {
                candidate.partner = queue.removeFirst();
                candidate.partner.isPaired = true;
                pairCount++;
            }
        }
        return pairCount;
    }
}
