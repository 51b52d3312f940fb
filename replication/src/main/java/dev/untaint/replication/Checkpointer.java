package dev.untaint.replication;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a checkpoint after each threshold of applied bytes, one at a time, and purges the Raft log behind it.
 *
 * <p>The log is kept back to the previous checkpoint. For a replica that is behind, it is kept for up to {@link
 * #MAX_RETAINED_INTERVALS} checkpoint intervals; past that, the replica needs a checkpoint transfer.
 */
final class Checkpointer {
    static final int MAX_RETAINED_INTERVALS = 16;

    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

    private final ReplicaOptions options;
    private final CheckpointStore store;
    private final Supplier<RaftServer.Division> division;
    /** The indexes of the recent checkpoints, oldest first. Writer threads use it, one after another. */
    private final Deque<Long> recentIndexes = new ArrayDeque<>();

    private long bytesSinceCheckpoint;
    private volatile @Nullable Thread writer;

    Checkpointer(ReplicaOptions options, CheckpointStore store, Supplier<RaftServer.Division> division) {
        this.options = options;
        this.store = store;
        this.division = division;
        recentIndexes.add(store.getLastEntry().getIndex());
    }

    /** Runs on the owner thread. */
    void recordEntry(int entryBytes) {
        bytesSinceCheckpoint += entryBytes;
    }

    /** Runs on the owner thread, when {@code machine} has just applied {@code lastEntry}. */
    void startIfDue(CheckpointedStateMachine machine, TermIndex lastEntry) {
        Thread previous = writer;
        if (bytesSinceCheckpoint >= options.checkpointThresholdBytes() && (previous == null || !previous.isAlive())) {
            bytesSinceCheckpoint = 0;
            Checkpoint checkpoint = machine.captureCheckpoint();
            writer = options.newThreadBuilder("checkpoint").start(() -> writeCheckpoint(checkpoint, lastEntry));
        }
    }

    void awaitCompletion() {
        Thread current = writer;
        if (current != null) {
            Threads.joinThread(current);
        }
    }

    private void writeCheckpoint(Checkpoint checkpoint, TermIndex lastEntry) {
        try {
            store.writeCheckpoint(checkpoint, lastEntry);
            purgeLog(lastEntry.getIndex());
        } catch (IOException | RuntimeException e) {
            LOG.warn("{}: the checkpoint at {} failed", options.groupName(), lastEntry, e);
        }
    }

    private void purgeLog(long checkpointIndex) {
        long firstRetainedIndex = recentIndexes.getLast();
        Collection<CommitInfoProto> commits = division.get().getCommitInfos();
        for (CommitInfoProto commit : commits) {
            firstRetainedIndex = Math.min(firstRetainedIndex, commit.getCommitIndex());
        }
        recentIndexes.addLast(checkpointIndex);
        if (recentIndexes.size() > MAX_RETAINED_INTERVALS) {
            firstRetainedIndex = Math.max(firstRetainedIndex, recentIndexes.removeFirst());
        }
        // Ratis logs a failed purge, and the next one covers the same segments.
        var unused = division.get().getRaftLog().purge(firstRetainedIndex - 1);
    }
}
