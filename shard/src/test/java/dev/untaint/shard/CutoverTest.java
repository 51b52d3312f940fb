package dev.untaint.shard;

import static dev.untaint.shard.FakeService.createCall;
import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamSummary;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Promises P2 to P4: staging, the fence, the activation, and calls that straddle it. */
class CutoverTest extends ShardFixture {
    @BeforeEach
    void writeForgedValue() {
        submit("k", "increment");
    }

    @Test
    void fenceHoldsCommandsAndFlagsQueriesOfStagedFields() {
        group.stage(createCompensation("k", 100));
        group.fence();
        var held = submit("k", "increment");
        assertThat(group.statuses.getLast().fencePosition()).isEqualTo(FIRST_STEP_POSITION);
        assertThat(getResponse(submit("k", "query")).underRepair()).isTrue();
        assertThat(getResponse(submit("clean", "query")).underRepair()).isFalse();
        advance(120);
        assertThat(held.isDone()).isFalse();

        group.commit();
        settle();
        assertThat(getResponse(held).epoch()).isOne();
        assertValue("k", 101);
        assertThat(group.summary).isEqualTo(new StreamSummary(0, 0, 1, 1, 1, 120, List.of()));
    }

    @Test
    void largeSweepFollowsTheSettlementAndLeavesReleasedCallsAsMuchTimeAsTheFenceTook() {
        options = options.withFeedMemoryBytes(10_000);
        crashAndRestart();
        group.stage(createCompensation("k", 100));
        group.fence();
        submit("other", "increment");
        advance(120);

        group.commit();
        advance(100);

        assertThat(group.statuses.getLast().settlement()).isEqualTo(new StreamMessage.Settlement(1, 120));
        assertThat(group.summary.changedFields()).isZero();
        advance(100);
        assertThat(group.summary).isEqualTo(new StreamSummary(0, 0, 1, 1, 1, 120, List.of()));
    }

    @Test
    void delayedDirectiveDoesNotLiftTheFence() {
        var delayed = group.createDirective();
        group.fence();
        group.send(delayed);
        var held = submit("k", "increment");
        assertThat(held.isDone()).isFalse();

        group.abortAttempt();
        settle();
        assertThat(getResponse(held).epoch()).isZero();
    }

    @Test
    void activationWaitsForTheLastChunk() {
        group.stage(createCompensation("k", 100));
        var late = group.createChunk(createCompensation("k", 200));
        fenceAndCommit();
        invoke(createRemoteRequest(true), 1, "k", "query");
        assertThat(takeMessages(CallMessage.Reply.class)).isEmpty();

        group.send(late);
        group.send(late);
        settle();
        assertThat(takeMessage(CallMessage.Reply.class).body())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("Int[value=200]");
    }

    @Test
    void olderCommandRunsOnlyAfterItsLookup() {
        RequestInfo member = createRemoteRequest(false);
        RequestInfo survivor = createRemoteRequest(false);
        group.undoneIds.add(member.id());
        group.respondsToLookups = false;
        fenceAndCommit();
        invoke(member, 0, "k", "increment");
        invoke(survivor, 0, "k", "increment");
        assertValue("k", 1);

        group.respondsToLookups = true;
        advance(300);
        assertThat(takeMessages(CallMessage.Reply.class))
                .extracting(CallMessage.Reply::outcome)
                .containsExactly(Outcome.REQUEST_UNDONE, Outcome.OK);
        assertThat(getSteps().getLast()).extracting("request", "epoch").containsExactly(survivor, 1);
    }

    @Test
    void recentMembersReplaceTheLookupOfHeldCommands() {
        RequestInfo member = createRemoteRequest(false);
        RequestInfo survivor = createRemoteRequest(false);
        group.fence();
        invoke(member, 0, "k", "increment");
        invoke(survivor, 0, "k", "increment");
        group.send(new StreamMessage.RecentMembers(1, Ids.getTimeMillis(member.id()), new long[] {member.id()}));
        group.commit();
        settle();

        assertThat(takeMessages(CallMessage.Reply.class))
                .extracting(CallMessage.Reply::outcome)
                .containsExactly(Outcome.REQUEST_UNDONE, Outcome.OK);
        assertThat(group.lookups).isEmpty();
    }

    @Test
    void recentMembersCoverNeitherOlderIdsNorEarlierEpochs() {
        RequestInfo member = createRemoteRequest(false);
        long idMillis = Ids.getTimeMillis(member.id());
        group.undoneIds.add(member.id());
        group.send(new StreamMessage.RecentMembers(1, idMillis + 1, new long[0]));
        fenceAndCommit();
        invoke(member, 0, "k", "increment");
        group.send(new StreamMessage.RecentMembers(2, idMillis, new long[0]));
        fenceAndCommit();
        invoke(member, 0, "k", "increment");

        assertThat(takeMessages(CallMessage.Reply.class))
                .extracting(CallMessage.Reply::outcome)
                .containsExactly(Outcome.REQUEST_UNDONE, Outcome.REQUEST_UNDONE);
    }

    @Test
    void repairFinishesOnlyAfterItsLongestHoldHasEnded() {
        group.respondsToLookups = false;
        group.fence();
        invoke(createRemoteRequest(false), 0, "k", "increment");
        group.commit();
        advance(500);
        assertThat(group.summary.finishedEpoch()).isZero();

        group.respondsToLookups = true;
        advance(300);
        assertThat(group.summary.finishedEpoch()).isOne();
        assertThat(group.summary.longestHoldMillis()).isGreaterThanOrEqualTo(500);
    }

    @Test
    void memberDoesNotTakeTheEpochOfResponse() {
        service.define("relay", _ -> createCall("remote", "r", "increment"), step -> createReturn(step.get("n")));
        var response = submit("k", "relay");
        var invoke = takeMessage(CallMessage.Invoke.class);
        group.undoneIds.add(invoke.request().id());
        reply(invoke, Outcome.OK, 1, true);
        assertThat(response.isDone()).isFalse();

        fenceAndCommit();
        assertThat(getOutcome(response)).isEqualTo(Outcome.REQUEST_UNDONE);
        assertThat(group.lookups.getLast().items()).containsExactly(new StreamMessage.LookupItem(invoke.request(), 0));
    }

    /** An id from after the activation is outside the selector, even in the same millisecond. */
    @Test
    void idsAfterActivationAreLaterThanTheSelector() {
        fenceAndCommit();
        assertThat(Ids.getTimeMillis(getResponse(submit("k", "increment")).requestId()))
                .isGreaterThan(process.getWallMillis());
    }

    @Test
    void restartBetweenActivationAndSweepServesNothingUntilTheFeedIsBack() {
        var compensation = createCompensation("k", 100);
        group.stage(compensation);
        group.commit();
        process.crash();
        group.records.add(new StreamRecord.Activation(1, 7));
        crashAndRestart();
        var query = submit("k", "query");
        assertThat(query.isDone()).isFalse();

        group.sendChunk(compensation);
        group.completeFeed();
        settle();
        assertThat(getBody(query)).isEqualTo("Int[value=100]");
        assertThat(group.getRecords(StreamRecord.Activation.class)).hasSize(1);
        crashAndRestart();
        assertValue("k", 100);
        assertThat(group.getRecords(StreamRecord.Compensated.class)).hasSize(1);
    }

    @Test
    void queryRestartsInTheNewEpoch() {
        service.define("query-relay", _ -> createCall("remote", "r", "query"), step -> createReturn(step.get("n")));
        group.stage(createCompensation("k", 100));
        var response = submit("k", "query-relay");
        reply(takeMessage(CallMessage.Invoke.class), Outcome.REQUEST_UNDONE, 1, true);
        assertThat(takeMessages(CallMessage.Invoke.class)).isEmpty();

        fenceAndCommit();
        reply(takeMessage(CallMessage.Invoke.class), Outcome.OK, 1, true);
        assertThat(getResponse(response).epoch()).isOne();
        assertThat(getBody(response)).isEqualTo("Int[value=100]");

        invoke(createRemoteRequest(true), 0, "k", "query");
        assertThat(takeMessage(CallMessage.Reply.class))
                .extracting("outcome", "epoch")
                .containsExactly(Outcome.REQUEST_UNDONE, 1);
    }

    @Test
    void fencedShardWithRestartedFeedFlagsEveryQuery() {
        group.stage(createCompensation("k", 100));
        group.fence();
        group.startFeed(1);
        assertThat(getResponse(submit("k", "query")).underRepair()).isTrue();

        group.abortAttempt();
        assertThat(getResponse(submit("k", "query")).underRepair()).isFalse();
    }

    @Test
    void shardThatMissedRepairsActivatesThemInOrder() {
        group.commit();
        group.commit();
        crashAndRestart();
        assertThat(getResponse(submit("k", "query")).epoch()).isEqualTo(2);
        assertThat(group.getRecords(StreamRecord.Activation.class))
                .extracting(StreamRecord.Activation::epoch)
                .containsExactly(1, 2);
    }

    @Test
    void survivingOperationsAreEvaluatedAndWithdrawalsHonoured() {
        submit("withdrawn", "increment");
        group.stage(createCompensation("k", 5, createMax(7)), createCompensation("withdrawn", 100));
        group.sendChunk(
                new FeedItem.Extension("k", "n", FIRST_STEP_POSITION, List.of(createMax(9), createMax(8)), 0),
                new FeedItem.Withdrawal("withdrawn", "n"));
        fenceAndCommit();
        assertValue("k", 9);
        assertValue("withdrawn", 1);
    }

    /** The service was upgraded between the attack and the repair. */
    @Test
    void missingOperationIsReportedAtStaging() {
        service.hasMaxOperation = false;
        group.stage(createCompensation("k", 5, createMax(7)));
        settle();
        assertThat(group.statuses.getLast().error()).contains("operation max");

        group.sendChunk(createCompensation("k", 5));
        settle();
        assertThat(group.statuses.getLast().error()).isEmpty();
    }

    @Test
    void unexpectedVersionBlocksTheRepairAndTheKey() {
        group.stage(createCompensation("k", 100));
        submit("k", "increment");
        fenceAndCommit();
        assertThat(submit("k", "query").isDone()).isFalse();
        assertThat(submit("other", "increment").isDone()).isTrue();
        group.completeFeed();
        advance(100);
        assertThat(group.statuses.getLast().error()).contains("has version 3, expected 2");
        assertThat(group.summary.finishedEpoch()).isZero();
    }

    /** The settlement is what {@code done} waits for. It precedes the sweep of a large feed. */
    @Test
    @ExpectedFailure(message = "the settlements despite an unexpected version")
    void unexpectedVersionInALargeFeedPreventsTheSettlement() {
        options = options.withFeedMemoryBytes(10_000);
        crashAndRestart();
        group.stage(createCompensation("k", 100));
        submit("k", "increment");

        fenceAndCommit();
        group.completeFeed();
        advance(100);
        advance(100);

        assertThat(group.statuses.getLast().error()).contains("has version 4, expected 2");
        assertThat(group.statuses)
                .map(StreamMessage.ShardStatus::settlement)
                .as("the settlements despite an unexpected version")
                .containsOnlyNulls();
    }

    @Test
    void sweepCompensatesKeysThatAreNotCached() {
        int keyCount = 3_000;
        IntStream.range(0, keyCount).forEach(index -> submit("key" + index, "increment"));
        crashAndRestart();
        group.stage(IntStream.range(0, keyCount)
                .mapToObj(index -> createCompensation("key" + index, index))
                .toArray(FeedItem[]::new));
        fenceAndCommit();
        advance(100);
        assertThat(group.summary).extracting("finishedEpoch", "changedFields").containsExactly(1, keyCount - 1L);
        crashAndRestart();
        assertValue("key2999", 2_999);
    }

    @Test
    void commandThatTheFenceHoldsTooLongFailsAndIsListed() {
        RequestInfo request = createRemoteRequest(false);
        group.fence();
        invoke(request, 0, "k", "increment");
        advance(10_500);
        assertThat(takeMessage(CallMessage.Reply.class).outcome()).isEqualTo(Outcome.UNAVAILABLE);

        group.commit();
        advance(400);
        assertThat(group.getRecords(StreamRecord.CommandTimedOut.class))
                .containsExactly(new StreamRecord.CommandTimedOut(1, request.id()));
    }

    @Test
    void commandThatTheFenceHoldsTooLongIsListedAfterACrash() {
        RequestInfo request = createRemoteRequest(false);
        group.fence();
        invoke(request, 0, "k", "increment");
        advance(10_500);
        assertThat(takeMessage(CallMessage.Reply.class).outcome()).isEqualTo(Outcome.UNAVAILABLE);

        crashAfterNextAppend();
        fenceAndCommit();
        advance(400);
        assertThat(group.getRecords(StreamRecord.RepairFinished.class)).hasSize(1);
        assertThat(group.getRecords(StreamRecord.CommandTimedOut.class))
                .containsExactly(new StreamRecord.CommandTimedOut(1, request.id()));
    }

    private static FeedItem.OperationCall createMax(long argument) {
        return new FeedItem.OperationCall("max", new Value.Int(argument));
    }
}
