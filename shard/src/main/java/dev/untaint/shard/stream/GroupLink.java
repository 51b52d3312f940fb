package dev.untaint.shard.stream;

import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.environment.Network;
import dev.untaint.protocol.message.StreamMessage;

/** Tracks which replica leads the shard's log group, and sends to it. */
public final class GroupLink {
    private final Network network;
    private int group;
    private int leaderReplica;
    private long term;

    GroupLink(Network network, int group) {
        this.network = network;
        this.group = group;
    }

    public void send(StreamMessage.FromShard message) {
        network.send(NodeIds.ofLogNode(group, leaderReplica), message);
    }

    public void sendToAll(StreamMessage.FromShard message) {
        for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
            network.send(NodeIds.ofLogNode(group, replica), message);
        }
    }

    public boolean isInGroup(int nodeId) {
        return NodeIds.getGroup(nodeId) == group;
    }

    /** Returns whether {@code nextGroup} is another group. */
    public boolean changeGroup(int nextGroup) {
        if (nextGroup == group) {
            return false;
        }
        group = nextGroup;
        term = 0;
        return true;
    }

    public boolean isLeader(int nodeId) {
        return nodeId == NodeIds.ofLogNode(group, leaderReplica);
    }

    /** Notes that {@code nodeId} spoke as the leader of {@code senderTerm}. Returns whether that is a change. */
    public boolean followLeader(int nodeId, long senderTerm) {
        if (senderTerm < term || (senderTerm == term && isLeader(nodeId))) {
            return false;
        }
        term = senderTerm;
        leaderReplica = NodeIds.getReplica(nodeId);
        return true;
    }

    /** Turns to {@code suggestedReplica}, or to the next replica if that is negative. */
    void changeLeader(int suggestedReplica) {
        leaderReplica = (suggestedReplica >= 0 ? suggestedReplica : leaderReplica + 1) % NodeIds.REPLICA_COUNT;
    }
}
