package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createCall;
import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.QueryRead;
import dev.untaint.model.record.QueryReads;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.ShardOptions;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Promise P1: what leaves the shard, and when. */
class DurabilityTest extends ShardFixture {
    @Test
    void writeIsAcknowledgedAndVisibleOnlyWhenDurable() {
        group.stalled = true;
        var command = submit("k", "increment");
        var sameKey = submit("k", "query");
        assertThat(submit("other", "query").isDone()).isTrue();
        assertThat(command.isDone()).isFalse();
        assertThat(sameKey.isDone()).isFalse();

        resumeLog();
        assertThat(getOutcome(command)).isEqualTo(Outcome.OK);
        assertThat(getBody(sameKey)).isEqualTo("Int[value=1]");
    }

    @Test
    void callLeavesAtOnceAndOnlyACommandHandlerGetsTheConfirmationUnasked() {
        group.stalled = true;
        var queryInvoke = submitReadThenCall("query");
        var commandInvoke = submitReadThenCall("increment");
        assertThat(List.of(queryInvoke, commandInvoke)).noneMatch(CallMessage.Invoke::callerConfirmed);
        assertThat(takeMessages(CallMessage.CallerConfirm.class)).isEmpty();

        resumeLog();
        assertCallerConfirm(commandInvoke.callId(), true);
        receiveFromRemote(new CallMessage.CallerConfirmRequest(queryInvoke.callId()));
        assertCallerConfirm(queryInvoke.callId(), true);
    }

    @Test
    void restartedCallerRefusesTheConfirmation() {
        group.stalled = true;
        var invoke = submitReadThenCall("increment");
        crashAndRestart();
        receiveFromRemote(new CallMessage.CallerConfirmRequest(invoke.callId()));
        assertCallerConfirm(invoke.callId(), false);
    }

    @Test
    void readingCommandHandlerRepliesWithoutItsCallersConfirmation() {
        service.define("read", step -> createReturn(step.get("n")));
        group.stalled = true;
        invokeUnconfirmed("read");
        assertThat(takeMessage(CallMessage.Reply.class).confirmed()).isFalse();
        resumeLog();
        assertThat(takeMessage(CallMessage.Confirm.class).durable()).isTrue();
    }

    @Test
    void unconfirmedWriteReservesItsKeyAgainstCommandsOnly() {
        submit("k", "increment");
        invokeUnconfirmed("increment");
        var later = submit("k", "increment");
        assertValue("k", 1);
        assertThat(later.isDone()).isFalse();
        assertThat(takeMessages(CallMessage.Reply.class)).isEmpty();

        receiveFromRemote(new CallMessage.CallerConfirm(new long[] {1}, true));
        assertThat(takeMessage(CallMessage.Reply.class).outcome()).isEqualTo(Outcome.OK);
        assertThat(getOutcome(later)).isEqualTo(Outcome.OK);
        assertValue("k", 3);
    }

    @Test
    void refusalOrDisconnectDiscardsAnUnconfirmedWrite() {
        invokeUnconfirmed("increment");
        receiveFromRemote(new CallMessage.CallerConfirm(new long[] {1}, false));
        invokeUnconfirmed("increment");
        shard.onDisconnect(REMOTE);
        advance(100);

        assertThat(takeMessages(CallMessage.Reply.class))
                .extracting(CallMessage.Reply::outcome)
                .containsExactly(Outcome.UNAVAILABLE, Outcome.UNAVAILABLE);
        assertThat(getSteps()).isEmpty();
    }

    @Test
    void silentCallerIsAskedAgainAndBlocksOtherCommandsForTwoSeconds() {
        invokeUnconfirmed("increment");
        var later = submit("k", "increment");
        advance(1_900);
        assertThat(takeMessages(CallMessage.CallerConfirmRequest.class)).hasSizeGreaterThan(1);
        assertThat(later.isDone()).isFalse();

        advance(500);
        assertThat(takeMessage(CallMessage.Reply.class).outcome()).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(getOutcome(later)).isEqualTo(Outcome.OK);
        assertValue("k", 1);
    }

    @Test
    void queryHandlerAsksForItsCallersConfirmationBeforeAnExternalCall() {
        var started = new AtomicBoolean();
        service.define("query-external", _ -> new StepResult.Await(_ -> started.set(true)));
        invokeUnconfirmed("query-external");
        assertThat(takeMessage(CallMessage.CallerConfirmRequest.class).callId()).isOne();
        assertThat(started).isFalse();
        receiveFromRemote(new CallMessage.CallerConfirm(new long[] {1}, true));
        assertThat(started).isTrue();
    }

    @Test
    void queryHandlerInCommandRepliesAtOnceAndConfirmsLater() {
        group.stalled = true;
        invoke(createRemoteRequest(false), 0, "k", "query");
        assertThat(takeMessage(CallMessage.Reply.class).confirmed()).isFalse();
        assertThat(takeMessages(CallMessage.Confirm.class)).isEmpty();

        resumeLog();
        assertThat(takeMessage(CallMessage.Confirm.class).durable()).isTrue();
        assertThat(getSteps().getFirst().ops()).containsExactly(new Op.Get("n", 0));
    }

    @Test
    void closedStreamRetractsAnUnconfirmedReply() {
        group.stalled = true;
        invoke(createRemoteRequest(false), 0, "k", "query");
        group.closeStream();
        settle();
        assertThat(takeMessage(CallMessage.Confirm.class).durable()).isFalse();
    }

    @Test
    void writeWaitsForConfirmationWithoutHoldingTheLock() {
        var response = submitDependentWrite();
        var invoke = takeMessage(CallMessage.Invoke.class);
        reply(invoke, Outcome.OK, 0, false);
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.OK);
        assertValue("k", 1);

        receiveFromRemote(new CallMessage.Confirm(new long[] {invoke.callId()}, true));
        assertThat(getOutcome(response)).isEqualTo(Outcome.OK);
        assertValue("k", 11);
    }

    @Test
    void lostConfirmationFailsTheCommandBeforeItWrites() {
        var response = submitDependentWrite();
        reply(takeMessage(CallMessage.Invoke.class), Outcome.OK, 0, false);
        shard.onDisconnect(REMOTE);
        advance(100);
        assertThat(getOutcome(response)).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(getSteps()).allMatch(step -> step.ops().isEmpty());
        assertThat(service.abortCount).isOne();
    }

    @Test
    void acknowledgementWaitsForConfirmationInEitherOrder() {
        service.define("relay", _ -> createCall("remote", "r", "query"), _ -> DONE);
        var late = submit("k", "relay");
        reply(takeMessage(CallMessage.Invoke.class), Outcome.OK, 0, false);
        var early = submit("k", "relay");
        var invoke = takeMessage(CallMessage.Invoke.class);
        receiveFromRemote(new CallMessage.Confirm(new long[] {invoke.callId()}, true));
        reply(invoke, Outcome.OK, 0, false);
        assertThat(late.isDone()).isFalse();
        assertThat(getOutcome(early)).isEqualTo(Outcome.OK);
    }

    @Test
    void slowLogGetsSpacedAppendsUpToALimit() {
        long startCount = getAppendCount();
        group.stalled = true;
        for (int index = 0; index < 5; index++) {
            submit("k", "increment");
        }
        assertThat(getAppendCount() - startCount).isEqualTo(2);

        for (int index = 0; index < 20; index++) {
            advance(6);
            submit("k", "increment");
        }
        assertThat(getAppendCount() - startCount).isEqualTo(8);
        resumeLog();
        assertValue("k", 25);
    }

    @Test
    void queryReadsAreRecordedLazily() {
        submit("k", "increment");
        long requestId = getResponse(submit("k", "query")).requestId();
        assertThat(group.getRecords(StreamRecord.QueryBatch.class)).isEmpty();

        advance(1_000);
        assertThat(QueryReads.decode(group.getRecords(StreamRecord.QueryBatch.class)
                        .getFirst()
                        .compressedReads()))
                .containsExactly(
                        new QueryRead(requestId, "alice", 0, "k", FIRST_STEP_POSITION, List.of(new Op.Get("n", 0))));
    }

    @Test
    void withoutTrackingOnlyWritesAreRecorded() {
        options = new ShardOptions(Limits.DEFAULTS, false, 1 << 20, 10_000);
        crashAndRestart();
        submit("k", "increment");
        submit("k", "increment");
        invoke(createRemoteRequest(false), 0, "k", "query");
        assertValue("k", 2);
        advance(1_000);
        assertThat(group.records).hasSize(2);
        assertThat(getSteps().getLast().input()).isNull();
        assertThat(getSteps().getLast().ops()).containsExactly(new Op.Put("n", Value.ABSENT, new Value.Int(2)));
    }

    private CallMessage.Invoke submitReadThenCall(String calleeHandler) {
        service.define("read-then-" + calleeHandler, step -> {
            step.get("n");
            return createCall("remote", "r", calleeHandler);
        });
        submit("k", "read-then-" + calleeHandler);
        return takeMessage(CallMessage.Invoke.class);
    }

    private long getAppendCount() {
        return Objects.requireNonNull(shard.getMetrics().counters().get(Counter.APPENDS));
    }

    private void invokeUnconfirmed(String handler) {
        receiveFromRemote(new CallMessage.Invoke(
                1,
                createRemoteRequest(false),
                0,
                "0",
                "k",
                handler,
                handler.startsWith("query"),
                false,
                NO_INPUT,
                100,
                0,
                false));
    }

    private void assertCallerConfirm(long callId, boolean durable) {
        var confirm = takeMessage(CallMessage.CallerConfirm.class);
        assertThat(confirm.callIds()).containsExactly(callId);
        assertThat(confirm.durable()).isEqualTo(durable);
    }

    private PendingResponse submitDependentWrite() {
        service.define(
                "dependent",
                _ -> createCall("remote", "r", "query"),
                step -> {
                    assertThat(step.needsConfirmations()).isTrue();
                    return new StepResult.AwaitConfirmations();
                },
                step -> {
                    step.add("n", 10);
                    return DONE;
                });
        return submit("k", "dependent");
    }
}
