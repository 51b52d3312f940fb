package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createAdd;
import static dev.untaint.shard.FakeService.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.TraceId;
import dev.untaint.protocol.message.CallMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A command with an idempotency key calls a command during an HTTP exchange, which no repetition can continue. */
class KeyedExchangeTest extends ShardFixture {
    @Test
    void outlastsAnOutageOfItsCallee() {
        completeAfterOutage(60_000);
    }

    @Test
    @ExpectedFailure(message = "aborted exchanges")
    void outlastsAnOutageOfMoreThanFiveMinutes() {
        completeAfterOutage(301_000);
    }

    /** The server would answer a failed query with 503. After its command, that would interrupt the request. */
    @Test
    void outlastsAnOutageOfAQueryThatFollowsACommand() {
        List<Outcome> queryOutcomes = new ArrayList<>();
        service.inExchange = true;
        service.define(
                "pay",
                createAdd(1, createCall("remote", "r", "increment")),
                _ -> createCall("remote", "r", "query"),
                step -> {
                    queryOutcomes.add(step.getCallOutputs().getFirst().outcome());
                    return DONE;
                });
        submitPayment();
        reply(takeMessage(CallMessage.ResumableInvoke.class).invoke(), Outcome.OK, 0, true);

        advance(60_000);

        assertThat(queryOutcomes).as("the query's outcomes during the outage").isEmpty();
    }

    private void completeAfterOutage(long outageMillis) {
        service.inExchange = true;
        service.define("pay", createAdd(1, createCall("remote", "r", "increment")), createAdd(10, DONE));
        PendingResponse first = submitPayment();
        CallMessage.Invoke invoke =
                takeMessage(CallMessage.ResumableInvoke.class).invoke();
        PendingResponse repetition = submitPayment();

        advance(outageMillis);
        assertThat(service.abortCount).as("aborted exchanges").isZero();
        assertThat(getOutcome(repetition)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        reply(invoke, Outcome.OK, 0, true);

        assertThat(getOutcome(first)).isEqualTo(Outcome.OK);
        assertThat(getOutcome(submitPayment())).isEqualTo(Outcome.OK);
        assertValue("k", 11);
    }

    private PendingResponse submitPayment() {
        PendingResponse response = new PendingResponse();
        shard.submit(new IngressRequest("k", "pay", "alice", TraceId.NONE, NO_INPUT, "key"), response::complete);
        advance(50);
        return response;
    }
}
