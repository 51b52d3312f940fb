package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Service;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.environment.Clock;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.message.ContextMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.transport.NodeEventLoop;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The timeouts at both ends of an HTTP call whose server runs one command, on a manual clock. */
class ExchangeTimeoutTest {
    private static final CallTarget CREDIT = new CallTarget("shop", "key", "credit", false, new byte[0]);
    private static final CallOutput SUCCESS = new CallOutput(Outcome.OK, new byte[0]);

    private static final class ManualClock implements Clock {
        final PriorityQueue<Map.Entry<Long, Runnable>> timers = new PriorityQueue<>(Map.Entry.comparingByKey());
        long nowMillis;

        @Override
        public long getMonotonicMillis() {
            return nowMillis;
        }

        @Override
        public long getWallMillis() {
            return nowMillis;
        }

        @Override
        public void schedule(long delayMillis, Runnable task) {
            timers.add(Map.entry(nowMillis + delayMillis, task));
        }

        void advanceOneSecond() {
            nowMillis += 1_000;
            while (!timers.isEmpty() && timers.element().getKey() <= nowMillis) {
                timers.remove().getValue().run();
            }
        }
    }

    private final NodeEventLoop loop = new NodeEventLoop("test");
    private final ManualClock clock = new ManualClock();
    private final ContextTickets tickets = new ContextTickets(
            0, loop, new Environment(clock, this::deliverMessage, null, new SplittableRandom(1)), _ -> "shop");
    private final CompletableFuture<String> header = new CompletableFuture<>();
    private final CompletableFuture<CallOutput> joinOutput = new CompletableFuture<>();
    private final CompletableFuture<Long> httpResponse = new CompletableFuture<>();
    private Execution execution;
    private boolean partitioned;

    @AfterEach
    void closeLoop() {
        loop.run(execution::abort);
        loop.close();
    }

    @Test
    void resumableCallerOutlastsAnOutageOfItsCallee() {
        joinCaller(true);

        advanceSeconds(600);
        CompletableFuture<CallOutput> event = startWait(runStep(SUCCESS));

        assertThat(joinOutput.join().outcome()).isEqualTo(Outcome.OK);
        advanceSeconds(29);
        httpResponse.complete(5L);
        assertThat(finishHandler(event)).isInstanceOf(StepResult.Return.class);
    }

    @Test
    void serverThatDoesNotRespondAfterItsCallTimesOut() {
        joinCaller(true);
        advanceSeconds(600);
        CompletableFuture<CallOutput> event = startWait(runStep(SUCCESS));

        advanceSeconds(30);
        httpResponse.complete(5L);

        assertThat(finishHandler(event)).asString().contains("OUTCOME_UNKNOWN", "TimeoutException");
    }

    @Test
    void callerThatIsNotResumableKeepsBothTimeouts() {
        joinCaller(false);

        advanceSeconds(30);
        httpResponse.complete(5L);

        assertThat(joinOutput.resultNow().outcome()).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(finishHandler(startWait(runStep(SUCCESS)))).asString().contains("TimeoutException");
    }

    @Test
    void serverTimesOutIfItsCallerIsUnreachable() {
        joinCaller(true);
        advanceSeconds(60);
        assertThat(joinOutput).isNotDone();

        partitioned = true;
        advanceSeconds(30);

        assertThat(joinOutput.resultNow().outcome()).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }

    /** Returns once the handler waits for the callee that its server has asked for. */
    private void joinCaller(boolean resumable) {
        Service service = Service.named("shop")
                .command(
                        CommandRef.of("shop", "run", Void.class, Long.class),
                        (context, _) -> context.callOverHttp(headers -> {
                            header.complete(headers.get(ContextTickets.HEADER));
                            return httpResponse.get();
                        }))
                .build();
        var request = new RequestInfo(Ids.create(Ids.START_MILLIS + 1, 0, false, 0), Ids.NONE, "", TraceId.NONE);
        execution = new ServiceHost(service, loop, new DefaultScheduler(), tickets, false)
                .createExecution(new Invocation(request, "", "key", "run", new byte[0], 1, resumable));
        CompletableFuture<CallOutput> event = startWait(runStep());
        String headerValue = header.join();
        loop.run(() -> tickets.join(headerValue, CREDIT, Limits.DEFAULTS, joinOutput::complete));
        assertThat(runStep(event.join())).isInstanceOf(StepResult.Call.class);
    }

    private StepResult finishHandler(CompletableFuture<CallOutput> lastEvent) {
        StepResult result = runStep(lastEvent.join());
        return result instanceof StepResult.Sleep ? runStep() : result;
    }

    private CompletableFuture<CallOutput> startWait(StepResult wait) {
        CompletableFuture<CallOutput> event = new CompletableFuture<>();
        loop.run(() -> ((StepResult.Await) wait).start().accept(event::complete));
        return event;
    }

    private StepResult runStep(CallOutput... outputs) {
        FakeStep step = new FakeStep(new TreeMap<>(), List.of(outputs), false, new CompletableFuture<>());
        loop.run(() -> execution.resume(step));
        return step.result().join();
    }

    private void advanceSeconds(int seconds) {
        for (int index = 0; index < seconds; index++) {
            loop.run(clock::advanceOneSecond);
        }
    }

    private void deliverMessage(int nodeId, Message message) {
        if (!partitioned) {
            loop.execute(() -> tickets.onMessage(nodeId, (ContextMessage) message));
        }
    }
}
