package dev.untaint.benchmarks.micro;

import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.environment.Network;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.transport.NodeHost;
import dev.untaint.transport.TransportListener;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Owns a new stream in place of its shard, and appends records that its caller provides. It never resends, so a lost
 * message or a failover ends in a timeout. One thread calls it; the listener runs on its event loop.
 */
final class SyntheticShard implements TransportListener, AutoCloseable {
    private static final int MAX_APPENDS_IN_FLIGHT = 16;
    private static final long TIMEOUT_SECONDS = 30;

    private final NodeHost host;
    private final Network network;
    private final Semaphore window = new Semaphore(MAX_APPENDS_IN_FLIGHT);
    private final CompletableFuture<Grant> grant = new CompletableFuture<>();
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
        host.getLoop().execute(() -> network.send(owner.leaderNodeId(), append));
    }

    void waitUntilDurable() throws InterruptedException {
        acquireWindow(MAX_APPENDS_IN_FLIGHT);
        window.release(MAX_APPENDS_IN_FLIGHT);
    }

    private void acquireWindow(int appendCount) throws InterruptedException {
        if (!window.tryAcquire(appendCount, TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            throw new IllegalStateException("no append was acknowledged for " + TIMEOUT_SECONDS + " s");
        }
    }

    @Override
    public void onMessage(int senderNodeId, Message message) {
        if (message instanceof StreamMessage.StreamOpened opened) {
            grant.complete(new Grant(senderNodeId, opened.writerEpoch()));
        } else if (message instanceof StreamMessage.AppendAck ack && ack.sequence() > acknowledgedSequence) {
            window.release((int) (ack.sequence() - acknowledgedSequence));
            acknowledgedSequence = ack.sequence();
        }
    }

    @Override
    public void onDisconnect(int nodeId) {}

    @Override
    public void close() {
        host.close();
    }
}
