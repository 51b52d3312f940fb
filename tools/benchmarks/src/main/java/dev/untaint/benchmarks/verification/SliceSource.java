package dev.untaint.benchmarks.verification;

import dev.untaint.analysis.history.KeySlice;
import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.replay.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tools.jackson.databind.JsonNode;

/**
 * Reads what the cluster has of one slice: its history from one replica, its reported changes, and the stored values of
 * its keys. The last two are read in the background. {@link #addKey} is thread-safe.
 */
final class SliceSource implements AutoCloseable {
    private final SliceTask task;
    private final KeySlice keys;
    private final Topology topology;
    private final LogNodeConfig replica;
    private final Tasks tasks = new Tasks();
    private final ServiceClient services;
    private final GroupClient group;
    private final StoredValues storedValues;
    private final Future<CompressedList> changes;
    private final LongAdder foreignKeyCount = new LongAdder();
    private final List<String> violations = new ArrayList<>();
    private long checkedKeyCount;

    SliceSource(SliceTask task, ClusterFile cluster, LogNodeConfig replica, RetryPolicy retries) {
        this.task = task;
        this.replica = replica;
        keys = task.getKeys();
        topology = cluster.toTopology();
        services = new ServiceClient(cluster);
        group = new GroupClient(task.group(), List.of(AdminClient.createForNode(cluster, replica)), retries);
        storedValues = new StoredValues(new KeyReader(services, retries));
        changes = tasks.start(
                () -> CompressedList.download(group, AdminClient.getRepairPath(task.repairId()) + "/changes"));
    }

    void readPages(boolean hasDetails, Consumer<byte[]> consumer) throws InterruptedException {
        HistoryExport.readReplicaPages(group, keys, hasDetails, consumer);
    }

    /** Starts to read the stored value of a key that the history of {@code shard} has. */
    void addKey(ShardId shard, String key) {
        ShardInfo owner = topology.findOwner(shard.service(), key);
        if (owner == null || owner.index() != shard.index() || owner.group() != task.group() || !keys.contains(key)) {
            foreignKeyCount.increment();
        }
        storedValues.addKey(shard, key);
    }

    /** Like {@link #addKey}, for a key that only a rerun has written. */
    void addNewKey(Key key) {
        ShardInfo owner = Objects.requireNonNull(topology.findOwner(key.service(), key.name()));
        addKey(new ShardId(key.service(), owner.index()), key.name());
    }

    /** Returns the changes of the whole group. */
    CompressedList getChanges() throws InterruptedException {
        return Tasks.getResult(changes);
    }

    /** A key of another group is in one of this group's slices too, whose oracle then rejects its change. */
    boolean isOwnChange(JsonNode change) {
        return keys.contains(change.required("key").stringValue());
    }

    /** Passes the stored value of each added key to {@code check}, and returns their number. */
    long checkKeys(StoredValues.ValueCheck check, LongSupplier getExpectedCount) throws InterruptedException {
        checkedKeyCount = storedValues.check(check);
        if (checkedKeyCount != getExpectedCount.getAsLong() || foreignKeyCount.sum() > 0) {
            violations.add("%s has %d keys, of which %d were read and %d belong elsewhere"
                    .formatted(
                            task.describeSlice(),
                            getExpectedCount.getAsLong(),
                            checkedKeyCount,
                            foreignKeyCount.sum()));
        }
        return checkedKeyCount;
    }

    SliceResult createResult(byte[] oracleState, long generatedStepCount, Map<String, Long> changeCounts)
            throws IOException {
        return new SliceResult(
                oracleState,
                checkedKeyCount,
                generatedStepCount,
                task.minLiveId() == SliceTask.NOT_GENERATED ? 0 : NodeDataGenerator.readStepCount(replica),
                changeCounts.entrySet().stream()
                        .map(entry -> new SliceResult.ChangeCount(entry.getKey(), entry.getValue()))
                        .toList(),
                violations);
    }

    @Override
    public void close() {
        tasks.close();
        storedValues.close();
        group.close();
        services.close();
    }
}
