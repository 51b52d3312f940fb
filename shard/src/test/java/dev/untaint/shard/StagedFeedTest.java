package dev.untaint.shard;

import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.StreamRecord.Compensated;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.model.repair.FeedItem.OperationCall;
import dev.untaint.model.step.Limits;
import dev.untaint.shard.stream.ShardOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds of any size, in memory and on disk. Unless a test writes them, the compensated fields are absent. */
class StagedFeedTest extends ShardFixture {
    private static final long ON_DISK = 0;
    private static final long IN_MEMORY = 1L << 30;
    private static final int WIDE_FIELD_COUNT = 20_000;
    /** The first four have equal hash codes. */
    private static final List<String> KEYS = List.of("AaAa", "AaBB", "BBAa", "BBBB", "x", "y");

    @BeforeEach
    void defineQueries() {
        service.define("query-all", step -> createReturn(step.getAll()));
        service.define("query-count", step -> createReturn(step.getAll().size()));
    }

    @ParameterizedTest
    @ValueSource(longs = {ON_DISK, 2_000, IN_MEMORY})
    void latestItemOfEachFieldIsAppliedOnce(long feedMemoryBytes) {
        restartWithBudget(feedMemoryBytes);
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            Map<String, Map<String, Value>> expected = new TreeMap<>();
            group.startFeed(seed + 1);
            for (int chunkCount = random.nextInt(20); chunkCount > 0; chunkCount--) {
                FeedItem[] items = new FeedItem[1 + random.nextInt(5)];
                for (int index = 0; index < items.length; index++) {
                    String key = KEYS.get(random.nextInt(KEYS.size())) + seed;
                    items[index] = drawItem(random, key, expected.computeIfAbsent(key, _ -> new TreeMap<>()));
                }
                group.sendChunk(items);
            }
            settle();
            expected.forEach((key, fields) -> {
                assertThat(getResponse(submit(key, "query-all")).underRepair()).isEqualTo(!fields.isEmpty());
                assertThat(getResponse(submit(key, "query")).underRepair()).isEqualTo(fields.containsKey("n"));
            });
            int firstRecord = group.records.size();

            group.commit();
            Map<String, PendingResponse> responses = new HashMap<>();
            expected.keySet().stream()
                    .filter(_ -> random.nextBoolean())
                    .forEach(key -> responses.put(key, submitAtOnce(key, "query-all")));
            advance(60);

            responses.forEach(
                    (key, response) -> assertThat(getBody(response)).isEqualTo(String.valueOf(expected.get(key))));
            expected.values().removeIf(Map::isEmpty);
            assertThat(collectChanges(firstRecord)).as("seed %d", seed).isEqualTo(expected);
            assertThat(group.summary.finishedEpoch()).isEqualTo(seed + 1);
            assertThat(countEntriesOnDisk()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {ON_DISK, IN_MEMORY})
    void callsOnAWideKeyWaitForAllSlicesAndDelayNoOtherKey(long feedMemoryBytes) {
        restartWithBudget(feedMemoryBytes);
        group.stage(createWideKey());
        fenceAndCommit();

        PendingResponse count = submit("wide", "query-count");
        assertThat(getOutcome(submit("other", "increment"))).isEqualTo(Outcome.OK);
        assertThat(count.isDone()).isFalse();
        assertThat(group.summary.changedFields()).isLessThan(WIDE_FIELD_COUNT / 4);

        advance(500);
        assertThat(getBody(count)).isEqualTo(Integer.toString(WIDE_FIELD_COUNT));
        assertThat(group.summary.finishedEpoch()).isEqualTo(1);
    }

    @Test
    void heldCommandOnAWideKeyOutlastsItsTimeoutWhileSlicesAreApplied() {
        options = new ShardOptions(Limits.DEFAULTS, true, 1 << 20, 100);
        crashAndRestart();
        group.stage(IntStream.range(0, 99_999)
                .mapToObj(index -> createRestoration("wide", "f" + index, new Value.Int(1)))
                .toArray(FeedItem[]::new));
        group.fence();
        PendingResponse held = submit("wide", "increment");
        group.commit();

        advance(280);
        assertThat(held.isDone()).isFalse();
        advance(200);
        assertThat(getOutcome(held)).isEqualTo(Outcome.OK);
    }

    @Test
    void restartWithASmallerBudgetFinishesAWideKey() {
        group.stage(createWideKey());
        fenceAndCommit();
        advance(30);
        restartWithBudget(ON_DISK);
        Map<String, Value> applied = collectChanges(0).getOrDefault("wide", Map.of());
        assertThat(applied).hasSizeBetween(1, WIDE_FIELD_COUNT - 1);

        group.sendChunk(Arrays.stream(createWideKey())
                .filter(item -> !applied.containsKey(item.field()))
                .toArray(FeedItem[]::new));
        group.completeFeed();
        advance(500);

        assertThat(collectChanges(0).get("wide")).hasSize(WIDE_FIELD_COUNT);
        assertThat(getBody(submit("wide", "query-count"))).isEqualTo(Integer.toString(WIDE_FIELD_COUNT));
    }

    @ParameterizedTest
    @ValueSource(longs = {ON_DISK, IN_MEMORY})
    void largeForgedValuesOfOneKeyAreRemovedInSlices(long feedMemoryBytes) {
        Value forged = new Value.Bytes(new byte[1 << 20]);
        List<FeedItem> items = new ArrayList<>();
        for (int index = 0; index < 24; index++) {
            String field = "f" + index;
            service.define("forge", step -> {
                step.put(field, forged);
                return FakeService.DONE;
            });
            submit("k", "forge");
            items.add(new Compensation("k", field, group.records.size(), Value.ABSENT, List.of(), 1 << 20));
        }
        restartWithBudget(feedMemoryBytes);
        group.stage(items.toArray(FeedItem[]::new));
        group.stalled = true;
        fenceAndCommit();
        PendingResponse count = submit("k", "query-count");
        advance(400);
        assertThat(shard.getMetrics().logBacklogBytes()).isBetween(1L, 6L << 20);

        resumeLog();
        advance(400);
        assertThat(getBody(count)).isEqualTo("0");
    }

    @Test
    void keysThatCallsTakeFromTheDiskAreNotSweptAgain() {
        int keyCount = 3_000;
        restartWithBudget(ON_DISK);
        group.stage(IntStream.range(0, keyCount)
                .mapToObj(index -> createRestoration("k" + index, "n", new Value.Int(7)))
                .toArray(FeedItem[]::new));
        settle();
        assertThat(countEntriesOnDisk()).isEqualTo(keyCount);

        group.commit();
        IntStream.range(0, keyCount / 2).forEach(index -> submitAtOnce("k" + 2 * index, "increment"));
        advance(200);

        assertThat(collectChanges(0)).hasSize(keyCount);
        assertThat(group.summary.finishedEpoch()).isEqualTo(1);
        IntStream.range(0, keyCount).forEach(index -> assertValue("k" + index, index % 2 == 0 ? 8 : 7));
    }

    @Test
    void effectsOnDiskGetTheirStatuses() {
        restartWithBudget(ON_DISK);
        service.define("emit", step -> createReturn(step.emit("email", NO_INPUT, 60_000)));
        long pendingId = Long.parseLong(getBody(submit("k", "emit")));
        group.stage(new FeedItem.MemberEffect(pendingId, 1, "email", NO_INPUT));
        Map<Long, EffectStatus> expected = new HashMap<>(Map.of(pendingId, EffectStatus.CANCELLED));
        for (long effectId = 1; effectId <= 100; effectId++) {
            group.sendChunk(new FeedItem.MemberEffect(effectId, 1, "email", new byte[(int) effectId * 100]));
            expected.put(effectId, EffectStatus.IRREVERSIBLE);
        }
        settle();
        assertThat(countEntriesOnDisk()).isGreaterThan(20);

        fenceAndCommit();
        advance(200);

        Map<Long, EffectStatus> statuses = new HashMap<>();
        group.records.forEach(record -> EffectBatch.forEachStatus(
                record,
                resolved -> assertThat(statuses.put(resolved.effectId(), resolved.status()))
                        .isNull()));
        assertThat(statuses).isEqualTo(expected);
    }

    @Test
    void compensatorsOfLargeEffectsRunAFewAtATime() {
        restartWithBudget(ON_DISK);
        group.stage(IntStream.rangeClosed(1, 6)
                .mapToObj(effectId -> new FeedItem.MemberEffect(effectId, 1, "reservation", new byte[4 << 20]))
                .toArray(FeedItem[]::new));
        fenceAndCommit();
        for (int index = 0; index < 6; index++) {
            advance(100);
            assertThat(service.compensations).hasSize(Math.min(6, index + 2));
            service.compensations.get(index).onCompletion().accept(true);
        }
        advance(200);
        assertThat(group.summary.finishedEpoch()).isEqualTo(1);
    }

    @Test
    void fullDiskDelaysStagingAndIsNamed() {
        restartWithBudget(ON_DISK);
        feedStore.full = true;
        group.stage(createRestoration("k", "n", new Value.Int(7)));
        advance(2_500);
        assertThat(group.statuses.getLast().feedChunkCount()).isZero();
        assertThat(group.statuses.getLast().error()).contains("no space left");
        assertThat(group.statuses.getLast().errorPermanent()).isFalse();

        feedStore.full = false;
        advance(1_000);
        assertThat(group.statuses.getLast().error()).isEmpty();
        fenceAndCommit();
        assertValue("k", 7);
    }

    @Test
    void compensationsThatCannotBeAppliedAreReportedAtStaging() {
        Value large = new Value.Bytes(new byte[16 << 20]);
        OperationCall append = new OperationCall("append", new Value.Bytes(new byte[1 << 20]));
        assertPermanentError(
                new Compensation("k", "n", 0, new Value.Int(1), List.of(append)), "operation append, which failed");
        assertPermanentError(
                new Compensation("k", "n", 0, large, Collections.nCopies(15, append)), "limit of 31457280 bytes");
        assertPermanentError(new Compensation("k", "n", 0, large, List.of(), 24 << 20), "the limit is 39845888");
    }

    @Test
    void operationThatIsRemovedAfterTheCommitBlocksOnlyItsKey() {
        FeedItem[] items = {
            new Compensation("k", "n", 0, Value.ABSENT, List.of(new OperationCall("max", new Value.Int(7)))),
            createRestoration("other", "n", new Value.Int(8))
        };
        group.startFeed(1);
        group.createChunk(items);
        group.commit();
        service.hasMaxOperation = false;
        crashAndRestart();
        group.sendChunk(items);
        group.completeFeed();
        advance(200);

        assertValue("other", 8);
        assertThat(submit("k", "query").isDone()).isFalse();
        assertThat(group.summary.finishedEpoch()).isZero();
        assertThat(group.statuses.getLast().error()).contains("operation max");
    }

    private void assertPermanentError(Compensation compensation, String expectedMessage) {
        group.stage(compensation);
        settle();
        group.sendChunk(new FeedItem.Extension("k", "n", 0, List.of(), 0));
        settle();
        assertThat(group.statuses.getLast().error()).contains("field n of key k", expectedMessage);
        assertThat(group.statuses.getLast().errorPermanent()).isTrue();

        group.sendChunk(new FeedItem.Withdrawal("k", "n"));
        settle();
        assertThat(group.statuses.getLast().error()).isEmpty();
    }

    @Test
    void operationThatMeetsAFullHeapIsEvaluatedAgain() {
        service.operationError = new OutOfMemoryError("injected failure");
        var maximum = new FeedItem.OperationCall("max", new Value.Int(7));
        group.stage(new Compensation("k", "n", 0, Value.ABSENT, List.of(maximum)));
        advance(2_000);
        service.operationError = null;

        advance(2_000);

        assertThat(group.statuses.getLast().error()).isEmpty();
        fenceAndCommit();
        assertValue("k", 7);
    }

    private void restartWithBudget(long feedMemoryBytes) {
        options = new ShardOptions(Limits.DEFAULTS, true, 1 << 20, 10_000, feedMemoryBytes);
        crashAndRestart();
    }

    /** Returns an item for {@code key}, and applies it to {@code fields}. */
    private static FeedItem drawItem(Random random, String key, Map<String, Value> fields) {
        String field = List.of("n", "f1", "f2").get(random.nextInt(3));
        Value.Int value = new Value.Int(1 + random.nextInt(100));
        List<OperationCall> operations = List.of(new OperationCall("max", value));
        Value previous = fields.put(field, value);
        int kind = random.nextInt(10);
        if (kind == 0) {
            fields.remove(field);
            return new FeedItem.Withdrawal(key, field);
        }
        if (kind == 1 && previous != null) {
            fields.put(field, previous.isAtLeast(value.value()) ? previous : value);
            return new FeedItem.Extension(key, field, 0, operations, 0);
        }
        return kind == 2
                ? new Compensation(key, field, 0, Value.ABSENT, operations)
                : createRestoration(key, field, value);
    }

    /** The order of the field names differs between UTF-8 and UTF-16. */
    private static Compensation[] createWideKey() {
        return IntStream.range(0, WIDE_FIELD_COUNT)
                .mapToObj(index -> createRestoration(
                        "wide", Character.toString(index % 3 == 0 ? 0xFF21 : 0x1F600) + index, new Value.Int(index)))
                .toArray(Compensation[]::new);
    }

    private static Compensation createRestoration(String key, String field, Value clean) {
        return new Compensation(key, field, 0, clean, List.of());
    }

    /** Returns the compensated values by key and field, and fails if a field was compensated twice. */
    private Map<String, Map<String, Value>> collectChanges(int firstRecord) {
        Map<String, Map<String, Value>> changes = new HashMap<>();
        for (StreamRecord record : group.records.subList(firstRecord, group.records.size())) {
            if (record instanceof Compensated compensated) {
                Map<String, Value> fields = changes.computeIfAbsent(compensated.key(), _ -> new HashMap<>());
                compensated
                        .changes()
                        .forEach(change -> assertThat(fields.put(change.field(), change.after()))
                                .isNull());
            }
        }
        return changes;
    }

    private int countEntriesOnDisk() {
        List<byte[]> keys = new ArrayList<>();
        feedStore.scan(new byte[0], (key, _) -> keys.add(key));
        return keys.size();
    }
}
