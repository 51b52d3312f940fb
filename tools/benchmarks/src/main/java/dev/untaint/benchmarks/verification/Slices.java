package dev.untaint.benchmarks.verification;

import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.model.id.Ids;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.ScopedReplayOracle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Divides the keys of a cluster into slices, runs their stages, and sums what their last stages report. Each current
 * replica of a group gets equally many of its slices. A stage that fails is repeated on the next. Thread-safe.
 */
final class Slices implements ScopedReplayOracle.Slices {
    /** A slice of this size needs about 4 GiB of heap. */
    private static final long MAX_STEPS_PER_SLICE = 40_000_000;

    private static final int ESTIMATED_STEPS_PER_COMMAND = 11;

    /** Gets the result of one slice, on several threads at once. */
    interface ResultConsumer {
        void accept(byte[] oracleState) throws IOException;
    }

    private final Topology topology;
    private final SliceRunner runner;
    private final Consumer<String> progress;
    private final List<Slice> slices = new ArrayList<>();
    private final List<List<Slice>> slicesByGroup = new ArrayList<>();
    private final Map<String, Long> changeCounts = new ConcurrentSkipListMap<>();
    private final List<String> violations = new CopyOnWriteArrayList<>();
    private final LongAdder keyCount = new LongAdder();
    private final LongAdder queryCount = new LongAdder();

    /** Without {@code logHosts}, which a generated history has, this process runs one slice for each group. */
    Slices(
            String repairId,
            Profile profile,
            ClusterFile cluster,
            List<List<LogNodeConfig>> replicasByGroup,
            @Nullable SliceRunner logHosts,
            Consumer<String> progress) {
        this.progress = progress;
        topology = cluster.toTopology();
        runner = logHosts == null ? new SliceWorker(cluster, progress) : logHosts;
        long minLiveId = logHosts == null
                ? SliceTask.NOT_GENERATED
                : Ids.create(NodeDataGenerator.readEndMillis(cluster) + 1, 0, false, 0);
        long stepCount = ESTIMATED_STEPS_PER_COMMAND
                * (profile.history().commands() + profile.history().laterCommands());
        for (List<LogNodeConfig> replicas : replicasByGroup) {
            int group = slicesByGroup.size();
            long countPerReplica =
                    Math.ceilDiv(stepCount, MAX_STEPS_PER_SLICE * replicasByGroup.size() * replicas.size());
            int count = logHosts == null ? 1 : replicas.size() * (int) countPerReplica;
            slicesByGroup.add(new ArrayList<>());
            for (int index = 0; index < count; index++) {
                var task = new SliceTask(
                        repairId, SliceTask.Stage.VERIFY_REMOVAL, new byte[0], minLiveId, group, index, count);
                slices.add(new Slice(slices.size(), task, replicas));
                slicesByGroup.getLast().add(slices.getLast());
            }
        }
    }

    @Override
    public int getCount() {
        return slices.size();
    }

    @Override
    public int findSlice(Key key) {
        ShardInfo owner = Objects.requireNonNull(topology.findOwner(key.service(), key.name()), key::toString);
        return slicesByGroup.get(owner.group()).stream()
                .filter(slice -> slice.task.getKeys().contains(key.name()))
                .findFirst()
                .orElseThrow()
                .number;
    }

    @Override
    public byte[] readWrites(int slice, byte[] query) {
        queryCount.increment();
        try {
            return slices.get(slice)
                    .runStage(SliceTask.Stage.READ_WRITES, query)
                    .oracleState();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BenchmarkException("the query of slice " + slice + " was interrupted", e);
        }
    }

    /** Runs {@code stage} on all slices at once. {@code createPayload} takes the number of one. */
    void runStage(SliceTask.Stage stage, IntFunction<byte[]> createPayload, ResultConsumer consumer)
            throws InterruptedException {
        List<SliceResult> results;
        try (var tasks = new Tasks()) {
            results = Tasks.getResults(tasks.startAll(slices, slice -> {
                SliceResult result = slice.runStage(stage, createPayload.apply(slice.number));
                consumer.accept(result.oracleState());
                return result.withoutOracleState();
            }));
        }
        for (SliceResult result : results) {
            result.changeCounts().forEach(count -> changeCounts.merge(count.service(), count.count(), Long::sum));
            violations.addAll(result.violations());
            keyCount.add(result.keyCount());
        }
        for (List<Slice> group : slicesByGroup) {
            checkStepCount(
                    group.getFirst().task.group(),
                    results.subList(group.getFirst().number, group.getLast().number + 1));
        }
    }

    long getKeyCount() {
        return keyCount.sum();
    }

    /** Returns the number of calls of {@link #readWrites}. */
    long getQueryCount() {
        return queryCount.sum();
    }

    Map<String, Long> getChangeCounts() {
        return changeCounts;
    }

    /** Returns the violations that the oracle does not report. */
    List<String> getViolations() {
        return violations;
    }

    private void checkStepCount(int group, List<SliceResult> results) {
        long stepCount =
                results.stream().mapToLong(SliceResult::generatedStepCount).sum();
        List<Long> expected = results.stream()
                .map(SliceResult::expectedGeneratedStepCount)
                .distinct()
                .toList();
        if (!expected.equals(List.of(stepCount))) {
            violations.add(
                    "group " + group + " has " + stepCount + " steps before the live traffic, expected " + expected);
        }
    }

    private final class Slice {
        final int number;
        final SliceTask task;

        private final List<LogNodeConfig> replicas;
        private int replicaIndex;
        private @Nullable SliceTask openingTask;

        Slice(int number, SliceTask task, List<LogNodeConfig> replicas) {
            this.number = number;
            this.task = task;
            this.replicas = replicas;
            replicaIndex = task.sliceIndex() % replicas.size();
        }

        synchronized SliceResult runStage(SliceTask.Stage stage, byte[] payload) throws InterruptedException {
            SliceTask next = task.withStage(stage, payload);
            for (int failureCount = 0; ; failureCount++) {
                LogNodeConfig replica = replicas.get(replicaIndex);
                try {
                    if (failureCount > 0 && openingTask != null) {
                        runner.verifySlice(replica, openingTask);
                    }
                    SliceResult result = runner.verifySlice(replica, next);
                    openingTask = stage == SliceTask.Stage.OPEN_REPLAY ? next : openingTask;
                    return result;
                } catch (IOException e) {
                    String failure = task.describeSlice() + " failed on " + replica.name() + ": " + e;
                    if (failureCount == replicas.size()) {
                        throw new BenchmarkException(failure, e);
                    }
                    progress.accept("  " + failure + "; repeating it on the next replica");
                    replicaIndex = (replicaIndex + 1) % replicas.size();
                }
            }
        }
    }
}
