package dev.untaint.benchmarks.micro;

import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.core.cluster.Network;
import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.message.Message;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.transport.NodeHost;
import dev.untaint.transport.TransportListener;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Owns a new stream in place of its shard, and appends records that its caller provides. It resends what a lagging
 * leader has refused, but a failover ends in a timeout. One thread calls it; the listener runs on its loop.
 */
final class SyntheticShard implements TransportListener, AutoCloseable {
    private static final int MAX_APPENDS_IN_FLIGHT = 16;
    private static final long TIMEOUT_SECONDS = 30;
    private static final long RESEND_MILLIS = 250;

    private final NodeHost host;
    private final Network network;
    private final Semaphore window = new Semaphore(MAX_APPENDS_IN_FLIGHT);
    private final CompletableFuture<Grant> grant = new CompletableFuture<>();
    private final ArrayDeque<StreamMessage.Append> unacknowledged = new ArrayDeque<>();
    private long sequence;
    private long position;
    private long acknowledgedSequence;

    private record Grant(int leaderNodeId, long writerEpoch) {}

    /** Returns when the group has granted the stream. */
    SyntheticShard(Path clusterFile, ServiceNodeConfig node) {
        host = new NodeHost(clusterFile, node, 1);
        network = host.getEnvironment().network();
        host.start(this);
        var open = new StreamMessage.OpenStream(
                1, 1, host.getClusterFile().toTopology().getInitialDigest());
        host.getLoop().execute(() -> {
            for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
                network.send(NodeIds.ofLogNode(node.logGroup(), replica), open);
            }
        });
        grant.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }

    /** Blocks while the window is full. */
    void append(byte[] records, int recordCount) throws InterruptedException {
        acquireWindow(1);
        Grant owner = grant.join();
        var append = new StreamMessage.Append(
                owner.writerEpoch(), ++sequence, position + 1, recordCount, records, 0, null, false);
        position += recordCount;
        host.getLoop().execute(() -> {
            unacknowledged.add(append);
            network.send(owner.leaderNodeId(), append);
        });
    }

    void waitUntilDurable() throws InterruptedException {
        acquireWindow(MAX_APPENDS_IN_FLIGHT);
        window.release(MAX_APPENDS_IN_FLIGHT);
    }

    private void acquireWindow(int appendCount) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        int leaderNodeId = grant.join().leaderNodeId();
        while (!window.tryAcquire(appendCount, RESEND_MILLIS, TimeUnit.MILLISECONDS)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("no append was acknowledged for " + TIMEOUT_SECONDS + " s");
            }
            host.getLoop().execute(() -> unacknowledged.forEach(append -> network.send(leaderNodeId, append)));
        }
    }

    @Override
    public void onMessage(int senderNodeId, Message message) {
        if (message instanceof StreamMessage.StreamOpened opened) {
            grant.complete(new Grant(senderNodeId, opened.writerEpoch()));
        } else if (message instanceof StreamMessage.AppendAck ack && ack.sequence() > acknowledgedSequence) {
            window.release((int) (ack.sequence() - acknowledgedSequence));
            acknowledgedSequence = ack.sequence();
            unacknowledged.removeIf(append -> append.sequence() <= ack.sequence());
        }
    }

    @Override
    public void onDisconnect(int nodeId) {}

    @Override
    public void close() {
        host.close();
    }
}
