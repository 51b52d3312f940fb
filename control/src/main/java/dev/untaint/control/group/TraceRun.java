package dev.untaint.control.group;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.repair.FieldBase;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.FoldBases;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.repair.WorkShare;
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
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This group's part of a run of one repair or containment, round by round: it starts each round, saves the members, and
 * reports when the round is settled. A subclass computes the closure. It ends with the term.
 *
 * <pre>
 * TRACE -> STAGE -> FENCE -> PREPARE
 *            ^--------+---------+      (abort)
 * </pre>
 */
abstract class TraceRun {
    private static final Logger LOG = LoggerFactory.getLogger(TraceRun.class);
    private static final int MAX_SAVES_IN_FLIGHT = 4;

    /** A handover carries a shard's bases of all closures in one log entry. */
    private static final long MAX_RETAINED_BASE_BYTES = 16 << 20;

    final GroupTerm term;
    final RunSetup setup;

    /** The batches of new members and the withdrawals, in the order in which they are saved. */
    final List<MemberBatch> memberChanges = new ArrayList<>();

    private final Stamp firstRunId;
    private RunDirective directive;
    private long oldestMemberMillis = Long.MAX_VALUE;
    private long startedRound;
    private long roundStartMillis;
    private long attemptStartMillis;

    private int stagingRoundCount;
    private int savedBatchCount;
    private int savesInFlight;

    TraceRun(GroupTerm term, RunDirective directive, RunSetup setup, Stamp firstRunId) {
        this.term = term;
        this.setup = setup;
        this.directive = directive;
        this.firstRunId = firstRunId;
    }

    abstract RunDriver getDriver();

    /** Returns the last result of the computation. */
    abstract TraceOutput getOutput();

    abstract long getEndOffset();

    /** It is true at least once in each round. */
    abstract boolean canLookUpMembers();

    /** Requires {@link #canLookUpMembers}. */
    abstract boolean isMember(long requestId);

    /** Returns what the run has found so far, for the reports of a plan, or null if those must wait. */
    abstract @Nullable Closure createPlanClosure();

    abstract List<BatchCount> listBatchCounts();

    /** Returns, for the process log, where the time since the last call of this method went. */
    abstract Object drainTimes();

    /** Returns whether the computation has nothing left to do in the started round. */
    abstract boolean isSettled();

    /** Returns whether the leader of {@code group} sends its messages for this run with {@code id}. */
    abstract boolean hasChannel(int group, Stamp id);

    /** Returns false if the run ends with {@code next}. Otherwise it takes its own part of that afterwards. */
    abstract boolean tryFollow(GroupDirective next);

    abstract void onExchangeMessage(int group, ControlMessage.ExchangeMessage message);

    /** Starts the current round if it can, and sends and saves what the computation has found. */
    abstract void reconcile(Collection<ShardSession> sessions);

    /** Makes this object the group's part of the next run of its repair, if its state is valid there. */
    abstract boolean tryContinue(RunDirective next, RunSetup nextSetup, long nextLayoutSequence);

    /** Adds requests to the closure that the selector does not match. Call it before the run's first report. */
    abstract void addMarkedRequests(List<MemberBatch> batches);

    /** Returns null unless the computation waits for the shard to evaluate operations. */
    @Nullable String describeEvaluationWait(ShardSession session) {
        return null;
    }

    void onShardMessage(int shardId, StreamMessage.RunMessage message) {}

    RunDirective getDirective() {
        return directive;
    }

    /** Identifies the saved members and the feeds, also in later runs. For a replay, it is the id of the engine. */
    Stamp getFirstRunId() {
        return firstRunId;
    }

    void setDirective(RunDirective next) {
        if (next.round() != directive.round() || next.phase() != directive.phase()) {
            logRound();
        }
        if (next.attempt() != null && !next.attempt().equals(directive.attempt())) {
            attemptStartMillis = term.node.getMonotonicMillis();
        }
        directive = next;
    }

    /** {@code next} belongs to another run, which numbers its rounds from 1. */
    void restartRounds(RunDirective next) {
        setDirective(next);
        startedRound = 0;
    }

    /** The coordinator has dropped the run, which aborts its attempt. Tracing goes on until the next run. */
    void awaitNextRun() {
        if (directive.attempt() != null) {
            setDirective(new RunDirective(
                    directive.id(), null, directive.round(), RunPhase.STAGE, null, 0, directive.engine()));
        }
    }

    private void logRound() {
        Object times = drainTimes();
        term.timelines.recordTimes(this, times);
        if (TimelineRecorder.isRecorded(this) && directive.phase() != RunPhase.PREPARE) {
            // The text is built off the owner thread, since commands may be held now.
            RunDirective ended = directive;
            TraceCounts counts = getOutput().counts();
            term.runInBackground(() -> LOG.info(
                    "Repair {}: round {} ({}) in log group {}, in ms: {}; {}",
                    setup.repairId(),
                    ended.round(),
                    ended.phase(),
                    term.node.getGroup(),
                    times,
                    counts));
        }
    }

    long getRepairId() {
        return setup.repairId();
    }

    @Nullable ContainmentScope findScope() {
        return setup.scope();
    }

    /** Returns {@link Long#MAX_VALUE} without members. */
    long getOldestMemberMillis() {
        return oldestMemberMillis;
    }

    boolean isStaging() {
        return directive.phase() != RunPhase.TRACE;
    }

    /**
     * Returns this run's share, given the coordinator's. Commands wait for a fenced round, and effects for a
     * containment's. Each further staging round doubles the share, so that the run catches up with any traffic.
     */
    WorkShare selectShare(WorkShare share) {
        return directive.attempt() != null || setup.repairId() < 0
                ? WorkShare.FULL
                : share.multiply(Math.pow(2, Math.max(0, stagingRoundCount - 1)));
    }

    boolean isRoundStarted() {
        return startedRound == directive.round();
    }

    /** Returns whether the history has all records of the shard that the current round must cover. */
    boolean isReadyForRound(ShardSession session) {
        Stamp attempt = directive.attempt();
        return attempt == null || session.isFenced(attempt);
    }

    /** Returns whether the round waits for the shard, for anything but its feed. */
    boolean awaitsShard(ShardSession session) {
        return !isRoundStarted() && !isReadyForRound(session);
    }

    ControlMessage.@Nullable EngineReport createEngineReport() {
        return null;
    }

    final TraceJob createJob(List<Closure> earlierClosures, long coveredFromMillis) {
        return new TraceJob(
                setup.selector(),
                setup.epoch(),
                earlierClosures,
                coveredFromMillis,
                setup.retainedFromMillis(),
                term.node.maxClosureSize(),
                false,
                setup.scope(),
                setup.scope() == null, // A containment must not wait for a shard, and may hold too much.
                setup.pins(),
                setup.declaredTypes());
    }

    /** Starts the current round if all shards are ready for it. */
    boolean tryStartRound(Collection<ShardSession> sessions) {
        for (ShardSession session : sessions) {
            if (!isReadyForRound(session)) {
                return false;
            }
        }
        startedRound = directive.round();
        stagingRoundCount += directive.phase() == RunPhase.STAGE ? 1 : 0;
        roundStartMillis = term.node.getMonotonicMillis();
        if (directive.phase() == RunPhase.STAGE) {
            sessions.forEach(session -> session.probeSince(roundStartMillis));
            term.loop.requestRun();
        }
        return true;
    }

    void addMemberChange(MemberBatch batch) {
        memberChanges.add(batch);
        oldestMemberMillis = Math.min(oldestMemberMillis, Ids.getTimeMillis(batch.getId(0)));
    }

    /** Proposes the next of the first {@code changeCount} member changes, if the run is staging. */
    void saveMemberChanges(int changeCount) {
        while (isStaging() && savedBatchCount < changeCount && savesInFlight < MAX_SAVES_IN_FLIGHT) {
            saveNextBatch();
        }
    }

    private void saveNextBatch() {
        int first = savedBatchCount;
        int size = 0;
        do {
            size += memberChanges.get(savedBatchCount++).size();
        } while (savedBatchCount < memberChanges.size()
                && memberChanges.get(savedBatchCount).isWithdrawal()
                        == memberChanges.get(first).isWithdrawal()
                && size + memberChanges.get(savedBatchCount).size() <= MemberBatch.MAX_SIZE);
        savesInFlight++;
        term.propose(
                new GroupCommand.SaveMembers(
                        firstRunId, MemberBatch.merge(memberChanges.subList(first, savedBatchCount))),
                () -> {
                    savesInFlight--;
                    term.loop.requestRun();
                });
    }

    Closure createClosure(List<MemberBatch> batches) {
        return new Closure(
                setup.repairId(),
                setup.epoch(),
                setup.selector(),
                List.copyOf(batches),
                Math.min(getOutput().firstOffset(), getEndOffset()),
                getEndOffset(),
                createBases(),
                term.node.getClusterMillisOrUnknown(),
                setup.pins(),
                null,
                directive.cutoverTimestamp(),
                setup.declaredTypes());
    }

    private FoldBases createBases() {
        List<FieldBase> fields = getOutput().bases();
        if (fields == null) {
            return FoldBases.NONE;
        }
        long byteCount = FieldBase.sumBytes(fields);
        for (Closure closure : term.state.getSavedClosures()) {
            byteCount += FieldBase.sumBytes(closure.getBases().fields());
        }
        List<Integer> shardIds = new ArrayList<>();
        for (StreamState stream : term.state.getStreams()) {
            shardIds.add(stream.shardId());
        }
        return byteCount > MAX_RETAINED_BASE_BYTES && !fields.isEmpty()
                ? FoldBases.NONE
                : new FoldBases(true, shardIds, fields);
    }

    /** The coordinator asks for this only after the fenced round is complete, so every member is already proposed. */
    GroupCommand.Prepare createPrepare(Stamp attempt) {
        if (!isRoundStarted() || savedBatchCount != memberChanges.size()) {
            throw new IllegalStateException("run " + directive.id() + " has not settled round " + directive.round());
        }
        return new GroupCommand.Prepare(new PreparedRepair(
                firstRunId, attempt, createClosure(List.of()), getOutput().shardsWithWork()));
    }

    ControlMessage.RunReport createReport(Collection<ShardSession> sessions) {
        Stamp attempt = directive.attempt();
        boolean started = isRoundStarted();
        List<String> waitingFor = new ArrayList<>();
        long progress = getDriver().getCallCount() + savedBatchCount;
        String provisionalRefusal = getOutput().provisionalRefusal();
        long unresponsiveMillis = 0;
        boolean awaitsStaging =
                isStaging() && directive.phase() != RunPhase.TRACE_AND_STAGE && directive.phase() != RunPhase.DRAIN;
        Set<Integer> evaluatingShards = Set.copyOf(getOutput().evaluatingShards());
        for (ShardSession session : sessions) {
            if (awaitsStaging) {
                progress += session.getProgress();
                provisionalRefusal = provisionalRefusal.isEmpty() ? session.getRefusal() : provisionalRefusal;
            }
            if (awaitsShard(session)) {
                waitingFor.add(session.describe());
                unresponsiveMillis = Math.max(
                        unresponsiveMillis, attempt == null ? 0 : session.getUnresponsiveMillis(attemptStartMillis));
            } else if (awaitsStaging
                    && (started || attempt == null)
                    && !isStaged(session, evaluatingShards.contains(session.getId()))) {
                waitingFor.add(session.describe());
            }
        }
        for (ShardSession session : sessions) {
            String description = describeEvaluationWait(session);
            if (description != null) {
                waitingFor.remove(session.describe());
                waitingFor.add(description);
            }
        }
        boolean settled = started
                && isSettled()
                && waitingFor.isEmpty()
                && (!awaitsStaging || savedBatchCount == memberChanges.size());
        var report = new ControlMessage.RunReport(
                directive.id(),
                setup.repairId(),
                settled ? startedRound : 0,
                listBatchCounts(),
                getOutput().counts().plusFindings(listShardFindings(sessions)),
                oldestMemberMillis,
                settled ? provisionalRefusal : getDriver().getRefusal(),
                unresponsiveMillis,
                sessions.stream().mapToLong(ShardSession::getTimestamp).max().orElse(0),
                new ControlMessage.Activity(progress, waitingFor),
                createEngineReport(),
                !isSettled());
        term.timelines.recordRun(this, report, sessions);
        return report;
    }

    /** Before the loss, an operator may have released or replaced the children and emits that the lost repair added. */
    private boolean mayRepeatLostWork() {
        TraceCounts counts = getOutput().counts();
        return setup.engine() != null
                && !setup.engine().lostEpochs().isEmpty()
                && counts.replay() != null
                && counts.replay().newChildren() + counts.effects() > 0;
    }

    /** Only a run that stages has feeds, and so knows what the repair does to effects. */
    private List<Finding> listShardFindings(Collection<ShardSession> sessions) {
        List<Finding> findings = new ArrayList<>();
        if (mayRepeatLostWork()) {
            findings.add(new Finding(Finding.Kind.HISTORY_GAPS, "", 1));
        }
        for (ShardSession session : setup.scope() == null ? sessions : List.<ShardSession>of()) {
            findings.addAll(session.getStream().getState().summary().heldWork());
            if (oldestMemberMillis - Timestamps.MAX_SKEW_MILLIS
                    < term.state.getStreamLineages().getLossMillis(session.getId())) {
                findings.add(new Finding(Finding.Kind.HISTORY_GAPS, "", 1));
            }
            if (isStaging() && getsFeedAfterCommit(session)) {
                boolean hasWork = getOutput().shardsWithWork().contains(session.getId());
                findings.add(new Finding(Finding.Kind.OFFLINE_SHARDS, "", hasWork ? 1 : 0));
            } else if (isStaging()) {
                findings.addAll(session.listFeedFindings());
            }
        }
        return findings;
    }

    /** An attempt must not wait for a shard that has failed or is paused, so each staging round probes them. */
    boolean isProbed(ShardSession session) {
        return directive.attempt() != null || session.probeSince(roundStartMillis);
    }

    private boolean isStaged(ShardSession session, boolean mustEvaluate) {
        return isProbed(session) && (session.hasWholeFeed() || (!mustEvaluate && getsFeedAfterCommit(session)));
    }

    /** That requires that the shard evaluates no compensation, which could fail. */
    private boolean getsFeedAfterCommit(ShardSession session) {
        return session.getStream().isOffline()
                || (directive.attempt() != null && session.isFencedEarly() && !session.hasWholeFeed());
    }
}
