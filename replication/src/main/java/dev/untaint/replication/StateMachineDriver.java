package dev.untaint.replication;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine that Ratis sees. It passes committed entries and leadership changes to the owner thread in order.
 *
 * <p>Ratis calls it on its own threads, and on a leader an appender may deliver an entry first. At {@link
 * #MAX_BACKLOG_BYTES} of entries that the owner has yet to apply, the apply thread of Ratis waits. After the state
 * machine has thrown, it gets no more entries.
 */
final class StateMachineDriver extends BaseStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(StateMachineDriver.class);
    private static final int MAX_BACKLOG_BYTES = 8 << 20;
    /** Added to each entry's size, so that the byte bounds also bound the entries to replay after a restart. */
    private static final int ENTRY_OVERHEAD_BYTES = 4 << 10;

    private static final long TEST_TIMEOUT_MILLIS = 500;

    private final ReplicaContext context;
    private final CheckpointedStateMachine machine;
    private final Consumer<Throwable> failureListener;
    private final Checkpointer checkpointer;
    private final SegmentNameSync segmentNameSync;
    private final EntryDecoder decoder = new EntryDecoder();
    private final LogProgress progress = new LogProgress();
    private final Semaphore backlogPermits = new Semaphore(MAX_BACKLOG_BYTES);
    private final CompletableFuture<RaftServer.Division> division = new CompletableFuture<>();
    private final ReentrantLock deliveryLock = new ReentrantLock();
    /** The last entry that was passed to the owner thread. Guarded by {@link #deliveryLock}. */
    private long deliveredIndex;

    private long configurationTerm;
    private @Nullable Proposer newestProposer;
    private volatile @Nullable Proposer proposer;
    private volatile TermIndex appliedEntry;
    private volatile long lastCommandTerm;
    private volatile boolean isStopped;

    StateMachineDriver(ReplicaContext context, CheckpointedStateMachine machine, Consumer<Throwable> failureListener) {
        this.context = context;
        this.machine = machine;
        this.failureListener = failureListener;
        checkpointer =
                new Checkpointer(context, division::join, () -> runOnOwner(this::checkpointIfDue), this::handleFailure);
        segmentNameSync = new SegmentNameSync(context.logFiles());
        appliedEntry = context.checkpoints().getLastEntry();
        lastCommandTerm = appliedEntry.getTerm();
        deliveredIndex = appliedEntry.getIndex();
        setLastAppliedTermIndex(appliedEntry);
    }

    /** Returns the proposer of the term that the state machine leads, or null. */
    @Nullable Proposer getProposer() {
        return proposer;
    }

    /** Returns the proposer of the newest term, which is {@code term} unless that has ended. */
    synchronized Proposer getOrCreateProposer(long term) {
        if (newestProposer == null || newestProposer.getTerm() < term) {
            newestProposer = new Proposer(term, division.join(), context, failureListener);
        }
        return newestProposer;
    }

    /** Delivers a committed {@code entry} if it is the next one, and that needs no wait. Else Ratis does so later. */
    void tryDeliverEntry(LogEntryProto entry) {
        if (deliveryLock.tryLock()) {
            try {
                if (entry.getIndex() == deliveredIndex + 1 && backlogPermits.tryAcquire(getEntryBytes(entry))) {
                    deliverEntry(entry);
                }
            } finally {
                deliveryLock.unlock();
            }
        }
    }

    LogProgress getProgress() {
        return progress;
    }

    TermIndex getAppliedEntry() {
        return appliedEntry;
    }

    long getLastUseMillis() {
        return machine.getLastUseMillis();
    }

    long getLastCommandTerm() {
        return lastCommandTerm;
    }

    boolean isSuspended() {
        return machine.isSuspended();
    }

    long getAppliedIndex() {
        return appliedEntry.getIndex();
    }

    CompletableFuture<Void> createCheckpoint() {
        return CompletableFuture.completedFuture(this)
                .thenComposeAsync(StateMachineDriver::requestCheckpoint, context.ownerExecutor());
    }

    /** Evaluates {@code condition} on the owner thread. Returns false if that thread does not get to it in time. */
    boolean testMachine(Predicate<CheckpointedStateMachine> condition) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        runOnOwner(() -> result.complete(condition.test(machine)));
        return result.completeOnTimeout(false, TEST_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** Skips all later entries, and ends the state machine's leadership. */
    void stop() {
        isStopped = true;
        backlogPermits.release(MAX_BACKLOG_BYTES);
        runOnOwnerAndWait(this::endLeadership);
    }

    /** Applies and proposes nothing more, and has the supervisor replace the state machine. */
    void handleFailure(Throwable cause) {
        isStopped = true;
        failureListener.accept(cause);
        Proposer current = proposer;
        if (current != null) {
            current.stop();
        }
    }

    /** Waits for a checkpoint in progress and closes the state machine. Must follow {@link #stop}. */
    void closeMachine() {
        checkpointer.awaitCompletion();
        runOnOwnerAndWait(checkpointer::failPendingRequest);
        runOnOwnerAndWait(machine::close);
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        division.complete(server.getDivision(groupId));
    }

    @Override
    public DataApi data() {
        return segmentNameSync;
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        TermIndex entry = context.checkpoints().getLastEntry();
        return entry.getIndex() < 0 ? null : new FileListSnapshotInfo(List.of(), entry.getTerm(), entry.getIndex());
    }

    /** Runs under the lock that guards the term, so an entry cannot slip into a later term of the same leader. */
    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) throws IOException {
        long term = EntryEncoder.readTerm(
                transaction.getClientRequest().getMessage().getContent());
        if (!Proposer.isLeaderOfTerm(division.join(), term)) {
            throw new StateMachineException("term " + term + " has ended", false);
        }
        return transaction;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        deliveryLock.lock();
        try {
            if (!isStopped && entry.getIndex() > deliveredIndex) {
                backlogPermits.acquireUninterruptibly(getEntryBytes(entry));
                deliverEntry(entry);
            }
        } finally {
            deliveryLock.unlock();
        }
        updateLastAppliedTermIndex(TermIndex.valueOf(entry));
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Each term begins with a configuration entry, and there are no others. */
    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        configurationTerm = term;
        deliveryLock.lock();
        try {
            deliveredIndex = index;
            runOnOwner(() -> {
                decoder.dropIncompleteCommand();
                appliedEntry = TermIndex.valueOf(term, index);
                checkpointIfDue();
            });
        } finally {
            deliveryLock.unlock();
        }
    }

    /** Ratis calls this right after it has applied the configuration entry that begins this leader's term. */
    @Override
    public void notifyLeaderReady() {
        long term = configurationTerm;
        runOnOwner(() -> beginLeadership(term));
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        runOnOwner(this::endLeadership);
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        failureListener.accept(cause);
    }

    private static int getEntryBytes(LogEntryProto entry) {
        return entry.getStateMachineLogEntry().getLogData().size() + ENTRY_OVERHEAD_BYTES;
    }

    /** The caller holds {@link #deliveryLock}, and the entry's backlog permits. */
    private void deliverEntry(LogEntryProto entry) {
        deliveredIndex = entry.getIndex();
        runOnOwner(() -> {
            int entryBytes = getEntryBytes(entry);
            backlogPermits.release(entryBytes);
            applyEntry(TermIndex.valueOf(entry), entry.getStateMachineLogEntry().getLogData());
            checkpointer.recordEntry(entryBytes);
            checkpointIfDue();
        });
    }

    private void applyEntry(TermIndex position, ByteString data) {
        List<byte[]> commands = decoder.decodeEntry(data);
        Proposer current = proposer;
        if (current != null && current.getTerm() == position.getTerm()) {
            current.recordApplied(commands);
        }
        if (!commands.isEmpty()) {
            machine.apply(commands);
            lastCommandTerm = position.getTerm();
        }
        appliedEntry = position;
    }

    private CompletableFuture<Void> requestCheckpoint() {
        if (isStopped) {
            return CompletableFuture.failedFuture(new IOException("the replica is stopping"));
        }
        runOnOwner(this::checkpointIfDue);
        return checkpointer.requestCheckpoint();
    }

    private void checkpointIfDue() {
        if (decoder.isAtCommandBoundary()) {
            checkpointer.startIfDue(machine, appliedEntry);
        }
    }

    private void beginLeadership(long term) {
        Proposer newest = getOrCreateProposer(term);
        if (Proposer.isLeaderOfTerm(division.join(), term)) {
            proposer = newest;
            LOG.info("{}: leading term {}", context.options().groupName(), term);
            machine.onLeadershipGained(term);
        }
    }

    private void endLeadership() {
        Proposer current = proposer;
        if (current != null) {
            proposer = null;
            current.stop();
            LOG.info("{}: no longer leading term {}", context.options().groupName(), current.getTerm());
            machine.onLeadershipLost();
        }
    }

    private void runOnOwner(Runnable task) {
        try {
            context.ownerExecutor().execute(() -> {
                try {
                    if (!isStopped) {
                        task.run();
                    }
                } catch (RuntimeException | Error e) {
                    handleFailure(e);
                }
            });
        } catch (RejectedExecutionException e) {
            handleFailure(e);
        }
    }

    private void runOnOwnerAndWait(Runnable task) {
        try {
            CompletableFuture.runAsync(task, context.ownerExecutor()).join();
        } catch (RuntimeException e) {
            LOG.error("{}: the state machine failed to stop", context.options().groupName(), e);
        }
    }
}
