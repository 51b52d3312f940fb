package dev.untaint.protocol.environment;

import dev.untaint.protocol.message.Message;
import java.util.List;
import java.util.function.Predicate;

/** Sends messages to other nodes, or to this node. A message may be lost, delayed or reordered. */
public interface Network {
    /** Never blocks, and never calls back before it returns. The receiver gets {@code message} at most once. */
    void send(int nodeId, Message message);

    /** Takes back the messages to {@code nodeId} that match {@code condition} and have not left this process. */
    default List<Message> recallMessages(int nodeId, Predicate<Message> condition) {
        return List.of();
    }
}
