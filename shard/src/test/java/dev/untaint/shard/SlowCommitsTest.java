package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.protocol.message.CallMessage;
import org.junit.jupiter.api.Test;

class SlowCommitsTest extends ShardFixture {
    @Test
    void commandWaitsWhileAcknowledgementsArriveTooLateForALease() {
        group.stalled = true;
        advance(4_000);
        group.resume();
        group.stalled = true;
        advance(4_000);
        assertThat(shard.isServing()).isFalse();

        PendingResponse response = submit("k", "increment");
        advance(300);
        resumeLog();
        advance(300);
        assertThat(getOutcome(response)).isEqualTo(Outcome.OK);
    }

    @Test
    void stallOfTheCallerDoesNotCountAgainstItsCallee() {
        service.define("relay", _ -> FakeService.createCall("remote", "r", "increment"), _ -> FakeService.DONE);
        PendingResponse response = submit("k", "relay");
        advance(4_000);
        process.skipMillis(7_000);
        advance(500);
        assertThat(response.getResult()).isNull();

        reply(takeMessage(CallMessage.Invoke.class), Outcome.OK, 0, true);
        assertThat(getOutcome(response)).isEqualTo(Outcome.OK);
    }

    @Test
    void stallOfTheEventLoopDoesNotCountAsAWaitForTheLog() {
        group.stalled = true;
        PendingResponse response = submit("k", "increment");
        process.skipMillis(9_000);
        advance(3_000);
        resumeLog();

        assertThat(getOutcome(response)).isEqualTo(Outcome.OK);
    }
}
