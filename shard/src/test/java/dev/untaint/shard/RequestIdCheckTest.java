package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.protocol.message.CallMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard runs no command whose id a selector could not match. */
class RequestIdCheckTest extends ShardFixture {
    @ParameterizedTest
    @ValueSource(longs = {Ids.NONE, -1_024, 1L << 62})
    void refusesACallWithAnIdThatNoShardCanHaveCreated(long id) {
        invoke(createRequest(id), 0, "k", "increment");
        advance(100);
        assertThat(takeMessage(CallMessage.Reply.class).outcome()).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(getSteps()).isEmpty();
    }

    @Test
    void runsAChildRequestOnlyOnceItsIdIsWithinTheClockSkew() {
        long nowMillis = process.getWallMillis();
        var delivery = new CallMessage.Deliver(
                createRequest(Ids.create(nowMillis + 8_000, REMOTE, false, 0)),
                0,
                "k",
                "increment",
                NO_INPUT,
                nowMillis,
                0,
                0,
                null);
        receiveFromRemote(delivery);
        advance(7_000);
        assertThat(getSteps()).isEmpty();

        receiveFromRemote(delivery);
        advance(100);
        assertThat(getSteps()).hasSize(1);
    }

    @Test
    @ExpectedFailure(message = "writes that a selector from before the call omits")
    void recordsNoWriteUnderAnIdFromLongBeforeTheCall() {
        long fromMillis = process.getWallMillis() - 60_000;
        invoke(createRequest(Ids.create(fromMillis - 600_000, REMOTE, false, 0)), 0, "k", "increment");
        advance(100);

        assertThat(getSteps())
                .as("writes that a selector from before the call omits")
                .noneMatch(step -> Ids.getTimeMillis(step.request().id()) < fromMillis);
    }

    private static RequestInfo createRequest(long id) {
        return new RequestInfo(id, Ids.NONE, "mallory", TraceId.NONE);
    }
}
