package dev.untaint.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a leader's entries and heartbeats to one follower, on a thread that Ratis starts for the term. The
 * same thread submits the entries of its turns, and passes them to the state machine, which saves thread hand-offs.
 *
 * <p>Unlike the appenders of Ratis, it lowers the match index of a follower that lost entries, and it counts a follower
 * that waits for a slow fsync as alive. It retries until the term ends, because Ratis does not count the follower of a
 * restarted appender towards commits.
 */
final class FollowerAppender extends LogAppenderBase {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerAppender.class);
    private static final long RETRY_DELAY_MILLIS = 50;
    private static final int MAX_REQUEST_BYTES = 2 << 20;

    private final PeerNetwork network;
    private final LineageGuard lineage;
    /** The last entry before this term. */
    private final TermIndex inheritedEntry;

    private final Consumer<Throwable> failureListener;
    private final StateMachineDriver driver;
    private final long term;
    private final Proposer.Sender sender;
    private final LeaderStallDetector stallDetector = new LeaderStallDetector();
    private volatile @Nullable PeerConnection connection;
    private long lastSendNanos;
    private long sentCommitIndex = RaftLog.INVALID_LOG_INDEX;
    private long commitSendNanos = System.nanoTime() - AppendSchedule.BATCH_INTERVAL_NANOS;

    FollowerAppender(
            RaftServer.Division division,
            LeaderState state,
            FollowerInfo follower,
            PeerNetwork network,
            LineageGuard lineage,
            Consumer<Throwable> failureListener) {
        super(division, state, follower);
        this.network = network;
        this.failureListener = failureListener;
        driver = (StateMachineDriver) division.getStateMachine();
        term = division.getInfo().getCurrentTerm();
        this.lineage = lineage;
        inheritedEntry = Objects.requireNonNullElse(getPrevious(follower.getNextIndex()), TermIndex.INITIAL_VALUE);
        try {
            // Ratis creates the appenders before it appends the first entry of the term.
            lineage.getFile().startTerm(term, inheritedEntry);
        } catch (IOException e) {
            failureListener.accept(e);
            throw new UncheckedIOException(e);
        }
        sender = driver.getOrCreateProposer(term).addSender();
    }

    @Override
    public void run() throws InterruptedException {
        while (isRunning()) {
            try (PeerConnection opened = network.connect(RatisTransport.toReplica(getFollowerId()))) {
                connection = opened;
                lineage.createStatus(() -> new PeerStatus(term, inheritedEntry, PeerStatus.Health.CAUGHT_UP))
                        .sendRequest(
                                opened,
                                PeerConnection.RequestType.FOLLOW_LEADER,
                                getFollower()::updateLastRpcResponseTime);
                replicateLog(opened);
            } catch (IOException | RuntimeException e) {
                LOG.debug("{}: replication failed", this, e);
                Thread.sleep(RETRY_DELAY_MILLIS);
            } catch (Error e) {
                failureListener.accept(e);
                return;
            }
        }
    }

    /** The proposer decides when to send. */
    @Override
    public void notifyLogAppender() {}

    /**
     * Also closes the connection, since an interrupt does not end a socket read. Ratis must not wait for this thread:
     * it would hold the server's lock, which submitting an entry needs. So a later leader may change the log while
     * this thread runs, and whatever it reads there is valid only if {@link #isRunning} afterwards.
     */
    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        var _ = super.stopAsync();
        PeerConnection current = connection;
        if (current != null) {
            current.close();
        }
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }

    private void replicateLog(PeerConnection peer) throws IOException, InterruptedException {
        // Entries are read only after the follower has confirmed its position, so an absent one costs no disk reads.
        boolean isPositionConfirmed = false;
        while (isRunning()) {
            if (isLeaderStalled()) {
                // Without heartbeats, the followers elect one of themselves.
                Thread.sleep(RETRY_DELAY_MILLIS);
                continue;
            }
            long nextIndex = getFollower().getNextIndex();
            TermIndex previous = getPrevious(nextIndex);
            if (nextIndex < getRaftLog().getStartIndex() || (previous == null && nextIndex > 0)) {
                offerCheckpoint(peer);
                isPositionConfirmed = false;
                continue;
            }
            long logEndIndex = getRaftLog().getNextIndex();
            driver.getProgress().setLastIndex(logEndIndex - 1);
            // Without a previous entry, Ratis would let a heartbeat commit the follower's entry 0 unchecked.
            List<LogEntryProto> entries =
                    isPositionConfirmed || previous == null ? readEntries(nextIndex, logEndIndex) : List.of();
            long endIndex = nextIndex + entries.size();
            isPositionConfirmed = handleReply(sendEntries(peer, previous, entries), entries, endIndex);
            if (isPositionConfirmed && endIndex == logEndIndex) {
                sender.awaitNextRequest(endIndex, lastSendNanos);
            }
        }
    }

    /** Until its term's first entry commits, a leader applies nothing however far a follower has caught up. */
    private boolean isLeaderStalled() {
        return getServer().getInfo().isLeaderReady()
                && stallDetector.isStalled(
                        driver.getAppliedIndex(), getFollower().getMatchIndex());
    }

    private List<LogEntryProto> readEntries(long firstIndex, long endIndex) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        int totalBytes = 0;
        for (long index = firstIndex; index < endIndex && totalBytes < MAX_REQUEST_BYTES; index++) {
            LogEntryProto entry = readEntry(index);
            entries.add(entry);
            totalBytes += entry.getSerializedSize();
        }
        return entries;
    }

    private LogEntryProto readEntry(long index) throws IOException {
        try {
            return Objects.requireNonNull(getRaftLog().get(index), "entry was purged");
        } catch (RaftLogIOException e) {
            if (isRunning() && index >= getRaftLog().getStartIndex()) {
                failureListener.accept(e);
            }
            throw e;
        }
    }

    private AppendEntriesReplyProto sendEntries(
            PeerConnection peer, @Nullable TermIndex previous, List<LogEntryProto> entries) throws IOException {
        FollowerInfo follower = getFollower();
        long commitIndex = getRaftLog().getLastCommittedIndex();
        AppendEntriesRequestProto request =
                getLeaderState().newAppendEntriesRequestProto(follower, entries, previous, CallId.getAndIncrement());
        if (!isRunning()) {
            throw new IOException("term " + term + " has ended");
        }
        lastSendNanos = System.nanoTime();
        // A follower that learns of commits less often applies them in batches, with fewer wake-ups.
        if (lastSendNanos - commitSendNanos >= AppendSchedule.BATCH_INTERVAL_NANOS) {
            commitSendNanos = lastSendNanos;
            sentCommitIndex = request.getLeaderCommit();
        } else {
            request = request.toBuilder().setLeaderCommit(sentCommitIndex).build();
        }
        follower.updateLastRpcSendTime(entries.isEmpty());
        peer.beginRequest(PeerConnection.RequestType.APPEND_ENTRIES);
        peer.writeMessage(request);
        // The request's own commit index ends with its entries, so it does not show how far the follower lags.
        peer.getOutput().writeLong(commitIndex);
        peer.awaitReply(follower::updateLastRpcResponseTime);
        follower.updateLastRpcResponseTime();
        return peer.readMessage(AppendEntriesReplyProto.parser());
    }

    /** Returns whether the follower has fsynced this leader's entries before {@code endIndex}. */
    private boolean handleReply(AppendEntriesReplyProto reply, List<LogEntryProto> entries, long endIndex)
            throws IOException {
        FollowerInfo follower = getFollower();
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            deliverCommittedEntries(entries);
            follower.updateNextIndex(endIndex);
            driver.getProgress().setMatchIndex(RatisTransport.toReplica(getFollowerId()), endIndex - 1);
            if (follower.updateMatchIndex(endIndex - 1)) {
                getLeaderState().onFollowerSuccessAppendEntries(follower);
            }
            follower.updateCommitIndex(reply.getFollowerCommit());
            return true;
        }
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY) {
            if (reply.getNextIndex() <= follower.getMatchIndex()) {
                // This is the only call of FollowerInfo that lowers the match index.
                follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
            }
            follower.setNextIndex(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
            return false;
        }
        getLeaderState().onFollowerTerm(follower, reply.getTerm());
        throw new IOException("follower in term " + reply.getTerm() + " replied " + reply.getResult());
    }

    /** An entry of this term that the leader and one follower have fsynced is committed, before Ratis notices. */
    private void deliverCommittedEntries(List<LogEntryProto> replicatedEntries) {
        long flushIndex = getRaftLog().getFlushIndex();
        if (isRunning()) {
            for (LogEntryProto entry : replicatedEntries) {
                if (entry.getTerm() == term && entry.getIndex() <= flushIndex && entry.hasStateMachineLogEntry()) {
                    driver.tryDeliverEntry(entry);
                }
            }
        }
    }

    /** Asks the follower to fetch the checkpoint. The next request is a heartbeat that tests whether it has. */
    private void offerCheckpoint(PeerConnection peer) throws IOException, InterruptedException {
        peer.beginRequest(PeerConnection.RequestType.OFFER_CHECKPOINT);
        peer.getOutput().writeByte(RatisTransport.toReplica(getServer().getId()));
        peer.getOutput().writeLong(getRaftLog().getStartIndex());
        peer.awaitReply();
        Thread.sleep(RETRY_DELAY_MILLIS);
        getFollower()
                .setNextIndex(getServer().getStateMachine().getLatestSnapshot().getIndex() + 1);
    }
}
