package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.call.CallScope;
import dev.untaint.analysis.replay.call.ReplacedEmits;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.NewChildIndex;
import dev.untaint.analysis.replay.read.RecordReader;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.read.RequestIndex;
import dev.untaint.analysis.replay.request.RequestTable;
import dev.untaint.analysis.replay.state.KeyState;
import dev.untaint.analysis.trace.closure.Candidates;
import dev.untaint.analysis.trace.closure.MarkedChildren;
import dev.untaint.analysis.trace.closure.RetentionCheck;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.member.MarkedSearch;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.topology.ShardInfo;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Finds the requests and records that the partitions must look at: the marked requests, the candidates, the calls of
 * requests whose status has changed, and the records in the tail of the history. The engine's thread calls it.
 */
final class RequestLoader {
    private static final int MAX_CANDIDATES_PER_ROUND = 1_024;
    private static final int MAX_REQUESTS_PER_ROUND = 8_192;

    final RetentionCheck retention;
    final ConsequenceLoader consequences;

    private final ReplayContext context;
    private final RequestTable requests;
    private final Partitions partitions;
    private final Passes passes;
    private final TraceContext markedContext;
    private final MarkedSearch markedSearch;
    private final RecordReader records;
    private final TailFilter tail;
    private final boolean marks;
    private final LongLinkedOpenHashSet changedIds = new LongLinkedOpenHashSet();
    private final List<EngineMessage.FindCaller> callerSearches = new ArrayList<>();
    private int candidateCount;

    RequestLoader(ReplayContext context, RequestTable requests, Partitions partitions, Passes passes) {
        this.context = context;
        this.requests = requests;
        this.partitions = partitions;
        this.passes = passes;
        TraceJob job = context.job.trace();
        marks = !context.job.setup().kind().hasTarget();
        // A child that an earlier replay does not send may be sent again, so the search must not skip it.
        markedContext = new TraceContext(
                new TraceJob(job.selector(), job.epoch(), List.of(), 0, 0, Long.MAX_VALUE, false, job.scope(), false)
                        .withPins(context.job.pins()),
                context.history,
                context.topology);
        retention = new RetentionCheck(job);
        markedSearch = new MarkedSearch(markedContext, retention, job.earlierClosures());
        records = new RecordReader(context);
        tail = new TailFilter(context, requests, partitions, step -> marks && markedSearch.mayMark(step));
        consequences = new ConsequenceLoader(context);
    }

    /** Returns the children that the selector has marked through a recorded send. */
    MarkedChildren getMarkedChildren() {
        return markedSearch.markedChildren;
    }

    void addChangedRequest(long requestId) {
        changedIds.add(requestId);
        consequences.addEmitter(requestId);
    }

    void addCallerSearch(EngineMessage.FindCaller search) {
        callerSearches.add(search);
    }

    boolean hasLookups() {
        return !changedIds.isEmpty() || !callerSearches.isEmpty() || consequences.hasLookups();
    }

    /** See {@link MarkedSearch#getPinnedWriteCount}. */
    long getPinnedWriteCount() {
        return markedSearch.getPinnedWriteCount();
    }

    boolean isSearchingMarked() {
        return marks && !markedSearch.isComplete();
    }

    /** Returns the work done. */
    long searchMarked(Consumer<EngineMessage.Broadcast> broadcast) {
        markedContext.endOffset = context.endOffset;
        long work = markedSearch.searchPage();
        drainMarked(broadcast);
        return work;
    }

    private void drainMarked(Consumer<EngineMessage.Broadcast> broadcast) {
        markedContext
                .members
                .drainFound()
                .forEach(batch -> Arrays.stream(batch.ids())
                        .forEach(id -> broadcast.accept(new EngineMessage.Join(id, Removal.MARKED))));
    }

    /** Finds the marked ones among the new children of earlier replays. The outboxes must be delivered next. */
    void loadNewChildren(Consumer<EngineMessage.Broadcast> broadcast) {
        for (RequestInfo child : context.newChildren.load(records)) {
            if (markRelease(child, broadcast)) {
                markedSearch.addReleasedChild(child.id());
            }
        }
        Partition partition = partitions.all.getFirst();
        for (NewChildIndex.Entry entry : context.newChildren.getEntries()) {
            long id = entry.request().id();
            TraceJob job = context.job.trace();
            if (marks
                    && (job.scope() == null
                            ? entry.isMatchedBy(job.selector())
                            : job.marks(entry.origin().request()))) {
                broadcast.accept(
                        entry.hasRun() ? new EngineMessage.Join(id, Removal.MARKED) : new EngineMessage.LoadSender(id));
            }
            // Whether a selector matches an aborted child decides on its replacement, and no index leads there.
            if (entry.isReplacement()) {
                partition.scope.outbox.add(new EngineMessage.Load(entry.sender(), 0));
            }
        }
        partition.routeOutbox();
    }

    /** Returns whether the selector marks {@code child}. */
    private boolean markRelease(RequestInfo child, Consumer<EngineMessage.Broadcast> broadcast) {
        boolean isMarked = marks && context.job.trace().marks(child);
        if (isMarked) {
            broadcast.accept(new EngineMessage.Join(child.id(), Removal.MARKED));
        }
        return isMarked;
    }

    /** Returns a timestamp that no step of the next candidate precedes, or {@link Long#MAX_VALUE}. */
    long getCandidateTimestamp() {
        long[] ids = requests.getCandidateIds();
        return candidateCount == ids.length
                ? Long.MAX_VALUE
                : Ids.isDerived(ids[candidateCount])
                        ? 1
                        : Timestamps.createFirst(Ids.getTimeMillis(ids[candidateCount]));
    }

    void takeCandidates(long maxTimestamp, LongConsumer action) {
        for (int count = 0; count < MAX_CANDIDATES_PER_ROUND && getCandidateTimestamp() <= maxTimestamp; count++) {
            action.accept(requests.getCandidateIds()[candidateCount++]);
        }
    }

    /** Moves the end offset towards {@code toOffset}. The partitions must run next. Returns the work done. */
    long scanTail(long toOffset, int maxRecords, Consumer<EngineMessage.Broadcast> broadcast) {
        LongArrayList offsets = new LongArrayList();
        records.reader.findRecords(context.endOffset, toOffset, maxRecords + 1, offsets);
        context.endOffset = offsets.size() > maxRecords ? offsets.popLong() : toOffset;
        tail.readPage(offsets);
        int knownCount = requests.getKnownCount();
        for (int index = 0; index < offsets.size(); index++) {
            Partition partition = tail.findPartition(index);
            if (tail.needsScan(index) || requests.getKnownCount() != knownCount) {
                scanRecord(offsets.getLong(index), broadcast);
            } else if (partition != null) {
                partition.tailOffsets.add(offsets.getLong(index));
            }
        }
        records.reader.clearCache();
        records.clearLargeRecords();
        markedSearch.addMembers();
        drainMarked(broadcast);
        return offsets.size() + 1L;
    }

    private void scanRecord(long offset, Consumer<EngineMessage.Broadcast> broadcast) {
        RecordView view = records.reader.read(offset);
        ShardInfo shard = view == null ? null : context.topology.findShard(records.reader.getShardId());
        if (view != null
                && shard != null
                && view.isReplayRecord()
                && view.decode() instanceof StreamRecord.SendAdded added) {
            addRelease(shard.service(), added, broadcast);
            return;
        } else if (view != null && shard != null && view.isRepairRecord() && !view.isCompensated()) {
            ReplacedEmits.announceRecord(shard.service(), view, replaced -> {
                passes.checkReplacedEmit(replaced.emitId());
                broadcast.accept(replaced);
            });
            return;
        } else if (view == null || shard == null || !(view.isStep() || view.isCompensated())) {
            return;
        }
        String key = view.getKey().toString();
        Partition partition = partitions.getByKey(shard.service(), key);
        boolean isKnown = view.isStep() && requests.isKnown(view.getRequestId());
        Cause cause = view.findCause();
        if (cause != null && requests.emits.isRevoked(cause, StepOrder.create(view.getEpoch(), view.getTimestamp()))) {
            consequences.addEmitter(cause.requestId());
        }
        if (marks && view.isStep()) {
            markedSearch.checkStepAndPins(view, offset, shard.id());
        }
        if (isKnown || partition.scope.store.findKey(shard.service(), key) != null) {
            partition.tailOffsets.add(offset);
        }
        if (isKnown) {
            Candidates startTimes = new Candidates();
            retention.collectStartTime(view, startTimes);
            retention.addFound(startTimes);
            passes.checkRecord(records.getRecord(offset), records);
        }
    }

    /** Has the sender of a held child bind the request as which an operator has just released it. */
    private void addRelease(String service, StreamRecord.SendAdded added, Consumer<EngineMessage.Broadcast> broadcast) {
        KeyState key = partitions.getByKey(service, added.key()).scope.store.findKey(service, added.key());
        markRelease(context.newChildren.addRelease(added), broadcast);
        if (key != null) {
            key.addRelease(added);
            broadcast.accept(new EngineMessage.LoadSender(added.getHeldId()));
        }
    }

    /** Returns the next requests whose status has changed, in order. Their calls are then in the outboxes. */
    long[] runLookups() {
        long[] ids = new long[Math.min(changedIds.size(), MAX_REQUESTS_PER_ROUND)];
        Arrays.setAll(ids, _ -> changedIds.removeFirstLong());
        Arrays.sort(ids);
        consequences.runLookups(partitions.all.getFirst().scope.outbox);
        int taskCount = partitions.all.size();
        Candidates[] startTimes = new Candidates[taskCount];
        partitions.runAll(8L * (ids.length + callerSearches.size()), task -> {
            Partition partition = partitions.all.get(task);
            startTimes[task] = new Candidates();
            for (int index = task * ids.length / taskCount; index < (task + 1) * ids.length / taskCount; index++) {
                loadRequest(partition.scope, ids[index], startTimes[task]);
            }
            for (int index = task; index < callerSearches.size(); index += taskCount) {
                partition.calls.findCaller(callerSearches.get(index));
            }
            partition.scope.fields.records.trimCache();
            partition.routeOutbox();
            return 0;
        });
        callerSearches.clear();
        for (Candidates found : startTimes) {
            retention.addFound(found);
        }
        retention.addRequests(Arrays.stream(ids)
                .filter(id -> requests.isCandidate(id) || requests.findRemoval(id) != null)
                .toArray());
        return ids;
    }

    private void loadRequest(CallScope scope, long requestId, Candidates startTimes) {
        RecordReader reader = scope.fields.records;
        RequestIndex index = reader.getIndex(requestId);
        boolean isRemoved = requests.isRemoved(requestId);
        if (!index.offsetsByPath().isEmpty()) {
            passes.recordWork();
        }
        for (LongArrayList offsets : index.offsetsByPath().values()) {
            LoadedRecord first = reader.getRecord(offsets.getLong(0));
            // The fold skips the reads of a removed request by itself.
            boolean isNeeded = !isRemoved
                    || first.getStep().callPath().isEmpty()
                    || context.earlier.hasRevisionsAfter(first.order.epoch());
            for (int element = 0; element < offsets.size(); element++) {
                LoadedRecord record = reader.getRecord(offsets.getLong(element));
                passes.checkRecord(record, reader);
                isNeeded |= record.hasOutputs();
            }
            if (isNeeded) {
                scope.outbox.add(new EngineMessage.Load(first.getCallAddress(), first.order.epoch()));
            }
            RecordView view = retention.needsStartTime(requestId) ? reader.reader.read(first.offset) : null;
            if (view != null) {
                retention.collectStartTime(view, startTimes);
            }
        }
        boolean needsSender = requests.isCandidate(requestId) || requests.isAborted(requestId);
        long heldId = context.newChildren.findHeldId(requestId);
        NewChildIndex.Entry entry = context.newChildren.findEntry(requestId);
        if (entry != null) {
            scope.outbox.add(new EngineMessage.Load(entry.root(), 0));
            if (requests.needsSender(requestId)) {
                scope.outbox.add(new EngineMessage.Load(entry.sender(), 0));
            }
        }
        if (heldId != Ids.NONE && needsSender) {
            scope.outbox.add(new EngineMessage.LoadSender(heldId));
        } else if (index.hasSender() && needsSender) {
            LoadedRecord sender = reader.getRecord(index.senderOffset());
            scope.outbox.add(new EngineMessage.Load(sender.getCallAddress(), sender.order.epoch()));
        }
    }
}
