package dev.untaint.model.id;

/**
 * The ids of nodes and shards. A shard's id is below {@link #MAX_SHARDS}, and is also the id of its home node: the one
 * that the cluster file lists for it. The log nodes follow, group by group, and then the processes that have joined.
 */
public final class NodeIds {
    public static final int MAX_SHARDS = 1 << 13;
    public static final int REPLICA_COUNT = 3;

    /** The log group whose nodes also run the metadata group. */
    public static final int METADATA_GROUP = 0;

    public static final int FIRST_JOINED_NODE = 1 << 16;

    /** No id is given out twice. */
    public static final int JOINED_NODE_ID_COUNT = 1 << 30;

    /** Bounds the joined processes in the placement table, which keeps only the recently removed ones. */
    public static final int MAX_JOINED_NODES = 1 << 14;

    private NodeIds() {}

    public static boolean isShard(int id) {
        return id >= 0 && id < MAX_SHARDS;
    }

    public static boolean isJoinedNode(int nodeId) {
        return nodeId >= FIRST_JOINED_NODE && nodeId < FIRST_JOINED_NODE + JOINED_NODE_ID_COUNT;
    }

    /** Returns the id under which a process forwards clients' requests, whichever shards it hosts. It is below -1. */
    public static int ofForwarder(int nodeId) {
        return -2 - nodeId;
    }

    public static boolean isForwarder(int id) {
        return id < -1;
    }

    public static int getForwardingNode(int forwarderId) {
        return -2 - forwarderId;
    }

    public static int ofLogNode(int group, int replica) {
        return MAX_SHARDS + group * REPLICA_COUNT + replica;
    }

    public static boolean isLogNode(int nodeId) {
        return nodeId >= MAX_SHARDS && nodeId < FIRST_JOINED_NODE;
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
