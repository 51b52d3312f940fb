package dev.untaint.protocol.environment;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.ShardMessage;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * What the log group and the coordinator of one log node share. It outlives their state machines.
 *
 * @param fileGroupCount the log groups of the cluster file, which the layout may not have yet, or may have lost
 * @param retentionMillis how long history is kept
 * @param maxClosureSize larger closures are refused
 * @param tracerBudget a closure that needs more memory spills to disk
 * @param maxTailRecords the new records that a replay reads at a time. No result depends on it.
 */
public record LogNodeContext(
        int nodeId,
        Supplier<Topology> topology,
        IntSupplier fileGroupCount,
        Environment environment,
        ClusterClock clusterClock,
        long retentionMillis,
        long maxClosureSize,
        MemoryBudget tracerBudget,
        int maxTailRecords,
        ShardAddresses shardAddresses,
        CrashHistory crashes) {
    public static final int DEFAULT_MAX_TAIL_RECORDS = 8_192;

    public LogNodeContext(
            int nodeId,
            Supplier<Topology> topology,
            IntSupplier fileGroupCount,
            Environment environment,
            ClusterClock clusterClock,
            long retentionMillis,
            long maxClosureSize,
            MemoryBudget tracerBudget) {
        this(
                nodeId,
                topology,
                fileGroupCount,
                environment,
                clusterClock,
                retentionMillis,
                maxClosureSize,
                tracerBudget,
                DEFAULT_MAX_TAIL_RECORDS,
                new ShardAddresses(),
                new CrashHistory());
    }

    public LogNodeContext withEnvironment(Environment other) {
        return new LogNodeContext(
                nodeId,
                topology,
                fileGroupCount,
                other,
                clusterClock,
                retentionMillis,
                maxClosureSize,
                tracerBudget,
                maxTailRecords,
                shardAddresses,
                crashes);
    }

    public int getGroup() {
        return NodeIds.getGroup(nodeId);
    }

    public long getMonotonicMillis() {
        return environment.clock().getMonotonicMillis();
    }

    /** Returns the cluster time for a message or a command: {@link ClusterClock#UNKNOWN_MILLIS} if it is absent. */
    public long getClusterMillisOrUnknown() {
        return clusterClock.findMillis().orElse(ClusterClock.UNKNOWN_MILLIS);
    }

    /** The receiver of a {@link ShardMessage} is a shard: see {@link ShardAddresses}. */
    public void send(int receiverId, Message message) {
        if (message instanceof ShardMessage shardMessage) {
            sendToShard(shardAddresses.getNodeId(receiverId), receiverId, shardMessage);
        } else {
            environment.network().send(receiverId, message);
        }
    }

    public void sendToShard(int hostNodeId, int shardId, ShardMessage message) {
        environment
                .network()
                .send(hostNodeId, hostNodeId == shardId ? message : new Routed(nodeId, shardId, 0, message));
    }

    public void sendToReplicas(int group, Message message) {
        for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
            send(NodeIds.ofLogNode(group, replica), message);
        }
    }
}
