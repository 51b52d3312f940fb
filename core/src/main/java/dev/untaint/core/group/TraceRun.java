package dev.untaint.core.group;

import dev.untaint.core.cluster.Leases;
import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.message.ControlMessage.RunDirective;
import dev.untaint.core.message.ControlMessage.RunPhase;
import dev.untaint.core.message.ControlMessage.RunSetup;
import dev.untaint.core.record.Ids;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.ContainmentScope;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.WorkShare;
import dev.untaint.core.trace.closure.TraceJob;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This group's part of one run, round by round. It lasts until the coordinator drops the run or the term ends.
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
    private static final int MAX_SAVES_IN_FLIGHT = 4;

    /** Before a fence, a shard must have been heard this recently, or the fence would wait for a dead process. */
    private static final long ALIVE_MILLIS = 2 * Leases.HEARTBEAT_MILLIS;

    private static final long FIRST_ROUND_FLUSH_MILLIS = 10;

    private final GroupTerm term;
    private final RunSetup setup;
    private final TracerDriver driver;
    private final MemberExchange exchange;
    private final List<MemberBatch> members = new ArrayList<>();
    private RunDirective directive;
    private long oldestMemberMillis = Long.MAX_VALUE;
    private long startedRound;
    private long roundStartMillis;
    private int stagingRoundCount;
    private int flushedBatchCount;
    private boolean flushTimerPending;
    private int savedBatchCount;
    private int savesInFlight;

    TraceRun(GroupTerm term, RunDirective directive, RunSetup setup, long coveredFromMillis) {
        this.term = term;
        this.setup = setup;
        this.directive = directive;
        exchange = new MemberExchange(term, directive.id(), setup.leaders());
        var job = new TraceJob(
                setup.selector(),
                setup.epoch(),
                term.state.getClosures(),
                coveredFromMillis,
                setup.retainedFromMillis(),
                term.node.maxClosureSize(),
                false,
                setup.scope());
        driver = new TracerDriver(term, job, output -> {
            members.addAll(output.added());
            for (MemberBatch batch : output.added()) {
                oldestMemberMillis = Math.min(oldestMemberMillis, Ids.getTimeMillis(batch.ids()[0]));
            }
            exchange.addFound(output.found());
        });
    }

    RunDirective getDirective() {
        return directive;
    }

    void setDirective(RunDirective directive) {
        this.directive = directive;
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

    void onMembers(int group, ControlMessage.Members message) {
        if (exchange.accept(group, message)) {
            driver.addMembers(message.batch());
        }
    }

    void onAck(int group, ControlMessage.MembersAck ack) {
        exchange.onAck(group, ack);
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
        exchange.sendBatches();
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
            flushedBatchCount = members.size();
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
                new GroupCommand.SaveMembers(
                        directive.id(), MemberBatch.merge(members.subList(first, savedBatchCount))),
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
                driver.getEndOffset());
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
                directive.id(),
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
        boolean awaitsStaging = isStaging() && directive.phase() != RunPhase.TRACE_AND_STAGE;
        if (awaitsStaging) {
            Set<Integer> evaluatingShards = Set.copyOf(driver.getOutput().evaluatingShards());
            long aliveSinceMillis = attempt == null ? roundStartMillis - ALIVE_MILLIS : Long.MIN_VALUE;
            for (ShardSession session : sessions) {
                progress += session.getProgress();
                provisionalRefusal = provisionalRefusal.isEmpty() ? session.getRefusal() : provisionalRefusal;
                if ((attempt != null && !started)
                        ? !session.isFenced(attempt)
                        : !session.isStaged(aliveSinceMillis, evaluatingShards.contains(session.getId()))) {
                    waitingFor.add(session.describe());
                }
            }
        }
        boolean settled = started
                && driver.isIdle()
                && isFlushed()
                && waitingFor.isEmpty()
                && (!awaitsStaging || savedBatchCount == members.size());
        return new ControlMessage.RunReport(
                directive.id(),
                settled ? startedRound : 0,
                exchange.getBatchCounts(),
                driver.getOutput().counts(),
                settled ? provisionalRefusal : driver.getRefusal(),
                new ControlMessage.Activity(progress, waitingFor));
    }
}
