package dev.untaint.replication;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Group commit for one term of leadership. Thread-safe.
 *
 * <p>It has no thread. The two {@link FollowerAppender}s wait here, and the one whose turn it is under the {@link
 * AppendSchedule} submits the queued commands as an entry, which it then sends. After the first failure nothing more
 * is submitted, so the committed commands are a prefix of the proposed ones.
 */
final class Proposer {
    /** Beyond this many uncommitted entries, commands stay queued. Ratis would block on a disk that hangs. */
    private static final int MAX_ENTRIES_IN_FLIGHT = 8;

    private static final int MAX_ENTRIES_PER_TURN = 2;

    private final long term;
    private final RaftServer.Division division;
    private final CommitStatistics statistics;
    private final Consumer<Throwable> failureListener;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition entriesDrained = lock.newCondition();
    private final EntryEncoder encoder;
    private final AppendSchedule schedule;
    /** The sender that last replicated an entry first comes first. */
    private final List<Sender> senders = new ArrayList<>();

    private long nextCallId;
    private int inFlightCount;
    private int queuedCommandCount;
    private boolean isSubmitting;
    private boolean isPaused;
    private boolean isStopped;

    /** Counts the commits of all terms. */
    record CommitStatistics(LongAdder count, LongAdder totalNanos) {}

    /** One appender's side of the proposer. Only that appender's thread calls it. */
    final class Sender {
        private final Condition stateChanged = lock.newCondition();
        private boolean isWaiting;
        private long wakeNanos;

        /**
         * Returns when a request is due for the follower, which has fsynced the entries before {@code nextIndex} and
         * got its last request at {@code lastSendNanos}. In this sender's turn, the queued commands are in the log.
         */
        void awaitNextRequest(long nextIndex, long lastSendNanos) throws InterruptedException {
            long logEndIndex = division.getRaftLog().getNextIndex();
            List<ByteString> entries;
            lock.lock();
            try {
                schedule.recordAppended(logEndIndex);
                if (schedule.recordReplicated(nextIndex)) {
                    senders.remove(this);
                    senders.addFirst(this);
                }
                entries = awaitTurn(nextIndex, lastSendNanos) ? beginTurn() : List.of();
            } finally {
                isWaiting = false;
                wakeNextSender();
                lock.unlock();
            }
            if (!entries.isEmpty()) {
                submitEntries(entries);
            }
        }

        /** Returns false if a request is due for another reason first. */
        private boolean awaitTurn(long nextIndex, long lastSendNanos) throws InterruptedException {
            isWaiting = true;
            while (true) {
                long nowNanos = System.nanoTime();
                long requestDelayNanos = schedule.getRequestDueNanos(nextIndex, lastSendNanos) - nowNanos;
                boolean needsTurn = isTurnNeeded() && equals(findNextSender());
                long turnDelayNanos = needsTurn ? schedule.getTurnDueNanos() - nowNanos : Long.MAX_VALUE;
                if (turnDelayNanos <= 0 || requestDelayNanos <= 0) {
                    return turnDelayNanos <= 0;
                }
                wakeNanos = nowNanos + Math.min(turnDelayNanos, requestDelayNanos);
                var _ = stateChanged.awaitNanos(wakeNanos - nowNanos);
            }
        }
    }

    Proposer(long term, RaftServer.Division division, ReplicaContext context, Consumer<Throwable> failureListener) {
        this.term = term;
        this.division = division;
        this.failureListener = failureListener;
        statistics = context.statistics();
        encoder = new EntryEncoder(term);
        schedule = new AppendSchedule(System.nanoTime(), context.options().cpuShortage());
    }

    static boolean isLeaderOfTerm(RaftServer.Division division, long term) {
        return division.getInfo().isLeader() && division.getInfo().getCurrentTerm() == term;
    }

    long getTerm() {
        return term;
    }

    long getPendingBytes() {
        return pendingBytes.get();
    }

    Sender addSender() {
        Sender sender = new Sender();
        updateState(() -> senders.add(sender));
        return sender;
    }

    void propose(byte[] command) {
        pendingBytes.addAndGet(command.length);
        updateState(() -> {
            encoder.addCommand(command);
            queuedCommandCount++;
        });
    }

    void recordApplied(List<byte[]> commands) {
        long appliedBytes = 0;
        for (byte[] command : commands) {
            appliedBytes += command.length;
        }
        pendingBytes.addAndGet(-appliedBytes);
    }

    void stop() {
        updateState(() -> isStopped = true);
    }

    /**
     * Submits no entry until {@link #resume}. Returns whether, within the timeout, all submissions have ended and, with
     * {@code awaitsCommits}, the entries in flight have committed.
     */
    boolean pause(long timeoutMillis, boolean awaitsCommits) throws InterruptedException {
        lock.lock();
        try {
            isPaused = true;
            long remainingNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
            while (!isDrained(awaitsCommits) && remainingNanos > 0) {
                remainingNanos = entriesDrained.awaitNanos(remainingNanos);
            }
            return isDrained(awaitsCommits);
        } finally {
            lock.unlock();
        }
    }

    private boolean isDrained(boolean awaitsCommits) {
        return awaitsCommits ? inFlightCount == 0 : !isSubmitting;
    }

    void resume() {
        updateState(() -> isPaused = false);
    }

    private boolean canSubmit() {
        return !isStopped
                && !isPaused
                && !isSubmitting
                && encoder.getQueuedBytes() > 0
                && inFlightCount < MAX_ENTRIES_IN_FLIGHT;
    }

    private List<ByteString> beginTurn() {
        List<ByteString> entries = new ArrayList<>();
        while (canSubmit() && entries.size() < MAX_ENTRIES_PER_TURN) {
            entries.add(encoder.encodeNextEntry());
            inFlightCount++;
        }
        boolean isQueueEmpty = encoder.getQueuedBytes() == 0;
        schedule.recordTurn(System.nanoTime(), isQueueEmpty ? queuedCommandCount : 0);
        queuedCommandCount = isQueueEmpty ? 0 : queuedCommandCount;
        isSubmitting = !entries.isEmpty();
        return entries;
    }

    private void submitEntries(List<ByteString> entries) {
        try {
            for (ByteString entry : entries) {
                if (!submitEntry(entry)) {
                    break;
                }
            }
            long logEndIndex = division.getRaftLog().getNextIndex();
            updateState(() -> {
                isSubmitting = false;
                schedule.recordAppended(logEndIndex);
            });
        } catch (IOException | RuntimeException | Error e) {
            handleFailure(e);
            updateState(() -> isSubmitting = false);
        }
    }

    /** Returns false if the entry was refused. */
    private boolean submitEntry(ByteString entry) throws IOException {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(division.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(nextCallId++)
                .setMessage(Message.valueOf(entry))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        long startNanos = System.nanoTime();
        // The division appends or refuses on this thread, so a refusal is handled before the next entry is submitted.
        return ((RaftClientAsynchronousProtocol) division)
                .submitClientRequestAsync(request)
                .handle((reply, error) -> {
                    if (error != null || !reply.isSuccess()) {
                        handleFailure(error != null ? error : reply.getException());
                        return false;
                    }
                    statistics.count().increment();
                    statistics.totalNanos().add(System.nanoTime() - startNanos);
                    updateState(() -> inFlightCount--);
                    return true;
                })
                .getNow(true);
    }

    private void handleFailure(Throwable cause) {
        stop();
        if (isLeaderOfTerm(division, term)) {
            failureListener.accept(cause);
        }
    }

    private void updateState(Runnable update) {
        lock.lock();
        try {
            update.run();
            if (isPaused) {
                entriesDrained.signalAll();
            }
            wakeNextSender();
        } finally {
            lock.unlock();
        }
    }

    private boolean isTurnNeeded() {
        return canSubmit() || (!isSubmitting && schedule.hasUnreplicatedEntries());
    }

    private @Nullable Sender findNextSender() {
        for (Sender sender : senders) {
            if (sender.isWaiting) {
                return sender;
            }
        }
        return null;
    }

    /** Wakes the sender that has the next turn, unless its wait ends by then. */
    private void wakeNextSender() {
        Sender sender = findNextSender();
        if (sender != null && isTurnNeeded() && sender.wakeNanos - schedule.getTurnDueNanos() > 0) {
            sender.wakeNanos = schedule.getTurnDueNanos();
            sender.stateChanged.signal();
        }
    }
}
