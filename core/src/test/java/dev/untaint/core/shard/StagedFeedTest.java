package dev.untaint.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.repair.FeedItem.Compensation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StagedFeedTest {
    private static final List<String> KEYS = List.of("AaAa", "AaBB", "BBAa", "BBBB", "x", "y");

    @Test
    void sweepFindsTheLatestCompensationOfEachField() {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            StagedFeed feed = new StagedFeed(new FakeService());
            Map<String, Map<String, Compensation>> expected = new HashMap<>();
            for (int version = random.nextInt(60); version > 0; version--) {
                String key = KEYS.get(random.nextInt(KEYS.size()));
                String field = "f" + random.nextInt(3);
                Compensation compensation = new Compensation(key, field, version, new Value.Int(version), List.of());
                boolean withdrawn = random.nextInt(10) == 0;
                feed.addChunk(
                        FeedItem.CHUNK_CODEC.encode(
                                List.of(withdrawn ? new FeedItem.Withdrawal(key, field) : compensation)),
                        _ -> true);
                expected.computeIfAbsent(key, _ -> new HashMap<>())
                        .compute(field, (_, _) -> withdrawn ? null : compensation);
            }
            expected.values().removeIf(Map::isEmpty);
            assertThat(feed.isObserved("x", List.of(new Op.GetAll()))).isEqualTo(expected.containsKey("x"));

            Map<String, Map<String, Compensation>> swept = new HashMap<>();
            feed.setSweepOrder(feed.getEncoded().createSortTask().get());
            for (var staged = feed.takeUnsweptKey(); staged != null; staged = feed.takeUnsweptKey()) {
                var fields = staged.compensations().stream()
                        .collect(Collectors.toMap(Compensation::field, compensation -> compensation));
                assertThat(swept.put(staged.key(), fields)).isNull();
                feed.markApplied(staged, 1);
            }
            assertThat(swept).as("seed %d", seed).isEqualTo(expected);
            assertThat(feed.hasCompensations()).isFalse();
        }
    }
}
