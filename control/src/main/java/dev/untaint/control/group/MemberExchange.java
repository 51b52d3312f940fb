package dev.untaint.control.group;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.BatchCount;
import dev.untaint.protocol.message.ControlMessage.MemberInventory;
import dev.untaint.protocol.message.ControlMessage.MemberSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the members that one tracer finds to the other groups' leaders, and receives theirs. It lasts as long as the
 * tracer, through any number of runs. The batches of a tracer that has ended are fetched from a peer that has them.
 */
final class MemberExchange {
    private static final int WINDOW_BATCHES = 32;
    private static final long RETRY_MILLIS = 300;

    /** An acknowledgement of each batch would double the messages of a chain. */
    private static final long ACK_DELAY_MILLIS = 20;

    private static final class Peer {
        final int nodeId;
        final SendWindow window = new SendWindow(WINDOW_BATCHES);

        @Nullable MemberInventory inventory;

        long inventoryDueMillis = Long.MIN_VALUE;
        long ackDueMillis = Long.MAX_VALUE;
        int unacknowledgedCount;

        Peer(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    private record Request(int toIndex, long retryMillis) {}

    private final LogNodeContext node;
    private final MemberSource source;
    private final MemberLogs logs;

    /** By group. */
    private final Map<Integer, Peer> peers = new TreeMap<>();

    private final Map<MemberSource, Request> requests = new HashMap<>();
    private Stamp runId;
    private boolean mayLackEndedBatches;

    MemberExchange(LogNodeContext node, Stamp firstRunId, Consumer<MemberBatch> onDelivery) {
        this.node = node;
        runId = firstRunId;
        source = new MemberSource(node.getGroup(), firstRunId);
        logs = new MemberLogs(onDelivery);
    }

    void startRun(Stamp nextRunId, List<ControlMessage.Leader> leaders) {
        runId = nextRunId;
        logs.discardUndelivered();
        requests.clear();
        for (int group = 0; group < leaders.size(); group++) {
            if (group != source.group()) {
                peers.put(group, new Peer(leaders.get(group).nodeId()));
            }
        }
    }

    List<BatchCount> listBatchCounts() {
        return logs.listDeliveredCounts();
    }

    void addFound(List<MemberBatch> batches) {
        logs.addFound(source, batches);
        sendMessages();
    }

    void onMessage(int group, ControlMessage.ExchangeMessage message) {
        Peer peer = peers.get(group);
        if (peer == null) {
            return;
        }
        switch (message) {
            case ControlMessage.Members members -> onMembers(peer, members);
            case ControlMessage.MembersAck ack -> {
                peer.window.acknowledge(ack.batchCount(), node.getMonotonicMillis());
                sendOwnBatches(peer, node.getMonotonicMillis());
            }
            case ControlMessage.ReplayBatch _ ->
                throw new IllegalStateException("run " + runId + " has no replay engine");
            case MemberInventory inventory -> onInventory(peer, inventory);
            case ControlMessage.MembersRequest request -> {
                int toIndex = Math.min(request.toIndex(), logs.getEntryCount(request.source()));
                for (int index = request.fromIndex(); index < toIndex; index++) {
                    sendBatch(peer, request.source(), index);
                }
            }
        }
    }

    /** Sends all that is new or due again. */
    void sendMessages() {
        long nowMillis = node.getMonotonicMillis();
        for (Peer peer : peers.values()) {
            if (peer.inventory != null) {
                sendOwnBatches(peer, nowMillis);
                acknowledgeIfDue(peer, peer.inventory.source(), nowMillis);
            } else if (nowMillis >= peer.inventoryDueMillis) {
                peer.inventoryDueMillis = nowMillis + RETRY_MILLIS;
                sendInventory(peer, true);
            }
        }
        if (mayLackEndedBatches) {
            mayLackEndedBatches = false;
            peers.values().forEach(peer -> requestEndedBatches(peer, nowMillis));
        }
    }

    private void onMembers(Peer peer, ControlMessage.Members members) {
        logs.addReceived(
                members.source(), members.index(), new MemberLogs.Entry(members.batch(), members.dependencies()));
        peer.unacknowledgedCount++;
        peer.ackDueMillis = Math.min(peer.ackDueMillis, node.getMonotonicMillis() + ACK_DELAY_MILLIS);
    }

    private void onInventory(Peer peer, MemberInventory inventory) {
        if (inventory.needsReply()) {
            sendInventory(peer, false);
        }
        if (peer.inventory == null) {
            peer.inventory = inventory;
            mayLackEndedBatches = true;
            for (BatchCount held : inventory.batchCounts()) {
                if (held.source().equals(source)) {
                    peer.window.acknowledge(held.count(), node.getMonotonicMillis());
                }
            }
        }
    }

    private void sendInventory(Peer peer, boolean needsReply) {
        node.send(peer.nodeId, new MemberInventory(runId, source, listBatchCounts(), needsReply));
    }

    private void sendOwnBatches(Peer peer, long nowMillis) {
        peer.window.sendItems(logs.getEntryCount(source), nowMillis, index -> sendBatch(peer, source, (int) index));
    }

    private void sendBatch(Peer peer, MemberSource batchSource, int index) {
        MemberLogs.Entry entry = logs.getEntry(batchSource, index);
        node.send(
                peer.nodeId,
                new ControlMessage.Members(runId, batchSource, index, entry.dependencies(), entry.batch()));
    }

    private void acknowledgeIfDue(Peer peer, MemberSource peerSource, long nowMillis) {
        if (nowMillis >= peer.ackDueMillis || peer.unacknowledgedCount >= WINDOW_BATCHES / 2) {
            peer.ackDueMillis = Long.MAX_VALUE;
            peer.unacknowledgedCount = 0;
            node.send(peer.nodeId, new ControlMessage.MembersAck(runId, logs.getEntryCount(peerSource)));
        }
    }

    private void requestEndedBatches(Peer peer, long nowMillis) {
        for (BatchCount held : peer.inventory == null ? List.<BatchCount>of() : peer.inventory.batchCounts()) {
            int fromIndex = logs.getEntryCount(held.source());
            if (fromIndex >= held.count() || !hasEnded(held.source())) {
                continue;
            }
            mayLackEndedBatches = true;
            Request last = requests.get(held.source());
            if (last == null || fromIndex >= last.toIndex || nowMillis >= last.retryMillis) {
                int toIndex = Math.min(held.count(), fromIndex + WINDOW_BATCHES);
                requests.put(held.source(), new Request(toIndex, nowMillis + RETRY_MILLIS));
                node.send(peer.nodeId, new ControlMessage.MembersRequest(runId, held.source(), fromIndex, toIndex));
            }
        }
    }

    private boolean hasEnded(MemberSource other) {
        Peer peer = peers.get(other.group());
        return peer == null ? !other.equals(source) : peer.inventory != null && !other.equals(peer.inventory.source());
    }
}
