package dev.untaint.replication;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a checkpoint in the background when the leader offers one, while the replica keeps following and voting.
 * Thread-safe. The leader repeats its offer, which retries a failed fetch.
 */
final class CheckpointFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFetcher.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ReplicaOptions options;
    private final CheckpointTransfer transfer;
    private @Nullable Thread thread;
    private volatile @Nullable CheckpointManifest staged;

    CheckpointFetcher(ReplicaOptions options, CheckpointTransfer transfer) {
        this.options = options;
        this.transfer = transfer;
    }

    /** Starts a fetch unless the leader's log continues {@code checkpointEntry}, as it does after a stale offer. */
    void handleOffer(PeerConnection connection, TermIndex checkpointEntry) throws IOException {
        int leader = connection.getInput().readUnsignedByte();
        long leaderStartIndex = connection.getInput().readLong();
        if (checkpointEntry.getIndex() < leaderStartIndex) {
            startFetch(leader);
        }
        connection.beginReply();
    }

    /** Does nothing while a fetch is running or its checkpoint awaits installation. */
    private synchronized void startFetch(int sourceReplica) {
        if ((thread == null || !thread.isAlive()) && staged == null) {
            thread = options.newThreadBuilder("fetch").start(() -> fetchCheckpoint(sourceReplica));
        }
    }

    boolean hasStagedCheckpoint() {
        return staged != null;
    }

    /** No state machine may be running. */
    synchronized void installStagedCheckpoint() throws IOException {
        CheckpointManifest manifest = staged;
        if (manifest != null) {
            staged = null;
            transfer.installCheckpoint(manifest);
            LOG.info("{}: installed the checkpoint at {}", options.groupName(), manifest.lastEntry());
        }
    }

    /** Stops a running fetch, and forgets a staged checkpoint. The received files stay. */
    synchronized void cancelFetch() {
        if (thread != null) {
            thread.interrupt();
            Threads.joinThread(thread);
        }
        staged = null;
    }

    private void fetchCheckpoint(int sourceReplica) {
        try {
            LOG.info("{}: fetching a checkpoint from replica {}", options.groupName(), sourceReplica);
            staged = transfer.fetchCheckpoint(sourceReplica, Set.of());
        } catch (IOException | RuntimeException e) {
            LOG.warn("{}: fetch from replica {} failed: {}", options.groupName(), sourceReplica, e.toString());
            LockSupport.parkNanos(RETRY_DELAY_NANOS);
        }
    }
}
