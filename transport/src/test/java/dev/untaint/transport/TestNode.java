package dev.untaint.transport;

import dev.untaint.config.ClusterFile;
import dev.untaint.model.record.TraceId;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.ContextMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.StreamMessage.AppendAck;
import dev.untaint.protocol.message.StreamMessage.Fetch;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** A transport that records what it receives. */
final class TestNode implements TransportListener {
    final NodeEventLoop loop = new NodeEventLoop("test");
    final Queue<Long> receivedIds = new ConcurrentLinkedQueue<>();
    final Queue<Integer> lostPeers = new ConcurrentLinkedQueue<>();
    final Queue<Integer> stalledPeers = new ConcurrentLinkedQueue<>();
    final Queue<Message> replies = new ConcurrentLinkedQueue<>();
    final Queue<Routed> undelivered = new ConcurrentLinkedQueue<>();
    final Transport transport;

    TestNode(Supplier<ClusterFile> cluster, int nodeId, TransportOptions options) {
        transport = new Transport(loop, cluster, nodeId, options);
        transport.start(this);
    }

    void send(int nodeId, long id, int paddingBytes) {
        loop.execute(() -> transport.send(nodeId, new Fetch(id, 0, new byte[paddingBytes])));
    }

    void sendCall(int nodeId, long id, int paddingBytes) {
        var call =
                new CallMessage.Forward(id, "key", "handler", "", TraceId.NONE, new byte[paddingBytes], null, 0, false);
        loop.execute(() -> transport.send(nodeId, call));
    }

    void sendAck(int nodeId, long sequence) {
        loop.execute(() -> transport.send(nodeId, new AppendAck(1, 1, sequence, 0)));
    }

    int getConnectionCount() {
        return loop.call(transport.getConnections()::getCount);
    }

    void close() {
        transport.close();
        loop.close();
    }

    @Override
    public void onMessage(int senderNodeId, Message message) {
        if (message instanceof Fetch fetch) {
            receivedIds.add(fetch.fetchId());
        } else if (message instanceof CallMessage.Forward call) {
            receivedIds.add(call.callId());
        } else if (message instanceof AppendAck ack) {
            receivedIds.add(ack.sequence());
        } else if (message instanceof Routed routed && routed.body() instanceof CallMessage.Reply reply) {
            replies.add(reply);
        } else if (message instanceof ContextMessage.JoinReply reply) {
            replies.add(reply);
        }
    }

    @Override
    public void onDisconnect(int nodeId) {
        lostPeers.add(nodeId);
    }

    @Override
    public void onPeerStalled(int nodeId) {
        stalledPeers.add(nodeId);
    }

    @Override
    public void onUndelivered(Routed message) {
        undelivered.add(message);
    }
}
