package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createCall;
import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.ShardOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Steps, calls, deadlines and limits. */
class CallsTest extends ShardFixture {
    private final List<StepContext> runningSteps = new ArrayList<>();

    @BeforeEach
    void defineHandlers() {
        service.define("relay", _ -> createCall("remote", "r", "increment"), CallsTest::returnFirstOutput);
        service.define("stuck", step -> {
            step.add("n", 5);
            runningSteps.add(step);
            return null;
        });
    }

    @Test
    void parallelLocalCallsGetConsecutivePaths() {
        CallTarget target = new CallTarget("local", "k", "increment", false, NO_INPUT);
        service.define(
                "fork",
                _ -> new StepResult.Call(List.of(target, target)),
                _ -> new StepResult.Call(List.of(target)),
                _ -> DONE);
        service.define("root", _ -> createCall("local", "k", "fork"), _ -> DONE);
        assertThat(getOutcome(submit("k", "root"))).isEqualTo(Outcome.OK);
        advance(100);
        assertThat(getSteps())
                .extracting(StreamRecord.Step::callPath)
                .containsExactly("", "0.0", "0.1", "0.2", "0", "");
        assertThat(getSteps().getLast().outcome()).isEqualTo(Outcome.OK);
        assertThat(takeMessages(CallMessage.class)).isEmpty();
    }

    @Test
    void runningStepHoldsOnlyItsOwnKey() {
        submit("k", "stuck");
        var waiting = submit("k", "increment");
        assertThat(submit("other", "increment").isDone()).isTrue();
        assertThat(waiting.isDone()).isFalse();

        runningSteps.getFirst().end(DONE);
        settle();
        assertValue("k", 6);
    }

    @Test
    void stepThatNeverEndsIsAbortedBeforeTheGroupGivesUpOnTheFence() {
        var stuck = submit("k", "stuck");
        group.fence();
        settle();
        assertThat(group.statuses.getLast().fence()).isNull();

        advance(2_500);
        assertThat(group.statuses.getLast().fence()).isNotNull();
        assertThat(getOutcome(stuck)).isEqualTo(Outcome.UNAVAILABLE);
        assertThatThrownBy(() -> runningSteps.getFirst().add("n", 1)).isInstanceOf(StepException.class);
        runningSteps.getFirst().end(DONE);
        advance(100);
        assertThat(getSteps()).isEmpty();
    }

    @Test
    void failedStepRecordsOnlyWhatItObserved() {
        service.define("fail", step -> {
            step.put("own", new Value.Int(1));
            step.get("own");
            step.atLeast("guard", 3);
            step.add("n", Long.MAX_VALUE - 1);
            step.emit("email", NO_INPUT, 0);
            assertThatThrownBy(() -> step.add("n", 1)).hasMessageContaining("overflows");
            return DONE;
        });
        submit("k", "increment");
        assertThat(getOutcome(submit("k", "fail"))).isEqualTo(Outcome.HANDLER_FAILED);
        assertThat(getSteps().getLast().ops())
                .containsExactly(
                        new Op.AtLeast("guard", 3, false),
                        new Op.AtLeast("n", Long.MIN_VALUE, true, true),
                        new Op.AtLeast("n", 2, false, true),
                        new Op.Get("n", FIRST_STEP_POSITION));
        assertValue("k", 1);
        assertThat(service.executions).isEmpty();
    }

    @Test
    void callFailsOnDisconnect() {
        var response = submit("k", "relay");
        shard.onDisconnect(REMOTE);
        settle();
        assertThat(getBody(response)).isEqualTo("remote-0 is unreachable");
    }

    @Test
    void callTimesOutOnlyAfterSilence() {
        var response = submit("k", "relay");
        long callId = takeMessage(CallMessage.Invoke.class).callId();
        advance(9_000);
        receiveFromRemote(new CallMessage.KeepAlive(callId));
        advance(9_000);
        assertThat(response.isDone()).isFalse();

        advance(1_500);
        assertThat(getOutcome(response)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(takeMessages(CallMessage.Invoke.class)).isEmpty();
    }

    @Test
    void longCallKeepsItsCallerWaiting() {
        service.define("slow", _ -> new StepResult.Sleep(20_000), _ -> DONE);
        invoke(createRemoteRequest(false), 0, "k", "slow");
        advance(20_000);
        assertThat(takeMessages(CallMessage.KeepAlive.class)).hasSizeGreaterThan(5);
        assertThat(takeMessage(CallMessage.Reply.class).pausedMillis()).isEqualTo(20_000);
    }

    @Test
    void requestIsForwardedToTheOwnerOfItsKey() {
        topology = new Topology(1, List.of(new ShardInfo(0, "local", 0, 0), new ShardInfo(REMOTE, "local", 1, 0)));
        crashAndRestart();
        String key = IntStream.range(0, 100)
                .mapToObj(Integer::toString)
                .filter(candidate -> Objects.requireNonNull(topology.findOwner("local", candidate))
                                .id()
                        == REMOTE)
                .findFirst()
                .orElseThrow();
        var response = submit(key, "query");
        receiveFromRemote(new CallMessage.ForwardReply(
                takeMessage(CallMessage.Forward.class).callId(), Outcome.OK, 42, 3, true, NO_INPUT));
        assertThat(getResponse(response))
                .extracting("requestId", "epoch", "underRepair")
                .containsExactly(42L, 3, true);
    }

    @Test
    void invalidRequestsNameTheirProblem() {
        service.define("internal", _ -> DONE);
        service.define("query-that-writes", step -> createReturn(step.emit("email", NO_INPUT, 0)));
        service.define("query-that-calls", _ -> createCall("local", "k", "increment"), CallsTest::returnFirstOutput);
        service.define("misdirected", _ -> createCall("nowhere", "k", "increment"), CallsTest::returnFirstOutput);
        service.define("recursive", _ -> createCall("local", "k", "recursive"), CallsTest::returnFirstOutput);
        assertInvalid("k", "internal", "no public handler");
        assertInvalid("k", "query-that-writes", "a query cannot write");
        assertInvalid("k", "query-that-calls", "a query cannot call");
        assertInvalid("k", "misdirected", "unknown service nowhere");
        assertInvalid("k", "recursive", "max_call_depth: 65 > 64");
        assertInvalid("é".repeat(513), "query", "max_key_bytes: 1026 > 1024");
        assertInvalid(String.valueOf(Character.MIN_HIGH_SURROGATE), "query", "unpaired surrogate");
    }

    @Test
    void callCountIsLimitedAcrossParallelBranches() {
        options = new ShardOptions(new Limits(100, 100, 100, 100, 6, 64), true, 1 << 20, 10_000);
        crashAndRestart();
        defineFanOut("pair", "increment", 2);
        defineFanOut("six", "pair", 2);
        defineFanOut("nine", "pair", 3);
        assertThat(getOutcome(submit("k", "six"))).isEqualTo(Outcome.OK);
        assertInvalid("k", "nine", "max_calls_per_request");
    }

    @Test
    void outputsOfParallelCallsAreLimited() {
        byte[] output = new byte[1 << 20];
        service.define("large", _ -> new StepResult.Return(output));
        defineFanOut("within", "large", 64);
        defineFanOut("beyond", "large", 65);
        assertThat(getOutcome(submit("k", "within"))).isEqualTo(Outcome.OK);
        assertInvalid("k", "beyond", "max_join_bytes");
        assertThat(service.releaseCount).isEqualTo(service.invocations.size());
    }

    @Test
    void largeRequestsInProgressLeaveCapacityForSmallOnes() {
        service.define("query_sleep", _ -> new StepResult.Sleep(600_000), _ -> DONE);
        var large = new IngressRequest("k", "query_sleep", "", TraceId.NONE, new byte[8 << 20]);
        List<Outcome> outcomes = new ArrayList<>();
        for (int index = 0; index < 9; index++) {
            shard.submit(large, response -> outcomes.add(response.output().outcome()));
        }
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.OK);
        assertThat(outcomes).containsExactly(Outcome.OVERLOADED);
    }

    private void defineFanOut(String name, String callee, int count) {
        List<CallTarget> targets = Collections.nCopies(count, new CallTarget("local", "k", callee, false, NO_INPUT));
        service.define(name, _ -> new StepResult.Call(targets), CallsTest::returnFirstOutput);
    }

    private void assertInvalid(String key, String handler, String expectedMessage) {
        var response = submit(key, handler);
        assertThat(getOutcome(response)).isEqualTo(Outcome.INVALID_REQUEST);
        assertThat(getBody(response)).contains(expectedMessage);
    }

    private static StepResult returnFirstOutput(StepContext step) {
        CallOutput output = step.getCallOutputs().getFirst();
        return output.outcome() == Outcome.OK ? DONE : new StepResult.Fail(output.outcome(), output.getMessage());
    }
}
