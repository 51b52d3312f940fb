package dev.untaint.core.cluster;

/** Node ids. A service shard's id is its shard id, below {@link #MAX_SHARDS}. The log nodes follow, group by group. */
public final class NodeIds {
    public static final int MAX_SHARDS = 1 << 13;
    public static final int REPLICA_COUNT = 3;

    /** The log group whose nodes also run the metadata group. */
    public static final int METADATA_GROUP = 0;

    private NodeIds() {}

    public static int ofLogNode(int group, int replica) {
        return MAX_SHARDS + group * REPLICA_COUNT + replica;
    }

    public static boolean isLogNode(int nodeId) {
        return nodeId >= MAX_SHARDS;
    }

    public static int getGroup(int logNodeId) {
        return (logNodeId - MAX_SHARDS) / REPLICA_COUNT;
    }

    /** Returns the replica that leads a log group unless it fails. */
    public static int getPreferredLeader(int group) {
        return group % REPLICA_COUNT;
    }

    public static int getReplica(int logNodeId) {
        return (logNodeId - MAX_SHARDS) % REPLICA_COUNT;
    }
}
