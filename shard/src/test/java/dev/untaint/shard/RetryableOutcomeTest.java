package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.CallMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request is {@code UNAVAILABLE} only if it has written, sent and emitted nothing, and never will. */
class RetryableOutcomeTest extends ShardFixture {
    private static final FakeService.StepBody RETHROW =
            step -> new StepResult.Fail(step.getCallOutputs().getFirst().outcome(), "the callee failed");

    @ParameterizedTest
    @CsvSource({"get, UNAVAILABLE", "add, OUTCOME_UNKNOWN", "send, OUTCOME_UNKNOWN", "emit, OUTCOME_UNKNOWN"})
    void unavailableCalleeIsRetryableOnlyAfterReads(String op, Outcome expected) {
        service.define(
                "transfer",
                step -> {
                    switch (op) {
                        case "get" -> step.get("n");
                        case "add" -> step.add("n", -100);
                        case "send" -> step.send("remote", "r", "increment", NO_INPUT, 0);
                        default -> step.emit("email", NO_INPUT, 0);
                    }
                    return createCall("remote", "r", "increment");
                },
                RETHROW);
        var response = submit("k", "transfer");
        reply(takeMessage(CallMessage.Invoke.class), Outcome.UNAVAILABLE, 0, true);
        assertThat(getOutcome(response)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"query, UNAVAILABLE", "increment, OUTCOME_UNKNOWN"})
    void lostCalleeIsRetryableOnlyIfItIsQueryHandler(String handler, Outcome expected) {
        service.define("relay", _ -> createCall("remote", "r", handler), RETHROW);
        var response = submit("k", "relay");
        shard.onDisconnect(REMOTE);
        settle();
        assertThat(getOutcome(response)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"check, UNAVAILABLE", "increment, OUTCOME_UNKNOWN"})
    void writesOfEarlierCalleesCount(String leafHandler, Outcome expected) {
        service.define("check", step -> FakeService.createReturn(step.get("n")));
        service.define("middle", _ -> createCall("local", "leaf", leafHandler), _ -> DONE);
        service.define(
                "root",
                _ -> createCall("local", "middle", "middle"),
                _ -> new StepResult.Fail(Outcome.UNAVAILABLE, "thrown by the handler"));
        assertThat(getOutcome(submit("k", "root"))).isEqualTo(expected);
        advance(100);
        assertThat(getSteps().getLast().outcome()).isEqualTo(expected);
    }

    @Test
    void commandForUnreachableShardIsSentOnlyAfterProbe() {
        service.define("relay", _ -> createCall("remote", "r", "increment"), RETHROW);
        shard.onDisconnect(REMOTE);
        var response = submit("k", "relay");
        advance(4_900);
        shard.onDisconnect(REMOTE);
        assertThat(response.isDone()).isFalse();
        advance(100);
        shard.onDisconnect(REMOTE);
        settle();
        assertThat(getOutcome(response)).isEqualTo(Outcome.UNAVAILABLE);

        submit("k", "relay");
        assertThat(takeMessages(CallMessage.Invoke.class)).isEmpty();
        receiveFromRemote(new CallMessage.ProbeReply());
        assertThat(takeMessages(CallMessage.Invoke.class)).hasSize(1);
    }

    @Test
    void writeThatTimesOutBeforeItCommitsHasUnknownOutcome() {
        group.stalled = true;
        var response = submit("k", "increment");
        advance(10_500);
        assertThat(getOutcome(response)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.UNAVAILABLE);

        resumeLog();
        advance(1_000);
        assertValue("k", 1);
    }
}
