package dev.untaint.replication;

import dev.untaint.model.lineage.LossAcceptance;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Principal;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a replica on its own thread: repairs the files, creates the state machine, waits for the peers, starts Ratis,
 * and starts over after a failure, a full disk, a corruption or a checkpoint transfer. Every recovery takes the path of
 * an ordinary start. It retries until it is closed. Any thread may call the public methods.
 */
final class ReplicaSupervisor implements RaftReplica {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final long MIN_FREE_BYTES = 32L << 20;
    private static final long START_FREE_BYTES = 2 * MIN_FREE_BYTES;
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final long RETRY_DELAY_MILLIS = 500;

    private final ReplicaOptions options;
    private final ReplicaContext context;
    private final RejoinGuard guard;
    private final LineageGuard lineage;
    private final StateMachineFactory factory;
    private final LongSupplier freeBytes;
    private final FileChannel directoryLock;
    private final CheckpointTransfer transfer;
    private final CheckpointFetcher fetcher;
    private final CheckpointRepairer repairer;
    private final SegmentRepairer segmentRepairer;
    private final Quarantine quarantine;
    private final MachineFailures failures = new MachineFailures();
    private final Thread thread;
    private final CountDownLatch closeSignal = new CountDownLatch(1);
    /** The last entry when the previous session stopped. A shorter log at the next start has lost entries. */
    private TermIndex expectedLastEntry = TermIndex.INITIAL_VALUE;

    /** Set before Ratis starts, since the state machine may lead and propose before {@link #session} is set. */
    private volatile @Nullable StateMachineDriver driver;

    private volatile @Nullable RatisSession session;
    /** What peers are told while no session runs, or null while the files have not been read. */
    private volatile @Nullable PeerStatus storedStatus;

    private volatile String stopReason = "starting";
    private volatile LeadershipBalancer.Verdict verdict = new LeadershipBalancer.Verdict(List.of(), Set.of());

    private ReplicaSupervisor(
            ReplicaContext context, StateMachineFactory factory, LongSupplier freeBytes, FileChannel directoryLock) {
        this.context = context;
        this.factory = factory;
        this.freeBytes = freeBytes;
        this.directoryLock = directoryLock;
        options = context.options();
        guard = context.guard();
        lineage = context.lineage();
        quarantine = context.logFiles().getQuarantine();
        transfer = new CheckpointTransfer(options, context.network(), context.checkpoints());
        repairer = new CheckpointRepairer(context, transfer);
        segmentRepairer = new SegmentRepairer(context);
        fetcher = new CheckpointFetcher(options, transfer);
        thread = options.newThreadBuilder("supervisor").unstarted(this::superviseReplica);
    }

    static ReplicaSupervisor start(
            ReplicaOptions options, Executor ownerExecutor, StateMachineFactory factory, LongSupplier freeBytes)
            throws IOException {
        LogFiles logFiles = new LogFiles(options);
        logFiles.checkGroup();
        FileChannel lock = DurableFiles.lockDirectory(options.directory());
        PeerNetwork network;
        try {
            network = new PeerNetwork(options);
        } catch (IOException e) {
            lock.close();
            throw e;
        }
        LineageGuard lineage = new LineageGuard(options, network);
        ReplicaContext context = new ReplicaContext(
                options,
                ownerExecutor,
                network,
                new RejoinGuard(options, network, lineage),
                lineage,
                logFiles,
                new CheckpointStore(options.directory()),
                new Proposer.CommitStatistics(new LongAdder(), new LongAdder()));
        ReplicaSupervisor supervisor = new ReplicaSupervisor(context, factory, freeBytes, lock);
        network.startAccepting(supervisor::handleRequest);
        supervisor.thread.start();
        options.newThreadBuilder("balancer").start(supervisor::balanceLeadership);
        return supervisor;
    }

    @Override
    public void propose(long term, byte[] command) {
        if (command.length > MAX_COMMAND_BYTES) {
            throw new IllegalArgumentException(
                    "command must have at most " + MAX_COMMAND_BYTES + " bytes, got " + command.length);
        }
        StateMachineDriver current = driver;
        Proposer proposer = current == null ? null : current.getProposer();
        if (current != null && proposer != null && proposer.getTerm() == term) {
            current.getProgress().recordCommand();
            proposer.propose(command);
        }
    }

    @Override
    public long getPendingBytes() {
        Proposer proposer = findProposer();
        return proposer == null ? 0 : proposer.getPendingBytes();
    }

    @Override
    public long getAppliedIndex() {
        StateMachineDriver current = driver;
        return current == null ? -1 : current.getAppliedIndex();
    }

    @Override
    public long getCommandAgeMillis() {
        StateMachineDriver current = driver;
        return current == null ? 0 : current.getProgress().getCommandAgeMillis();
    }

    @Override
    public LogExport getExport() {
        return new LogExport(context, this::getAppliedIndex);
    }

    @Override
    public int getLeaderReplica() {
        RatisSession current = session;
        return current == null ? -1 : current.getLeaderReplica();
    }

    @Override
    public long getLastIndex() {
        RatisSession current = session;
        return current == null ? -1 : current.getDriver().getProgress().getLastIndex();
    }

    @Override
    public long getDurableIndex(int replica) {
        RatisSession current = session;
        return current == null ? -1 : current.getDurableIndex(replica);
    }

    @Override
    public void setVerdict(List<Integer> successors, Set<Integer> unfitReplicas) {
        verdict = new LeadershipBalancer.Verdict(successors, unfitReplicas);
    }

    @Override
    public boolean hasBeenCurrent() {
        return guard.hasBeenCurrent();
    }

    @Override
    public boolean isServing() {
        RatisSession current = session;
        return current != null && current.isServing();
    }

    @Override
    public boolean isInSync() {
        RatisSession current = session;
        return current != null && current.isInSync();
    }

    @Override
    public String getLossEvidence() {
        return lineage.getLossEvidence();
    }

    @Override
    public LossAcceptance getLossAcceptance() {
        return lineage.getFile().get().progress().acceptance();
    }

    @Override
    public void acceptLoss(LossAcceptance acceptance) throws IOException {
        lineage.acceptLoss(acceptance, getStatus(), getLeaderReplica() >= 0);
    }

    @Override
    public String getError() {
        RatisSession current = session;
        if (current == null) {
            return stopReason;
        }
        if (!current.isCaughtUp()) {
            return "catching up with the other replicas" + guard.getQueryFailure();
        }
        return getLeaderReplica() < 0 ? "no leader is elected" : "";
    }

    @Override
    public void reportCorruption(String reason) {
        failures.reportCorruption(reason);
    }

    @Override
    public boolean repairRange(Path file, long position, int byteCount) {
        return repairer.repairRange(file, position, byteCount);
    }

    @Override
    public long getParityBytes() {
        return context.checkpoints().getParityBytes();
    }

    @Override
    public void restartStateMachine(Throwable cause) {
        failures.reportFailure(cause);
        StateMachineDriver current = driver;
        if (current != null) {
            current.handleFailure(cause);
        }
    }

    @Override
    public void updatePeers(
            List<InetSocketAddress> peers, List<String> spareNames, List<? extends Principal> subjects) {
        context.network().updatePeers(peers, spareNames, subjects);
    }

    @Override
    public CompletableFuture<Void> createCheckpoint() {
        RatisSession current = session;
        return current == null
                ? CompletableFuture.failedFuture(new IOException(stopReason))
                : current.getDriver().createCheckpoint();
    }

    @Override
    public ReplicaMetrics getMetrics() {
        RatisSession current = session;
        PeerStatus status = storedStatus;
        long storedTerm = status == null ? 0 : status.term();
        return new ReplicaMetrics(
                current == null ? storedTerm : current.getInfo().getCurrentTerm(),
                current == null ? ReplicaRole.RECOVERING : current.getRole(),
                current == null ? -1 : current.getDriver().getAppliedIndex(),
                context.statistics().count().sum(),
                context.statistics().totalNanos().sum());
    }

    @Override
    public void giveUpLeadership() {
        RatisSession current = session;
        if (current != null) {
            new LeadershipBalancer(options, context.network()).transferBeforeStop(current, verdict);
        }
    }

    @Override
    public void close() {
        StopWitness.Deposit deposit = guard.beginStop(Math.max(0, getLeaderReplica()));
        // In this order, the replica acknowledges no entry after expectedLastEntry.
        context.network().close();
        closeSignal.countDown();
        Threads.joinThread(thread);
        fetcher.cancelFetch();
        if (deposit != null && !lineage.isObsolete()) {
            PeerStatus stored = storedStatus;
            guard.finishStop(deposit, stored == null ? expectedLastEntry : stored.lastEntry());
        }
        stopReason = "closed";
        IOUtils.cleanup(LOG, directoryLock);
    }

    private @Nullable Proposer findProposer() {
        StateMachineDriver current = driver;
        return current == null ? null : current.getProposer();
    }

    private void superviseReplica() {
        String lastFailure = "";
        while (closeSignal.getCount() > 0) {
            try {
                try {
                    runSession();
                } catch (CorruptStateException e) {
                    handleCorruption(e);
                }
            } catch (IOException | RuntimeException | Error e) {
                // The message of a FileSystemException may be only a path.
                stopReason = e instanceof FileSystemException
                        ? e.toString()
                        : Objects.toString(e.getMessage(), e.toString());
                if (!stopReason.equals(lastFailure)) {
                    LOG.error("{}: the replica has stopped and will restart", options.groupName(), e);
                }
                lastFailure = stopReason;
                sleepUnlessClosed(RETRY_DELAY_MILLIS);
            }
        }
    }

    private void balanceLeadership() {
        LeadershipBalancer balancer = new LeadershipBalancer(options, context.network());
        while (sleepUnlessClosed(LeadershipBalancer.CHECK_INTERVAL_MILLIS)) {
            balancer.runCheck(session, verdict);
        }
    }

    private void runSession() throws IOException {
        if (lineage.isObsolete()) {
            storedStatus = null;
            guard.resetVoteFloor();
            fetcher.cancelFetch();
            lineage.setFilesAside();
            expectedLastEntry = TermIndex.INITIAL_VALUE;
        }
        if (storedStatus == null) {
            loadFiles();
        }
        Path workingDirectory = options.getWorkingDirectory();
        FileUtils.deleteFully(workingDirectory);
        quarantine.deleteIfLargerThan(freeBytes.getAsLong() - START_FREE_BYTES, context.network());
        checkFreeSpace(START_FREE_BYTES);
        guard.getWitness().allocateRecord();
        if (!guard.hasVoteFloor()) {
            // Before the slow steps, so that a peer that fails meanwhile does not block this start.
            guard.queryPeers(getStatus());
        }
        failures.clearReports();
        try (RatisSession created = new RatisSession(context, createMachine(workingDirectory))) {
            if (awaitVoteFloor()) {
                storedStatus = null;
                driver = created.getDriver();
                created.start(guard.getMinTerm());
                monitorSession(created);
            }
        } finally {
            driver = null;
        }
    }

    private void loadFiles() throws IOException {
        guard.raiseMinTerm(context.logFiles().readTerm());
        lineage.getFile().loadOnce();
        fetcher.installStagedCheckpoint();
        context.checkpoints().loadNewest();
        segmentRepairer.repairSegments(context.checkpoints().getLastEntry().getIndex());
        TermIndex lastEntry = context.logFiles().repairLog(context.checkpoints().getLastEntry());
        if (lastEntry.compareTo(expectedLastEntry) < 0) {
            guard.resetVoteFloor();
        }
        guard.raiseMinTerm(lastEntry.getTerm());
        storedStatus = new PeerStatus(guard.getMinTerm(), lastEntry, PeerStatus.Health.RECOVERING);
    }

    private CheckpointedStateMachine createMachine(Path workingDirectory) throws IOException {
        Path checkpointDirectory = context.checkpoints().getNewestStateDirectory();
        Files.createDirectory(workingDirectory);
        try {
            return factory.create(this, workingDirectory, checkpointDirectory);
        } catch (IOException | RuntimeException e) {
            checkFreeSpace(MIN_FREE_BYTES);
            if (checkpointDirectory == null || !MachineFailures.isCorruption(e)) {
                throw e;
            }
            throw new CorruptStateException("cannot restore " + checkpointDirectory, e);
        }
    }

    /** Returns false if the replica was closed first, or its files must be set aside. */
    private boolean awaitVoteFloor() throws IOException {
        while (!guard.hasVoteFloor() && !lineage.isObsolete()) {
            stopReason = lineage.hasDiverged()
                    ? "this disk holds another history than the other two replicas, which have stopped or are older"
                    : "waiting for both other replicas, since this disk may be stale" + guard.getQueryFailure();
            if (!sleepUnlessClosed(POLL_INTERVAL_MILLIS)) {
                return false;
            }
            guard.queryPeers(getStatus());
        }
        return !lineage.isObsolete();
    }

    /** Returns when the replica is closed, has diverged from its group, or has fetched a checkpoint. */
    private void monitorSession(RatisSession started) throws IOException {
        session = started;
        try {
            while (!fetcher.hasStagedCheckpoint()
                    && guard.hasVoteFloor()
                    && !lineage.isObsolete()
                    && sleepUnlessClosed(POLL_INTERVAL_MILLIS)) {
                checkFreeSpace(MIN_FREE_BYTES);
                failures.checkReports();
                started.checkHealth();
                started.checkElection();
                context.network().closeBlockedConnections();
                if (started.isCaughtUp()) {
                    quarantine.deleteIfReplaced(context.network());
                }
                started.recordProgress();
                if (started.hasCommandOfLeader()) {
                    guard.markCurrent();
                }
                if (!started.isCaughtUp()
                        || started.getLeaderReplica() < 0
                        || !getLossEvidence().isEmpty()) {
                    guard.queryPeers(getStatus());
                }
            }
            started.recordProgress();
            lineage.getFile().flush();
        } finally {
            stopReason = "restarting";
            session = null;
            guard.raiseMinTerm(started.getInfo().getCurrentTerm());
            TermIndex lastEntry = started.findLastEntry();
            if (lastEntry == null) {
                guard.resetVoteFloor();
            } else {
                expectedLastEntry = lastEntry;
            }
        }
    }

    private void handleCorruption(CorruptStateException corruption) throws IOException {
        LOG.error("{}: the state is corrupt", options.groupName(), corruption);
        stopReason = "repairing its files: " + corruption.getMessage();
        fetcher.cancelFetch();
        if (repairer.repairCheckpoint(corruption)) {
            storedStatus = null;
        } else {
            discardCorruptState(corruption);
        }
    }

    /**
     * Moves the log and the checkpoints to the quarantine once both peers are caught up. A replica announces its
     * corruption before it asks, so a defect that all three take for corruption cannot make two of them do so.
     */
    private void discardCorruptState(CorruptStateException corruption) throws IOException {
        storedStatus = new PeerStatus(guard.getMinTerm(), TermIndex.INITIAL_VALUE, PeerStatus.Health.CORRUPT);
        guard.resetVoteFloor();
        try {
            do {
                stopReason = "waiting for both other replicas to rebuild this one: " + corruption.getMessage();
                List<PeerStatus.Health> healths = guard.queryPeers(getStatus()).stream()
                        .map(PeerStatus::health)
                        .toList();
                if (healths.contains(PeerStatus.Health.CORRUPT)) {
                    throw new IOException("another replica is corrupt too: " + corruption.getMessage(), corruption);
                }
                if (Collections.frequency(healths, PeerStatus.Health.CAUGHT_UP) == ReplicaOptions.REPLICA_COUNT - 1) {
                    if (repairer.repairCheckpoint(corruption)) {
                        return; // The peers were not running at the first attempt.
                    }
                    context.logFiles().setLogAside();
                    context.checkpoints().setAside(quarantine);
                    transfer.deleteAll();
                    expectedLastEntry = TermIndex.INITIAL_VALUE;
                    return;
                }
            } while (!lineage.isObsolete() && sleepUnlessClosed(POLL_INTERVAL_MILLIS));
        } finally {
            storedStatus = null;
        }
    }

    private void checkFreeSpace(long requiredBytes) throws IOException {
        if (freeBytes.getAsLong() < requiredBytes) {
            throw new IOException(
                    "disk full: " + options.directory() + " needs " + (START_FREE_BYTES >> 20) + " MiB of free space");
        }
    }

    /** Returns false if the replica is closed. */
    private boolean sleepUnlessClosed(long millis) {
        try {
            return !closeSignal.await(millis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            closeSignal.countDown();
            return false;
        }
    }

    private PeerStatus getStatus() throws IOException {
        PeerStatus stored = storedStatus;
        PeerStatus status = lineage.createStatus(
                () -> stored != null ? stored : requireSession().getStatus());
        return status.health() == PeerStatus.Health.RECOVERING && quarantine.hasLostData()
                ? new PeerStatus(
                        status.term(), status.lastEntry(), PeerStatus.Health.TRUNCATED, false, false, status.lineage())
                : status;
    }

    private void handleRequest(PeerConnection.RequestType type, PeerConnection connection) throws IOException {
        switch (type) {
            case APPEND_ENTRIES -> requireSession().handleAppendEntries(connection);
            case REQUEST_VOTE -> requireSession().handleRequestVote(connection);
            case GET_STATUS -> getStatus().sendReply(connection);
            case FOLLOW_LEADER -> requireSession().handleFollowLeader(connection);
            case ACCEPT_LOSS -> lineage.handleAcceptance(connection, getStatus());
            case CHECK_INTEGRITY -> quarantine.handleIntegrityCheck(requireSession(), connection);
            case OFFER_CHECKPOINT -> {
                // Without a session, the supervisor may be replacing the files that a fetch uses.
                requireSession();
                fetcher.handleOffer(connection, context.checkpoints().getLastEntry());
            }
            case FETCH_CHECKPOINT ->
                CheckpointSource.serveCheckpoint(connection, context.checkpoints(), this::reportCorruption);
            case FETCH_ENTRIES -> segmentRepairer.handleFetch(connection, session == null && storedStatus == null);
            case CREATE_CHECKPOINT -> requireSession().handleCreateCheckpoint(connection);
            case CHECK_READINESS ->
                LeadershipBalancer.handleReadinessCheck(
                        requireSession(), connection, verdict.unfitReplicas().contains(options.replica()));
            case EXCHANGE_STOP_TOKEN -> guard.getWitness().handleExchange(connection);
            case START_ELECTION -> requireSession().handleStartElection(connection);
        }
    }

    private RatisSession requireSession() throws IOException {
        RatisSession current = session;
        if (current == null) {
            throw new IOException(stopReason);
        }
        return current;
    }
}
