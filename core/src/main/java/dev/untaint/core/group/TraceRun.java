package dev.untaint.core.group;

import dev.untaint.core.cluster.Leases;
import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.message.ControlMessage.RunDirective;
import dev.untaint.core.message.ControlMessage.RunPhase;
import dev.untaint.core.message.ControlMessage.RunSetup;
import dev.untaint.core.record.Ids;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.ContainmentScope;
import dev.untaint.core.repair.FieldBase;
import dev.untaint.core.repair.FoldBases;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.repair.TraceCounts;
import dev.untaint.core.repair.WorkShare;
import dev.untaint.core.trace.closure.TraceJob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This group's part of the runs of one repair or containment, round by round. When another leader or the coordinator
 * changes, a repair's next run continues it, with its tracer, feeds and saved members. It ends with the term.
 *
 * <pre>
 * TRACE -> STAGE -> FENCE -> PREPARE
 *            ^--------+---------+      (abort)
 * </pre>
 *
 * <p>New members are <b>flushed</b> before they are saved, their compensations are fed, or the round counts as settled.
 * The first round does that at intervals, or each link of a chain would cost a log entry, a chunk and two reports.
 */
final class TraceRun {
    private static final Logger LOG = LoggerFactory.getLogger(TraceRun.class);
    private static final int MAX_SAVES_IN_FLIGHT = 4;

    /** Before a fence, a shard must have been heard this recently, or the fence would wait for a dead process. */
    private static final long ALIVE_MILLIS = 2 * Leases.HEARTBEAT_MILLIS;

    /** A handover carries a shard's bases of all closures in one log entry. */
    private static final long MAX_RETAINED_BASE_BYTES = 16 << 20;

    private static final long FIRST_ROUND_FLUSH_MILLIS = 10;

    /** Fewer new members are flushed only after an interval without any. */
    private static final int MIN_FLUSHED_MEMBERS = 2_048;

    private final GroupTerm term;
    private final Stamp firstRunId;
    private final long layoutSequence;
    private final RunSetup setup;
    private final TracerDriver driver;
    private final MemberExchange exchange;
    private final List<MemberBatch> members = new ArrayList<>();
    private RunDirective directive;
    private long oldestMemberMillis = Long.MAX_VALUE;
    private long startedRound;
    private long roundStartMillis;
    private long attemptStartMillis;
    private long abortMillis = Long.MIN_VALUE;
    private int stagingRoundCount;
    private int flushedBatchCount;
    private long flushedMemberCount;
    private int checkedBatchCount;
    private boolean flushTimerPending;
    private int savedBatchCount;
    private int savesInFlight;

    TraceRun(GroupTerm term, RunDirective directive, RunSetup setup, long coveredFromMillis, long layoutSequence) {
        this.term = term;
        this.setup = setup;
        this.directive = directive;
        this.layoutSequence = layoutSequence;
        firstRunId = directive.id();
        exchange =
                new MemberExchange(term.node, firstRunId, batch -> getDriver().addMembers(batch));
        exchange.startRun(firstRunId, setup.leaders());
        var job = new TraceJob(
                setup.selector(),
                setup.epoch(),
                term.state.getClosures(),
                coveredFromMillis,
                setup.retainedFromMillis(),
                term.node.maxClosureSize(),
                false,
                setup.scope(),
                setup.scope() == null); // A containment must not wait for a shard, and may hold too much.
        driver = new TracerDriver(term, job, output -> {
            members.addAll(output.added());
            for (MemberBatch batch : output.added()) {
                oldestMemberMillis = Math.min(oldestMemberMillis, Ids.getTimeMillis(batch.getId(0)));
            }
            exchange.addFound(output.found());
            if (!skipsReconciliation() || !getDriver().isIdle()) {
                term.loop.requestRun();
            }
        });
    }

    RunDirective getDirective() {
        return directive;
    }

    /** Identifies the saved members and the feeds, also in later runs. */
    Stamp getFirstRunId() {
        return firstRunId;
    }

    void setDirective(RunDirective next) {
        if (next.round() != directive.round() || next.phase() != directive.phase()) {
            logRound();
        }
        if (next.attempt() != null && !next.attempt().equals(directive.attempt())) {
            attemptStartMillis = term.node.getMonotonicMillis();
        } else if (next.attempt() == null && directive.attempt() != null) {
            abortMillis = term.node.getMonotonicMillis();
        }
        directive = next;
    }

    /** The coordinator has dropped the run, which aborts its attempt. Tracing goes on until the next run. */
    void awaitNextRun() {
        if (directive.attempt() != null) {
            setDirective(new RunDirective(directive.id(), null, directive.round(), RunPhase.STAGE, null));
        }
    }

    boolean canContinue(RunDirective next, RunSetup nextSetup, long nextLayoutSequence) {
        Codec<Selector> codec = Codecs.get(Selector.class);
        return nextSetup.repairId() == setup.repairId()
                && nextSetup.epoch() == setup.epoch()
                && nextSetup.retainedFromMillis() == setup.retainedFromMillis()
                && Arrays.equals(codec.encode(nextSetup.selector()), codec.encode(setup.selector()))
                && nextLayoutSequence == layoutSequence
                && driver.getRefusal().isEmpty()
                && (!isStaging() || next.phase() != RunPhase.TRACE);
    }

    void continueIn(RunDirective next, RunSetup nextSetup) {
        LOG.info(
                "Repair {}: log group {} continues with {} members",
                setup.repairId(),
                term.node.getGroup(),
                driver.getOutput().counts().taintedRequests());
        setDirective(next);
        startedRound = 0;
        exchange.startRun(next.id(), nextSetup.leaders());
    }

    private void logRound() {
        TracerTimes times = driver.drainTimes();
        if (setup.scope() == null && directive.phase() != RunPhase.PREPARE && (isStaging() || directive.round() == 1)) {
            // The text is built off the owner thread, since commands may be held now.
            RunDirective ended = directive;
            TraceCounts counts = driver.getOutput().counts();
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

    /** Adds requests to the closure that the selector does not match. Call it before the run's first report. */
    void addMarkedRequests(List<MemberBatch> batches) {
        batches.forEach(driver::addMembers);
        exchange.addFound(batches);
    }

    TracerDriver getDriver() {
        return driver;
    }

    boolean isStaging() {
        return directive.phase() != RunPhase.TRACE;
    }

    /**
     * Returns this run's share, given the coordinator's. Commands wait for a fenced round, and effects for a
     * containment's. Each further staging round doubles the share, so that the tracer catches up with any traffic.
     */
    WorkShare selectShare(WorkShare share) {
        return directive.attempt() != null || setup.repairId() < 0
                ? WorkShare.FULL
                : share.multiply(Math.pow(2, Math.max(0, stagingRoundCount - 1)));
    }

    void onExchangeMessage(int group, ControlMessage.ExchangeMessage message) {
        exchange.onMessage(group, message);
        if (!skipsReconciliation() || !(message instanceof ControlMessage.Members)) {
            term.loop.requestRun();
        } else {
            driver.advanceAgain();
        }
    }

    /** Until the flush timer requests a reconciliation, none would save, feed or settle anything. */
    private boolean skipsReconciliation() {
        return flushTimerPending && !isFlushed() && directive.round() == 1;
    }

    /** Starts the current round if it can, and sends and saves what the tracer has found. */
    void reconcile(Collection<ShardSession> sessions) {
        Stamp attempt = directive.attempt();
        if (startedRound != directive.round()
                && (attempt == null || sessions.stream().allMatch(session -> session.isFenced(attempt)))) {
            startedRound = directive.round();
            stagingRoundCount += directive.phase() == RunPhase.STAGE ? 1 : 0;
            roundStartMillis = term.node.getMonotonicMillis();
            driver.setEndOffset(term.state.getHistory().getEndOffset());
        } else if (startedRound != directive.round() && driver.isIdle()) {
            // The tracer catches up while the shards reach the fence, which leaves less for the round itself.
            driver.setEndOffset(term.state.getHistory().getEndOffset());
        }
        exchange.sendMessages();
        flushIfDue();
        driver.setFeedsPaused(!isFlushed());
        while (isStaging() && savedBatchCount < flushedBatchCount && savesInFlight < MAX_SAVES_IN_FLIGHT) {
            saveNextBatch();
        }
    }

    private boolean isFlushed() {
        return flushedBatchCount == members.size();
    }

    private void flushIfDue() {
        if (directive.round() > 1) {
            flushedBatchCount = members.size();
        } else if (!isFlushed() && !flushTimerPending && !driver.isRunning()) {
            // Only between calls, so that the next call fills the feeds.
            long memberCount = driver.getOutput().counts().taintedRequests();
            if (members.size() == checkedBatchCount
                    || flushedBatchCount == 0
                    || memberCount - flushedMemberCount >= MIN_FLUSHED_MEMBERS) {
                flushedBatchCount = members.size();
                flushedMemberCount = memberCount;
            }
            checkedBatchCount = members.size();
            flushTimerPending = true;
            term.node.environment().clock().schedule(FIRST_ROUND_FLUSH_MILLIS, () -> {
                flushTimerPending = false;
                term.loop.requestRun();
            });
        }
    }

    private void saveNextBatch() {
        int first = savedBatchCount;
        int size = 0;
        do {
            size += members.get(savedBatchCount++).size();
        } while (savedBatchCount < members.size()
                && size + members.get(savedBatchCount).size() <= MemberBatch.MAX_SIZE);
        savesInFlight++;
        term.propose(
                new GroupCommand.SaveMembers(firstRunId, MemberBatch.merge(members.subList(first, savedBatchCount))),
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
                Math.min(driver.getOutput().firstOffset(), driver.getEndOffset()),
                driver.getEndOffset(),
                createBases(),
                term.node.getClusterMillisOrUnknown());
    }

    private FoldBases createBases() {
        List<FieldBase> fields = driver.getOutput().bases();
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

    List<MemberBatch> getMembers() {
        return members;
    }

    /** The coordinator asks for this only after the fenced round is complete, so every member is already proposed. */
    GroupCommand.Prepare createPrepare(Stamp attempt) {
        if (startedRound != directive.round() || savedBatchCount != members.size()) {
            throw new IllegalStateException("run " + directive.id() + " has not settled round " + directive.round());
        }
        return new GroupCommand.Prepare(new PreparedRepair(
                firstRunId,
                attempt,
                createClosure(List.of()),
                driver.getOutput().shardsWithWork()));
    }

    ControlMessage.RunReport createReport(Collection<ShardSession> sessions) {
        Stamp attempt = directive.attempt();
        boolean started = startedRound == directive.round();
        List<String> waitingFor = new ArrayList<>();
        long progress = driver.getCallCount() + savedBatchCount;
        String provisionalRefusal = driver.getOutput().provisionalRefusal();
        long unresponsiveMillis = 0;
        boolean awaitsStaging = isStaging() && directive.phase() != RunPhase.TRACE_AND_STAGE;
        if (awaitsStaging) {
            Set<Integer> evaluatingShards = Set.copyOf(driver.getOutput().evaluatingShards());
            long aliveSinceMillis = attempt == null ? roundStartMillis - ALIVE_MILLIS : Long.MIN_VALUE;
            for (ShardSession session : sessions) {
                progress += session.getProgress();
                provisionalRefusal = provisionalRefusal.isEmpty() ? session.getRefusal() : provisionalRefusal;
                if (attempt != null && !started) {
                    if (!session.isFenced(attempt)) {
                        waitingFor.add(session.describe());
                        unresponsiveMillis =
                                Math.max(unresponsiveMillis, session.getUnresponsiveMillis(attemptStartMillis));
                    }
                } else if (!session.isStaged(aliveSinceMillis, evaluatingShards.contains(session.getId()))
                        || (attempt == null && session.mayHaveFailedBefore(abortMillis))) {
                    waitingFor.add(session.describe());
                }
            }
        }
        for (ShardSession session : sessions) {
            String description = driver.evaluations.describeWait(session);
            if (description != null) {
                waitingFor.remove(session.describe());
                waitingFor.add(description);
            }
        }
        boolean settled = started
                && driver.isIdle()
                && isFlushed()
                && waitingFor.isEmpty()
                && (!awaitsStaging || savedBatchCount == members.size());
        return new ControlMessage.RunReport(
                directive.id(),
                setup.repairId(),
                settled ? startedRound : 0,
                exchange.listBatchCounts(),
                driver.getOutput().counts(),
                settled ? provisionalRefusal : driver.getRefusal(),
                unresponsiveMillis,
                new ControlMessage.Activity(progress, waitingFor));
    }
}
