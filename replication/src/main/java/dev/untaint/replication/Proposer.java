package dev.untaint.replication;

import java.io.IOException;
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
 * <p>Commands that arrive while an entry is in flight form the next entry. Only full entries are pipelined. Its own
 * thread submits them, because Ratis may block. After the first failure nothing more is submitted, so the committed
 * commands are a prefix of the proposed ones.
 */
final class Proposer {
    private static final int MAX_ENTRIES_IN_FLIGHT = 8;

    private final long term;
    private final RaftServer.Division division;
    private final CommitStatistics statistics;
    private final long minEntryIntervalNanos;
    private final Consumer<Throwable> failureListener;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition entryReady = lock.newCondition();
    private final Condition entriesDrained = lock.newCondition();
    private final EntryEncoder encoder;
    private int inFlightCount;
    private boolean isPaused;
    private boolean isStopped;

    /** Counts the commits of all terms. */
    record CommitStatistics(LongAdder count, LongAdder totalNanos) {}

    Proposer(long term, RaftServer.Division division, ReplicaContext context, Consumer<Throwable> failureListener) {
        this.term = term;
        this.division = division;
        this.failureListener = failureListener;
        statistics = context.statistics();
        minEntryIntervalNanos = context.options().minEntryInterval().toNanos();
        encoder = new EntryEncoder(term);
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

    void propose(byte[] command) {
        pendingBytes.addAndGet(command.length);
        updateState(() -> encoder.addCommand(command));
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

    /** Submits no entry until {@link #resume}. Returns whether those in flight committed within the timeout. */
    boolean pause(long timeoutMillis) throws InterruptedException {
        lock.lock();
        try {
            isPaused = true;
            long remainingNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
            while (inFlightCount > 0 && remainingNanos > 0) {
                remainingNanos = entriesDrained.awaitNanos(remainingNanos);
            }
            return inFlightCount == 0;
        } finally {
            lock.unlock();
        }
    }

    void resume() {
        updateState(() -> isPaused = false);
    }

    /** Runs until {@link #stop} or a failure. */
    void submitEntries() {
        try {
            long callId = 0;
            for (ByteString entry = takeEntry(); entry != null; entry = takeEntry()) {
                submitEntry(entry, callId++);
                if (entry.size() < EntryEncoder.MAX_PAYLOAD_BYTES / 2) {
                    TimeUnit.NANOSECONDS.sleep(minEntryIntervalNanos);
                }
            }
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            handleFailure(e);
        }
    }

    private @Nullable ByteString takeEntry() {
        lock.lock();
        try {
            while (!isStopped && !isEntryReady()) {
                entryReady.awaitUninterruptibly();
            }
            inFlightCount++;
            return isStopped ? null : encoder.encodeNextEntry();
        } finally {
            lock.unlock();
        }
    }

    private boolean isEntryReady() {
        if (isPaused) {
            return false;
        }
        return inFlightCount == 0
                ? encoder.getQueuedBytes() > 0
                : inFlightCount < MAX_ENTRIES_IN_FLIGHT && encoder.getQueuedBytes() >= EntryEncoder.MAX_PAYLOAD_BYTES;
    }

    private void submitEntry(ByteString entry, long callId) throws IOException {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(division.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(callId)
                .setMessage(Message.valueOf(entry))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        long startNanos = System.nanoTime();
        // The division appends or refuses on this thread, so a refusal is handled before the next entry is taken.
        var _ = ((RaftClientAsynchronousProtocol) division)
                .submitClientRequestAsync(request)
                .whenComplete((reply, error) -> {
                    if (error != null || !reply.isSuccess()) {
                        handleFailure(error != null ? error : reply.getException());
                        return;
                    }
                    statistics.count().increment();
                    statistics.totalNanos().add(System.nanoTime() - startNanos);
                    updateState(() -> inFlightCount--);
                });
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
            if (isStopped || isEntryReady()) {
                entryReady.signal();
            } else if (isPaused && inFlightCount == 0) {
                entriesDrained.signal();
            }
        } finally {
            lock.unlock();
        }
    }
}
