package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.HandlerBatch;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import dev.untaint.shard.replay.ReplayExecutor;
import dev.untaint.transport.NodeEventLoop;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs tasks of a replay with real handlers and threads. */
class ReplayThreadsTest {
    private static final Field<Long> RATE = Field.int64("rate");
    private static final CommandRef<Long, Long> WAIT = CommandRef.of("ledger", "wait", Long.class, Long.class);

    @Test
    @Timeout(60)
    @SuppressWarnings("NullAway") // No handler here calls over HTTP, so the tickets need no network.
    void abandonsStepThatDoesNotEndAndRunsTheRestOfItsTask() throws Exception {
        Semaphore gate = new Semaphore(0);
        Service service = Service.named("ledger")
                .command(WAIT, (context, addend) -> {
                    long rate = context.getOrDefault(RATE, 0L);
                    if (rate == 0) {
                        gate.acquireUninterruptibly();
                    }
                    context.set(RATE, rate + addend);
                    return rate + addend;
                })
                .build();
        try (NodeEventLoop loop = new NodeEventLoop("test")) {
            var host = new ServiceHost(
                    service, loop, HandlerScheduler.create(), new ContextTickets(0, loop, null, _ -> null), false);
            // The first task loads the classes, which may take longer than the short timeout.
            runTask(host, 1);
            var threads = new ReplayThreads(1, Duration.ofSeconds(1));
            var code = (ServiceCode) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ServiceCode.class}, (_, method, arguments) -> {
                        if (!method.getName().equals("runBatch")) {
                            return method.invoke(host, arguments);
                        }
                        threads.submit((HandlerBatch) arguments[0], (Runnable) arguments[1]);
                        return null;
                    });
            List<CallExecution> executions = runTask(code, 0, 80);

            assertThat(executions.getFirst().stopReason()).isEqualTo(StopReason.LIMIT_EXCEEDED);
            assertThat(executions.getFirst().steps().getFirst().observedFields())
                    .containsExactly(new ResumePoint.ObservedField("rate", new Value.Int(0)));
            assertThat(executions.getLast().stopReason()).isNull();
            assertThat(executions.getLast().output().body())
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo("85");
        } finally {
            gate.release();
        }
    }

    private static List<CallExecution> runTask(ServiceCode code, long... rates) throws Exception {
        List<byte[]> items = Arrays.stream(rates)
                .mapToObj(rate -> TaskItem.CODEC.encode(new TaskItem.RunCall(
                        new RequestInfo(1, Ids.NONE, "ada", TraceId.NONE),
                        "-1",
                        "ledger",
                        "k",
                        "wait",
                        false,
                        null,
                        new TaskItem.Predictions(
                                new byte[] {'5'},
                                0,
                                new long[0],
                                new long[0],
                                List.of(new TaskItem.PredictedValue(0, "rate", new Value.Int(rate), null)),
                                new long[0],
                                List.of(),
                                List.of(),
                                null))))
                .toList();
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        new ReplayExecutor(code, Limits.DEFAULTS, _ -> {}, () -> DeploymentHistory.EMPTY)
                .execute(TaskItem.LIST_CODEC.encode(items), (content, _) -> result.complete(content));
        return TaskItem.LIST_CODEC.decode(result.get()).stream()
                .map(item -> Objects.requireNonNull(((ItemResult.CallRun) ItemResult.CODEC.decode(item)).execution()))
                .toList();
    }
}
