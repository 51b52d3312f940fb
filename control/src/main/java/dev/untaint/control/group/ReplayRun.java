package dev.untaint.control.group;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.analysis.replay.job.ReplayOutput;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.CommandThrottle;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.PassDecision;
import dev.untaint.model.replay.RecoveryState;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.BatchCount;
import dev.untaint.protocol.message.ControlMessage.GroupDirective;
import dev.untaint.protocol.message.ControlMessage.RunDirective;
import dev.untaint.protocol.message.ControlMessage.RunPhase;
import dev.untaint.protocol.message.ControlMessage.RunSetup;
import dev.untaint.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TraceRun} that the replay engine computes. Its results can shrink, so no later run continues it. A
 * recoverable run outlasts the coordinator and the other groups' engines instead.
 *
 * <p>A round starts when every shard has made the round's cut, or reached the fence. The coordinator decides its passes
 * whenever all engines are idle. It is settled once the engine's revisions are durable too. A draining round only lets
 * the engine catch up, and is settled when the shards' requests have ended.
 */
final class ReplayRun extends TraceRun {
    private final EngineSetup engineSetup;
    private final long targetRepairId;
    private final ReplayDriver driver;
    private final Collection<ShardSession> shards;
    private final List<MemberBatch> members = new ArrayList<>();
    private @Nullable Closure completeClosure;

    /** The last one that has listed this run. */
    private GroupDirective lastDirective;

    /** That of the group's newest directive. */
    private long coordinatorTerm;

    private long roundOwnerDigest;
    private long loggedCallCount;
    private long loggedCallMillis;

    ReplayRun(
            GroupTerm term,
            GroupDirective groupDirective,
            RunDirective directive,
            RunSetup setup,
            long coveredFromMillis,
            Collection<ShardSession> shards) {
        super(term, directive, setup, getEngineId(term, directive));
        lastDirective = groupDirective;
        coordinatorTerm = groupDirective.stamp().term();
        this.shards = shards;
        engineSetup = Objects.requireNonNull(setup.engine());
        driver = new ReplayDriver(
                term,
                getFirstRunId(),
                getEngineDirective().engines(),
                setup,
                createJob(term.state.getClosures(), coveredFromMillis),
                batch -> {
                    addMemberChange(batch);
                    batch.applyTo(members);
                });
        int targetEpoch = engineSetup.targetEpoch();
        targetRepairId = targetEpoch == 0
                ? 0
                : term.state.getCommitsAfter(targetEpoch - 1).getFirst().repairId();
        if (targetEpoch != 0 && term.state.findCommitted(targetEpoch) == null) {
            driver.refuse("repair " + targetRepairId + " is past retention");
        }
    }

    private static Stamp getEngineId(GroupTerm term, RunDirective directive) {
        return Objects.requireNonNull(directive.engine())
                .engines()
                .members()
                .get(term.node.getGroup())
                .id();
    }

    @Override
    boolean tryFollow(GroupDirective next) {
        coordinatorTerm = next.stamp().term();
        RunDirective own = next.findRun(getDirective().id());
        if (own != null) {
            lastDirective = next;
            return getEngineId(term, own).equals(getFirstRunId());
        }
        return setup.isRecoverable()
                && awaitsCoordinator()
                && next.tracedRepairIds().contains(getRepairId())
                && next.layout().sequence() == lastDirective.layout().sequence();
    }

    private boolean isSuccessor() {
        return !getFirstRunId().equals(getDirective().id());
    }

    private boolean awaitsCoordinator() {
        return coordinatorTerm > lastDirective.stamp().term();
    }

    @Override
    boolean hasChannel(int group, Stamp id) {
        return driver.exchange.hasChannel(group, id);
    }

    @Override
    boolean tryContinue(RunDirective next, RunSetup nextSetup, long nextLayoutSequence) {
        return false;
    }

    @Override
    void addMarkedRequests(List<MemberBatch> batches) {
        batches.forEach(driver::addMarkedRequests);
    }

    @Override
    RunDriver getDriver() {
        return driver;
    }

    @Override
    TraceOutput getOutput() {
        ReplayOutput output = driver.getOutput();

        return new TraceOutput(
                List.of(),
                List.of(),
                List.of(),
                output.idle(),
                output.unsentShards(),
                output.shardsWithWork(),
                List.of(),
                output.firstOffset(),
                output.bases(),
                output.counts(),
                output.refusal(),
                output.provisionalRefusal());
    }

    @Override
    long getEndOffset() {
        return Math.max(0, driver.getWindow().endOffset());
    }

    @Override
    boolean canLookUpMembers() {
        return driver.canLookUpMembers();
    }

    @Override
    boolean isMember(long requestId) {
        return driver.isMember(requestId);
    }

    @Override
    void setDirective(RunDirective next) {
        long completeRound = Objects.requireNonNull(next.engine()).completeRound();
        if (completeRound > getEngineDirective().completeRound()
                && completeRound == driver.getWindow().round()) {
            completeClosure = createClosure(members, term.state.getHistory().getEndOffset());
        }
        super.setDirective(next);
    }

    @Override
    List<BatchCount> listBatchCounts() {
        return List.of();
    }

    @Override
    Object drainTimes() {
        String times = (driver.getCallCount() - loggedCallCount) + " calls of the replay engine "
                + (driver.getCallMillis() - loggedCallMillis);
        loggedCallCount = driver.getCallCount();
        loggedCallMillis = driver.getCallMillis();
        return times;
    }

    @Override
    boolean isSettled() {
        return isDraining() || (driver.isIdle() && !driver.hasUnsentRevisions());
    }

    @Override
    void onExchangeMessage(int group, ControlMessage.ExchangeMessage message) {
        driver.exchange.onMessage(group, message);
        driver.requestStep();
    }

    @Override
    void onShardMessage(int shardId, StreamMessage.RunMessage message) {
        switch (message) {
            case StreamMessage.RevisionAck acknowledgement -> {
                driver.revisions.onAck(shardId, acknowledgement);
                if (!isInLongRound()) {
                    term.loop.requestRun();
                }
            }
            case StreamMessage.TaskResult result -> driver.executors.onResult(shardId, result);
            case StreamMessage.MissingTasks missing -> {
                String refusal = driver.executors.onMissingTasks(shardId, missing);
                if (!refusal.isEmpty()) {
                    driver.refuse(refusal);
                }
            }
        }
        driver.requestStep();
    }

    /** Returns whether the round has been at work for so long that the periodic reconciliation is soon enough. */
    boolean isInLongRound() {
        return isRoundStarted() && getDirective().attempt() == null && !isSettled() && driver.hasWorkedLong();
    }

    /** Returns {@code other} with what this run needs of the shard. */
    StreamMessage.ReplayDirective extendDirective(int shardId, StreamMessage.ReplayDirective other) {
        List<CommandThrottle> throttles = getThrottling().throttles().stream()
                .filter(throttle -> throttle.service()
                        .equals(term.state
                                .getLayout()
                                .getTopology()
                                .getShard(shardId)
                                .service()))
                .toList();
        return new StreamMessage.ReplayDirective(
                Math.max(other.cutTimestamp(), getEngineDirective().cutTimestamp()),
                isDraining() ? getDirective().attempt() : other.drain(),
                throttles.isEmpty() ? other.throttles() : throttles);
    }

    @Override
    boolean isReadyForRound(ShardSession session) {
        return getDirective().attempt() == null
                ? session.hasCut(getEngineDirective().cutTimestamp())
                : isDraining() || super.isReadyForRound(session);
    }

    @Override
    boolean awaitsShard(ShardSession session) {
        if (isDraining()) {
            return !session.isDrained(Objects.requireNonNull(getDirective().attempt()));
        }
        return isRoundStarted()
                ? !hasCut(session)
                        || !driver.revisions.isDurable(session.getId())
                        || driver.executors.hasSentTasks(session.getId())
                : !isReadyForRound(session);
    }

    /**
     * A fenced round raises the cut to the cutover's timestamp. That needs no response: a shard runs no step before the
     * directive that lifts its fence, which has the cut or the commit.
     */
    private boolean hasCut(ShardSession session) {
        return getDirective().attempt() != null
                || session.hasCut(getEngineDirective().cutTimestamp());
    }

    @Override
    void reconcile(Collection<ShardSession> sessions) {
        ReplayDriver.Window window = driver.getWindow();
        PassDecision decision = getEngineDirective().decision();
        long cutTimestamp = getEngineDirective().cutTimestamp();
        if (!isRoundStarted() && tryStartRound(sessions)) {
            roundOwnerDigest = digestOwners();
            driver.setWindow(new ReplayDriver.Window(
                    getDirective().round(),
                    term.state.getHistory().getEndOffset(),
                    cutTimestamp,
                    decision,
                    getEngineDirective().engines()));
        } else {
            boolean takesCut = isRoundStarted() && sessions.stream().allMatch(this::hasCut);
            driver.setWindow(new ReplayDriver.Window(
                    window.round(),
                    window.endOffset(),
                    takesCut ? cutTimestamp : window.cutTimestamp(),
                    decision,
                    getEngineDirective().engines()));
        }
        driver.throttles.setWindow(getEngineDirective().throttleWindow(), term.node.getMonotonicMillis());
        saveMemberChanges(memberChanges.size());
    }

    @Override
    Closure createClosure(List<MemberBatch> batches) {
        return createClosure(batches, Long.MAX_VALUE);
    }

    /** Returns the result of the last complete round, since that of a pass in progress is no history at all. */
    @Override
    @Nullable Closure createPlanClosure() {
        // A reader may have seen a complete round of the predecessor.
        return completeClosure != null || isSuccessor()
                ? completeClosure
                : createClosure(members, term.state.getHistory().getEndOffset());
    }

    private Closure createClosure(List<MemberBatch> batches, long revisionEndOffset) {
        long idLimitMillis = term.state.getStreams().stream()
                .mapToLong(StreamState::idLimitMillis)
                .max()
                .orElse(0);
        return super.createClosure(batches)
                .withEngineRun(new EngineRun(
                        getDirective().id(),
                        engineSetup.kind(),
                        targetRepairId,
                        idLimitMillis,
                        revisionEndOffset,
                        driver.hasNewChildren(),
                        engineSetup.lostEpochs(),
                        listSuccessors()));
    }

    private List<EngineRun.Successor> listSuccessors() {
        List<ControlMessage.Engine> engines = getEngineDirective().engines().members();
        Map<Stamp, List<Integer>> shardIdsByEngine = new TreeMap<>();
        for (ShardInfo shard : term.state.getLayout().getTopology().getShards()) {
            shardIdsByEngine
                    .computeIfAbsent(engines.get(shard.group()).id(), _ -> new ArrayList<>())
                    .add(shard.id());
        }
        shardIdsByEngine.remove(getDirective().id());
        return shardIdsByEngine.entrySet().stream()
                .map(entry -> new EngineRun.Successor(entry.getKey(), entry.getValue()))
                .toList();
    }

    @Override
    ControlMessage.EngineReport createEngineReport() {
        return new ControlMessage.EngineReport(
                driver.isIdle() ? driver.getWindow().round() : 0,
                driver.getWindow().decision().sequence(),
                driver.getWindow().cutTimestamp(),
                driver.exchange.listSentCounts(),
                driver.exchange.listTakenCounts(),
                driver.getOutput().pass(),
                roundOwnerDigest != digestOwners(),
                driver.executors.listCodeStops(),
                driver.getOutput().progress(),
                getThrottling(),
                getFirstRunId(),
                getRecoveryState(),
                awaitsCoordinator() ? createPosition() : null);
    }

    /** A successor is recovering from its start, although only the first output of its engine says so. */
    private RecoveryState getRecoveryState() {
        RecoveryState state = driver.getOutput().recovery();
        boolean isStarting = !driver.hasOutput() && isSuccessor();
        return isStarting || (state == RecoveryState.BLOCKED && driver.isRunning()) ? RecoveryState.COMPUTING : state;
    }

    private ControlMessage.RunPosition createPosition() {
        return new ControlMessage.RunPosition(
                coordinatorTerm, setup.computeDigest(), getDirective().round(), isStaging(), getEngineDirective());
    }

    private ControlMessage.Throttling getThrottling() {
        return driver.throttles.getThrottling(term.node.getMonotonicMillis());
    }

    /** Returns a number that changes when a shard fails or gets another owner. */
    private long digestOwners() {
        long digest = 0;
        for (ShardSession session : shards) {
            digest += 2 * session.getStream().getState().writerEpoch() + (session.isDown() ? 1 : 0);
        }
        return digest;
    }

    private boolean isDraining() {
        return getDirective().phase() == RunPhase.DRAIN;
    }

    private ControlMessage.EngineDirective getEngineDirective() {
        return Objects.requireNonNull(getDirective().engine());
    }
}
