package dev.untaint.replication;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * The settings of one {@link RaftReplica}.
 *
 * @param directory the data directory, used by this replica alone and created if absent
 * @param clusterId with {@code groupName}, identifies the group; peers and files of any other group are refused
 * @param groupName the group's name within the cluster, also used in thread names and log lines
 * @param replica this replica's index in {@code peers}
 * @param peers the Raft addresses of the three replicas; each control channel listens on the next port
 * @param preferredLeader the replica that starts an election first when the whole group starts
 * @param checkpointThresholdBytes the bytes of applied entries after which a checkpoint is written
 */
public record ReplicaOptions(
        Path directory,
        String clusterId,
        String groupName,
        int replica,
        List<InetSocketAddress> peers,
        int preferredLeader,
        long checkpointThresholdBytes) {
    public static final int REPLICA_COUNT = 3;
    public static final long DEFAULT_CHECKPOINT_THRESHOLD_BYTES = 64L << 20;

    public ReplicaOptions {
        peers = validatePeers(peers);
        validateIndex("replica", replica);
        validateIndex("preferredLeader", preferredLeader);
        if (checkpointThresholdBytes <= 0) {
            throw new IllegalArgumentException(
                    "checkpointThresholdBytes must be positive, got " + checkpointThresholdBytes);
        }
    }

    static List<InetSocketAddress> validatePeers(List<InetSocketAddress> peers) {
        if (peers.size() != REPLICA_COUNT || peers.stream().distinct().count() != REPLICA_COUNT) {
            throw new IllegalArgumentException("peers must hold 3 distinct addresses, got " + peers);
        }
        return List.copyOf(peers);
    }

    private static void validateIndex(String name, int index) {
        if (index < 0 || index >= REPLICA_COUNT) {
            throw new IllegalArgumentException(name + " must be 0, 1 or 2, got " + index);
        }
    }
}
