package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.CallMessage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Child requests wait for what is missing, and delay no others. */
class WaitingChildrenTest extends ShardFixture {
    private static final int CHILD_COUNT = 2_000;

    private static final FakeService.StepBody INCREMENT = step -> {
        step.add("n", 1);
        return DONE;
    };

    @Test
    void childrenWaitForTheirHandlerAcrossRestart() {
        sendChildren("bonus", CHILD_COUNT);
        assertLaterChildRuns();
        assertThat(shard.getMetrics().blockedSends()).isEqualTo(CHILD_COUNT);

        service.define("bonus", INCREMENT);
        crashAndRestart();
        assertChildrenFinish("bonus", CHILD_COUNT);
        assertValue("increment", 1);
    }

    @Test
    void childWaitsForVersionThatParsesItsInput() {
        service.define("bonus", _ -> new StepResult.Defer("invalid input"));
        sendChildren("bonus", 1);
        advance(3_000);
        assertThat(shard.getMetrics().blockedSends()).isOne();

        service.define("bonus", INCREMENT);
        assertChildrenFinish("bonus", 1);
    }

    @Test
    void callsOfChildrenWaitForTheirHandler() {
        service.define("relay", _ -> createCall("local", "bonus", "bonus"), _ -> DONE);
        sendChildren("relay", CHILD_COUNT);
        assertLaterChildRuns();
        advance(12_000);
        assertThat(shard.getMetrics().waitingCalls()).isEqualTo(CHILD_COUNT);

        service.define("bonus", INCREMENT);
        assertChildrenFinish("bonus", CHILD_COUNT);
    }

    @Test
    void childrenThatWaitForSilentCalleeDelayNoOthers() {
        service.define("relay", _ -> createCall("remote", "r", "increment"), _ -> DONE);
        sendChildren("relay", CHILD_COUNT);
        advance(1_500);
        assertLaterChildRuns();
        assertThat(shard.getMetrics().blockedSends()).isEqualTo(CHILD_COUNT);
        assertThat(takeMessages(CallMessage.ResumableInvoke.class))
                .extracting(message -> message.invoke().request())
                .doesNotHaveDuplicates();
    }

    @Test
    void startedChildWaitsThroughLongFence() {
        service.define("slow", _ -> new StepResult.Sleep(100), INCREMENT);
        sendChildren("slow", 1);
        group.fence();
        advance(30_000);
        group.abortAttempt();
        assertChildrenFinish("slow", 1);
    }

    @Test
    void repairEndsChildThatWaitsForCallee() {
        service.define("relay", _ -> createCall("remote", "r", "increment"), _ -> DONE);
        sendChildren("relay", 1);
        advance(1_000);
        group.undoneIds.add(getSteps().getLast().request().id());
        fenceAndCommit();
        advance(500);
        assertThat(shard.getMetrics())
                .extracting("activeCalls", "pendingSends", "interruptedChildren")
                .containsExactly(0, 0L, 0L);
    }

    @Test
    void effectOfMissingTypeWaitsWithoutAttempt() {
        service.hasEffectTypes = false;
        service.define("emit", step -> FakeService.createReturn(step.emit("email", NO_INPUT, 0)));
        submit("k", "emit");
        advance(1_000);
        assertThat(group.getRecords(StreamRecord.EffectAttempted.class)).isEmpty();

        service.hasEffectTypes = true;
        advance(1_000);
        assertThat(service.executions).hasSize(1);
    }

    /** The key has the handler's name. */
    private void sendChildren(String handler, int count) {
        service.define("send", step -> {
            IntStream.range(0, count).forEach(_ -> step.send("local", handler, handler, NO_INPUT, 0));
            return DONE;
        });
        assertThat(getOutcome(submit("k", "send"))).isEqualTo(Outcome.OK);
    }

    private void assertLaterChildRuns() {
        sendChildren("increment", 1);
        advance(100);
        assertValue("increment", 1);
    }

    private void assertChildrenFinish(String key, long expected) {
        advance(2_000);
        assertValue(key, expected);
        assertThat(shard.getMetrics())
                .extracting("pendingSends", "blockedSends", "waitingCalls", "interruptedChildren")
                .containsOnly(0L);
    }
}
