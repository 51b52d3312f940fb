package dev.untaint.benchmarks.micro;

import dev.untaint.benchmarks.metrics.ProcessTimes;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Clock;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.runtime.store.RocksStore;
import dev.untaint.shard.IngressRequest;
import dev.untaint.shard.Shard;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.transport.BackgroundPool;
import dev.untaint.transport.NodeEventLoop;
import dev.untaint.transport.SystemClock;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Times one shard's staging and sweep, on RocksDB and a real event loop, under 1,000 queries/s. Like every repair, it
 * runs once in a new JVM. The log is a {@link SweepGroup}.
 *
 * <pre>
 * SweepBenchmark NEW_DIRECTORY ledger|notification|wide|large ITEM_COUNT
 * </pre>
 */
public final class SweepBenchmark {
    private static final int BACKGROUND_THREADS = 2;
    private static final long QUERY_INTERVAL_NANOS = 1_000_000;
    private static final long IDLE_PHASE_MILLIS = 3_000;
    private static final long TIMEOUT_SECONDS = 300;
    private static final int QUERIED_KEYS = 1_000;

    private final NodeEventLoop loop;
    private final Shard shard;

    private SweepBenchmark(NodeEventLoop loop, Shard shard) {
        this.loop = loop;
        this.shard = shard;
    }

    public static void main(String[] arguments) {
        if (arguments.length != 3) {
            throw new IllegalArgumentException("expected NEW_DIRECTORY ledger|notification|wide|large ITEM_COUNT");
        }
        SweepShape shape = SweepShape.valueOf(arguments[1].toUpperCase(Locale.ROOT));
        int itemCount = Integer.parseInt(arguments[2]);
        try (RocksStore store = new RocksStore(Path.of(arguments[0], "store"), "benchmark", 0);
                NodeEventLoop loop = new NodeEventLoop("shard");
                BackgroundPool background = new BackgroundPool(loop, BACKGROUND_THREADS)) {
            Clock clock = new SystemClock(loop);
            SweepGroup group = new SweepGroup(clock, shape.fillStore(store, itemCount), shape.createChunks(itemCount));
            ShardInfo info = new ShardInfo(0, "service", 0, 0);
            Shard shard = new Shard(
                    info,
                    new Topology(1, List.of(info)),
                    ShardOptions.DEFAULTS,
                    new Environment(clock, group, background, new Random(1)),
                    store,
                    new QueryService());
            group.connect(shard);
            loop.run(shard::start);
            SweepBenchmark benchmark = new SweepBenchmark(loop, shard);
            benchmark.measurePhase("warm-up", System::gc, startIdleTimer());
            benchmark.measurePhase("stage", group::stage, group.staged);
            benchmark.measurePhase("sweep", group::commit, group.finished);
            // The store and the compilers still work after the repair has finished.
            benchmark.measurePhase("cool-down", () -> {}, startIdleTimer());
            System.out.printf(
                    Locale.ROOT,
                    "changed_fields=%d appended_bytes=%d%n",
                    group.finished.join().changedFields(),
                    loop.call(group::getAppendedBytes));
            CompletableFuture<Boolean> stopped = new CompletableFuture<>();
            loop.run(() -> shard.stop(() -> stopped.complete(true)));
            stopped.join();
        }
    }

    /** Runs {@code start} on the event loop, and sends open-loop queries on clean keys until {@code end} completes. */
    private void measurePhase(String name, Runnable start, CompletableFuture<?> end) {
        Histogram latencyMicros = new ConcurrentHistogram(2);
        long startCpuMillis = ProcessTimes.getCpuTime().toMillis();
        long startCollectionMillis = ProcessTimes.getGcMillis();
        long startNanos = System.nanoTime();
        CompletableFuture<?> bounded = end.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        loop.execute(start);
        for (long count = 0; !bounded.isDone(); count++) {
            long dueNanos = startNanos + count * QUERY_INTERVAL_NANOS;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            var request = new IngressRequest("clean-" + count % QUERIED_KEYS, "get", "user", TraceId.NONE, new byte[0]);
            loop.execute(() -> shard.submit(
                    request, _ -> latencyMicros.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1_000)));
        }
        bounded.join();
        System.out.printf(
                Locale.ROOT,
                "%s: wall_millis=%d cpu_millis=%d collection_millis=%d query_millis p50=%.1f p99=%.1f max=%.1f%n",
                name,
                (System.nanoTime() - startNanos) / 1_000_000,
                ProcessTimes.getCpuTime().toMillis() - startCpuMillis,
                ProcessTimes.getGcMillis() - startCollectionMillis,
                latencyMicros.getValueAtPercentile(50) / 1e3,
                latencyMicros.getValueAtPercentile(99) / 1e3,
                latencyMicros.getMaxValue() / 1e3);
    }

    private static CompletableFuture<Boolean> startIdleTimer() {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, IDLE_PHASE_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** A service whose every handler is a query of one field. */
    private static final class QueryService implements ServiceCode, Execution {
        @Override
        public HandlerInfo findHandler(String name) {
            return new HandlerInfo(true, true, false);
        }

        @Override
        public Execution createExecution(Invocation invocation) {
            return this;
        }

        @Override
        public void resume(StepContext step) {
            step.get("field");
            step.end(new StepResult.Return(new byte[0]));
        }

        @Override
        public void abort() {}

        @Override
        public boolean hasOperation(String name) {
            return false;
        }

        @Override
        public Value applyOperation(String name, Value current, Value argument) {
            throw new IllegalArgumentException("the service has no operation " + name);
        }

        @Override
        public void executeEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
            throw new IllegalArgumentException("the service emitted no effect " + effectId);
        }

        @Override
        public boolean hasCompensator(String type) {
            return false;
        }

        @Override
        public void compensateEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
            throw new IllegalArgumentException("effect type " + type + " has no compensator");
        }
    }
}
