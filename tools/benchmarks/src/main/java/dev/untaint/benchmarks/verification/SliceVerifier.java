package dev.untaint.benchmarks.verification;

import com.github.luben.zstd.ZstdOutputStream;
import dev.untaint.analysis.history.KeySlice;
import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.Step;
import dev.untaint.oracle.Verification;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Verifies one slice of a log group's keys on the machine of one of its replicas: every step, every reported change,
 * and the final value of every key. Its memory is that of the slice and the closure. Owned by one thread.
 */
public final class SliceVerifier {
    private final SliceTask task;
    private final ClusterFile cluster;
    private final Topology topology;
    private final LogNodeConfig replica;
    private final RetryPolicy retries;
    private final KeySlice slice;
    private final LongAdder generatedStepCount = new LongAdder();
    private final LongAdder foreignKeyCount = new LongAdder();

    public SliceVerifier(SliceTask task, ClusterFile cluster, LogNodeConfig replica, RetryPolicy retries) {
        this.task = task;
        this.cluster = cluster;
        this.replica = replica;
        this.retries = retries;
        topology = cluster.toTopology();
        slice = new KeySlice(task.sliceIndex(), task.sliceCount());
    }

    public SliceResult run() throws IOException, InterruptedException {
        var timer = new StageTimer(retries.log());
        try (var tasks = new Tasks();
                var services = new ServiceClient(cluster);
                var group =
                        new GroupClient(task.group(), List.of(AdminClient.createForNode(cluster, replica)), retries);
                var storedValues = new StoredValues(new KeyReader(services, retries))) {
            Future<CompressedList> changes = tasks.start(
                    () -> CompressedList.download(group, AdminClient.getRepairPath(task.repairId()) + "/changes"));
            Oracle oracle = readHistory(group, storedValues);
            timer.finishStage("read slice " + slice + " of group " + task.group());
            Verification verification = oracle.replay();
            timer.finishStage("replayed it without the closure");
            Map<String, Long> changeCounts =
                    ReportChecks.checkChanges(verification, List.of(Tasks.getResult(changes)), this::isOwnChange);
            timer.finishStage("checked the changes");
            List<String> violations = new ArrayList<>();
            long keyCount = storedValues.check(verification::checkFinalValues);
            if (keyCount != verification.getKeyCount() || foreignKeyCount.sum() > 0) {
                violations.add("slice %s of group %d has %d keys, of which %d were read and %d belong elsewhere"
                        .formatted(slice, task.group(), verification.getKeyCount(), keyCount, foreignKeyCount.sum()));
            }
            timer.finishStage("checked %,d keys of the shards".formatted(keyCount));
            return new SliceResult(
                    finishOracle(verification),
                    keyCount,
                    generatedStepCount.sum(),
                    NodeDataGenerator.readStepCount(replica),
                    changeCounts.entrySet().stream()
                            .map(entry -> new SliceResult.ChangeCount(entry.getKey(), entry.getValue()))
                            .toList(),
                    violations);
        }
    }

    private Oracle readHistory(GroupClient group, StoredValues storedValues) throws InterruptedException {
        Oracle oracle = Oracle.createForSlice(
                List.of(Closure.decode(task.closure()).toRepair(Workload.ATTACKER)),
                ReportChecks::evaluateOperation,
                (shard, key) -> {
                    ShardInfo owner = topology.findOwner(shard.service(), key);
                    if (owner == null
                            || owner.index() != shard.index()
                            || owner.group() != task.group()
                            || !slice.contains(key)) {
                        foreignKeyCount.increment();
                    }
                    storedValues.addKey(shard, key);
                },
                task.minLiveId());
        Consumer<Step> countStep = step -> generatedStepCount.add(step.requestId() < task.minLiveId() ? 1 : 0);
        HistoryExport.readReplicaPages(group, slice, page -> oracle.readHistoryPage(page, countStep));
        return oracle;
    }

    /** A key of another group is in one of this group's slices too, whose oracle then rejects its change. */
    private boolean isOwnChange(JsonNode change) {
        return slice.contains(change.required("key").stringValue());
    }

    private static byte[] finishOracle(Verification verification) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new DataOutputStream(new FastBufferedOutputStream(new ZstdOutputStream(bytes, 1)))) {
            verification.finishSlice(output);
        }
        return bytes.toByteArray();
    }
}
