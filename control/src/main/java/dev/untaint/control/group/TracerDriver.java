package dev.untaint.control.group;

import dev.untaint.analysis.trace.TraceInput;
import dev.untaint.analysis.trace.Tracer;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.protocol.message.StreamMessage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one tracer on background threads, one bounded call at a time, and moves its output into the shards' feeds. All
 * methods run on the owner thread. Nothing here is durable.
 */
final class TracerDriver implements TracingDriver {

    final EvaluationRequests evaluations;

    private final GroupTerm term;
    private final String workName;
    private final MemoryBudget.Reservation memory;
    private final int epoch;
    private final CallPacer pacer;
    private final Consumer<TraceOutput> onOutput;
    /** Null once released, as after a refusal. */
    private @Nullable Tracer tracer;

    private List<MemberBatch> pendingMembers = new ArrayList<>();
    private TraceOutput output = TraceOutput.NONE;
    private String failure = "";
    private long endOffset;
    private long tracedOffset = -1;
    private long callCount;

    private TracerTimes times = new TracerTimes();
    private long timedUntilMillis;
    private boolean wasPaused;

    private WorkShare lastShare = WorkShare.FULL;
    private Collection<ShardSession> lastSessions = List.of();
    private boolean lastClosureFinal;
    private boolean running;
    private boolean feedsPaused;

    /** {@code onOutput} must arrange for the next call. */
    TracerDriver(GroupTerm term, String workName, TraceJob job, Consumer<TraceOutput> onOutput) {
        this.term = term;
        this.workName = workName;
        evaluations = new EvaluationRequests(term);
        this.epoch = job.epoch();
        this.onOutput = onOutput;
        pacer = new CallPacer(term);
        memory = term.node.tracerBudget().createReservation();
        term.tracerDrivers.add(this);
        tracer = new Tracer(
                job,
                term.state.getHistory(),
                term.state.getLayout().getTopology(),
                term.node.environment().background(),
                memory);
        tracer.setClock(term.node::getMonotonicMillis);
        timedUntilMillis = term.node.getMonotonicMillis();
    }

    /** Creates a tracer that computes the compensations of {@code closure} again. */
    static TracerDriver createFrozen(GroupTerm term, Closure closure) {
        var job = new TraceJob(
                closure.selector(),
                closure.epoch(),
                term.state.getClosuresBefore(closure.epoch()),
                0,
                Long.MAX_VALUE,
                true);
        TracerDriver driver = new TracerDriver(
                term,
                TracingDriver.formatWorkName(closure.repairId()),
                job.withPins(closure.pins()),
                _ -> term.loop.requestRun());
        closure.batches().forEach(driver::addMembers);
        driver.setEndOffset(closure.endOffset());
        return driver;
    }

    @Override
    public String getWorkName() {
        return workName;
    }

    @Override
    public boolean isComputing() {
        return tracer != null && !output.idle();
    }

    @Override
    public void refuse(String reason) {
        failure = reason;
        releaseMemory();
        term.loop.requestRun();
    }

    @Override
    public void releaseMemory() {
        memory.close();
        if (tracer != null) {
            term.runInBackground(tracer::close);
            tracer = null;
        }
    }

    /** Returns the times since the last call of this method. A running call counts towards the next result. */
    TracerTimes drainTimes() {
        if (!running) {
            recordWait();
        }
        TracerTimes drained = times;
        times = new TracerTimes();
        return drained;
    }

    private void recordWait() {
        long waitMillis = term.node.getMonotonicMillis() - timedUntilMillis;
        timedUntilMillis += waitMillis;
        times.pausedMillis += wasPaused ? waitMillis : 0;
        times.idleMillis += wasPaused ? 0 : waitMillis;
        wasPaused = false;
    }

    @Override
    public int getEpoch() {
        return epoch;
    }

    long getEndOffset() {
        return endOffset;
    }

    void setEndOffset(long offset) {
        endOffset = offset;
    }

    void addMembers(MemberBatch batch) {
        pendingMembers.add(batch);
    }

    TraceOutput getOutput() {
        return output;
    }

    @Override
    public long getCallCount() {
        return callCount;
    }

    @Override
    public String getRefusal() {
        return failure.isEmpty() ? output.refusal() : failure;
    }

    @Override
    public boolean hasBeenStoppedFor(long durationMillis) {
        return !output.refusal().isEmpty() && pacer.getMillisSinceCall() >= durationMillis;
    }

    /** While feeds are paused, only a new one gets chunks. */
    void setFeedsPaused(boolean paused) {
        feedsPaused = paused;
    }

    @Override
    public void onEvaluated(int shardId, StreamMessage.Evaluated response) {
        evaluations.onResponse(shardId, response);
    }

    /** It is true between calls, and so at least once in each round. */
    boolean canLookUpMembers() {
        return !running && tracer != null;
    }

    /** Requires {@link #canLookUpMembers}. */
    boolean isMember(long requestId) {
        return Objects.requireNonNull(tracer).isMember(requestId);
    }

    boolean isRunning() {
        return running;
    }

    boolean isIdle() {
        return !running && output.idle() && pendingMembers.isEmpty() && tracedOffset == endOffset;
    }

    @Override
    public void advance(Collection<ShardSession> sessions, boolean closureFinal, WorkShare share) {
        lastShare = share;
        lastSessions = sessions;
        lastClosureFinal = closureFinal;
        Tracer activeTracer = tracer;
        evaluations.sendDueRequests();
        if (running || activeTracer == null || evaluations.isPending() || isPausing(share)) {
            return;
        }
        boolean tracing = !isIdle();
        Map<Integer, ShardFeed> feeds = new LinkedHashMap<>();
        List<Integer> restarted = new ArrayList<>();
        List<Integer> ready = new ArrayList<>();
        for (ShardSession session : sessions) {
            ShardFeed feed = session.getFeed();
            if (feed == null || (feed.isComplete() && (closureFinal || !tracing))) {
                continue;
            }
            feeds.put(session.getId(), feed);
            boolean isNew = feed.start();
            if (isNew) {
                restarted.add(session.getId());
            }
            if (feed.hasRoom() && (isNew || !feedsPaused)) {
                ready.add(session.getId());
            }
        }
        if (ready.isEmpty() && (!tracing || (closureFinal && feeds.isEmpty()))) {
            return;
        }
        long repairEndOffset =
                term.state.getEpoch() >= epoch ? term.state.getHistory().getEndOffset() : 0;
        TraceInput input = new TraceInput(endOffset, repairEndOffset, pendingMembers, restarted, ready);
        pendingMembers = new ArrayList<>();
        running = true;
        recordWait();
        pacer.onCallStarted();
        term.submitRead(() -> activeTracer.advance(input), result -> onResult(input, result, feeds), error -> {
            failure = "the tracer of log group " + term.node.getGroup() + " failed: " + error;
            term.loop.requestRun();
            throw error;
        });
    }

    /** Repeats the last call of {@link #advance}. */
    void advanceAgain() {
        advance(lastSessions, lastClosureFinal, lastShare);
    }

    private boolean isPausing(WorkShare share) {
        boolean pausing = pacer.isPausing(share);
        wasPaused |= pausing && !isIdle();
        return pausing;
    }

    private void onResult(TraceInput input, TraceOutput result, Map<Integer, ShardFeed> feeds) {
        running = false;

        tracedOffset = input.endOffset();
        output = result;
        timedUntilMillis = term.node.getMonotonicMillis();
        times.callCount++;
        times.callMillis += pacer.onCallEnded();
        if (tracer != null) {
            times.phases.addAll(tracer.drainPhaseTimes());
        }
        if (!result.refusal().isEmpty()) {
            releaseMemory();
        } else if (tracer != null) {
            evaluations.startRequests(tracer.listEvaluations());
        }
        if (!evaluations.hasMissingOperation()) {
            callCount++; // It is reported as progress, which the retries for a missing operation are not.
        }
        result.chunks()
                .forEach(chunk ->
                        Objects.requireNonNull(feeds.get(chunk.shardId())).addChunk(chunk.items()));
        IntSet unsent = new IntOpenHashSet(result.unsentFeeds());
        feeds.forEach((shardId, feed) -> feed.setComplete(result.idle() && !unsent.contains(shardId.intValue())));
        onOutput.accept(result);
    }
}
