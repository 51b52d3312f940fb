package dev.untaint.core.shard;

import static dev.untaint.core.shard.FakeService.DONE;
import static dev.untaint.core.shard.FakeService.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.QueryRead;
import dev.untaint.core.record.QueryReads;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import java.util.List;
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
    void callToCommandHandlerWaitsForReadsButCallToQueryHandlerDoesNot() {
        for (String handler : List.of("query", "increment")) {
            service.define("read-then-" + handler, step -> {
                step.get("n");
                return createCall("remote", "r", handler);
            });
        }
        group.stalled = true;
        submit("k", "read-then-query");
        submit("k", "read-then-increment");
        assertThat(takeMessage(CallMessage.Invoke.class).handler()).isEqualTo("query");

        resumeLog();
        assertThat(takeMessage(CallMessage.Invoke.class).handler()).isEqualTo("increment");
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
    void queryReadsAreRecordedLazily() {
        submit("k", "increment");
        long requestId = getResponse(submit("k", "query")).requestId();
        assertThat(group.getRecords(StreamRecord.QueryBatch.class)).isEmpty();

        advance(1_000);
        assertThat(QueryReads.decode(group.getRecords(StreamRecord.QueryBatch.class)
                        .getFirst()
                        .compressedReads()))
                .containsExactly(new QueryRead(requestId, "alice", 0, "k", 1, List.of(new Op.Get("n", 0))));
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
