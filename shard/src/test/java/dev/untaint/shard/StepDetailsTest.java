package dev.untaint.shard;

import static dev.untaint.shard.FakeService.createCall;
import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.CallMessage;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the steps of a client's command record for a replay. */
class StepDetailsTest extends ShardFixture {
    @Test
    void recordsInputsRepliesAndOutputOnce() {
        service.define("fail", _ -> new StepResult.Fail(Outcome.HANDLER_FAILED, "no"));
        service.define(
                "root",
                _ -> new StepResult.Call(List.of(new CallTarget("local", "c", "query", true, new byte[] {7}))),
                _ -> new StepResult.Sleep(5),
                _ -> createCall("local", "c", "fail"),
                _ -> createReturn("done"));

        submit("k", "root");
        advance(100);

        assertThat(getSteps()).extracting(StreamRecord.Step::callPath).containsExactly("", "0", "", "");
        assertThat(getSteps().get(1).details().calleeInput()).containsExactly(7);
        assertThat(getSteps().get(2).details().stepIndex())
                .as("the step after the sleep")
                .isEqualTo(2);
        StepDetails last = getSteps().getLast().details();
        assertThat(last.stepIndex()).isEqualTo(3);
        assertThat(last.output()).asString().isEqualTo("done");
        List<Suspension> suspensions = getSteps().stream()
                .flatMap(step -> step.details().suspensions().stream())
                .toList();
        assertThat(suspensions)
                .extracting(Suspension::kind)
                .containsExactly(Suspension.Kind.CALLS, Suspension.Kind.SLEEP, Suspension.Kind.CALLS);
        assertThat(suspensions)
                .flatExtracting(Suspension::replies)
                .extracting(reply -> reply.outcome() + " " + new String(reply.body(), StandardCharsets.UTF_8))
                .containsExactly("OK " + Value.ABSENT, "HANDLER_FAILED no");
    }

    @Test
    void stepThatOnlyReadsTheTimeRecordsIt() {
        service.define("clock", step -> createReturn(step.getTimeMillis()));

        invoke(createRemoteRequest(false), 0, "k", "clock");
        advance(100);

        assertThat(takeMessage(CallMessage.Reply.class).body())
                .asString()
                .isEqualTo(Long.toString(getSteps().getFirst().timeMillis()));
    }

    @Test
    void recordsTheSeedOnlyInTheStepThatUsesIt() {
        service.define("draw", step -> {
            step.markRandomUse();
            return createReturn("number");
        });
        service.define("root", _ -> createCall("local", "c", "draw"), _ -> createReturn("done"));

        submit("k", "root");
        advance(100);

        assertThat(getSteps()).extracting(StreamRecord.Step::callPath).containsExactly("", "0", "");
        assertThat(getSteps())
                .extracting(step -> step.details().randomSeed())
                .containsExactly(0L, service.invocations.getLast().randomSeed(), 0L);
    }

    @Test
    void timestampsFollowCallerThatIsAheadAlsoAfterCrash() {
        long timestamp = Timestamps.createFirst(process.getWallMillis() + 3_600_000);
        for (long sent : new long[] {timestamp, Long.MAX_VALUE}) {
            receiveFromRemote(new CallMessage.Invoke(
                    1, createRemoteRequest(false), 0, "0", "k", "increment", false, true, NO_INPUT, 1, sent, false));
        }
        crashAndRestart();
        submit("k", "increment");

        assertThat(getSteps())
                .extracting(StreamRecord.Step::timestamp)
                .hasSize(3)
                .isSorted()
                .doesNotHaveDuplicates()
                .allMatch(actual -> actual > timestamp
                        && Timestamps.getTimeMillis(actual) < Timestamps.getTimeMillis(timestamp) + 2_000);
    }

    @Test
    void firstRecordedVersionDoesNotCoverTheTimeOfAnEarlierProcess() {
        long restartMillis = process.getWallMillis();
        service.version = "a";
        crashAndRestart();
        submit("k", "increment");

        assertThat(group.getRecords(StreamRecord.CodeStarted.class))
                .singleElement()
                .matches(started -> Timestamps.getTimeMillis(started.timestamp()) >= restartMillis);
    }

    @Test
    void recordsEachChangeOfTheCodeVersionBeforeItsFirstStep() {
        for (String version : List.of("a", "a", "b")) {
            service.version = version;
            crashAndRestart();
            submit("k", "increment");
        }

        List<StreamRecord.CodeStarted> deployments = group.getRecords(StreamRecord.CodeStarted.class);
        assertThat(deployments).extracting(StreamRecord.CodeStarted::version).containsExactly("a", "b");
        assertThat(deployments.getLast().timestamp())
                .isStrictlyBetween(
                        getSteps().get(1).timestamp(), getSteps().get(2).timestamp());
    }
}
