package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.StreamRecord.Compensated;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.step.Limits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sweep of keys that are not cached, and its pacing. */
class SweepTest extends ShardFixture {
    @Test
    void sweptKeysStayOutOfTheCacheAndAreRightWhileTheStoreLags() {
        group.stage(createUncachedKeys(1_000, 7));
        store.full = true;
        fenceAndCommit();
        advance(100);

        assertThat(group.summary.finishedEpoch()).isEqualTo(1);
        assertThat(shard.getMetrics().cacheBytes()).isZero();
        submit("k0", "increment");
        assertValue("k0", 8);
        assertValue("k1", 7);
        store.full = false;
        advance(2_000);
        assertValue("k2", 7);
    }

    @Test
    void secondRepairSeesWhatTheFirstHasNotStored() {
        group.stage(createUncachedKeys(2, 7));
        store.full = true;
        fenceAndCommit();
        long version = group.records.indexOf(group.getRecords(Compensated.class).getFirst()) + 1L;

        group.stage(new FeedItem.Compensation("k0", "n", version, new Value.Int(3), List.of()));
        fenceAndCommit();

        assertThat(group.getRecords(Compensated.class).getLast().changes())
                .containsExactly(new StreamRecord.FieldChange("n", new Value.Int(7), new Value.Int(3)));
        assertValue("k0", 3);
        assertValue("k1", 7);
    }

    @Test
    void keysAccessedDuringTheSweepAreCompensatedOnce() {
        int keyCount = 3_000;
        group.stage(createUncachedKeys(keyCount, 7));
        fenceAndCommit();
        assertThat(group.summary.finishedEpoch()).as("the first slice is small").isZero();

        for (int index = 0; index < keyCount; index += 3) {
            submit("k" + index, "increment");
            advance(index % 90 == 0 ? 1 : 0);
        }
        advance(100);

        assertThat(group.summary).extracting("finishedEpoch", "changedFields").containsExactly(1, (long) keyCount);
        assertThat(group.getRecords(Compensated.class)).hasSize(keyCount);
        crashAndRestart();
        IntStream.range(0, keyCount).forEach(index -> assertValue("k" + index, index % 3 == 0 ? 8 : 7));
    }

    @Test
    void unexpectedVersionOfUncachedKeyBlocksTheRepair() {
        createUncachedKeys(1, 7);
        group.stage(new FeedItem.Compensation("k0", "n", 99, new Value.Int(7), List.of()));
        fenceAndCommit();
        advance(100);
        group.completeFeed();
        settle();

        assertThat(group.getRecords(Compensated.class)).isEmpty();
        assertThat(group.summary.finishedEpoch()).isZero();
        assertThat(group.statuses.getLast().error()).contains("expected 99");
    }

    @Test
    void largeValuesWaitForTheLog() {
        Value value = new Value.Bytes(new byte[64 << 10]);
        List<FeedItem> items = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            items.add(new FeedItem.Compensation("k" + index, "n", appendPut("k" + index, value), value, List.of()));
        }
        crashAndRestart();
        group.stage(items.toArray(FeedItem[]::new));
        group.stalled = true;
        fenceAndCommit();
        advance(400);

        assertThat(shard.getMetrics().logBacklogBytes()).isBetween(1L, 4L << 20);
        resumeLog();
        advance(400);
        assertThat(group.getRecords(Compensated.class)).hasSize(200);
    }

    @Test
    void keyWithTheMaximumFieldCountIsReadOnce() {
        int fieldCount = Limits.DEFAULTS.maxFieldsPerKey();
        service.define("fill", step -> {
            IntStream.range(0, fieldCount).forEach(index -> step.add("f" + index, 1));
            return DONE;
        });
        service.define(
                "query-all", step -> createReturn(new HashSet<>(step.getAll().values())));
        submit("k", "fill");
        long version = group.records.indexOf(getSteps().getLast()) + 1L;
        crashAndRestart();
        group.stage(IntStream.range(0, fieldCount)
                .mapToObj(index -> new FeedItem.Compensation("k", "f" + index, version, new Value.Int(7), List.of()))
                .toArray(FeedItem[]::new));
        store.readCount = 0;
        fenceAndCommit();
        advance(400);

        assertThat(store.readCount).isEqualTo(fieldCount);
        assertThat(group.summary.changedFields()).isEqualTo(fieldCount);
        assertThat(group.getRecords(Compensated.class)).hasSize(Math.ceilDiv(fieldCount, 1_024));
        assertThat(getBody(submit("k", "query-all"))).isEqualTo("[Int[value=7]]");
    }

    /** Restarts the shard with {@code keyCount} keys in its stream, and returns their compensations. */
    private FeedItem[] createUncachedKeys(int keyCount, long cleanValue) {
        FeedItem[] items = new FeedItem[keyCount];
        for (int index = 0; index < keyCount; index++) {
            long version = appendPut("k" + index, new Value.Int(1));
            items[index] = new FeedItem.Compensation("k" + index, "n", version, new Value.Int(cleanValue), List.of());
        }
        crashAndRestart();
        return items;
    }

    /** Adds a step to the stream behind the shard, which must then restart, and returns its position. */
    private long appendPut(String key, Value value) {
        List<Op> ops = List.of(new Op.Put("n", Value.ABSENT, value));
        group.records.add(new StreamRecord.Step(
                createRemoteRequest(false), "", key, "put", process.getWallMillis(), 0, ops, null, 0, Outcome.OK));
        return group.records.size();
    }
}
