package dev.untaint.replication;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Writes a checkpoint after each threshold of applied bytes, one at a time, and purges the Raft log behind it.
 *
 * <p>The log is kept back to the previous checkpoint. For a replica or a backup that is behind, it is kept for up to
 * {@link #MAX_RETAINED_INTERVALS} checkpoint intervals; past that, they need a checkpoint.
 */
final class Checkpointer {
    private static final int MAX_RETAINED_INTERVALS = 16;

    private final ReplicaOptions options;
    private final CheckpointStore store;
    private final Supplier<RaftServer.Division> division;
    /** The indexes of the recent checkpoints, oldest first. Writer threads use it, one after another. */
    private final Deque<Long> recentIndexes = new ArrayDeque<>();

    /** Called after each write, when the next checkpoint may start. */
    private final Runnable idleListener;

    private final Consumer<Throwable> failureListener;

    private long bytesSinceCheckpoint;
    private @Nullable CompletableFuture<Void> pendingRequest;
    private volatile boolean isWriting;
    private volatile @Nullable Thread writer;

    Checkpointer(
            ReplicaContext context,
            Supplier<RaftServer.Division> division,
            Runnable idleListener,
            Consumer<Throwable> failureListener) {
        this.failureListener = failureListener;
        this.division = division;
        this.idleListener = idleListener;
        options = context.options();
        store = context.checkpoints();
        recentIndexes.add(store.getLastEntry().getIndex());
    }

    /** Runs on the owner thread. */
    void recordEntry(int entryBytes) {
        bytesSinceCheckpoint += entryBytes;
    }

    /** Makes a checkpoint due, and returns its completion. Runs on the owner thread. */
    CompletableFuture<Void> requestCheckpoint() {
        if (pendingRequest == null) {
            pendingRequest = new CompletableFuture<>();
        }
        return pendingRequest;
    }

    /** Runs on the owner thread, when the state machine is being closed. */
    void failPendingRequest() {
        if (pendingRequest != null) {
            pendingRequest.completeExceptionally(new IOException("the replica stopped before the checkpoint"));
        }
    }

    /** Runs on the owner thread, when {@code lastEntry} is the last that {@code machine} has applied. */
    void startIfDue(CheckpointedStateMachine machine, TermIndex lastEntry) {
        if (isWriting || (pendingRequest == null && bytesSinceCheckpoint < options.checkpointThresholdBytes())) {
            return;
        }
        CompletableFuture<Void> completion = requestCheckpoint();
        if (lastEntry.equals(store.getLastEntry())) {
            completion.complete(null);
        } else {
            Checkpoint checkpoint = machine.captureCheckpoint();
            isWriting = true;
            writer = options.newThreadBuilder("checkpoint")
                    .start(() -> writeCheckpoint(checkpoint, lastEntry, completion));
        }
        pendingRequest = null;
        bytesSinceCheckpoint = 0;
    }

    void awaitCompletion() {
        Thread current = writer;
        if (current != null) {
            Threads.joinThread(current);
        }
    }

    private void writeCheckpoint(Checkpoint checkpoint, TermIndex lastEntry, CompletableFuture<Void> completion) {
        try {
            store.writeCheckpoint(checkpoint, lastEntry);
            completion.complete(null);
            purgeLog(lastEntry.getIndex());
        } catch (IOException | RuntimeException | Error e) {
            // Another checkpoint would link the same working files, and repeat an fsync that has failed.
            failureListener.accept(new IOException("the checkpoint at " + lastEntry + " failed: " + e, e));
            completion.completeExceptionally(e);
        } finally {
            isWriting = false;
            idleListener.run();
        }
    }

    private void purgeLog(long checkpointIndex) {
        long firstRetainedIndex = Math.min(recentIndexes.getLast(), store.getBackupIndex());
        Collection<CommitInfoProto> commits = division.get().getCommitInfos();
        for (CommitInfoProto commit : commits) {
            firstRetainedIndex = Math.min(firstRetainedIndex, commit.getCommitIndex());
        }
        recentIndexes.addLast(checkpointIndex);
        if (recentIndexes.size() > MAX_RETAINED_INTERVALS) {
            firstRetainedIndex = Math.max(firstRetainedIndex, recentIndexes.removeFirst());
        }
        // A leader's state machine can be ahead of the apply thread of Ratis, which still reads each entry.
        firstRetainedIndex =
                Math.min(firstRetainedIndex, division.get().getInfo().getLastAppliedIndex());
        // Ratis logs a failed purge, and the next one covers the same segments.
        var _ = division.get().getRaftLog().purge(Math.min(firstRetainedIndex, store.getHeldIndex()) - 1);
    }
}
