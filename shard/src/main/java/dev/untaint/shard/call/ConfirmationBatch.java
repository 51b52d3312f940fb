package dev.untaint.shard.call;

import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.SessionScope;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/** Collects the confirmations of one event, and sends one message per peer. */
final class ConfirmationBatch {
    private final SessionScope session;
    private final Function<long[], CallMessage> messageFactory;
    private final Map<Integer, LongArrayList> callIdsByNode = new LinkedHashMap<>();

    ConfirmationBatch(SessionScope session, Function<long[], CallMessage> messageFactory) {
        this.session = session;
        this.messageFactory = messageFactory;
    }

    void add(int nodeId, long callId) {
        boolean first = callIdsByNode.isEmpty();
        callIdsByNode.computeIfAbsent(nodeId, _ -> new LongArrayList()).add(callId);
        if (first) {
            session.execute(this::sendMessages);
        }
    }

    private void sendMessages() {
        callIdsByNode.forEach((nodeId, callIds) -> session.send(nodeId, messageFactory.apply(callIds.toLongArray())));
        callIdsByNode.clear();
    }
}
