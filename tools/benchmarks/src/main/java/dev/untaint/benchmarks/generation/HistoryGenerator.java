package dev.untaint.benchmarks.generation;

import dev.untaint.api.Service;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;

/**
 * Runs all requests of a profile's history, and passes the records of chosen shards to sinks. The records depend only
 * on the profile, the layout and the end time: not on the chosen shards, the number of threads or their timing.
 *
 * <p>Batches of requests run speculatively, on all cores. The calling thread commits them in order, and runs a request
 * again if one of its observations was stale. Owned by one thread, for one run.
 */
public final class HistoryGenerator {
    /** Each shard appends once per batch, which is about 20 ms at peak load. */
    private static final int BATCH_SLOTS = 128;

    /** More speculation would keep more cores busy, but would cause more conflicts. */
    private static final int MAX_SPECULATIVE_BATCHES = 24;

    private static final int MAX_UNWRITTEN_BATCHES = 64;
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    private final Workload workload;
    private final Schedule schedule;
    private final ClusterFile cluster;
    private final int distinctQueryCount;
    private final Consumer<String> progress;
    private final List<Partition> partitions = new ArrayList<>();
    private final Int2ObjectMap<Partition> partitionsByShard = new Int2ObjectOpenHashMap<>();
    private final Map<String, ServiceState> services = new HashMap<>();
    private final ArrayDeque<CompletableFuture<?>> unwrittenBatches = new ArrayDeque<>();
    private long nextTimestamp;
    private long reportNanos = System.nanoTime();

    /** The last record is dated {@code endMillis}. */
    public HistoryGenerator(Profile profile, ClusterFile cluster, long endMillis, Consumer<String> progress) {
        this.cluster = cluster;
        this.progress = progress;
        workload = new Workload(profile);
        schedule = new Schedule(profile, workload, endMillis);
        distinctQueryCount =
                (int) Math.min(profile.history().distinctQueries(), schedule.countQueries(schedule.getSlotCount()));
    }

    /** Makes {@code sink} receive the records of {@code shardIds}, which no other sink has. */
    public void addSink(Collection<Integer> shardIds, StreamSink sink) {
        var partition = new Partition(shardIds, sink, schedule, distinctQueryCount);
        partitions.add(partition);
        for (int shardId : shardIds) {
            if (partitionsByShard.put(shardId, partition) != null) {
                throw new IllegalArgumentException("shard " + shardId + " already has a sink");
            }
        }
    }

    /** Returns the streams when the sinks have all their records. */
    public List<GeneratedStream> run(int threadCount) {
        Topology topology = cluster.toTopology();
        for (Service service : new Tamberlo().services(cluster.applicationSettings())) {
            services.put(service.name(), new ServiceState(service, topology, partitionsByShard::containsKey));
            topology.getShards().stream()
                    .filter(shard ->
                            shard.service().equals(service.name()) && partitionsByShard.containsKey(shard.id()))
                    .forEach(shard -> addDeployment(shard.id(), service.version()));
        }
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            runCommands(0, schedule.getSetupCount(), executor);
            runBatches(
                    0,
                    distinctQueryCount,
                    executor,
                    createQueryRunner(),
                    (steps, _) -> steps.forEach(
                            step -> partitionsByShard.get(step.shardId()).addQueryStep(step)));
            runCommands(schedule.getSetupCount(), schedule.getSlotCount(), executor);
            unwrittenBatches.forEach(CompletableFuture::join);
        }
        return partitions.stream()
                .flatMap(partition -> partition.describeStreams().stream())
                .toList();
    }

    private void addDeployment(int shardId, String version) {
        long timestamp = Timestamps.createFirst(schedule.getTimeMillis(0) - 1) + shardId;
        partitionsByShard
                .get(shardId)
                .addDraft(new Draft.Complete(shardId, new StreamRecord.CodeStarted(timestamp, version)));
    }

    private void runCommands(long firstSlot, long endSlot, Executor executor) {
        runBatches(firstSlot, endSlot, executor, this::speculate, (executions, batchEnd) -> {
            for (Execution execution : executions) {
                Execution committed = execution.commit();
                nextTimestamp = committed.assignTimestamps(nextTimestamp);
                for (Draft draft : committed.drafts) {
                    partitionsByShard.get(draft.shardId()).addDraft(draft);
                }
            }
            partitions.forEach(partition -> unwrittenBatches.add(partition.submitBatch(batchEnd, executor)));
            while (unwrittenBatches.size() > MAX_UNWRITTEN_BATCHES * partitions.size()) {
                unwrittenBatches.remove().join();
            }
            if (System.nanoTime() - reportNanos > PROGRESS_INTERVAL.toNanos()) {
                reportNanos = System.nanoTime();
                progress.accept("  %d%% generated".formatted(100 * batchEnd / schedule.getSlotCount()));
            }
        });
    }

    private List<Execution> speculate(long firstSlot, long endSlot) {
        List<Execution> executions = new ArrayList<>(BATCH_SLOTS);
        long slot = firstSlot;
        for (UserRequest request : schedule.drawCommands(firstSlot, endSlot)) {
            if (request != null) {
                executions.add(new Execution(services, schedule, slot, request, true).run());
            }
            slot++;
        }
        return executions;
    }

    /** Which fields one of Tamberlo's queries reads does not change after the set-up, so each runs only once. */
    private BatchTask<List<Partition.QueryStep>> createQueryRunner() {
        Map<List<Op>, List<Op>> sharedOps = new ConcurrentHashMap<>();
        return (firstIndex, endIndex) -> {
            LongFunction<UserRequest> source = workload.createQuerySource();
            List<Partition.QueryStep> steps = new ArrayList<>();
            for (long index = firstIndex; index < endIndex; index++) {
                for (Draft draft : new Execution(services, schedule, 0, source.apply(index), true).run().drafts) {
                    if (draft instanceof Draft.Step step && !step.accesses().isEmpty()) {
                        List<Op> ops = step.accesses().stream()
                                .map(Access::createQueryOp)
                                .toList();
                        steps.add(new Partition.QueryStep(
                                (int) index,
                                Ids.getShardId(step.request().id()),
                                step.shardId(),
                                step.request().principal(),
                                step.key(),
                                sharedOps.computeIfAbsent(ops, Function.identity())));
                    }
                }
            }
            return steps;
        };
    }

    /** Runs {@code task} on consecutive ranges in parallel, and passes each result and its range's end on, in order. */
    private static <T> void runBatches(
            long first, long end, Executor executor, BatchTask<T> task, ObjLongConsumer<T> consumer) {
        var results = new ArrayDeque<CompletableFuture<T>>();
        long submittedEnd = first;
        for (long start = first; start < end; start += BATCH_SLOTS) {
            while (submittedEnd < end && results.size() < MAX_SPECULATIVE_BATCHES) {
                long batchStart = submittedEnd;
                submittedEnd += BATCH_SLOTS;
                results.add(CompletableFuture.supplyAsync(
                        () -> task.run(batchStart, Math.min(end, batchStart + BATCH_SLOTS)), executor));
            }
            consumer.accept(results.remove().join(), Math.min(end, start + BATCH_SLOTS));
        }
    }

    private interface BatchTask<T> {
        T run(long first, long end);
    }
}
