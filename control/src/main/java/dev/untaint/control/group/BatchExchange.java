package dev.untaint.control.group;

import dev.untaint.analysis.replay.job.PeerBatch;
import dev.untaint.model.id.Stamp;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.ReplayBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries the batches between the replay engines of one run: each exactly once, and those of one sender in order. Each
 * pair of engines has a channel, whose id is the later of their two ids. So a failed engine's messages are ignored.
 * Owner thread only.
 */
final class BatchExchange {
    private static final int WINDOW_BATCHES = 32;

    /** An acknowledgement waits this long for a batch that carries it. */
    private static final long ACK_DELAY_MILLIS = SendWindow.MIN_TIMEOUT_MILLIS / 2;

    /** The engine pauses while this much is unacknowledged. A receiver acknowledges even then, so none deadlocks. */
    private static final long MAX_BUFFERED_BYTES = 64 << 20;

    private record Batch(long round, int decisionSequence, byte[] content) {}

    private static final class Peer {
        final int nodeId;
        final Stamp channelId;
        final SendWindow window = new SendWindow(WINDOW_BATCHES);
        final List<Batch> unacknowledged = new ArrayList<>();

        /** The received batches that the engine has not taken, by index. */
        final Map<Long, ReplayBatch> received = new HashMap<>();

        long receivedCount;
        long takenCount;
        long ackDueMillis = Long.MAX_VALUE;
        int unacknowledgedCount;

        Peer(int nodeId, Stamp channelId) {
            this.nodeId = nodeId;
            this.channelId = channelId;
        }

        long getSentCount() {
            return window.getAcknowledgedCount() + unacknowledged.size();
        }

        /** Returns the count for an acknowledgement that is sent now. */
        long takeAck() {
            ackDueMillis = Long.MAX_VALUE;
            unacknowledgedCount = 0;
            return receivedCount;
        }
    }

    private final LogNodeContext node;

    /** By group. The entry of the own group stays empty. */
    private final List<Peer> peers = new ArrayList<>();

    private long bufferedBytes;

    BatchExchange(LogNodeContext node, List<ControlMessage.Engine> engines) {
        this.node = node;
        Stamp ownId = engines.get(node.getGroup()).id();
        for (ControlMessage.Engine engine : engines) {
            peers.add(new Peer(engine.leader().nodeId(), engine.id().isAfter(ownId) ? engine.id() : ownId));
        }
    }

    /** Discards the batches from and for each engine that {@code engines} has replaced. */
    void setEngines(List<ControlMessage.Engine> engines) {
        for (int group = 0; group < peers.size(); group++) {
            ControlMessage.Engine engine = engines.get(group);
            if (engine.id().isAfter(peers.get(group).channelId)) {
                Peer failed = peers.set(group, new Peer(engine.leader().nodeId(), engine.id()));
                failed.unacknowledged.forEach(batch -> bufferedBytes -= batch.content().length);
            }
        }
    }

    boolean hasChannel(int group, Stamp id) {
        return group < peers.size() && peers.get(group).channelId.equals(id);
    }

    /** Adds a batch that the engine has created in {@code round}, after the decision with {@code decisionSequence}. */
    void addBatch(PeerBatch batch, long round, int decisionSequence) {
        Peer peer = peers.get(batch.group());
        peer.unacknowledged.add(new Batch(round, decisionSequence, batch.content()));
        bufferedBytes += batch.content().length;
    }

    boolean isFull() {
        return bufferedBytes >= MAX_BUFFERED_BYTES;
    }

    /** Returns the next batches, but none from a later round or decision than the receiving engine has. */
    List<PeerBatch> takeBatches(long round, int decisionSequence) {
        List<PeerBatch> batches = new ArrayList<>();
        for (int group = 0; group < peers.size(); group++) {
            Peer peer = peers.get(group);
            for (ReplayBatch batch = peer.received.get(peer.takenCount);
                    batch != null && batch.round() <= round && batch.decisionSequence() <= decisionSequence;
                    batch = peer.received.get(peer.takenCount)) {
                peer.received.remove(peer.takenCount++);
                batches.add(new PeerBatch(group, batch.content()));
            }
        }
        return batches;
    }

    /** By group. */
    long[] listSentCounts() {
        return peers.stream().mapToLong(Peer::getSentCount).toArray();
    }

    /** By group. */
    long[] listTakenCounts() {
        return peers.stream().mapToLong(peer -> peer.takenCount).toArray();
    }

    void onMessage(int group, ControlMessage.ExchangeMessage message) {
        Peer peer = peers.get(group);
        if (message instanceof ReplayBatch batch) {
            if (batch.index() >= peer.receivedCount) {
                peer.received.put(batch.index(), batch);
            }
            while (peer.received.containsKey(peer.receivedCount)) {
                peer.receivedCount++;
            }
            peer.unacknowledgedCount++;
            peer.ackDueMillis = Math.min(peer.ackDueMillis, node.getMonotonicMillis() + ACK_DELAY_MILLIS);
            acknowledgeBatches(peer, batch.receivedCount());
        } else if (message instanceof ControlMessage.MembersAck acknowledgement) {
            acknowledgeBatches(peer, acknowledgement.batchCount());
        }
    }

    private void acknowledgeBatches(Peer peer, long batchCount) {
        long before = peer.window.getAcknowledgedCount();
        peer.window.acknowledge(batchCount, node.getMonotonicMillis());
        List<Batch> acknowledged = peer.unacknowledged.subList(0, (int) (peer.window.getAcknowledgedCount() - before));
        acknowledged.forEach(batch -> bufferedBytes -= batch.content().length);
        acknowledged.clear();
    }

    /** Sends all that is new or due again. */
    void sendMessages() {
        long nowMillis = node.getMonotonicMillis();
        for (Peer peer : peers) {
            peer.window.sendItems(peer.getSentCount(), nowMillis, index -> sendBatch(peer, index));
            if (nowMillis >= peer.ackDueMillis || peer.unacknowledgedCount >= WINDOW_BATCHES / 2) {
                node.send(peer.nodeId, new ControlMessage.MembersAck(peer.channelId, Math.toIntExact(peer.takeAck())));
            }
        }
    }

    private void sendBatch(Peer peer, long index) {
        Batch batch = peer.unacknowledged.get((int) (index - peer.window.getAcknowledgedCount()));
        node.send(
                peer.nodeId,
                new ReplayBatch(
                        peer.channelId, index, batch.round, batch.decisionSequence, batch.content, peer.takeAck()));
    }
}
