package dev.untaint.replication;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * One Ratis server with one state machine. The supervisor thread starts and closes it; any thread may use it between.
 *
 * <p>A session never recovers. It records its first failure, and the supervisor replaces it.
 */
final class RatisSession implements Closeable {
    private static final long PROGRESS_INTERVAL_MILLIS = 100;

    private final ReplicaContext context;
    private final StateMachineDriver driver;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ElectionStallDetector elections = new ElectionStallDetector();
    private final VoteRequests voteRequests = new VoteRequests();
    private final FirstElectionDelay electionDelay;
    private final ElectionTimeout electionTimeout;
    private final PreVoteDelay preVoteDelay = new PreVoteDelay();
    private final FollowerLag lag = new FollowerLag();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final CountDownLatch closeSignal = new CountDownLatch(1);
    /** Held from the arrival of an append request until its entries are fsynced, even if its connection is gone. */
    private final Semaphore appendPermit = new Semaphore(1);

    /** The commit index of each replica that {@link #recordProgress} last saw. */
    private final long[] commitIndexes = {-1, -1, -1};

    /** Takes ownership of {@code machine}. Touches no file before {@link #start}. */
    RatisSession(ReplicaContext context, CheckpointedStateMachine machine) throws IOException {
        this.context = context;
        ReplicaOptions options = context.options();
        electionDelay = new FirstElectionDelay(options.replica() == options.preferredLeader());
        driver = new StateMachineDriver(context, machine, this::recordFailure);
        RaftGroup group = RaftGroup.valueOf(
                RaftGroupId.valueOf(options.getGroupUuid()),
                IntStream.range(0, ReplicaOptions.REPLICA_COUNT)
                        .mapToObj(replica -> RaftPeer.newBuilder()
                                .setId(RatisTransport.toPeerId(replica))
                                .build())
                        .toList());
        try {
            server = RaftServer.newBuilder()
                    .setServerId(RatisTransport.toPeerId(options.replica()))
                    .setGroup(group)
                    .setOption(RaftStorage.StartupOption.RECOVER)
                    .setStateMachine(driver)
                    .setProperties(RatisSettings.createProperties(
                            options, context.logFiles().getStorageDirectory()))
                    .setParameters(new RatisTransport(
                                    context,
                                    elections,
                                    electionDelay,
                                    preVoteDelay,
                                    voteRequests,
                                    this::recordVote,
                                    this::recordFailure)
                            .toParameters())
                    .build();
            division = server.getDivision(group.getGroupId());
            electionTimeout = new ElectionTimeout(server.getProperties(), division.properties());
        } catch (IOException | RuntimeException e) {
            driver.closeMachine();
            throw e;
        }
    }

    void start(long term) throws IOException {
        context.logFiles().writeTermWithSpentVote(term);
        electionDelay.recordStart(System.nanoTime());
        server.start();
    }

    StateMachineDriver getDriver() {
        return driver;
    }

    DivisionInfo getInfo() {
        return division.getInfo();
    }

    /** Returns the last entry, fsynced or not, or null if the log has been closed. */
    @Nullable TermIndex findLastEntry() {
        try {
            TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
            return lastEntry != null ? lastEntry : context.checkpoints().getLastEntry();
        } catch (IllegalStateException | IllegalArgumentException closed) {
            return null;
        }
    }

    /** See {@link RaftReplica#getDurableIndex}. */
    long getDurableIndex(int replica) {
        return replica == context.options().replica()
                ? division.getRaftLog().getFlushIndex()
                : driver.getProgress().getMatchIndex(replica);
    }

    boolean isCaughtUp() {
        TermIndex lastEntry = findLastEntry();
        return lastEntry != null && context.guard().isAtVoteFloor(lastEntry);
    }

    int getLeaderReplica() {
        RaftPeerId leader = getInfo().getLeaderId();
        // Ratis clears the leader's id only after it has told the state machine of a step-down.
        boolean isStale = division.getId().equals(leader) && !getInfo().isLeader();
        return leader == null || isStale ? -1 : RatisTransport.toReplica(leader);
    }

    /** Returns whether a leader is known, and the state machine has applied a command of its term. */
    boolean hasCommandOfLeader() {
        return isTermOfLeader(driver.getLastCommandTerm());
    }

    /** See {@link RaftReplica#isServing}. */
    boolean isServing() {
        return isTermOfLeader(driver.getAppliedEntry().getTerm()) && !driver.isSuspended();
    }

    /** See {@link RaftReplica#isInSync}. */
    boolean isInSync() {
        return lag.isInSync(driver.getAppliedIndex(), System.nanoTime());
    }

    private boolean isTermOfLeader(long term) {
        return getLeaderReplica() >= 0 && term == getInfo().getCurrentTerm();
    }

    ReplicaRole getRole() {
        if (!isCaughtUp()) {
            return ReplicaRole.RECOVERING;
        }
        return switch (getInfo().getCurrentRole()) {
            case LEADER -> ReplicaRole.LEADER;
            case CANDIDATE -> ReplicaRole.CANDIDATE;
            default -> ReplicaRole.FOLLOWER;
        };
    }

    PeerStatus getStatus() throws IOException {
        TermIndex lastEntry = findLastEntry();
        if (lastEntry == null) {
            throw new IOException("the log is closed");
        }
        return new PeerStatus(
                getInfo().getCurrentTerm(),
                lastEntry,
                isCaughtUp() ? PeerStatus.Health.CAUGHT_UP : PeerStatus.Health.RECOVERING,
                isServing(),
                context.guard().hasBeenCurrent(),
                null);
    }

    /** Raises the bounds in the lineage by what Ratis has learned since the last call. Only the supervisor calls it. */
    void recordProgress() throws IOException {
        TermIndex committed = driver.getAppliedEntry();
        if (getInfo().isLeader() && isTermOfLeader(committed.getTerm())) {
            long nowNanos = System.nanoTime();
            lag.recordRequest(committed.getIndex(), nowNanos, committed.getIndex(), nowNanos);
        }
        long[] raisedIndexes = {-1, -1, -1};
        for (CommitInfoProto commit : division.getCommitInfos()) {
            int replica = RatisTransport.toReplica(
                    RaftPeerId.valueOf(commit.getServer().getId()));
            // Ratis never lowers these, so an unchanged one may predate an accepted loss.
            if (commit.getCommitIndex() > commitIndexes[replica]) {
                commitIndexes[replica] = commit.getCommitIndex();
                raisedIndexes[replica] = commit.getCommitIndex();
            }
        }
        long useMillis = getLeaderReplica() < 0 ? 0 : driver.getLastUseMillis();
        context.lineage()
                .getFile()
                .update(lineage -> lineage.withProgress(
                        LogLineage.Progress.of(
                                lineage.progress().acceptance(), committed, replica -> raisedIndexes[replica]),
                        useMillis));
    }

    void checkHealth() throws IOException {
        Throwable cause = failure.get();
        if (cause != null) {
            throw new IOException(cause);
        }
        if (!getInfo().isAlive() || !division.getRaftLog().isOpened()) {
            throw new IOException("the Ratis server has stopped after an error");
        }
        electionTimeout.setRole(getInfo().isLeader(), getInfo().isLeaderReady());
    }

    /** Throws if this replica is a candidate whose election has ended with an error. Only the supervisor calls it. */
    void checkElection() throws IOException {
        elections.checkProgress(getInfo().isCandidate() && !hasElectionThread(), System.nanoTime());
    }

    /** That thread sends no request while it fsyncs its own vote or waits for others, which may take long. */
    private boolean hasElectionThread() {
        ThreadGroup group = division.getThreadGroup();
        Thread[] threads = new Thread[2 * group.activeCount() + 1];
        return Arrays.stream(threads, 0, group.enumerate(threads))
                .anyMatch(thread -> thread.getName().matches(".*-LeaderElection[0-9]+"));
    }

    void handleRequestVote(PeerConnection connection) throws IOException {
        RequestVoteRequestProto request = connection.readMessage(RequestVoteRequestProto.parser());
        context.guard().checkCandidate(request);
        if (isCopyingToSpare()) {
            throw new IOException("this replica is a spare that has not caught up");
        }
        RequestVoteReplyProto reply = callWithProgress("vote", () -> decideVote(request), connection);
        connection.beginReply();
        connection.writeMessage(reply);
    }

    private RequestVoteReplyProto decideVote(RequestVoteRequestProto request) throws IOException {
        int candidate = RatisTransport.toReplica(
                RaftPeerId.valueOf(request.getServerRequest().getRequestorId()));
        long startNanos = System.nanoTime();
        if (request.getPreVote()) {
            preVoteDelay.checkElapsed(candidate, startNanos);
        } else {
            voteRequests.abortRequestsBefore(request.getCandidateTerm());
        }
        // Ratis ignores a voter that reports an empty log. The guard has already decided that this one may vote.
        RequestVoteReplyProto reply =
                server.requestVote(request).toBuilder().clearLastEntry().build();
        if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
            recordVote(System.nanoTime() - startNanos);
            preVoteDelay.recordGrantedVote(candidate, startNanos, System.nanoTime());
        }
        return reply;
    }

    /** A vote that ends after its election has a winner extends nothing. */
    private void recordVote(long durationNanos) {
        if (getLeaderReplica() < 0 || (getInfo().isLeader() && !getInfo().isLeaderReady())) {
            preVoteDelay.setElectionTimeout(electionTimeout.recordVote(durationNanos));
        }
    }

    /** An accepted loss lowers the lineage's bound, since the most complete replica may then need this one's vote. */
    private boolean isCopyingToSpare() throws IOException {
        ReplicaOptions options = context.options();
        long requiredIndex =
                context.lineage().getFile().get().progress().commitIndexes().get(options.replica());
        return options.isReplacement()
                && !isCaughtUp()
                && getStatus().lastEntry().getIndex() < requiredIndex;
    }

    /** Blocks until {@code replica} leads. Ratis refuses entries meanwhile, so the proposer must be paused. */
    void transferLeadership(int replica, long timeoutMillis) throws IOException {
        RaftClientReply reply = server.transferLeadership(new TransferLeadershipRequest(
                ClientId.randomId(),
                division.getId(),
                division.getMemberId().getGroupId(),
                0,
                RatisTransport.toPeerId(replica),
                timeoutMillis));
        if (!reply.isSuccess()) {
            throw reply.getException();
        }
    }

    /** Replies once there is a checkpoint after the requested index, which replaces the corrupt one of a peer. */
    void handleCreateCheckpoint(PeerConnection connection) throws IOException {
        long afterIndex = connection.getInput().readLong();
        if (driver.getAppliedIndex() <= afterIndex) {
            throw new IOException("the applied index " + driver.getAppliedIndex() + " is not after " + afterIndex);
        }
        try {
            if (context.checkpoints().getLastEntry().getIndex() <= afterIndex) {
                awaitReply(driver.createCheckpoint(), connection);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw IOUtils.toInterruptedIOException("interrupted while creating a checkpoint", e);
        }
        connection.beginReply();
    }

    void handleStartElection(PeerConnection connection) throws IOException {
        StartLeaderElectionReplyProto reply =
                server.startLeaderElection(connection.readMessage(StartLeaderElectionRequestProto.parser()));
        connection.beginReply();
        connection.writeMessage(reply);
    }

    /** Answers {@code FOLLOW_LEADER}, which precedes a leader's entries on each connection. */
    void handleFollowLeader(PeerConnection connection) throws IOException {
        PeerStatus leader = PeerStatus.readFrom(connection);
        LineageGuard lineage = context.lineage();
        Callable<Boolean> update = () -> {
            lineage.handleLeader(leader, lineage.createStatus(this::getStatus));
            return true;
        };
        preVoteDelay.beginLineageUpdate();
        try {
            var _ = callWithProgress("lineage", update, connection);
        } finally {
            preVoteDelay.endLineageUpdate();
        }
        connection.beginReply();
    }

    /** Runs {@code task}, which may fsync, on a new thread, so that the peer's read does not time out meanwhile. */
    private <T> T callWithProgress(String threadName, Callable<T> task, PeerConnection connection) throws IOException {
        FutureTask<T> result = new FutureTask<>(task);
        Thread thread = context.options().newThreadBuilder(threadName).start(result);
        try {
            return awaitReply(result, connection);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw IOUtils.toInterruptedIOException("interrupted while waiting for the thread " + threadName, e);
        } finally {
            // The limit on inbound connections then also bounds these threads if the disk hangs.
            Threads.joinThread(thread);
        }
    }

    void handleAppendEntries(PeerConnection connection) throws IOException {
        long arrivalNanos = System.nanoTime();
        AppendEntriesRequestProto request = connection.readMessage(AppendEntriesRequestProto.parser());
        long commitIndex = connection.getInput().readLong();
        // Until its own first entry is committed, a leader's commit index may be far too low.
        if (request.getLeaderTerm() == driver.getAppliedEntry().getTerm()) {
            lag.recordRequest(commitIndex, arrivalNanos, driver.getAppliedIndex(), System.nanoTime());
        }
        electionDelay.recordLeaderRequest();
        preVoteDelay.recordLeaderRequest();
        electionTimeout.recordLeader();
        if (request.getEntriesCount() > 0) {
            driver.getProgress().recordCommand();
            driver.getProgress().setLastIndex(request.getEntriesList().getLast().getIndex());
        }
        AppendEntriesReplyProto reply;
        try {
            while (!appendPermit.tryAcquire(PROGRESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                sendProgress(connection);
            }
            reply = awaitReply(appendEntries(request), connection);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw IOUtils.toInterruptedIOException("interrupted while appending entries", e);
        }
        // Ratis acknowledges entries that are already in its cache, even if their write has failed.
        long lastIndex = (request.hasPreviousLog() ? request.getPreviousLog().getIndex() : RaftLog.INVALID_LOG_INDEX)
                + request.getEntriesCount();
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                && division.getRaftLog().getFlushIndex() < lastIndex) {
            throw new IOException("entry " + lastIndex + " is not fsynced");
        }
        connection.beginReply();
        connection.writeMessage(skipCheckpointedEntries(request, reply));
    }

    /**
     * If the request's previous entry is absent, Ratis asks for an earlier one, even if this replica's checkpoint
     * covers it. A leader with an older checkpoint would then never reach the entries that this replica needs.
     */
    private AppendEntriesReplyProto skipCheckpointedEntries(
            AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
        long checkpointIndex = context.checkpoints().getLastEntry().getIndex();
        return reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                        && request.getPreviousLog().getIndex() < checkpointIndex
                        && reply.getNextIndex() <= checkpointIndex
                ? reply.toBuilder().setNextIndex(checkpointIndex + 1).build()
                : reply;
    }

    @Override
    public void close() throws IOException {
        recordFailure(new IOException("the replica is stopping"));
        driver.stop();
        try {
            RatisShutdown.closeDivision(division, context.options());
            server.close();
        } finally {
            closeSignal.countDown();
            driver.closeMachine();
        }
    }

    private CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request) {
        CompletableFuture<AppendEntriesReplyProto> reply;
        try {
            checkHealth();
            reply = ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
        } catch (IOException | RuntimeException e) {
            reply = CompletableFuture.failedFuture(e);
        }
        return reply.whenComplete((_, error) -> {
            if (error != null) {
                recordFailure(error);
            }
            appendPermit.release();
        });
    }

    private <T> T awaitReply(Future<T> reply, PeerConnection connection) throws IOException, InterruptedException {
        while (true) {
            try {
                return reply.get(PROGRESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                sendProgress(connection);
            } catch (ExecutionException e) {
                throw IOUtils.toIOException(e);
            }
        }
    }

    /** Tells the leader that this follower is alive, so that a slow fsync does not make the leader step down. */
    private void sendProgress(PeerConnection connection) throws IOException {
        checkHealth();
        connection.sendProgress();
    }

    private void recordFailure(Throwable cause) {
        if (failure.compareAndSet(null, cause)) {
            RatisShutdown.startWatchdog(closeSignal, context.options());
        }
    }
}
