package dev.untaint.control.group;

import dev.untaint.analysis.replay.job.EncodedRevision;
import dev.untaint.analysis.replay.job.EngineView;
import dev.untaint.analysis.replay.job.ExecutorPayload;
import dev.untaint.analysis.replay.job.PeerBatch;
import dev.untaint.analysis.replay.job.ReplayInput;
import dev.untaint.analysis.replay.job.ReplayOutput;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.replay.PassDecision;
import dev.untaint.model.replay.RecoveryState;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.ReconcileLoop;
import dev.untaint.protocol.message.ControlMessage.Engine;
import dev.untaint.protocol.message.ControlMessage.EngineSet;
import dev.untaint.protocol.message.ControlMessage.RunSetup;
import dev.untaint.protocol.message.ControlMessage.ThrottleWindow;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Runs one replay engine on background threads, one bounded call at a time, and moves its batches, tasks and revisions.
 * Once the engine's revisions are durable, {@link RevisionFeeds} turns them into feeds.
 */
final class ReplayDriver implements TracingDriver {
    /** What the engine works on. {@code round} is 0, and {@code endOffset} negative, before the first round. */
    record Window(long round, long endOffset, long cutTimestamp, PassDecision decision, EngineSet engines) {
        static final Window NONE = new Window(0, -1, 0, PassDecision.NONE, new EngineSet(List.of(), false));
    }

    final BatchExchange exchange;
    final RevisionSender revisions;
    final ThrottleLease throttles = new ThrottleLease();
    final ExecutorClient executors;
    private final GroupTerm term;
    private final String workName;
    private final MemoryBudget.Reservation memory;
    private final ReplayWorker worker;
    private final RevisionFeeds feeds;
    private final CallPacer pacer;
    private final ReplayIntervals intervals = new ReplayIntervals();
    private final Consumer<MemberBatch> onMemberChange;
    private final List<Integer> shardIds;
    private final boolean isRecoverable;

    private final LongArrayList markedIds = new LongArrayList();
    private ReplayOutput output = ReplayOutput.NONE;
    private Window window = Window.NONE;
    private Window processedWindow = Window.NONE;
    private String failure = "";
    private long callCount;
    private long callMillis;
    private boolean running;
    private WorkShare lastShare = WorkShare.FULL;
    private boolean closureFinal;
    private boolean isStepRequested;
    private boolean hasNewChildren;
    private boolean released;

    ReplayDriver(
            GroupTerm term,
            Stamp runId,
            EngineSet engines,
            RunSetup setup,
            TraceJob job,
            Consumer<MemberBatch> onMemberChange) {
        this.term = term;
        workName = TracingDriver.formatWorkName(setup);
        this.onMemberChange = onMemberChange;
        memory = term.node.tracerBudget().createReservation();
        term.tracerDrivers.add(this);
        worker = new ReplayWorker(term, runId, setup, job, memory);
        exchange = new BatchExchange(term.node, engines.members());
        isRecoverable = setup.isRecoverable();
        revisions = new RevisionSender(term, runId);
        feeds = new RevisionFeeds(term, setup.epoch(), _ -> runId, revisions::getDurableChunkCount);
        pacer = new CallPacer(term, this::requestStep);
        executors = new ExecutorClient(term, runId);
        GroupLayout layout = term.state.getLayout();
        // A containment commits nothing, and has no report.
        shardIds = setup.scope() != null
                ? List.of()
                : layout.getTopology().getShards().stream()
                        .map(ShardInfo::id)
                        .filter(layout::holdsStream)
                        .toList();
    }

    @Override
    public int getEpoch() {
        return feeds.getEpoch();
    }

    @Override
    public long getCallCount() {
        return callCount + feeds.getCallCount();
    }

    /** Returns the total duration of the engine's calls. */
    long getCallMillis() {
        return callMillis;
    }

    @Override
    public String getRefusal() {
        return failure.isEmpty() ? feeds.getRefusal() : failure;
    }

    @Override
    public String getWorkName() {
        return workName;
    }

    @Override
    public boolean isComputing() {
        return !released && !output.idle();
    }

    @Override
    public void refuse(String reason) {
        failure = reason;
        releaseMemory();
        term.loop.requestRun();
    }

    @Override
    public boolean hasBeenStoppedFor(long durationMillis) {
        return feeds.hasBeenStoppedFor(durationMillis);
    }

    @Override
    public void releaseMemory() {
        memory.close();
        if (!released) {
            released = true;
            term.runInBackground(worker::close);
        }
    }

    ReplayOutput getOutput() {
        return output;
    }

    boolean hasOutput() {
        return callCount > 0;
    }

    boolean isRunning() {
        return running;
    }

    Window getWindow() {
        return window;
    }

    void setWindow(Window next) {
        if (!next.equals(window)) {
            intervals.restart(term.node.getMonotonicMillis());
        }
        window = next;
    }

    void addMarkedRequests(MemberBatch batch) {
        markedIds.addElements(markedIds.size(), batch.ids());
    }

    boolean canLookUpMembers() {
        return !running && !released;
    }

    boolean isMember(long requestId) {
        return worker.isMember(requestId);
    }

    /** Returns whether the engine has processed the window and every batch that it has taken. */
    boolean isIdle() {
        return !running && !released && markedIds.isEmpty() && output.idle() && window.equals(processedWindow);
    }

    boolean hasNewChildren() {
        return hasNewChildren;
    }

    boolean hasUnsentRevisions() {
        return !shardIds.isEmpty() && !output.unsentShards().isEmpty();
    }

    @Override
    public void advance(Collection<ShardSession> sessions, boolean closureFinal, WorkShare share) {
        this.closureFinal = closureFinal;
        lastShare = share;
        feeds.advance(sessions, closureFinal, share);
        runStep();
    }

    /** Returns whether a delay until the next periodic reconciliation adds little to the present round and pass. */
    boolean hasWorkedLong() {
        return intervals.getMaxDelayMillis(term.node.getMonotonicMillis()) >= ReconcileLoop.PERIOD_MILLIS;
    }

    /** Moves the engine and its messages on after the present events. Unlike a reconciliation, it visits no session. */
    void requestStep() {
        if (!isStepRequested) {
            isStepRequested = true;
            term.node.environment().clock().schedule(0, () -> {
                isStepRequested = false;
                if (!term.loop.isStopped()) {
                    term.releaseTracers(_ -> false);
                    runStep();
                }
            });
        }
    }

    private void runStep() {
        if (!running && window.round > 0) {
            // The output of a running call is for the engines that it knows.
            exchange.setEngines(window.engines.members());
        }
        exchange.sendMessages();
        revisions.sendChunks();
        executors.sendMessages(lastShare);
        if (!closureFinal && !running && !released) {
            planThrottlesIfNeeded();
        }
        long intervalMillis = output.runnable()
                ? 0
                : Math.max(output.lingerMillis(), intervals.getCallIntervalMillis(term.node.getMonotonicMillis()));
        if (!closureFinal
                && !running
                && !released
                && window.round > 0
                && !exchange.isFull()
                && !pacer.isPausing(lastShare, intervalMillis)) {
            startCallIfNeeded();
        }
    }

    /** It is no call of the engine, since it must not count as progress. */
    private void planThrottlesIfNeeded() {
        ThrottleWindow throttleWindow = throttles.pollWindow();
        if (throttleWindow != null) {
            running = true;
            term.submitRead(
                    () -> worker.planThrottles(throttleWindow),
                    throttling -> {
                        running = false;
                        throttles.setThrottling(throttling);
                        term.loop.requestRun();
                    },
                    this::onError);
        }
    }

    private void onError(RuntimeException error) {
        refuse("the replay engine of log group " + term.node.getGroup() + " failed: " + error);
        throw error;
    }

    private void startCallIfNeeded() {
        List<PeerBatch> batches = exchange.takeBatches(window.round, window.decision.sequence());
        List<ExecutorPayload> results = executors.takeResults();
        boolean hasInput = !batches.isEmpty()
                || !results.isEmpty()
                || !markedIds.isEmpty()
                || output.runnable()
                || !window.equals(processedWindow);
        // The round cannot settle before an idle engine's revisions are durable.
        boolean drainsAll =
                intervals.tryStartRevisionInterval(term.node.getMonotonicMillis()) || (!hasInput && output.idle());
        IntPredicate isReady =
                shardId -> revisions.hasCapacity(shardId) && (drainsAll || revisions.hasBulkRevisions(shardId));
        if (!hasInput
                && !(hasUnsentRevisions() && output.unsentShards().stream().anyMatch(isReady::test))) {
            return;
        }
        intervals.recordSenders(batches.stream()
                        .mapToInt(PeerBatch::group)
                        .distinct()
                        .count()
                + results.stream().mapToInt(ExecutorPayload::shardId).distinct().count());
        Window started = window;
        var input = new ReplayInput(
                started.endOffset,
                started.cutTimestamp,
                started.decision,
                List.copyOf(markedIds),
                batches,
                results,
                shardIds.stream().filter(isReady::test).toList(),
                isRecoverable
                        ? new EngineView(
                                started.engines.members().stream()
                                        .map(Engine::id)
                                        .toList(),
                                started.engines.releasesMessages())
                        : EngineView.UNCHANGING);

        markedIds.clear();
        running = true;
        pacer.onCallStarted();
        term.submitRead(() -> worker.advance(input), result -> onResult(started, result), this::onError);
    }

    private void onResult(Window processed, ReplayWorker.Result result) {
        running = false;
        callMillis += pacer.onCallEnded();
        callCount++;
        if (released) {
            return;
        }
        processedWindow = processed;
        output = result.output();
        if (!output.refusal().isEmpty()) {
            refuse(output.refusal());
            return;
        }
        output.batches().forEach(batch -> exchange.addBatch(batch, processed.round, processed.decision.sequence()));
        revisions.addChunks(result.revisionChunks());
        hasNewChildren |= output.revisions().stream().anyMatch(EncodedRevision::hasNewChild);
        output.tasks().forEach(executors::addTask);
        output.memberChanges().forEach(onMemberChange);
        if ((output.idle() || output.recovery() == RecoveryState.BLOCKED) && !hasWorkedLong()) {
            term.loop.requestRun();
        } else {
            requestStep();
        }
    }
}
