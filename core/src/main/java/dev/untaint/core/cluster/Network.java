package dev.untaint.core.cluster;

import dev.untaint.core.message.Message;

/** Sends messages to other nodes, or to this node. A message may be lost, delayed or reordered. */
public interface Network {
    /** Never blocks, and never calls back before it returns. The receiver gets {@code message} at most once. */
    void send(int nodeId, Message message);
}
