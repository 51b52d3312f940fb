package dev.untaint.benchmarks.micro;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.replay.ReplayEngine;
import dev.untaint.analysis.replay.job.EngineView;
import dev.untaint.analysis.replay.job.ExecutorPayload;
import dev.untaint.analysis.replay.job.PeerBatch;
import dev.untaint.analysis.replay.job.ReplayInput;
import dev.untaint.analysis.replay.job.ReplayJob;
import dev.untaint.analysis.replay.job.ReplayOutput;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.api.Service;
import dev.untaint.benchmarks.host.IoCounters;
import dev.untaint.benchmarks.metrics.ProcessTimes;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.replay.PassDecision;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.step.StepDriver;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.runtime.handler.ContextTickets;
import dev.untaint.runtime.handler.HandlerScheduler;
import dev.untaint.runtime.handler.ServiceHost;
import dev.untaint.shard.replay.ReplayExecutor;
import dev.untaint.transport.BackgroundPool;
import dev.untaint.transport.NodeEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Drives the replay engines of all groups in one process, as log groups do. The executors share one pool, every shard
 * is always ready, and the revisions are discarded. One thread owns this.
 */
final class ReplayGroups {
    private static final long BUDGET_MIB = Long.getLong("budgetMib", 8_192);
    private static final long ROUND_TRIP_MILLIS = Long.getLong("roundTripMillis", 0);

    /** Each task of one in {@link #SLOW_SHARD_INTERVAL} shards takes this much longer. */
    private static final long SLOW_SHARD_MILLIS = Long.getLong("slowShardMillis", 0);

    private static final int SLOW_SHARD_INTERVAL = 20;

    /** As in a log group. */
    private static final int MAX_SENT_TASKS = 16;

    /** A service's real host, whose batches run on the calling thread. Every handler counts as resubmittable. */
    private record InlineCode(ServiceHost host) implements ServiceCode {
        @Override
        public @Nullable HandlerInfo findHandler(String name) {
            HandlerInfo info = host.findHandler(name);
            return info == null ? null : new HandlerInfo(info.query(), info.exposed(), true);
        }

        @Override
        public Execution createExecution(Invocation invocation) {
            return host.createExecution(invocation);
        }

        @Override
        public void runHandler(Invocation invocation, StepDriver driver) {
            host.runHandler(invocation, driver);
        }

        @Override
        public boolean hasOperation(String name) {
            return host.hasOperation(name);
        }

        @Override
        public Value applyOperation(String name, Value current, Value argument) {
            return host.applyOperation(name, current, argument);
        }

        @Override
        public void executeEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
            throw new UnsupportedOperationException("a replay must not execute an effect");
        }

        @Override
        public boolean hasCompensator(String type) {
            return false;
        }

        @Override
        public void compensateEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
            throw new UnsupportedOperationException("a replay must not compensate an effect");
        }
    }

    private static final class ShardTasks {
        final ArrayDeque<ExecutorPayload> unsent = new ArrayDeque<>();
        int sentCount;
    }

    private record Delivery(long dueNanos, long sequence, Runnable action) {}

    private static final class Group {
        final MeteredPool pool;
        final ReplayEngine engine;
        final long endOffset;
        List<PeerBatch> batches = new ArrayList<>();
        List<ExecutorPayload> results = new ArrayList<>();
        ReplayOutput output = ReplayOutput.NONE;
        boolean running;
        long callStartNanos = System.nanoTime();

        Group(MeteredPool pool, ReplayEngine engine, long endOffset) {
            this.pool = pool;
            this.engine = engine;
            this.endOffset = endOffset;
        }
    }

    /** Bounded by the groups' calls and their outstanding tasks. */
    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();

    private final PriorityQueue<Delivery> deliveries =
            new PriorityQueue<>(Comparator.comparingLong(Delivery::dueNanos).thenComparingLong(Delivery::sequence));
    private final Map<Integer, ShardTasks> tasksByShard = new HashMap<>();
    private final List<Group> groups = new ArrayList<>();
    private final Map<String, ReplayExecutor> executors = new HashMap<>();
    private final BackgroundPool executorPool =
            new BackgroundPool(events::add, Runtime.getRuntime().availableProcessors());
    private final Topology topology;
    private long revisionBytes;
    private long batchBytes;
    private long taskBytes;
    private long deliveryCount;
    private long callCount;
    private long batchCount;
    private long taskCount;

    private ReplayGroups(Topology topology) {
        this.topology = topology;
    }

    /** Computes the replay without the requests of {@code principal}, prints its cost, and returns its size. */
    static TraceCounts measure(
            List<? extends History> histories,
            Topology topology,
            List<Service> services,
            String principal,
            int threadCount)
            throws IOException, InterruptedException {
        ReplayGroups run = new ReplayGroups(topology);
        var trace = new TraceJob(
                new Selector(principal, 0, Long.MAX_VALUE, null, null), 1, List.of(), 0, Long.MAX_VALUE, false);
        for (History history : histories) {
            var job = new ReplayJob(
                    trace, new EngineSetup(RepairKind.REPLAY, 0, List.of()), run.groups.size(), new long[0], List.of());
            var pool = new MeteredPool(new BackgroundPool(run.events::add, threadCount));
            run.groups.add(new Group(
                    pool,
                    new ReplayEngine(
                            job,
                            history,
                            topology,
                            pool,
                            new MemoryBudget(BUDGET_MIB << 20).createReservation(),
                            LogNodeContext.DEFAULT_MAX_TAIL_RECORDS),
                    history.getEndOffset()));
        }
        try (NodeEventLoop loop = new NodeEventLoop("replay")) {
            services.forEach(service -> run.executors.put(
                    service.name(),
                    new ReplayExecutor(
                            new InlineCode(createHost(service, loop)),
                            Limits.DEFAULTS,
                            _ -> {},
                            () -> DeploymentHistory.EMPTY)));
            return run.measurePass();
        } finally {
            run.groups.forEach(group -> group.pool.close());
            run.executorPool.close();
        }
    }

    /** No handler of a benchmark calls over HTTP, so the tickets need no network. */
    @SuppressWarnings("NullAway")
    private static ServiceHost createHost(Service service, NodeEventLoop loop) {
        return new ServiceHost(
                service, loop, HandlerScheduler.create(), new ContextTickets(0, loop, null, _ -> null), false);
    }

    private TraceCounts measurePass() throws IOException, InterruptedException {
        Duration startCpu = ProcessTimes.getCpuTime();
        long startBytes = IoCounters.readStorageBytes(ProcessHandle.current());
        long startNanos = System.nanoTime();
        groups.forEach(this::startCall);
        while (!deliveries.isEmpty()
                || groups.stream().anyMatch(group -> group.running || !group.output.idle() || hasInput(group))) {
            Objects.requireNonNullElse(events.poll(1, TimeUnit.MILLISECONDS), () -> {})
                    .run();
            while (!deliveries.isEmpty() && deliveries.element().dueNanos <= System.nanoTime()) {
                deliveries.remove().action.run();
            }
            groups.stream().filter(ReplayGroups::hasWork).forEach(this::startCall);
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double cpuSeconds = ProcessTimes.getCpuTime().minus(startCpu).toMillis() / 1e3;
        if (groups.stream().anyMatch(group -> !group.output.pass().firstStop().equals(StepOrder.MAX))) {
            throw new IllegalStateException("the first pass has stopped requests, expected none");
        }
        TraceCounts counts =
                groups.stream().map(group -> group.output.counts()).reduce(TraceCounts.ZERO, TraceCounts::merge);
        System.gc();
        System.out.printf(
                Locale.ROOT,
                "rerun=%d fields=%d executions=%d seconds=%.2f cpu_seconds=%.1f"
                        + " engine_cpu_seconds=%.2f busiest_cpu_seconds=%.2f busiest_span_seconds=%.2f"
                        + " busiest_mb=%d read_mb=%d engine_calls=%d batches=%d tasks=%d"
                        + " accounted_mb=%d heap_mb=%d revision_mb=%d batch_mb=%d task_mb=%d%n",
                Objects.requireNonNull(counts.replay()).rerunRequests(),
                counts.dirtyFields(),
                summarize(group -> group.engine.getExecutionCount()).getSum(),
                seconds,
                cpuSeconds,
                summarize(group -> group.pool.getCpuNanos()).getSum() / 1e9,
                summarize(group -> group.pool.getCpuNanos()).getMax() / 1e9,
                summarize(group -> group.pool.getSpanNanos()).getMax() / 1e9,
                summarize(group -> group.engine.getAllocatedBytes()).getMax() / 1_000_000,
                (IoCounters.readStorageBytes(ProcessHandle.current()) - startBytes) / 1_000_000,
                callCount,
                batchCount,
                taskCount,
                summarize(group -> group.engine.getAllocatedBytes()).getSum() / 1_000_000,
                (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) / 1_000_000,
                revisionBytes / 1_000_000,
                batchBytes / 1_000_000,
                taskBytes / 1_000_000);
        return counts;
    }

    private LongSummaryStatistics summarize(ToLongFunction<Group> function) {
        return groups.stream().mapToLong(function).summaryStatistics();
    }

    private static boolean hasWork(Group group) {
        return !group.running
                && System.nanoTime() - group.callStartNanos
                        >= TimeUnit.MILLISECONDS.toNanos(group.output.lingerMillis())
                && hasInput(group);
    }

    private static boolean hasInput(Group group) {
        return group.output.runnable()
                || !group.output.unsentShards().isEmpty()
                || !group.batches.isEmpty()
                || !group.results.isEmpty();
    }

    private void startCall(Group group) {
        var input = new ReplayInput(
                group.endOffset,
                Long.MAX_VALUE,
                PassDecision.NONE,
                List.of(),
                group.batches,
                group.results,
                group.output.unsentShards(),
                new EngineView(Collections.nCopies(groups.size(), Stamp.ZERO), false));
        group.batches = new ArrayList<>();
        group.results = new ArrayList<>();
        group.running = true;
        group.callStartNanos = System.nanoTime();
        callCount++;
        group.pool.submit(() -> group.engine.advance(input), output -> onOutput(group, output), ReplayGroups::rethrow);
    }

    private void onOutput(Group group, ReplayOutput output) {
        if (!output.refusal().isEmpty()) {
            throw new IllegalStateException(output.refusal());
        }
        group.running = false;
        group.output = output;
        batchCount += output.batches().size();
        taskCount += output.tasks().size();
        output.revisions().forEach(revision -> revisionBytes += revision.content().length);
        for (PeerBatch batch : output.batches()) {
            batchBytes += batch.content().length;
            var received = new PeerBatch(groups.indexOf(group), batch.content());
            deliverAfter(
                    ROUND_TRIP_MILLIS / 2,
                    () -> groups.get(batch.group()).batches.add(received));
        }
        for (ExecutorPayload task : output.tasks()) {
            taskBytes += task.content().length;
            ShardTasks tasks = tasksByShard.computeIfAbsent(task.shardId(), _ -> new ShardTasks());
            tasks.unsent.add(task);
            sendTasks(group, tasks);
        }
    }

    private void sendTasks(Group group, ShardTasks tasks) {
        for (; tasks.sentCount < MAX_SENT_TASKS && !tasks.unsent.isEmpty(); tasks.sentCount++) {
            ExecutorPayload task = tasks.unsent.remove();
            long delayMillis = ROUND_TRIP_MILLIS + (task.shardId() % SLOW_SHARD_INTERVAL == 0 ? SLOW_SHARD_MILLIS : 0);
            executorPool.submit(
                    () -> runTask(task),
                    result -> deliverAfter(delayMillis, () -> {
                        group.results.add(result);
                        tasks.sentCount--;
                        sendTasks(group, tasks);
                    }),
                    ReplayGroups::rethrow);
        }
    }

    /** Deliveries with equal delays keep their order. */
    private void deliverAfter(long delayMillis, Runnable action) {
        if (delayMillis == 0) {
            action.run();
        } else {
            deliveries.add(new Delivery(
                    System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis), deliveryCount++, action));
        }
    }

    private ExecutorPayload runTask(ExecutorPayload task) {
        List<byte[]> results = new ArrayList<>();
        Objects.requireNonNull(executors.get(topology.getShard(task.shardId()).service()))
                .execute(task.content(), (content, _) -> results.add(content));
        return new ExecutorPayload(task.shardId(), task.taskId(), results.getFirst());
    }

    private static void rethrow(RuntimeException error) {
        throw error;
    }
}
