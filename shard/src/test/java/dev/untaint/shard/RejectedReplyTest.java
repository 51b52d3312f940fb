package dev.untaint.shard;

import static dev.untaint.shard.FakeService.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.RejectedMessages;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A callee's output does not fit the buffer of its connection. The caller returns the outcome that it sees. */
class RejectedReplyTest extends ShardFixture {
    @BeforeEach
    void defineCaller() {
        service.define(
                "relay",
                _ -> createCall("remote", "r", "increment"),
                step -> new StepResult.Return(
                        step.getCallOutputs().getFirst().outcome().name().getBytes(StandardCharsets.UTF_8)));
    }

    @ParameterizedTest
    @CsvSource({"false, UNAVAILABLE", "true, OUTCOME_UNKNOWN"})
    void callerLearnsWhetherTheCalleeMayHaveWritten(boolean mayHaveOutputs, String expectedOutcome) {
        PendingResponse response = submit("a", "relay");
        receiveSubstitute(takeMessage(CallMessage.Invoke.class), mayHaveOutputs);
        assertThat(getBody(response)).isEqualTo(expectedOutcome);
    }

    @Test
    void resumableCallerAsksAgain() {
        PendingResponse response = new PendingResponse();
        shard.submit(new IngressRequest("a", "relay", "alice", TraceId.NONE, NO_INPUT, "key"), response::complete);
        settle();
        receiveSubstitute(takeMessage(CallMessage.ResumableInvoke.class).invoke(), true);
        advance(100);
        reply(takeMessage(CallMessage.ResumableInvoke.class).invoke(), Outcome.OK, 0, true);
        assertThat(getBody(response)).isEqualTo("OK");
    }

    private void receiveSubstitute(CallMessage.Invoke invoke, boolean mayHaveOutputs) {
        var reply = new CallMessage.Reply(
                invoke.callId(), Outcome.OK, NO_INPUT, 0, false, true, 0, 0, false, mayHaveOutputs, false, 0);
        receiveFromRemote((CallMessage) Objects.requireNonNull(RejectedMessages.createSubstitute(reply)));
    }
}
