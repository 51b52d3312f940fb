package dev.untaint.protocol.environment;

import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.StreamMessage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Lets the state machines of a log node address shards by their ids, whichever processes host them. While a shard's
 * message is being handled, a message to that shard goes to the process that sent it, which may be a standby or a
 * deposed owner. Any other goes to the stream's owner. It runs on the owner thread.
 */
public final class ShardAddresses {
    private static final int NO_SHARD = -1;

    /** Handles a message from a shard or a node. */
    @FunctionalInterface
    public interface Receiver {
        void onMessage(int senderId, Message message);
    }

    private final Int2IntOpenHashMap ownerNodeIds = new Int2IntOpenHashMap();
    private int senderShardId = NO_SHARD;
    private int senderNodeId;

    /** Passes a message of the node {@code nodeId} to {@code receiver}, without its envelope. */
    public void deliverMessage(int nodeId, Message message, Receiver receiver) {
        senderNodeId = nodeId;
        try {
            if (message instanceof StreamMessage.FromShard && !NodeIds.isShard(nodeId)) {
                return; // A joined process has no stream of its own.
            } else if (!(message instanceof Routed routed)) {
                senderShardId = nodeId;
                receiver.onMessage(nodeId, message);
            } else if (NodeIds.isShard(routed.senderId())) {
                senderShardId = routed.senderId();
                receiver.onMessage(routed.senderId(), routed.body());
            }
        } finally {
            senderShardId = NO_SHARD;
        }
    }

    public int getNodeId(int shardId) {
        return shardId == senderShardId ? senderNodeId : getOwnerNodeId(shardId);
    }

    public int getOwnerNodeId(int shardId) {
        return ownerNodeIds.getOrDefault(shardId, shardId);
    }

    public void setOwner(int shardId, int nodeId) {
        ownerNodeIds.put(shardId, nodeId);
    }
}
