package dev.untaint.benchmarks.verification;

import com.github.luben.zstd.ZstdInputStream;
import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.benchmarks.load.SampleLog;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.oracle.SliceCombiner;
import dev.untaint.oracle.Verdict;
import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Verifies a generated history of any size: the machines of the log nodes check it in slices, and this process combines
 * their results. It does not count the key-level suspects, which needs all keys at once. Owned by one thread.
 */
public final class SlicedVerification {
    /** A slice of this size needs about 3 GiB of heap. */
    private static final long MAX_STEPS_PER_SLICE = 30_000_000;

    private static final int ESTIMATED_STEPS_PER_COMMAND = 11;

    /** Runs a {@link SliceVerifier} on the machine of a log node. */
    public interface Runner {
        SliceResult verifySlice(LogNodeConfig replica, SliceTask task) throws IOException, InterruptedException;
    }

    private final ClusterFile cluster;
    private final Runner runner;
    private final long minLiveId;
    private final int sliceCount;
    private final Consumer<String> progress;
    private final Map<String, Long> changeCounts = new ConcurrentSkipListMap<>();
    private final List<String> violations = new CopyOnWriteArrayList<>();
    private final LongAdder keyCount = new LongAdder();

    public SlicedVerification(Profile profile, ClusterFile cluster, Runner runner, Consumer<String> progress) {
        this.cluster = cluster;
        this.runner = runner;
        this.progress = progress;
        minLiveId = Ids.create(NodeDataGenerator.readEndMillis(cluster) + 1, 0, false, 0);
        long stepCount = ESTIMATED_STEPS_PER_COMMAND
                * (profile.history().commands() + profile.history().laterCommands());
        sliceCount = NodeIds.REPLICA_COUNT
                * (int) Math.ceilDiv(
                        stepCount, MAX_STEPS_PER_SLICE * cluster.getLogNodes().size());
    }

    Verdict run(String repairId, Closure closure, Collection<SampleLog> samples) throws InterruptedException {
        var timer = new StageTimer(progress);
        byte[] encoded = closure.encode();
        var combiner = new SliceCombiner(List.of(closure.toRepair(Workload.ATTACKER)), ReportChecks::evaluateOperation);
        try (var tasks = new Tasks()) {
            List<List<Future<SliceResult>>> resultsByGroup = IntStream.range(0, cluster.getLogGroupCount())
                    .mapToObj(group -> tasks.startAll(
                            IntStream.range(0, sliceCount).boxed().toList(),
                            index -> verifySlice(
                                    new SliceTask(repairId, encoded, minLiveId, group, index, sliceCount), combiner)))
                    .toList();
            for (int group = 0; group < resultsByGroup.size(); group++) {
                checkStepCount(group, Tasks.getResults(resultsByGroup.get(group)));
            }
        }
        timer.finishStage("checked the history and %,d keys of the shards, in %d slices,"
                .formatted(keyCount.sum(), sliceCount * cluster.getLogGroupCount()));
        ReportChecks.forEachAcknowledgement(
                samples,
                sample -> combiner.checkAcknowledgement(sample.requestId(), sample.callCount(), sample.epoch()));
        Verdict verdict = combiner.finish();
        timer.finishStage("checked the acknowledgements and each member's reason");
        return verdict;
    }

    Map<String, Long> getChangeCounts() {
        return changeCounts;
    }

    /** Returns the violations that the verdict does not have. */
    List<String> getViolations() {
        return violations;
    }

    private SliceResult verifySlice(SliceTask task, SliceCombiner combiner) throws IOException, InterruptedException {
        List<LogNodeConfig> replicas = cluster.getLogNodes(task.group());
        SliceResult result;
        try {
            result = runner.verifySlice(replicas.get(task.sliceIndex() % replicas.size()), task);
        } catch (IOException e) {
            progress.accept("  repeating slice %d of group %d on the next replica: %s"
                    .formatted(task.sliceIndex(), task.group(), e));
            result = runner.verifySlice(replicas.get((task.sliceIndex() + 1) % replicas.size()), task);
        }
        try (var input = new DataInputStream(
                new FastBufferedInputStream(new ZstdInputStream(new ByteArrayInputStream(result.oracleState()))))) {
            combiner.addSlice(input);
        }
        result.changeCounts().forEach(count -> changeCounts.merge(count.service(), count.count(), Long::sum));
        violations.addAll(result.violations());
        keyCount.add(result.keyCount());
        return result;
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
}
