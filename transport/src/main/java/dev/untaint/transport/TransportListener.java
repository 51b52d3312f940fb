package dev.untaint.transport;

import dev.untaint.model.placement.Member;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.MessagePolicy;
import dev.untaint.protocol.message.Routed;
import java.util.function.Consumer;

/** Receives a {@link Transport}'s events on its event loop, never from within {@code send}. */
public interface TransportListener {
    /** Delivers a message. The messages of one sender arrive in order, but there may be gaps. */
    void onMessage(int senderNodeId, Message message);

    /** Reports that messages to or from {@code nodeId} may have been lost. The next send reconnects. */
    void onDisconnect(int nodeId);

    /**
     * Returns a message between shards that has not left this process: before the loss of its connection is reported,
     * or because the connection's buffer is full.
     */
    default void onUndelivered(Routed message) {}

    /** Reports that the process {@code nodeId} runs, although its event loop is stalled: see {@link StallReporter}. */
    default void onPeerStalled(int nodeId) {}

    /** See {@link MessagePolicy.Responders}. Only a shard waits for the answers of other shards. */
    default int findResponder(int receiverId, MessagePolicy.Awaited kind, long id) {
        return MessagePolicy.NO_RESPONDER;
    }

    /** Handles the request of a process that joins. Any thread may call {@code respond}. */
    default void onJoin(JoinExchange.Request request, Consumer<JoinExchange.Response> respond) {
        respond.accept(new JoinExchange.Response("", Member.NONE, ""));
    }
}
