package dev.untaint.shard.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.FeedItem.MemberEffect;
import dev.untaint.shard.FakeService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StagedEffectsTest {
    @Test
    void returnsEachEffectOnceAndBatchesOnlyFinalOnes() {
        Random random = new Random(1);
        StagedEffects staged = new StagedEffects(new FakeService());
        Map<Long, MemberEffect> expected = new HashMap<>();
        for (long effectId = 0; effectId < 5_000; effectId++) {
            byte[] payload = new byte[random.nextInt(1 << random.nextInt(17))];
            random.nextBytes(payload);
            var effect =
                    new MemberEffect(effectId, random.nextLong(), effectId % 3 == 0 ? "reservation" : "email", payload);
            expected.put(effectId, effect);
            staged.add(effect, effect.effectId() % 5 != 0);
            assertThat(staged.wasPending(effectId)).isEqualTo(effectId % 5 == 0);
        }

        List<MemberEffect> effects = new ArrayList<>();
        while (staged.hasIrreversible()) {
            EffectBatch.forEachEffect(staged.takeIrreversibleBatch(), effects::add);
        }
        assertThat(effects).isNotEmpty().allMatch(effect -> effect.effectId() % 3 != 0 && effect.effectId() % 5 != 0);
        while (staged.hasUndecided()) {
            effects.add(staged.takeUndecided());
        }

        Codec<FeedItem> codec = Codecs.get(FeedItem.class);
        for (MemberEffect effect : effects) {
            assertThat(codec.encode(effect))
                    .isEqualTo(codec.encode(Objects.requireNonNull(expected.remove(effect.effectId()))));
        }
        assertThat(expected).isEmpty();
    }

    @Test
    void readsTheStoredFormat() {
        StreamRecord record = StreamRecord.CODEC.decode(
                HexFormat.of().parseHex("0a061b28b52ffd201291000001140405656d61696c0101050403736d7300"));
        List<StreamRecord.EffectResolved> statuses = new ArrayList<>();

        EffectBatch.forEachStatus(record, statuses::add);

        assertThat(statuses)
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(
                        new StreamRecord.EffectResolved(3, 12, 10, "email", new byte[] {1}, EffectStatus.IRREVERSIBLE),
                        new StreamRecord.EffectResolved(3, 9, 7, "sms", new byte[0], EffectStatus.IRREVERSIBLE));
    }

    @Test
    void rejectsMalformedBatches() {
        List<byte[]> batches = List.of(
                new byte[0],
                new byte[] {1, 2, 3},
                Zstd.compress(new byte[] {3}),
                Zstd.compress(new byte[] {1, 0}),
                Zstd.compress(new byte[1 << 20]));
        for (byte[] batch : batches) {
            assertThatThrownBy(() -> EffectBatch.forEachEffect(batch, _ -> {}))
                    .isInstanceOf(MalformedDataException.class);
        }
    }
}
