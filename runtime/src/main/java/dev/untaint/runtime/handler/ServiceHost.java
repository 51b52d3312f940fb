package dev.untaint.runtime.handler;

import dev.untaint.api.EffectDefinition;
import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.Service;
import dev.untaint.json.EarlierMapping;
import dev.untaint.json.EmbeddedOutput;
import dev.untaint.json.InputJson;
import dev.untaint.json.JsonCodec;
import dev.untaint.metrics.MetricsPage;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CodeDigests;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.HandlerBatch;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.LaterVersionException;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.step.ServiceCode.PayloadChange;
import dev.untaint.model.step.StepDriver;
import dev.untaint.model.step.StepResult;
import dev.untaint.transport.NodeEventLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Presents a {@link Service} to its shard. {@link ServiceCode} says which thread calls what. */
public final class ServiceHost implements ServiceCode {
    private final Service service;
    private final Map<String, OperationSchema> schemas = new HashMap<>();
    private final NodeEventLoop loop;
    private final HandlerScheduler scheduler;
    private final ContextTickets tickets;
    private final EffectRunner effects;
    private @Nullable CauseTokens causeTokens;
    private final Set<String> reconciledTypes;
    private final SecureRandom seeds = new SecureRandom();
    private final HandlerInvoker invoker;

    private final HandlerCode replayedHandlers;
    private final List<HandlerCode> earlierVersions;
    private final CodeDigests digests;
    private final CallMemory callMemory;
    private final Map<String, HandlerInfo> handlerInfos = new HashMap<>();
    private final Map<String, HandlerMetrics> handlerMetrics = new HashMap<>();

    /** With {@code development}, clients may also call the handlers that are public only in development. */
    public ServiceHost(
            Service service,
            NodeEventLoop loop,
            HandlerScheduler scheduler,
            ContextTickets tickets,
            boolean development) {
        this(service, loop, scheduler, tickets, development, false);
    }

    /** With {@code isEmbedded}, the outputs of root calls are {@link EmbeddedOutput}. */
    public ServiceHost(
            Service service,
            NodeEventLoop loop,
            HandlerScheduler scheduler,
            ContextTickets tickets,
            boolean development,
            boolean isEmbedded) {
        this(
                service,
                loop,
                scheduler,
                tickets,
                development,
                isEmbedded,
                Runtime.getRuntime().maxMemory() / 3);
    }

    ServiceHost(
            Service service,
            NodeEventLoop loop,
            HandlerScheduler scheduler,
            ContextTickets tickets,
            boolean development,
            boolean isEmbedded,
            long callBudgetBytes) {
        this.callMemory = new CallMemory(callBudgetBytes);
        this.tickets = tickets;
        this.service = service;
        this.loop = loop;
        this.scheduler = scheduler;
        invoker = new HandlerInvoker(new FailureLog()::record, isEmbedded);
        // It logs no exception, since most come from predictions that are then discarded.
        var replayInvoker = new HandlerInvoker((_, _) -> {}, isEmbedded);
        replayedHandlers = new ReplayedHandlers(service, service, tickets, callMemory, replayInvoker);
        earlierVersions = service.earlierVersions().stream()
                .<HandlerCode>map(earlier -> new ReplayedHandlers(service, earlier, tickets, callMemory, replayInvoker))
                .toList();
        service.operations().forEach((name, operation) -> schemas.put(name, new OperationSchema(operation)));
        this.effects = new EffectRunner(service, loop, scheduler, EffectRunner.ATTEMPT_TIMEOUT_MILLIS);
        reconciledTypes = service.effects().values().stream()
                .filter(definition -> definition.reconciler() != null)
                .map(definition -> definition.type().name())
                .collect(Collectors.toUnmodifiableSet());
        service.handlers().forEach((name, definition) -> {
            JsonCodec.prepare(definition.ref().inputType());
            boolean exposed = definition.options().contains(HandlerOption.PUBLIC)
                    || (development && definition.options().contains(HandlerOption.PUBLIC_IN_DEVELOPMENT));
            if (exposed) {
                InputJson.prepare(definition.ref().inputType());
            }
            boolean resubmittable = definition.options().contains(HandlerOption.RESUBMITTABLE);
            handlerMetrics.put(name, new HandlerMetrics());
            handlerInfos.put(
                    name, new HandlerInfo(definition instanceof HandlerDefinition.Query, exposed, resubmittable));
        });
        digests = computeDigests();
    }

    /** Two builds can have one version, so the names of their handlers, operations and effects count too. */
    private CodeDigests computeDigests() {
        CodeDigests declared = ServiceCode.super.getDigests();
        long versions =
                Digests.digestNames(declared.versions(), service.handlers().keySet());
        versions = Digests.digestNames(versions, service.operations().keySet());
        versions = Digests.digestNames(versions, service.effects().keySet());
        for (Service earlier : service.earlierVersions()) {
            versions = Digests.digestNames(versions, earlier.handlers().keySet());
        }
        return new CodeDigests(
                declared.resubmittableHandlers(), versions, declared.reconciledTypes(), declared.compensatedTypes());
    }

    @Override
    public CodeDigests getDigests() {
        return digests;
    }

    /** Returns the output type of a known handler. Thread-safe. */
    public Class<?> getOutputType(String handler) {
        return Objects.requireNonNull(service.handlers().get(handler)).ref().outputType();
    }

    public void addMetrics(MetricsPage page) {
        handlerMetrics.forEach((name, metrics) -> metrics.addTo(page, name));
    }

    @Override
    public List<String> listResubmittableHandlers() {
        return handlerInfos.entrySet().stream()
                .filter(entry -> entry.getValue().resubmittable())
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public String getVersion() {
        return service.version();
    }

    @Override
    public @Nullable HandlerInfo findHandler(String name) {
        return handlerInfos.get(name);
    }

    /** Every response shows its request id, so the seed must not follow from that. */
    @Override
    public long createRandomSeed(long requestId, String callPath) {
        return seeds.nextLong();
    }

    @Override
    public Execution createExecution(Invocation invocation) {
        HandlerDefinition<?, ?> definition =
                Objects.requireNonNull(service.handlers().get(invocation.handler()));
        CallMemory.Account memory = HandlerInvoker.hasClient(invocation.request())
                ? callMemory.openClientAccount()
                : callMemory.openChildAccount(invocation.handler(), invocation.callPath());
        HandlerMetrics metrics = Objects.requireNonNull(handlerMetrics.get(invocation.handler()));
        return new HandlerThread(
                scheduler,
                loop,
                thread -> {
                    long startNanos = System.nanoTime();
                    if (invocation.resumable()) {
                        // A handler that caught a refusal would diverge from its record in the next attempt.
                        memory.setShortageHandler(thread::onMemoryShortage);
                    }
                    HandlerContext context = new HandlerContext(service, invocation, thread, tickets, memory);
                    StepResult result = runInScope(
                            invocation, thread, () -> invoker.invoke(definition, invocation, memory, context));
                    metrics.recordCall(System.nanoTime() - startNanos, result instanceof StepResult.Fail);
                    return result;
                },
                memory);
    }

    /** A resumable call that meets a stored value of a later version waits for the deployment. */
    private static StepResult runInScope(Invocation invocation, HandlerThread thread, Supplier<StepResult> handler) {
        if (!invocation.resumable()) {
            return handler.get();
        }
        return ScopedValue.where(ValueCodec.ON_LATER_VERSION, thread::deferAtEndOfStep)
                .call(() -> invocation.hasDerivedSeed() ? EarlierMapping.runWith(handler) : handler.get());
    }

    @Override
    public void runHandler(Invocation invocation, StepDriver driver) {
        replayedHandlers.runHandler(invocation, driver);
    }

    @Override
    public List<HandlerCode> listEarlierVersions() {
        return earlierVersions;
    }

    @Override
    public void runBatch(HandlerBatch batch, Runnable onCompletion) {
        ReplayThreads.SHARED.submit(batch, () -> loop.execute(onCompletion));
    }

    @Override
    public List<String> getPinnedFields() {
        return List.copyOf(service.pinnedFields());
    }

    @Override
    public boolean hasOperation(String name) {
        return service.operations().containsKey(name);
    }

    @Override
    public Value applyOperation(String name, Value current, Value argument) {
        return createRun(name, current, argument).evaluateLive();
    }

    @Override
    public Value reapplyOperation(String name, Value current, Value argument, boolean usesStoredOrder) {
        return repeatOperation(() -> createRun(name, current, argument).repeatLegacy(usesStoredOrder));
    }

    @Override
    public Value reapplyWithSchema(String name, Value current, Value argument, List<Long> recordedSchema) {
        checkTypes(name, recordedSchema);
        return repeatOperation(() -> createRun(name, current, argument).repeatCanonical(recordedSchema));
    }

    @Override
    public List<Long> getSchema(String name) {
        return Objects.requireNonNull(schemas.get(name)).getEntries();
    }

    @Override
    public void checkTypes(String name, List<Long> recordedSchema) {
        Objects.requireNonNull(schemas.get(name)).checkTypes(recordedSchema);
    }

    private static Value repeatOperation(Supplier<Value> evaluation) {
        return ScopedValue.where(ValueCodec.ON_LATER_VERSION, reason -> {
                    throw new LaterVersionException(reason);
                })
                .call(evaluation::get);
    }

    @Override
    public boolean hasRules() {
        return !service.rules().isEmpty();
    }

    @Override
    public List<String> findBrokenRules(String key, SortedMap<String, Value> fields) {
        List<String> brokenRules = new ArrayList<>();
        service.rules().forEach((name, rule) -> {
            try {
                if (!rule.holds(key, new FieldSnapshot(fields, new ObservedFields()))) {
                    brokenRules.add(name);
                }
            } catch (RuntimeException | Error error) {
                brokenRules.add(name + " (its evaluation failed: " + error + ")");
            }
        });
        return brokenRules;
    }

    @Override
    public void executeEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
        effects.execute(effectId, type, payload, () -> "", onCompletion);
    }

    @Override
    public void executeEffect(Op.Emit emit, Supplier<Cause> cause, Consumer<Boolean> onCompletion) {
        CauseTokens tokens = Objects.requireNonNull(causeTokens, "setCauseTokens has not been called");
        effects.execute(emit.effectId(), emit.type(), emit.payload(), () -> tokens.sign(cause.get()), onCompletion);
    }

    /** Must precede the shard's first effect. */
    public void setCauseTokens(CauseTokens tokens) {
        causeTokens = tokens;
    }

    @Override
    public List<String> listCompensatedTypes() {
        return service.effects().keySet().stream()
                .filter(this::hasCompensator)
                .sorted()
                .toList();
    }

    @Override
    public Set<String> getReconciledTypes() {
        return reconciledTypes;
    }

    @Override
    public Execution createReconciliation(Invocation invocation, PayloadChange change) {
        HandlerDefinition<?, ?> definition = ReconcilerStep.createDefinition(service, invocation.handler(), change);
        CallMemory.Account memory = callMemory.openChildAccount(invocation.handler(), invocation.callPath());
        return new HandlerThread(
                scheduler,
                loop,
                thread -> invoker.invoke(
                        definition,
                        invocation,
                        memory,
                        new HandlerContext(service, invocation, thread, tickets, memory)),
                memory);
    }

    @Override
    public boolean hasEffectType(String type) {
        return service.effects().containsKey(type);
    }

    @Override
    public boolean hasCompensator(String type) {
        EffectDefinition<?> definition = service.effects().get(type);
        return definition != null && definition.compensator() != null;
    }

    @Override
    public void compensateEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
        effects.compensate(effectId, type, payload, onCompletion);
    }

    private OperationRun<?, ?> createRun(String name, Value current, Value argument) {
        return new OperationRun<>(Objects.requireNonNull(service.operations().get(name)), current, argument);
    }
}
