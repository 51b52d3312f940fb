package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.CallResult;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandHandler;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.Operation;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepResult;
import dev.untaint.transport.NodeEventLoop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "onEventLoop={0}")
@ValueSource(booleans = {true, false})
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServiceHostTest {
    private static final CommandRef<Sale, Object> RUN = CommandRef.of("shop", "run", Sale.class, Object.class);
    private static final QueryRef<Void, Long> GET_RATE = QueryRef.of("seller", "get_rate", Long.class);
    private static final Field<Long> TOTAL = Field.int64("total");
    private static final String SALE_JSON = "{\"cents\":5}";

    private final NodeEventLoop loop = new NodeEventLoop("test");
    private final NavigableMap<String, Value> fields = new TreeMap<>();
    private final HandlerScheduler scheduler;

    ServiceHostTest(boolean onEventLoop) {
        scheduler = onEventLoop ? new EventLoopScheduler() : new DefaultScheduler();
    }

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void endsStepAtEachCallAndAwaitsConfirmationsBeforeTheNextOp() {
        Execution execution = createExecution(SALE_JSON, (context, sale) -> {
            context.add(TOTAL, sale.cents() * context.call(GET_RATE, "seller-1"));
            return context.get(TOTAL);
        });

        StepResult.Call call = (StepResult.Call) runStep(execution, false);
        assertThat(call.targets())
                .singleElement()
                .extracting(CallTarget::key, CallTarget::queryHandler)
                .containsExactly("seller-1", true);
        assertThat(runStep(execution, true, createOutput("3"))).isEqualTo(new StepResult.AwaitConfirmations());
        assertThat(fields).isEmpty();
        assertThat(getOutput(runStep(execution, false))).isEqualTo("15");
    }

    @Test
    void joinsParallelCallsAndPropagatesTheFirstFailure() {
        Execution execution = createExecution(SALE_JSON, (context, sale) -> {
            ParallelCalls calls = context.parallel();
            CallResult<Long> first = calls.add(GET_RATE, "a");
            CallResult<Long> second = calls.add(GET_RATE, "b");
            calls.join();
            context.set(TOTAL, first.get() - second.get());
            calls.add(GET_RATE, "c");
            calls.join();
            return null;
        });

        assertThat(((StepResult.Call) runStep(execution, false)).targets()).hasSize(2);
        assertThat(((StepResult.Call) runStep(execution, false, createOutput("7"), createOutput("2"))).targets())
                .hasSize(1);
        assertThat(fields).containsEntry("total", new Value.Int(5));
        assertThat(runStep(execution, false, CallOutput.createFailure(Outcome.UNAVAILABLE, "timeout")))
                .isEqualTo(new StepResult.Fail(Outcome.UNAVAILABLE, "timeout"));
    }

    @Test
    void requiresPrimitiveMembersOnlyOfAClient() {
        ServiceHost host =
                createHost(Service.named("shop").command(RUN, (_, sale) -> sale).build());
        byte[] olderInput = "{}".getBytes(StandardCharsets.UTF_8);
        Invocation child = new Invocation(new RequestInfo(2, 1, "", TraceId.NONE), "", "key", "run", olderInput, 1);
        Invocation callee = new Invocation(new RequestInfo(1, 0, "", TraceId.NONE), "0", "key", "run", olderInput, 1);

        assertThat(runFailing("{\"cnets\":5}", (_, sale) -> sale))
                .isEqualTo(new StepResult.Fail(
                        Outcome.INVALID_REQUEST, "invalid JSON input: the member 'cents' is missing"));
        assertThat(getOutput(runStep(host.createExecution(child), false))).isEqualTo("{\"cents\":0}");
        assertThat(getOutput(runStep(host.createExecution(callee), false))).isEqualTo("{\"cents\":0}");
    }

    @Test
    void releasedChildSeesTheIdThatSendReturned() {
        var identify = CommandRef.of("shop", "identify", Void.class, String.class);
        ServiceHost host = createHost(Service.named("shop")
                .command(identify, (context, _) -> context.requestId())
                .build());
        var child = new RequestInfo(4, 1, "", TraceId.NONE, Rerun.createRedelivery(1, 2, 3, 4, 0));

        var execution = host.createExecution(new Invocation(child, "", "key", "identify", new byte[0], 1));

        assertThat(getOutput(runStep(execution, false))).isEqualTo("\"r0000000000000002\"");
    }

    @Test
    void refusesAnOutputWhoseStateItsCallerWouldLose() {
        var quote = CommandRef.of("shop", "quote", Void.class, Quote.class);
        ServiceHost host = createHost(Service.named("shop")
                .command(quote, (_, _) -> new Quote().addFee(570))
                .build());
        var request = new RequestInfo(2, 1, "", TraceId.NONE);

        assertThat(runStep(host.createExecution(new Invocation(request, "0", "key", "quote", new byte[0], 1)), false))
                .isInstanceOfSatisfying(
                        StepResult.Fail.class,
                        failure -> assertThat(failure.message()).contains("would not read back", "fee"));
        assertThat(runStep(host.createExecution(new Invocation(request, "", "key", "quote", new byte[0], 1)), false))
                .as("the output of a child request, which no caller reads")
                .isInstanceOf(StepResult.Return.class);
    }

    @Test
    void passesCallInputsAndOutputsThatLoseNoState() {
        assertPassesThroughCall(new Tags(new LinkedHashSet<>(List.of("b", "a"))), Tags.class);
        assertPassesThroughCall(Set.of(new Item("boots", 2), new Item("coat", 1)), Set.class);
        assertPassesThroughCall(new Rate(3, 4), Rate.class);
    }

    private <T> void assertPassesThroughCall(T value, Class<T> type) {
        var source = CommandRef.of("shop", "source", Void.class, type);
        ServiceHost host = createHost(
                Service.named("shop").command(source, (_, _) -> value).build());
        var callee = new Invocation(new RequestInfo(1, 0, "", TraceId.NONE), "0", "key", "source", new byte[0], 1);
        assertThat(runStep(host.createExecution(callee), false)).isInstanceOf(StepResult.Return.class);

        ServiceHost caller = createHost(Service.named("shop")
                .command(source, (context, _) -> context.call(CommandRef.of("bank", "echo", type, type), "key", value))
                .build());
        var execution = caller.createExecution(callee);
        assertThat(runStep(execution, false)).isInstanceOf(StepResult.Call.class);
        loop.run(execution::abort);
    }

    @Test
    void failureOmitsTheTextOfAValueThatDoesNotFitItsType() {
        byte[] json = "{\"cents\":\"secret\"}".getBytes(StandardCharsets.UTF_8);
        fields.put("last", new Value.Bytes(json));
        ServiceHost host =
                createHost(Service.named("shop").command(RUN, (_, sale) -> sale).build());
        var callee = new Invocation(new RequestInfo(1, 0, "", TraceId.NONE), "0", "key", "run", json, 1);

        assertThat(List.of(
                        runFailing(SALE_JSON, (context, _) -> context.get(Field.json("last", Sale.class))),
                        (StepResult.Fail) runStep(host.createExecution(callee), false)))
                .allSatisfy(failure ->
                        assertThat(failure.message()).contains("/cents").doesNotContain("secret"));
    }

    private record Ledger(Map<String, List<Sale>> sales, Map<String, Long> totals) {}

    @Test
    void failureOmitsTheMapKeysOfAValueThatDoesNotFitItsType() {
        Map.of(
                        "{\"sales\":{\"secret\":[{\"cents\":\"x\"}]}}",
                        "/sales/*/0/cents",
                        "{\"totals\":{\"secret\":\"x\"}}",
                        "/totals/*")
                .forEach((json, expectedPointer) -> {
                    fields.put("ledger", new Value.Bytes(json.getBytes(StandardCharsets.UTF_8)));

                    StepResult.Fail failure =
                            runFailing(SALE_JSON, (context, _) -> context.get(Field.json("ledger", Ledger.class)));

                    assertThat(failure.message()).doesNotContain("secret").contains(expectedPointer);
                });
    }

    @Test
    void failsACallThatReadsTooMuch() {
        fields.put("large", new Value.Bytes(new byte[1 << 20]));
        List<Consumer<CommandContext>> reads =
                List.of(context -> context.get(Field.bytes("large")), CommandContext::getAll);

        for (Consumer<CommandContext> read : reads) {
            StepResult.Fail failure = runFailing(SALE_JSON, (context, _) -> {
                Collections.nCopies(3_000, context).forEach(read);
                return null;
            });

            assertThat(failure.outcome()).isEqualTo(Outcome.INVALID_REQUEST);
            assertThat(failure.message()).contains("max_call_bytes");
        }
    }

    @Test
    void storesTypedFields() {
        Field<Sale> lastSale = Field.json("last", Sale.class);
        Execution execution = createExecution(SALE_JSON, (context, sale) -> {
            context.set(lastSale, sale);
            context.set(Field.string("name"), "zo\u00eb");
            return List.of(
                    context.getAll().names(),
                    context.getOrDefault(lastSale, new Sale(0)),
                    context.getOrDefault(Field.string("name"), ""));
        });

        assertThat(getOutput(runStep(execution, false))).isEqualTo("[[\"last\",\"name\"],{\"cents\":5},\"zo\u00eb\"]");
        assertThat(runFailing(SALE_JSON, (context, sale) -> context.get(Field.int64("name"))))
                .isEqualTo(new StepResult.Fail(
                        Outcome.HANDLER_FAILED, "cannot read 'name' as Long: it holds a byte string"));
    }

    @Test
    void rejectsMalformedInputBeforeTheHandlerRuns() {
        for (String input : List.of(
                "",
                "null",
                "{",
                "{\"cents\":1.5}",
                "{\"cents\":1} 2",
                "{\"cents\":1,\"cents\":2}",
                "[".repeat(10_000))) {
            assertThat(runFailing(input, (context, sale) -> "ran").outcome())
                    .as(input)
                    .isEqualTo(Outcome.INVALID_REQUEST);
        }
    }

    @Test
    void returnsOnlyTheMessagesOfDeclaredExceptions() {
        assertThat(runFailing(SALE_JSON, (context, sale) -> {
                    throw new InvalidRequestException("cents is too low");
                }))
                .isEqualTo(new StepResult.Fail(Outcome.INVALID_REQUEST, "cents is too low"));
        assertThat(runFailing(SALE_JSON, (context, sale) -> Long.parseLong("secret")))
                .isEqualTo(new StepResult.Fail(
                        Outcome.HANDLER_FAILED,
                        "handler 'run' of service 'shop' threw java.lang.NumberFormatException"));
    }

    @Test
    void refusesContextOutsideItsCall() {
        CompletableFuture<CommandContext> leaked = new CompletableFuture<>();
        Execution execution = createExecution(SALE_JSON, (context, sale) -> {
            leaked.complete(context);
            return CompletableFuture.runAsync(() -> context.add(TOTAL, 1), Thread::startVirtualThread)
                    .handle((_, failure) -> failure.getCause().getMessage())
                    .join();
        });

        assertThat(getOutput(runStep(execution, false))).contains("outside its call");
        assertThatThrownBy(() -> leaked.join().get(TOTAL)).isInstanceOf(IllegalStateException.class);
        assertThat(fields).isEmpty();
    }

    @Test
    void unwindsAbortedHandlerPastItsCatchBlocks() {
        CompletableFuture<Thread> handlerThread = new CompletableFuture<>();
        Execution execution = createExecution(SALE_JSON, (context, sale) -> {
            handlerThread.complete(Thread.currentThread());
            try {
                context.sleep(Duration.ofSeconds(1));
            } catch (RuntimeException e) {
                fields.put("caught", Value.ABSENT);
            }
            return fields.put("continued", Value.ABSENT);
        });

        assertThat(runStep(execution, false)).isEqualTo(new StepResult.Sleep(1_000));
        loop.run(execution::abort);

        await().until(() -> !handlerThread.join().isAlive());
        assertThat(fields).isEmpty();
    }

    @Test
    @SuppressWarnings("LockNotBeforeTry")
    void survivesTheLoopWaitingForALockBehindAHandler() {
        ReentrantLock lock = new ReentrantLock();
        Runnable lockAndUnlock = () -> {
            lock.lock();
            lock.unlock();
        };
        Execution execution = createExecution(SALE_JSON, (context, sale) -> {
            lockAndUnlock.run();
            return 1;
        });
        lock.lock();
        CompletableFuture<StepResult> result = startStep(execution, false);
        await().until(() -> lock.getQueueLength() == 1);
        loop.execute(lockAndUnlock);
        await().until(() -> lock.getQueueLength() == 2);

        lock.unlock();

        assertThat(getOutput(result.join())).isEqualTo("1");
    }

    @Test
    void runsOperationsEffectsAndCompensators() throws InterruptedException {
        List<String> actions = new CopyOnWriteArrayList<>();
        Service service = Service.named("shop")
                .operation(new Operation<>(
                        "max",
                        ValueType.INT64,
                        ValueType.INT64,
                        (current, next) -> current == null ? next : Math.max(current, next)))
                .effect(new EffectType<>("hold", Sale.class), (id, sale) -> actions.add(id + sale), (id, sale) -> {
                    throw new IOException("planted");
                })
                .build();
        ServiceHost host = createHost(service);
        BlockingQueue<Boolean> outcomes = new LinkedBlockingQueue<>();
        byte[] payload = SALE_JSON.getBytes(StandardCharsets.UTF_8);

        assertThat(host.applyOperation("max", new Value.Int(4), new Value.Int(3)))
                .isEqualTo(new Value.Int(4));
        loop.run(() -> host.executeEffect(1, "hold", payload, outcomes::add));
        assertThat(outcomes.take()).isTrue();
        loop.run(() -> host.compensateEffect(1, "hold", payload, outcomes::add));
        assertThat(outcomes.take()).isFalse();
        assertThat(actions).containsExactly("e0000000000000001Sale[cents=5]");
    }

    /** No handler here calls over HTTP, so the tickets need no network. */
    private ServiceHost createHost(Service service) {
        return new ServiceHost(service, loop, scheduler, new ContextTickets(0, loop, null, _ -> null), false);
    }

    private Execution createExecution(String input, CommandHandler<Sale, Object> handler) {
        Service service = Service.named("shop").command(RUN, handler).build();
        RequestInfo request = new RequestInfo(1, 0, "", TraceId.NONE);
        return createHost(service)
                .createExecution(new Invocation(request, "", "key", "run", input.getBytes(StandardCharsets.UTF_8), 1));
    }

    private CompletableFuture<StepResult> startStep(
            Execution execution, boolean needsConfirmations, CallOutput... outputs) {
        FakeStep step = new FakeStep(fields, List.of(outputs), needsConfirmations, new CompletableFuture<>());
        loop.run(() -> execution.resume(step));
        return step.result();
    }

    private StepResult runStep(Execution execution, boolean needsConfirmations, CallOutput... outputs) {
        return startStep(execution, needsConfirmations, outputs).join();
    }

    private StepResult.Fail runFailing(String input, CommandHandler<Sale, Object> handler) {
        return (StepResult.Fail) runStep(createExecution(input, handler), false);
    }

    private static CallOutput createOutput(String json) {
        return new CallOutput(Outcome.OK, json.getBytes(StandardCharsets.UTF_8));
    }

    private static String getOutput(StepResult result) {
        return new String(((StepResult.Return) result).output(), StandardCharsets.UTF_8);
    }

    record Sale(long cents) {}

    record Tags(Collection<String> names) {}

    record Item(String sku, int count) {}

    /** Cannot be deserialized, so its reader has another type. */
    static final class Rate {
        public final long percent;

        private Rate(long numerator, long denominator) {
            percent = 100 * numerator / denominator;
        }
    }

    static final class Quote {
        public long cents;
        private long fee;

        Quote addFee(long amount) {
            fee += amount;
            return this;
        }

        long computeTotal() {
            return cents + fee;
        }
    }
}
