package dev.untaint.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.step.StepResult;
import dev.untaint.faults.ExpectedFailure;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The heap that the recorded outputs of commands with an idempotency key take. */
class RecordedOutputMemoryTest extends ShardFixture {
    private static final int OUTPUT_BYTES = 1 << 20;
    private static final int REPETITION_COUNT = 100;
    /** A third of a heap of 256 MiB. */
    private static final long CALL_BUDGET_BYTES = (256 << 20) / 3;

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

    private void submit(String key, String handler, String principal, byte[] input, String idempotencyKey) {
        shard.submit(new IngressRequest(key, handler, principal, TraceId.NONE, input, idempotencyKey), _ -> {});
        settle();
    }

    @Test
    @ExpectedFailure(message = "the bytes that concurrent repetitions hold")
    void concurrentRepetitionsStayWithinTheCallBudget() {
        service.define("export", step -> {
            step.add("n", 1);
            return new StepResult.Return(new byte[OUTPUT_BYTES]);
        });
        PendingResponse first = submitExport();
        advance(2_000);
        assertThat(getOutcome(first)).isEqualTo(Outcome.OK);

        List<PendingResponse> responses =
                Stream.generate(this::submitExport).limit(REPETITION_COUNT).toList();
        advance(100);

        Set<byte[]> bodies = Collections.newSetFromMap(new IdentityHashMap<>());
        responses.forEach(response -> bodies.add(getResponse(response).output().body()));
        assertThat(bodies.stream().mapToLong(body -> body.length).sum())
                .as("the bytes that concurrent repetitions hold")
                .isLessThan(CALL_BUDGET_BYTES);
    }

    private PendingResponse submitExport() {
        PendingResponse response = new PendingResponse();
        shard.submit(new IngressRequest("k", "export", "alice", TraceId.NONE, NO_INPUT, "order"), response::complete);
        return response;
    }
}
