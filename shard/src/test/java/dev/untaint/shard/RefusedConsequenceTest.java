package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.StreamMessage;
import org.junit.jupiter.api.Test;

/** The refusal of a command whose cause a repair has revoked. */
class RefusedConsequenceTest extends ShardFixture {
    @Test
    void refusalWaitsForARequestIdIfTheReservationIsExhausted() {
        service.define("exhaust_ids", step -> {
            while (true) {
                step.emit("email", NO_INPUT, 0);
            }
        });
        long emitterId = createRemoteRequest(false).id();
        var cause = new Cause(emitterId, emitterId + 1, Ids.createEmitId(1), 0, 0, Cause.Kind.IRREVERSIBLE, 0);
        group.undoneIds.add(StreamMessage.LookupItem.ofCause(cause).request().id());
        group.stage();
        fenceAndCommit();
        submit("k", "increment");

        group.stalled = true;
        var response = new PendingResponse();
        shard.submit(
                new IngressRequest("k", "increment", "consumer", TraceId.NONE, NO_INPUT, null, 0, false, cause),
                response::complete);
        advance(Leases.DURATION_MILLIS - 1);
        PendingResponse exhaustion = submit("other", "exhaust_ids");
        assertThat(getBody(exhaustion)).contains("reserved ids");
        resumeLog();
        advance(Leases.DURATION_MILLIS);

        assertThat(group.getRecords(StreamRecord.ConsequenceRefused.class)).isNotEmpty();
        assertThat(getOutcome(response)).isEqualTo(Outcome.REQUEST_UNDONE);
        assertThat(getResponse(response).requestId()).isNotEqualTo(Ids.NONE);
        assertThat(getResponse(response).epoch()).isOne();
    }
}
