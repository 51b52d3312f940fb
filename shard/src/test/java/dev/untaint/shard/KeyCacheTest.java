package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.Limits;
import dev.untaint.shard.stream.ShardOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cache, and the store behind it. */
class KeyCacheTest extends ShardFixture {
    @Test
    void largeKeyIsReadByFieldAndKeepsItsFieldLimit() {
        service.define("fill", step -> {
            IntStream.range(0, 100_000).forEach(index -> step.add("f" + index, index));
            return DONE;
        });
        service.define("query-one", step -> createReturn(step.get("f99999")));
        assertThat(getOutcome(submit("k", "fill"))).isEqualTo(Outcome.OK);
        crashAndRestart();
        store.readCount = 0;
        assertThat(getBody(submit("k", "query-one"))).isEqualTo("Int[value=99999]");
        assertThat(store.readCount).isLessThan(100);
        assertThat(getBody(submit("k", "increment"))).contains("max_fields_per_key");
    }

    @Test
    void smallCacheAgreesWithModelUnderRandomWrites() {
        options = new ShardOptions(Limits.DEFAULTS, true, 20_000, 10_000);
        crashAndRestart();
        service.define("query-all", step -> createReturn(step.getAll()));
        Random random = new Random(5);
        Map<String, Map<String, Value>> model = new HashMap<>();
        for (int round = 0; round < 5_000; round++) {
            String key = "k" + (random.nextBoolean() ? 0 : random.nextInt(20));
            String field = "f" + random.nextInt(200);
            Value value = random.nextInt(3) == 0 ? Value.ABSENT : new Value.Int(round);
            Map<String, Value> fields = model.computeIfAbsent(key, _ -> new TreeMap<>());
            service.define("swap", step -> {
                Value before = step.get(field);
                step.put(field, value);
                return createReturn(before);
            });
            assertThat(getBody(submit(key, "swap")))
                    .isEqualTo(fields.getOrDefault(field, Value.ABSENT).toString());
            fields.compute(field, (_, _) -> value instanceof Value.Absent ? null : value);
            if (random.nextInt(20) == 0) {
                assertThat(getBody(submit(key, "query-all"))).isEqualTo(fields.toString());
                advance(random.nextInt(300));
            }
        }
        advance(1_000);
        IntStream.range(0, 20).forEach(index -> submit("unused" + index, "query"));
        assertThat(shard.getMetrics().cacheBytes()).isLessThanOrEqualTo(20_000);
    }
}
