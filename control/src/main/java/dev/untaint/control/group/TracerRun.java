package dev.untaint.control.group;

import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.BatchCount;
import dev.untaint.protocol.message.ControlMessage.RunDirective;
import dev.untaint.protocol.message.ControlMessage.RunPhase;
import dev.untaint.protocol.message.ControlMessage.RunSetup;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link TraceRun} that the tracer computes. When another leader or the coordinator changes, a repair's next run
 * continues it, with its tracer, feeds and saved members.
 *
 * <p>New members are <b>flushed</b> before they are saved, their compensations are fed, or the round counts as settled.
 * The first round does that at intervals, or each link of a chain would cost a log entry, a chunk and two reports.
 */
final class TracerRun extends TraceRun {
    private static final Logger LOG = LoggerFactory.getLogger(TracerRun.class);
    private static final long FIRST_ROUND_FLUSH_MILLIS = 10;

    /** Fewer new members are flushed only after an interval without any. */
    private static final int MIN_FLUSHED_MEMBERS = 2_048;

    private final long layoutSequence;
    private final TracerDriver driver;
    private final MemberExchange exchange;
    private int flushedBatchCount;
    private long flushedMemberCount;
    private int checkedBatchCount;
    private boolean flushTimerPending;

    TracerRun(GroupTerm term, RunDirective directive, RunSetup setup, long coveredFromMillis, long layoutSequence) {
        super(term, directive, setup, directive.id());
        this.layoutSequence = layoutSequence;
        exchange = new MemberExchange(
                term.node, directive.id(), batch -> getDriver().addMembers(batch));
        exchange.startRun(directive.id(), setup.leaders());
        driver = new TracerDriver(
                term,
                TracingDriver.formatWorkName(setup),
                createJob(term.state.getClosures(), coveredFromMillis),
                output -> {
                    output.added().forEach(this::addMemberChange);
                    exchange.addFound(output.found());
                    if (!skipsReconciliation() || !getDriver().isIdle()) {
                        term.loop.requestRun();
                    }
                });
    }

    @Override
    boolean tryContinue(RunDirective next, RunSetup nextSetup, long nextLayoutSequence) {
        Codec<Selector> codec = Codecs.get(Selector.class);
        if (nextSetup.repairId() != setup.repairId()
                || nextSetup.engine() != null
                || !nextSetup.pins().equals(setup.pins())
                || !nextSetup.declaredTypes().equals(setup.declaredTypes())
                || nextSetup.epoch() != setup.epoch()
                || !Arrays.equals(codec.encode(nextSetup.selector()), codec.encode(setup.selector()))
                || nextLayoutSequence != layoutSequence
                || !driver.getRefusal().isEmpty()
                || (isStaging() && next.phase() == RunPhase.TRACE)) {
            return false;
        }
        LOG.info(
                "Repair {}: log group {} continues with {} members",
                setup.repairId(),
                term.node.getGroup(),
                driver.getOutput().counts().taintedRequests());
        restartRounds(next);
        exchange.startRun(next.id(), nextSetup.leaders());
        return true;
    }

    @Override
    void addMarkedRequests(List<MemberBatch> batches) {
        batches.forEach(driver::addMembers);
        exchange.addFound(batches);
    }

    @Override
    @Nullable String describeEvaluationWait(ShardSession session) {
        return driver.evaluations.describeWait(session);
    }

    @Override
    TracerDriver getDriver() {
        return driver;
    }

    @Override
    TraceOutput getOutput() {
        return driver.getOutput();
    }

    @Override
    long getEndOffset() {
        return driver.getEndOffset();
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
    Closure createPlanClosure() {
        return createClosure(memberChanges);
    }

    @Override
    List<BatchCount> listBatchCounts() {
        return exchange.listBatchCounts();
    }

    @Override
    Object drainTimes() {
        return driver.drainTimes();
    }

    @Override
    boolean isSettled() {
        return driver.isIdle() && isFlushed();
    }

    @Override
    boolean hasChannel(int group, Stamp id) {
        return id.equals(getDirective().id());
    }

    @Override
    boolean tryFollow(ControlMessage.GroupDirective next) {
        return next.findRun(getDirective().id()) != null
                || next.tracedRepairIds().contains(getRepairId());
    }

    @Override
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
        return flushTimerPending && !isFlushed() && getDirective().round() == 1;
    }

    @Override
    void reconcile(Collection<ShardSession> sessions) {
        // The tracer catches up while the shards reach the fence, which leaves less for the round itself.
        if (!isRoundStarted() && (tryStartRound(sessions) || driver.isIdle())) {
            driver.setEndOffset(term.state.getHistory().getEndOffset());
        }
        exchange.sendMessages();
        flushIfDue();
        driver.setFeedsPaused(!isFlushed());
        saveMemberChanges(flushedBatchCount);
    }

    private boolean isFlushed() {
        return flushedBatchCount == memberChanges.size();
    }

    private void flushIfDue() {
        if (getDirective().round() > 1) {
            flushedBatchCount = memberChanges.size();
        } else if (!isFlushed() && !flushTimerPending && !driver.isRunning()) {
            // Only between calls, so that the next call fills the feeds.
            long memberCount = driver.getOutput().counts().taintedRequests();
            if (memberChanges.size() == checkedBatchCount
                    || flushedBatchCount == 0
                    || memberCount - flushedMemberCount >= MIN_FLUSHED_MEMBERS) {
                flushedBatchCount = memberChanges.size();
                flushedMemberCount = memberCount;
            }
            checkedBatchCount = memberChanges.size();
            flushTimerPending = true;
            term.node.environment().clock().schedule(FIRST_ROUND_FLUSH_MILLIS, () -> {
                flushTimerPending = false;
                term.loop.requestRun();
            });
        }
    }
}
