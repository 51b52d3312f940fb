package dev.untaint.replication;

import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one {@link RaftReplica}.
 *
 * @param directory the data directory, used by this replica alone and created if absent
 * @param clusterId with {@code groupName}, identifies the group; peers and files of any other group are refused
 * @param groupName the group's name within the cluster, also used in thread names and log lines
 * @param replica this replica's index in {@code peers}
 * @param peers the addresses of the three replicas; this replica binds its own and no other
 * @param preferredLeader the replica that starts an election first when the whole group starts, and to which an
 *     idle leader returns leadership
 * @param checkpointThresholdBytes the bytes of applied entries after which a checkpoint is written; each entry counts
 *     4 KiB more than its size
 * @param tls null for plain TCP
 * @param peerSettings describes the settings on which the replicas must agree; a peer with another text is refused
 * @param spareNames for each replica, the spare that has replaced its first node, or an empty string
 * @param cpuShortage from 0 to 1; a leader spaces its entries in proportion. Any thread may call it.
 */
public record ReplicaOptions(
        Path directory,
        String clusterId,
        String groupName,
        int replica,
        List<InetSocketAddress> peers,
        int preferredLeader,
        long checkpointThresholdBytes,
        @Nullable PeerTls tls,
        String peerSettings,
        List<String> spareNames,
        DoubleSupplier cpuShortage) {
    public static final int REPLICA_COUNT = 3;
    public static final long DEFAULT_CHECKPOINT_THRESHOLD_BYTES = 64L << 20;

    public ReplicaOptions {
        peers = validatePeers(peers);
        spareNames = List.copyOf(spareNames);
        validateIndex("replica", replica);
        validateIndex("preferredLeader", preferredLeader);
        if (checkpointThresholdBytes <= 0) {
            throw new IllegalArgumentException(
                    "checkpointThresholdBytes must be positive, got " + checkpointThresholdBytes);
        }
    }

    /** Options without TLS. */
    public ReplicaOptions(
            Path directory,
            String clusterId,
            String groupName,
            int replica,
            List<InetSocketAddress> peers,
            int preferredLeader,
            long checkpointThresholdBytes) {
        this(
                directory,
                clusterId,
                groupName,
                replica,
                peers,
                preferredLeader,
                checkpointThresholdBytes,
                null,
                "",
                List.of("", "", ""),
                () -> 1);
    }

    public ReplicaOptions withPeerChecks(@Nullable PeerTls peerTls, String settings, List<String> names) {
        return new ReplicaOptions(
                directory,
                clusterId,
                groupName,
                replica,
                peers,
                preferredLeader,
                checkpointThresholdBytes,
                peerTls,
                settings,
                names,
                cpuShortage);
    }

    public ReplicaOptions withCpuShortage(DoubleSupplier shortage) {
        return new ReplicaOptions(
                directory,
                clusterId,
                groupName,
                replica,
                peers,
                preferredLeader,
                checkpointThresholdBytes,
                tls,
                peerSettings,
                spareNames,
                shortage);
    }

    /** Returns the directory of the state machine's files, which each start replaces. */
    Path getWorkingDirectory() {
        return directory.resolve("work");
    }

    boolean isReplacement() {
        return !spareNames.get(replica).isEmpty();
    }

    UUID getGroupUuid() {
        return UUID.nameUUIDFromBytes((clusterId + '\n' + groupName).getBytes(StandardCharsets.UTF_8));
    }

    Thread.Builder newThreadBuilder(String purpose) {
        return Thread.ofPlatform().daemon().name("raft-" + groupName + "-" + replica + "-" + purpose);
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
