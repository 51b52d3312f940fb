package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The heap that the recorded outputs of commands with an idempotency key take. */
class RecordedOutputMemoryTest extends ShardFixture {
    private static final int OUTPUT_BYTES = 1 << 20;

    @Test
    void logBacklogScalesWithTheHeap() {
        options = options.withBacklogForHeap(256 << 20);
        crashAndRestart();
        service.define("export", step -> {
            step.add("n", 1);
            return new StepResult.Return(new byte[OUTPUT_BYTES]);
        });
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.OK);
        group.stalled = true;
        for (int index = 0; index < 30; index++) {
            submit("k" + index, "export", "alice", NO_INPUT, "order" + index);
        }

        assertThat(shard.getMetrics().logBacklogBytes()).isBetween(8L << 20, 16L << 20);
    }

    @Test
    void stepsThatRanTogetherWaitWithTheirRecordsForTheBacklog() {
        options = options.withBacklogForHeap(256 << 20);
        crashAndRestart();
        List<StepContext> steps = new ArrayList<>();
        service.define("export", step -> {
            step.add("n", 1);
            steps.add(step);
            return null;
        });
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.OK);
        group.stalled = true;
        for (int index = 0; index < 30; index++) {
            submit("k" + index, "export", "alice", NO_INPUT, "order" + index);
        }

        steps.forEach(step -> step.end(new StepResult.Return(new byte[OUTPUT_BYTES])));
        settle();

        assertThat(steps).hasSize(30);
        assertThat(shard.getMetrics().logBacklogBytes()).isBetween(16L << 20, 18L << 20);
        group.stalled = false;
        advance(5_000);
        assertValue("k29", 1);
    }

    @Test
    void stepThatNoOtherAttemptCouldRepeatDoesNotWaitForTheBacklog() {
        options = options.withBacklogForHeap(256 << 20);
        crashAndRestart();
        List<StepContext> steps = new ArrayList<>();
        service.define("export", step -> {
            steps.add(step);
            return null;
        });
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.OK);
        group.stalled = true;
        submit("large", "export", "alice", NO_INPUT, "order");
        submit("k", "export");
        steps.getFirst().end(new StepResult.Return(new byte[20 * OUTPUT_BYTES]));
        settle();
        long backlogBytes = shard.getMetrics().logBacklogBytes();

        steps.getLast().add("n", 1);
        steps.getLast().end(FakeService.DONE);
        settle();

        assertThat(shard.getMetrics().logBacklogBytes()).isGreaterThan(backlogBytes);
    }

    private void submit(String key, String handler, String principal, byte[] input, String idempotencyKey) {
        shard.submit(new IngressRequest(key, handler, principal, TraceId.NONE, input, idempotencyKey), _ -> {});
        settle();
    }

    @Test
    void keyedCommandWithoutMemoryForAReplyContinuesWhenItIsRepeated() {
        defineExportThroughACallee();
        service.hasReplyMemory = false;
        PendingResponse first = submitExport();
        advance(2_000);
        assertThat(getOutcome(first)).isEqualTo(Outcome.OUTCOME_UNKNOWN);

        service.hasReplyMemory = true;
        PendingResponse second = submitExport();
        advance(2_000);

        assertThat(getResponse(second).output().body()).hasSize(OUTPUT_BYTES);
        assertValue("source", 1);
    }

    @Test
    void otherCommandWithoutMemoryForAReplyGetsAFailureInItsPlace() {
        defineExportThroughACallee();
        service.hasReplyMemory = false;

        assertThat(getOutcome(submit("k", "export"))).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }

    private void defineExportThroughACallee() {
        service.define("read", step -> {
            step.add("n", 1);
            return new StepResult.Return(new byte[OUTPUT_BYTES]);
        });
        service.define("export", _ -> FakeService.createCall("local", "source", "read"), step -> {
            CallOutput reply = step.getCallOutputs().getFirst();
            return reply.outcome() == Outcome.OK
                    ? new StepResult.Return(reply.body())
                    : new StepResult.Fail(reply.outcome(), reply.getMessage());
        });
    }

    private PendingResponse submitExport() {
        PendingResponse response = new PendingResponse();
        shard.submit(new IngressRequest("k", "export", "alice", TraceId.NONE, NO_INPUT, "order"), response::complete);
        return response;
    }
}
