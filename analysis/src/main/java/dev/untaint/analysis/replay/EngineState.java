package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.job.CommandSample;
import dev.untaint.analysis.replay.job.EncodedRevision;
import dev.untaint.analysis.replay.job.ExecutorPayload;
import dev.untaint.analysis.replay.job.ReplayInput;
import dev.untaint.analysis.replay.job.ReplayOutput;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.read.ReplayRefusedException;
import dev.untaint.analysis.replay.request.MemberChanges;
import dev.untaint.analysis.replay.request.RequestTable;
import dev.untaint.analysis.trace.closure.Refusals;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.repair.FieldBase;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.LegacyOperationFields;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.ReplayCounts;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.replay.PassState;
import dev.untaint.model.replay.RecoveryState;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.spill.MemoryBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of a {@link ReplayEngine}, and the rounds that advance it. One thread uses it at a time. */
final class EngineState {
    /** The bases are saved in one log entry. */
    private static final long MAX_BASE_BYTES = 8 << 20;

    /** Beyond this fraction of the budget, further encoded calls go to disk. The fields cannot. */
    private static final int SPILL_THRESHOLD_DIVISOR = 3;

    private static final int MAX_PIN_CANDIDATES = 8;

    /** A unit of work retains a few hundred bytes. */
    private static final int BUDGET_BYTES_PER_WORK = 4 << 10;

    private static final int MAX_LINGER_MILLIS = 16;

    final RequestTable requests;
    final ReplayContext context;

    private final EngineLimits limits;
    private final MemoryBudget.Reservation memory;
    private final MemberChanges members;
    private final Partitions partitions;
    private final Passes passes;
    private final RequestLoader loader;
    private final PeerMessages peers;
    private final ExecutorTasks tasks = new ExecutorTasks();
    private final ProgressTracker progress = new ProgressTracker();
    private final TimeWindow window;
    private final RerunBacklog backlog;

    private long targetOffset = -1;
    private boolean mayRepeatBooking;

    /** The evaluations before the last input. */
    private long inputEvaluationCount;

    /** It rotates while the first partitions fill the output, so that none starves. */
    private int firstPartitionIndex;

    /** No round has run since the calls without a caller were evaluated. */
    private boolean orphansChecked = true;

    EngineState(ReplayContext context, Workers workers, EngineLimits limits, MemoryBudget.Reservation memory) {
        this.context = context;
        this.limits = limits;
        this.memory = memory;
        requests = new RequestTable(context);
        members = new MemberChanges(context, requests);
        partitions = new Partitions(context, requests, workers, limits.cacheBytes());
        passes = new Passes(context, requests, partitions);
        loader = new RequestLoader(context, requests, partitions, passes);
        peers = new PeerMessages(context, requests, partitions, (message, group) -> onBroadcast(group, message));
        window = new TimeWindow(context.job.group(), context.topology.getGroupCount(), limits.sliceWork());
        backlog = new RerunBacklog(limits.maxOutstandingItems());
    }

    ReplayOutput advance(ReplayInput input) {
        refuseUnlessEmpty(context.job.setup().kind().hasTarget() ? "" : Refusals.checkSelector(context.job.trace()));
        boolean hasReplacedEngine = peers.setView(input.engines());
        passes.applyDecision(input.decision(), this::broadcast, this::onRequestChanged);
        if (hasReplacedEngine && peers.isRecovering()) {
            passes.invalidateEndedPasses();
        } else if (hasReplacedEngine) {
            window.resetPublishedLimit();
        }
        if (input.endOffset() != targetOffset || input.cutTimestamp() > context.cutTimestamp) {
            passes.stopLocalPasses();
        }
        targetOffset = input.endOffset();
        if (context.endOffset < 0 && targetOffset >= 0) {
            context.endOffset = targetOffset;
            LostRepairs.loadCalls(context, loader, partitions.all.getFirst().scope.outbox::add);
            mayRepeatBooking = LostRepairs.mayRepeatBooking(context);
            loader.loadNewChildren(this::broadcast);
            deliverMessages();
        }
        if (input.cutTimestamp() > context.cutTimestamp) {
            context.cutTimestamp = input.cutTimestamp();
            partitions.all.forEach(partition -> partition.calls.onCutMoved());
        }
        input.batches().forEach(peers::takeBatch);
        input.markedIds().forEach(id -> broadcast(new EngineMessage.Join(id, Removal.MARKED)));
        input.results().forEach(result -> tasks.onResult(result, context.memory));
        context.memory.resetOutput();
        inputEvaluationCount = getEvaluationCount();
        for (long work = 0; work < limits.roundWork() && !context.memory.isOutputFull() && isRunnable(); ) {
            work += runPhase() + partitions.all.size();
            checkLimits();
        }
        return createOutput(input.readyShards());
    }

    private boolean isRunnable() {
        window.setOldestTimestamp(Math.min(findFirstTimestamp(), findOldestCallTimestamp()));
        if (peers.isReleasing()) {
            return peers.canTransfer();
        }
        return targetOffset >= 0
                && (peers.canTransfer()
                        || loader.isSearchingMarked()
                        || context.endOffset < targetOffset
                        || hasRoundWork()
                        || canReleaseReruns()
                        || canMoveWindow()
                        || peers.canStartRelease()
                        || (isQuiescent()
                                && (!orphansChecked
                                        || passes.mayEndLocalPass()
                                        || (hasUnpublishedRevisions() && !isRevisionQueueFull()))));
    }

    /** Returns that of the oldest call that is sure to get a result or a message, or {@link Long#MAX_VALUE}. */
    private long findOldestCallTimestamp() {
        return Math.min(
                Math.min(findOldestItemTimestamp(), backlog.getOldestTimestamp()),
                partitions.findMin(partition -> partition.scope.store.getWaitingTimestamp()));
    }

    /** Returns that of the oldest call that needs an executor or is at one, or {@link Long#MAX_VALUE}. */
    private long findOldestItemTimestamp() {
        return Math.min(
                tasks.findOldestTimestamp(), partitions.findMin(partition -> partition.scope.oldestItemTimestamp));
    }

    private boolean canReleaseReruns() {
        return !backlog.isEmpty() && !isBackedUp() && backlog.getOldestTimestamp() < findOldestItemTimestamp();
    }

    private long runPhase() {
        if (peers.canTransfer()) {
            return peers.transferMessages();
        } else if (loader.isSearchingMarked()) {
            return loader.searchMarked(this::broadcast);
        } else if (context.endOffset < targetOffset) {
            long work = loader.scanTail(targetOffset, limits.maxTailRecords(), this::broadcast);
            if (context.endOffset == targetOffset && context.replays) {
                broadcast(new EngineMessage.HistoryExtended());
            }
            return work + runRound();
        } else if (hasRoundWork()) {
            return runRound();
        } else if (canReleaseReruns()) {
            backlog.releaseBatch(findOldestItemTimestamp());
            return runRound();
        } else if (peers.canStartRelease()) {
            peers.startRelease();
            return 0;
        } else if (canMoveWindow()) {
            window.addSlice(findFirstTimestamp());
            return runRound();
        } else if (!orphansChecked) {
            orphansChecked = true;
            long work = partitions.sum(Partition::evaluateOrphans);
            backlog.collectReruns(partitions);
            deliverMessages();
            return work;
        } else if (passes.mayEndLocalPass()) {
            passes.endLocalPass(this::broadcast, this::onRequestChanged);
            return 0;
        }
        return partitions.runAll(
                partitions.sum(Partition::getUnpublishedCount),
                index -> partitions.all.get(index).publishRevisions(limits.roundWork()));
    }

    private boolean hasRoundWork() {
        return loader.hasLookups()
                || loader.getCandidateTimestamp() <= getFoldLimit()
                || peers.hasLoggedMessages(getFoldLimit())
                || estimateRoundWork() > 0;
    }

    private long estimateRoundWork() {
        long maxTimestamp = getFoldLimit();
        boolean evaluates = !isBackedUp();
        return partitions.sum(partition -> partition.estimateWork(maxTimestamp, evaluates));
    }

    /** Folds find new work, so they wait for the executors, and until all known removals have been applied. */
    private long getFoldLimit() {
        return isSaturated() || loader.hasLookups() ? -1 : window.getEnd();
    }

    private boolean isSaturated() {
        return countOutstandingItems() >= limits.maxOutstandingItems() || isBackedUp() || peers.isLoading();
    }

    /**
     * Evaluations produce messages, items and revisions of any size, so they wait too while those of earlier ones fill
     * the cache.
     */
    private boolean isBackedUp() {
        long taskBytes = tasks.getByteCount() + tasks.getItemCount() * context.memory.getExpectedResultBytes();
        return Math.max(taskBytes, peers.links.countUntakenBytes()) >= context.memory.getMaxOutputBytes()
                || isRevisionQueueFull();
    }

    /** The engine waits for shards that take its revisions more slowly than it computes them. */
    private boolean isRevisionQueueFull() {
        return context.job.trace().scope() == null
                && partitions.sum(partition -> partition.queue.getQueuedBytes()) > limits.cacheBytes();
    }

    private boolean hasUnpublishedRevisions() {
        return partitions.sum(Partition::getUnpublishedCount) > 0;
    }

    private long countOutstandingItems() {
        return tasks.getItemCount() + partitions.sum(partition -> partition.calls.countPendingItems());
    }

    private long countWaitingCalls() {
        return partitions.sum(partition -> partition.scope.store.getWaitingCount());
    }

    private boolean canMoveWindow() {
        return !isSaturated() && window.canReach(findFirstTimestamp(), countWaitingCalls());
    }

    private long findFirstTimestamp() {
        return Math.min(
                Math.min(loader.getCandidateTimestamp(), peers.getFirstTimestamp()),
                partitions.findMin(partition -> partition.scope.fields.getFirstTimestamp()));
    }

    /** Requires that no phase but the last has work. */
    private boolean isQuiescent() {
        return findFirstTimestamp() == Long.MAX_VALUE
                && backlog.isEmpty()
                && countOutstandingItems() == 0
                && partitions.sum(partition -> partition.estimateWork(-1, true)) == 0;
    }

    private long runRound() {
        peers.deliverLoggedMessages(getFoldLimit());
        loader.takeCandidates(getFoldLimit(), this::onRequestChanged);
        long[] changedIds = loader.hasLookups() ? loader.runLookups() : new long[0];
        deliverMessages();
        partitions.preloadLargestInbox();
        long maxTimestamp = Math.min(getFoldLimit(), peers.getFirstTimestamp());
        // Pages spill only from the next round on, so one round may use just a small part of the budget.
        long partitionWork = isBackedUp()
                ? 0
                : Math.clamp(
                        memory.getMaxBytes() / BUDGET_BYTES_PER_WORK / partitions.all.size(), 1, limits.roundWork());
        long work = changedIds.length
                + partitions.runAll(
                        estimateRoundWork() + changedIds.length,
                        index -> partitions
                                .all
                                .get((index + firstPartitionIndex) % partitions.all.size())
                                .run(changedIds, maxTimestamp, window, partitionWork, limits.maxOutstandingItems()));
        deliverMessages();
        orphansChecked = false;
        // An idle partition counts 1.
        if (work > changedIds.length + partitions.all.size()) {
            passes.recordWork();
        }
        firstPartitionIndex = (firstPartitionIndex + (context.memory.isOutputFull() ? 1 : 0)) % partitions.all.size();
        window.addWork(work, partitions.sum(partition -> partition.calls.drainSuspectCount()), findFirstTimestamp());
        window.adaptLead(
                getExecutionCount(), partitions.sum(partition -> partition.scope.repeatedReruns.repetitionCount));
        backlog.collectReruns(partitions);
        return work;
    }

    private void deliverMessages() {
        for (Partition partition : partitions.all) {
            if (!partition.localOutbox.isEmpty() || !partition.remoteOutbox.isEmpty()) {
                passes.recordWork();
            }
            if (partition.remoteOutbox.stream().anyMatch(message -> message.group() != Partition.ALL_GROUPS)) {
                passes.stopLocalPasses();
            }
            for (EngineMessage message : partition.localOutbox) {
                if (message instanceof EngineMessage.Addressed addressed) {
                    partitions
                            .getByKey(addressed.to().service(), addressed.to().key())
                            .inbox
                            .add(addressed);
                } else {
                    onBroadcast(context.job.group(), (EngineMessage.Broadcast) message);
                }
            }
            partition.remoteOutbox.forEach(peers::send);
            partition.localOutbox.clear();
            partition.remoteOutbox.clear();
        }
    }

    private void broadcast(EngineMessage.Broadcast message) {
        peers.broadcast(message);
        onBroadcast(context.job.group(), message);
    }

    private void onBroadcast(int senderGroup, EngineMessage.Broadcast message) {
        switch (message) {
            case EngineMessage.RequestUpdate update -> {
                if (requests.applyUpdate(update)) {
                    onRequestChanged(update.requestId());
                }
            }
            case EngineMessage.EmitChanged change -> {
                requests.emits.applyUpdate(change, members::onEmitChange);
                loader.consequences.addEmitter(change.requestId());
            }
            case EngineMessage.FindCaller search -> loader.addCallerSearch(search);
            case EngineMessage.HistoryExtended _ ->
                partitions.all.forEach(partition -> partition.calls.repeatCallerSearches());
            case EngineMessage.WindowLimit limit -> window.setPeerLimit(senderGroup, limit);
            case EngineMessage.LastStop stop -> passes.addLastStop(stop);
            case EngineMessage.StartTimes(MemberBatch batch) -> loader.retention.addReceived(batch);
        }
    }

    private void onRequestChanged(long requestId) {
        loader.addChangedRequest(requestId);
        members.onChange(requestId);
    }

    CommandSample sampleCommands(long fromMillis, long toMillis) {
        return new CommandSampler(context, requests, partitions).readSample(fromMillis, toMillis);
    }

    long getAllocatedBytes() {
        return partitions.sum(Partition::getAllocatedBytes) + getSharedBytes();
    }

    private long getSharedBytes() {
        return requests.getAllocatedBytes()
                + context.getAllocatedBytes()
                + peers.getAllocatedBytes()
                + backlog.getAllocatedBytes()
                + 2 * tasks.getByteCount();
    }

    long getExecutionCount() {
        return partitions.sum(partition -> partition.calls.getExecutionCount());
    }

    long getEvaluationCount() {
        return partitions.sum(partition -> partition.calls.getEvaluationCount());
    }

    private void checkLimits() {
        long byteCount = partitions.sum(partition -> partition.scope.fields.account.reset()) + getSharedBytes();
        memory.resize(byteCount);
        long otherBytes = memory.getOtherBytes();
        context.allocator.setHeapAllowance(memory.getMaxBytes() / SPILL_THRESHOLD_DIVISOR - byteCount - otherBytes);
        if (byteCount + otherBytes > memory.getMaxBytes()) {
            refuseUnlessEmpty("the corrected history exceeds the tracer's memory budget of "
                    + (memory.getMaxBytes() >> 20) + " MiB after "
                    + members.getMemberCount() + " removed requests and " + getExecutionCount() + " replayed calls"
                    + Refusals.describeRemedy(byteCount, otherBytes, memory.getMaxBytes()));
        }
        if (requests.getDueChildCount() > limits.maxNewChildren()) {
            refuseUnlessEmpty("the corrected history would run more than " + limits.maxNewChildren()
                    + " new child requests before the cutover; use the mode `remove`");
        }
        refuseUnlessEmpty(Refusals.checkClosureSize(context.job.trace(), members.getMemberCount()));
    }

    private static void refuseUnlessEmpty(String refusal) {
        if (!refusal.isEmpty()) {
            throw new ReplayRefusedException(refusal);
        }
    }

    private ReplayOutput createOutput(List<Integer> readyShards) {
        List<ExecutorPayload> newTasks = tasks.createTasks(partitions);
        partitions.all.forEach(Partition::resetOutput);
        if (context.job.trace().scope() != null) {
            // A containment needs only the members.
            partitions.all.forEach(partition -> partition.queue.discardEntries());
        }
        List<EncodedRevision> revisions = partitions.drainRevisions(readyShards);
        boolean runnable = isRunnable();
        boolean idle = targetOffset >= 0
                && !runnable
                && isQuiescent()
                && !hasUnpublishedRevisions()
                && !peers.isRecovering()
                && !peers.isTransferring();
        EngineMessage.WindowLimit limit =
                targetOffset < 0 || loader.isSearchingMarked() || (loader.hasLookups() && !window.hasPublished())
                        ? null
                        : window.updateLimit(findFirstTimestamp(), isSaturated());
        if (limit != null) {
            peers.broadcastLimit(limit);
        }
        loader.retention.drainFound().forEach(batch -> peers.broadcast(new EngineMessage.StartTimes(batch)));

        progress.countVote(partitions);
        BitSet shardsWithWork = new BitSet();
        partitions.all.forEach(partition -> shardsWithWork.or(partition.queue.shardsWithWork));
        return new ReplayOutput(
                peers.links.drainBatches(),
                newTasks,
                revisions,
                // An engine with few keys is idle between any two batches, and would save every tentative change.
                idle && !window.hasLimitingPeer() ? members.drainBatches() : List.of(),
                runnable,
                runnable ? 0 : computeLingerMillis(),
                idle,
                List.copyOf(partitions.countQueuedBytes().keySet()),
                shardsWithWork.stream().boxed().toList(),
                findFirstOffset(),
                idle ? listBases() : null,
                idle ? passes.createState() : PassState.NO_STOPS,
                getRecoveryState(runnable, idle),
                createCounts(idle),
                progress.createProgress(window.findOldestOfAll(), context.cutTimestamp),
                "",
                Refusals.checkRetention(context.job.trace(), loader.retention));
    }

    private RecoveryState getRecoveryState(boolean isRunnable, boolean isIdle) {
        if (peers.isRecovering()) {
            boolean isBlocked = targetOffset >= 0 && !isRunnable && !isSaturated() && countOutstandingItems() == 0;
            return isBlocked ? RecoveryState.BLOCKED : RecoveryState.COMPUTING;
        }
        return isIdle && partitions.all.stream().anyMatch(partition -> partition.calls.hasUnconfirmedCallee())
                ? RecoveryState.UNCONFIRMED
                : RecoveryState.NONE;
    }

    /**
     * With many calls in progress, each output wakes most groups and shards. A chain must not be delayed, however many
     * callers wait for its later links, so no more calls count than the engine has just worked on.
     */
    private long computeLingerMillis() {
        long activeCount = countOutstandingItems() + (getEvaluationCount() - inputEvaluationCount) / 4;
        return Math.clamp(
                (long) Math.sqrt((double) Math.min(countWaitingCalls(), activeCount)) - 1, 0, MAX_LINGER_MILLIS);
    }

    private @Nullable List<FieldBase> listBases() {
        List<FieldBase> bases = new ArrayList<>();
        partitions.all.forEach(partition -> bases.addAll(partition.fieldRevisions.getBases()));
        return FieldBase.sumBytes(bases) > MAX_BASE_BYTES ? null : bases;
    }

    private long findFirstOffset() {
        long offset = partitions.findMin(partition -> partition.queue.firstOffset);
        long timestamp = partitions.findMin(partition -> partition.queue.firstTimestamp);
        return timestamp == Long.MAX_VALUE
                ? offset
                : Math.min(offset, context.history.findFirstOffset(Timestamps.getTimeMillis(timestamp)));
    }

    /** Field names can be unique to a request, so only the most frequent candidates for a pin are reported. */
    private List<Finding> listFindings() {
        List<Finding> sums = Finding.sumCounts(partitions.all.stream()
                .flatMap(partition -> partition.queue.findingCounts.entrySet().stream())
                .map(entry -> new Finding(entry.getKey().kind(), entry.getKey().subject(), entry.getValue())));
        return Stream.concat(
                        Finding.limitSubjects(sums, Finding.Kind.OTHER_CODE).stream()
                                .filter(finding -> finding.kind() != Finding.Kind.PIN_CANDIDATES),
                        sums.stream()
                                .filter(finding -> finding.kind() == Finding.Kind.PIN_CANDIDATES)
                                .sorted(Comparator.comparingLong(Finding::count).reversed())
                                .limit(MAX_PIN_CANDIDATES))
                .toList();
    }

    private List<Finding> listMarkedChildren() {
        return Finding.sumCounts(Stream.concat(
                        Stream.of(loader.getMarkedChildren()),
                        partitions.all.stream().map(partition -> partition.scope.markedChildren))
                .flatMap(children -> children.listFindings(requests::isNewlySelectedAlone).stream()));
    }

    /** Every engine knows all members, so only the first group's counts them in the sums. */
    private TraceCounts createCounts(boolean isIdle) {
        int weight = context.job.group() == 0 ? 1 : 0;
        return new TraceCounts(
                        members.getMarkedCount(),
                        members.getMemberCount(),
                        partitions.sum(partition -> partition.fieldRevisions.getDirtyCount()),
                        partitions.sum(partition -> partition.queue.effectCount),
                        new ReplayCounts(
                                partitions.sum(partition -> partition.queue.rerunRequests),
                                partitions.sum(partition -> partition.queue.changedResponses),
                                weight * members.getStoppedCount(),
                                weight * members.getRestoredCount(),
                                weight * members.getUnsentCount(),
                                partitions.sum(partition -> partition.queue.newChildCount)))
                .plusFindings(isIdle ? listFindings() : List.of())
                .plusFindings(isIdle ? listMarkedChildren() : List.of())
                .plusFindings(Finding.Kind.HISTORY_GAPS, mayRepeatBooking ? 1 : 0)
                .plusFindings(
                        Finding.Kind.MARKED_PINNED_WRITES,
                        // A request that is removed already has no revision, and the search misses some children.
                        Math.max(
                                loader.getPinnedWriteCount(),
                                partitions.sum(partition -> partition.queue.markedPinnedWrites)))
                .plusFindings(LegacyOperationFields.listFindings(
                        partitions.all.stream().map(partition -> partition.scope.fields.legacyOperationFields)));
    }
}
