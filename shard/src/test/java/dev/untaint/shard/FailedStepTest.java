package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.CallMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a caller can learn from a step that fails or is aborted is recorded, and no more than that. */
class FailedStepTest extends ShardFixture {
    private static final Op.Get GET = new Op.Get("n", 0);

    @Test
    void stepThatTimesOutRecordsItsReadsBeforeItsCallerLearnsOfIt() {
        service.define("compute", step -> {
            step.get("n");
            step.put("n", new Value.Int(1));
            return null;
        });
        invoke(createRemoteRequest(false), 0, "k", "compute");
        advance(9_900);
        group.stalled = true;
        advance(500);
        assertThat(takeMessages(CallMessage.Reply.class)).isEmpty();
        resumeLog();
        assertThat(takeMessage(CallMessage.Reply.class).outcome()).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(getSteps())
                .singleElement()
                .satisfies(step -> assertThat(step.ops()).containsExactly(GET));
    }

    @Test
    void callerRecordsTheTargetOfALostReplyBeforeItsFallbackWrite() {
        service.define(
                "order",
                _ -> FakeService.createCall("remote", "r", "query-price"),
                FakeService.createAdd(1, FakeService.DONE));
        submit("k", "order");
        advance(11_000);

        assertValue("k", 1);
        assertThat(group.getRecords(StreamRecord.ReplyLost.class))
                .containsExactly(
                        new StreamRecord.ReplyLost(1, getSteps().getLast().request(), "remote", "r", "query-price"));
        assertThat(group.getRecords(StreamRecord.class))
                .<Class<?>>map(Object::getClass)
                .containsSubsequence(StreamRecord.ReplyLost.class, StreamRecord.Step.class);
    }

    @Test
    void operationThatMeetsAFullHeapIsAnOutageThatObservesItsField() {
        service.operationError = new OutOfMemoryError("injected failure");
        service.define("raise", step -> {
            step.apply("n", "max", new Value.Int(1));
            return FakeService.DONE;
        });
        invoke(createRemoteRequest(false), 0, "k", "raise");

        assertThat(takeMessage(CallMessage.Reply.class).outcome()).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(getSteps())
                .singleElement()
                .satisfies(step -> assertThat(step.ops()).containsExactly(GET));
    }

    @Test
    void calleeOfKeyedCommandThatThrowsUnavailableRecordsItsReadsAndRunsAgain() {
        service.define("query-price", step -> {
            step.get("n");
            return new StepResult.Fail(Outcome.UNAVAILABLE, "suspended");
        });
        var invoke = new CallMessage.Invoke(
                1, createRemoteRequest(false), 0, "0", "k", "query-price", true, true, NO_INPUT, 1, 0, false);
        group.stalled = true;
        receiveFromRemote(new CallMessage.ResumableInvoke(invoke, 0, 1, null));
        assertThat(takeMessages(CallMessage.Deferred.class)).isEmpty();
        resumeLog();
        assertThat(takeMessage(CallMessage.Deferred.class).reason()).isEqualTo("suspended");
        assertThat(getSteps())
                .singleElement()
                .satisfies(step -> assertThat(step.ops()).containsExactly(GET));

        service.define("query-price", _ -> FakeService.DONE);
        receiveFromRemote(new CallMessage.ResumableInvoke(invoke, 0, 1, null));
        assertThat(takeMessage(CallMessage.Reply.class).outcome()).isEqualTo(Outcome.OK);
    }

    /** The step adds {@code delta} to an absent field, compares the sum with 3, and fails. */
    @ParameterizedTest
    @CsvSource({"1", "0", "-1", "5", "9223372036854775807", "-9223372036854775808"})
    void failedStepObservesOnlyThatItsAddAppliesAndTheResultOfItsAtLeast(long delta) {
        service.define("redeem", step -> {
            step.add("n", delta);
            step.atLeast("n", 3);
            return new StepResult.Fail(Outcome.HANDLER_FAILED, "expired");
        });
        submit("k", "redeem");
        List<Op> ops = getSteps().getLast().ops();
        assertThat(ops).allMatch(op -> op instanceof Op.AtLeast check && check.implicit());
        List<Value> values = List.of(
                Value.ABSENT,
                new Value.Bytes(new byte[1]),
                new Value.Int(-1),
                new Value.Int(1),
                new Value.Int(2),
                new Value.Int(4),
                new Value.Int(Long.MIN_VALUE),
                new Value.Int(Long.MAX_VALUE - 1),
                new Value.Int(Long.MAX_VALUE));
        for (Value value : values) {
            Value sum = value.add(delta);
            boolean hasSameResults = ops.stream()
                    .map(Op.AtLeast.class::cast)
                    .allMatch(check -> value.isAtLeast(check.threshold()) == check.result());
            assertThat(hasSameResults).as("%s", value).isEqualTo(sum != null && sum.isAtLeast(3) == (delta >= 3));
        }
    }

    @Test
    void failedStepThatGetsTheSumObservesTheValue() {
        service.define("redeem", step -> {
            step.add("n", 1);
            return new StepResult.Fail(Outcome.HANDLER_FAILED, step.get("n").toString());
        });
        submit("k", "redeem");
        assertThat(getSteps().getLast().ops())
                .as("the reads of a field that is absent or 0")
                .contains(new Op.AtLeast("n", 0, true, true), new Op.AtLeast("n", 1, false, true));

        submit("k", "increment");
        submit("k", "redeem");
        assertThat(getSteps().getLast().ops())
                .anyMatch(op -> op instanceof Op.Get get && get.field().equals("n"));
    }
}
