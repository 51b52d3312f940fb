package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.fail;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.StepResult;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replays of requests whose {@code callOverHttp} has met a failure. */
class RepeatedExchangeTest extends ReplayEngineTestBase {
    /** A handler sees a lost event, unless it is that of the wait with which the SDK ends an unavailable exchange. */
    @Test
    void keepsARequestWhoseHttpCallTheSdkRepeatedAfterAnOutage() {
        TestCode.Steps exchange = _ -> new StepResult.Await(_ -> fail("a replay must not send an HTTP request"));
        define("repeat", exchange, exchange, exchange, ReplayEngineTestBase::addRate);
        cluster.httpEvents.add(new CallOutput(Outcome.OK, new byte[] {6, 0}));
        cluster.httpEvents.add(StepResult.Await.LOST);
        long repeatedBySdkId = run("ada", "repeat");
        cluster.httpEvents.add(new CallOutput(Outcome.OK, new byte[] {7, 0}));
        cluster.httpEvents.add(StepResult.Await.LOST);
        long lostSecondCallId = run("bob", "repeat");
        cluster.httpEvents.add(StepResult.Await.LOST);
        long lostFirstCallId = run("cy", "repeat");
        cluster.httpEvents.add(new CallOutput(Outcome.OK, new byte[] {6, 0}));
        cluster.httpEvents.add(CallOutput.createFailure(Outcome.UNAVAILABLE, ""));
        long caughtOutageId = run("di", "repeat");
        TestRepair repair = replay();

        assertNull(repair.findRemoval(repeatedBySdkId));
        for (long id : List.of(lostSecondCallId, lostFirstCallId, caughtOutageId)) {
            assertEquals(StopReason.CALL_INTERRUPTED, repair.findRemoval(id).stopReason());
        }
        assertEquals(new Value.Int(80), getValue("balance"));
    }
}
