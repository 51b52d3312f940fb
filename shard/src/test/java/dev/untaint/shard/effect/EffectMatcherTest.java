package dev.untaint.shard.effect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.spill.HeapSpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EffectMatcherTest {
    @Test
    void matchesLikeASearchOfAllPairsOnTheHeapAndOnDisk() {
        for (int seed = 0; seed < 300; seed++) {
            var random = new SplittableRandom(seed);
            List<EffectCandidate> effects = new ArrayList<>();
            List<EmitCandidate> emits = new ArrayList<>();
            for (int count = random.nextInt(60); effects.size() < count; ) {
                effects.add(createEffect(random, effects.size()));
            }
            for (int count = random.nextInt(60); emits.size() < count; ) {
                emits.add(createEmit(random, emits.size()));
            }
            Map<Long, Long> expected = searchPairs(effects, emits);
            Collections.shuffle(effects, random);
            Collections.shuffle(emits, random);

            assertThat(match(effects, emits, random.nextInt(60_000)))
                    .as("seed %d", seed)
                    .isEqualTo(expected);
        }
    }

    private static EffectCandidate createEffect(SplittableRandom random, long id) {
        var candidate = new EffectCandidate(
                createKind(random),
                new EffectPairing.Effect(id, random.nextInt(8), new byte[random.nextInt(5)], false),
                null);
        candidate.isAttempted = random.nextInt(4) > 0;
        return candidate;
    }

    /** The emits are in the order of {@code index}, and four of them have one timestamp. */
    private static EmitCandidate createEmit(SplittableRandom random, int index) {
        var request = new RequestInfo(random.nextInt(8), Ids.NONE, "ada", TraceId.NONE);
        return new EmitCandidate(
                createKind(random),
                new EffectPairing.Emit(
                        request,
                        "",
                        index,
                        new byte[random.nextInt(5)],
                        index / 4,
                        new byte[] {(byte) index},
                        0,
                        null));
    }

    private static EffectPairing.Kind createKind(SplittableRandom random) {
        return new EffectPairing.Kind(random.nextBoolean() ? "email" : "payout", random.nextInt(2));
    }

    /** Returns the emit's index by effect id. */
    private static Map<Long, Long> match(List<EffectCandidate> effects, List<EmitCandidate> emits, long heapBytes) {
        Map<Long, Long> pairs = new HashMap<>();
        try (var scratch = new Scratch(heapBytes, HeapSpillFile::new)) {
            var effectList = new ScratchList<>(scratch, EffectCandidate.CODEC, _ -> 0);
            var emitList = new ScratchList<>(scratch, Codecs.get(EmitCandidate.class), _ -> 0);
            effectList.addAll(effects);
            emitList.addAll(emits);
            new EffectMatcher(scratch, effectList, emitList).forEachEffect(candidate -> {
                if (candidate.partner != null) {
                    pairs.put(candidate.effect.id(), candidate.partner.emit().index());
                }
            });
        }
        return pairs;
    }

    private static Map<Long, Long> searchPairs(List<EffectCandidate> effects, List<EmitCandidate> emits) {
        Map<Long, Long> pairs = new HashMap<>();
        for (int stage = 0; stage < 3; stage++) {
            for (EffectCandidate effect : effects.stream()
                    .sorted(Comparator.comparing(candidate -> !candidate.isAttempted))
                    .toList()) {
                for (EmitCandidate emit : emits) {
                    if (!pairs.containsValue(emit.emit().index()) && isMatch(stage, effect, emit)) {
                        pairs.putIfAbsent(effect.effect.id(), emit.emit().index());
                    }
                }
            }
        }
        return pairs;
    }

    private static boolean isMatch(int stage, EffectCandidate effect, EmitCandidate emit) {
        return effect.kind.equals(emit.kind())
                && (stage == 0 || effect.isAttempted)
                && (stage == 1
                        || effect.effect.requestId() == emit.emit().request().id())
                && (stage == 2
                        || Arrays.equals(effect.effect.payload(), emit.emit().payload()));
    }
}
