package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepResult;
import dev.untaint.transport.NodeEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each child reads one value and sleeps. The budget of all calls is 24 values, so one handler's children get 6. */
class ChildDeferralTest {
    private static final int VALUE_BYTES = 1 << 20;
    private static final int BUDGET_VALUE_COUNT = 24;
    private static final Field<String> DOCUMENT = Field.string("document");

    private final NodeEventLoop loop = new NodeEventLoop("test");
    private final Semaphore endedHandlers = new Semaphore(0);
    private final List<Execution> executions = new ArrayList<>();
    private final Service service = Service.named("shop")
            .voidCommand(CommandRef.of("shop", "run", Void.class), (context, _) -> {
                try {
                    context.get(DOCUMENT);
                    context.sleep(Duration.ofMinutes(1));
                } finally {
                    endedHandlers.release();
                }
            })
            .build();
    private final ServiceHost host = new ServiceHost(
            service,
            loop,
            new DefaultScheduler(),
            new ContextTickets(0, loop, null, _ -> null),
            false,
            false,
            (long) BUDGET_VALUE_COUNT * VALUE_BYTES);

    @AfterEach
    void closeLoop() {
        loop.run(() -> executions.forEach(Execution::abort));
        loop.close();
    }

    @Test
    void childBeyondTheBudgetIsDeferredAndItsThreadEnds() throws InterruptedException {
        fillBudget();
        assertThat(startChild(true)).isInstanceOf(StepResult.Defer.class);
        assertThat(endedHandlers.tryAcquire(30, TimeUnit.SECONDS)).isTrue();

        executions.getFirst().release();
        assertThat(startChild(true)).isInstanceOf(StepResult.Sleep.class);
    }

    @Test
    void stepThatNoOtherAttemptCouldRepeatIsNotDeferred() {
        fillBudget();
        assertThat(startChild(false)).isInstanceOf(StepResult.Sleep.class);
    }

    @Test
    void unrepeatableStepsStayWithinTheBudget() {
        for (int index = 0; index < BUDGET_VALUE_COUNT; index++) {
            assertThat(startChild(false)).isInstanceOf(StepResult.Sleep.class);
        }

        assertThat(startChild(false))
                .isInstanceOfSatisfying(
                        StepResult.Fail.class,
                        fail -> assertThat(fail.outcome()).isEqualTo(Outcome.OUTCOME_UNKNOWN));
    }

    @Test
    void repliesOfASuspendedChildCountAgainstTheBudget() {
        startChild(true);
        assertThat(executions.getFirst().reserveReply(5 * VALUE_BYTES)).isTrue();

        assertThat(startChild(true)).isInstanceOf(StepResult.Defer.class);
    }

    @Test
    void replyBeyondTheBudgetIsRefused() {
        fillBudget();
        assertThat(executions.getFirst().reserveReply(VALUE_BYTES)).isTrue();

        assertThat(executions.getLast().reserveReply(VALUE_BYTES)).isFalse();
    }

    @Test
    void keyedCommandBeyondTheBudgetIsDeferredInsteadOfRefused() {
        var request = new RequestInfo(2, 0, "", TraceId.NONE);
        StepResult result;
        do {
            result = startCall(new Invocation(request, "", "key", "run", new byte[0], 1, true), true);
        } while (result instanceof StepResult.Sleep && executions.size() < 30);
        assertThat(result).isInstanceOf(StepResult.Defer.class);
    }

    private void fillBudget() {
        for (int index = 0; index < 6; index++) {
            assertThat(startChild(true)).isInstanceOf(StepResult.Sleep.class);
        }
    }

    private StepResult startChild(boolean repeatable) {
        var request = new RequestInfo(2, 1, "", TraceId.NONE);
        return startCall(new Invocation(request, "", "key", "run", new byte[0], 1), repeatable);
    }

    private StepResult startCall(Invocation invocation, boolean repeatable) {
        Execution execution = host.createExecution(invocation);
        executions.add(execution);
        var fields = new TreeMap<String, Value>(Map.of(DOCUMENT.name(), new Value.Bytes(new byte[VALUE_BYTES])));
        FakeStep step = new FakeStep(fields, List.of(), false, new CompletableFuture<>());
        execution.setRepeatable(repeatable);
        loop.run(() -> execution.resume(step));
        return step.result().join();
    }
}
