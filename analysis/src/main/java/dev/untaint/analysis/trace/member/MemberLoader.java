package dev.untaint.analysis.trace.member;

import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.history.Consequences;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.analysis.trace.chain.Chains;
import dev.untaint.analysis.trace.closure.Candidates;
import dev.untaint.analysis.trace.closure.PhaseLimits;
import dev.untaint.analysis.trace.closure.RetentionCheck;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.closure.TracePhase;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.analysis.trace.feed.EffectBuffer;
import dev.untaint.analysis.trace.feed.Feeds;
import dev.untaint.analysis.trace.field.MemberWrites;
import dev.untaint.analysis.trace.field.Partitions;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the steps in which members write, send or emit. Children and consequences become members, effects go to the
 * feeds, and writes go to their partitions. Each step of a member is loaded once. Only the tracer's thread calls it.
 *
 * <p>A <b>pass</b> sorts the pending members by id, and loads them in consecutive batches, so it reads each part of the
 * write column at most once. The writes of small batches are registered together, which saves passes over the
 * timelines.
 *
 * <p>A task whose {@link EffectBuffer} is full defers the effects of its further steps to later phases, so large
 * payloads cannot exceed the memory budget by much between two checks.
 */
public final class MemberLoader {
    private static final int MIN_TASK_MEMBERS = 64;
    private static final int TASKS_PER_THREAD = 4;
    private static final int MAX_BATCH_GROWTH = 16;
    private static final long[] NO_IDS = new long[0];
    /** Copying a full buffer costs about as much as loading this many records. */
    private static final int EFFECT_BUFFER_WORK = 4_096;

    private final TraceContext context;
    private final Workers workers;
    private final Partitions partitions;
    private final Feeds feeds;
    private final RetentionCheck retention;
    private final Chains chains;
    private final PhaseLimits limits;
    private final List<Task> tasks = new ArrayList<>();
    private final LongArrayFIFOQueue deferredEffectOffsets = new LongArrayFIFOQueue();
    private long firstWriteOffset = Long.MAX_VALUE;
    private long[] passIds = NO_IDS;
    private int passIndex;
    private int batchSize;
    /** The range of the ids of all passes. */
    private long firstId = Long.MAX_VALUE;

    private long lastId = Long.MIN_VALUE;
    private long prefetchedMemberCount;

    /** The first tasks have results of this pass that are not merged yet. */
    private int unmergedTaskCount;

    private long unmergedOpCount;

    public MemberLoader(
            TraceContext context,
            Workers workers,
            Partitions partitions,
            Feeds feeds,
            RetentionCheck retention,
            Chains chains,
            PhaseLimits limits) {
        this.chains = chains;
        this.limits = limits;
        batchSize = limits.getMinBatchMembers();
        this.retention = retention;
        this.context = context;
        this.workers = workers;
        this.partitions = partitions;
        this.feeds = feeds;
    }

    public long getFirstWriteOffset() {
        return firstWriteOffset;
    }

    /** Returns whether a pass has members left. */
    public boolean isInPass() {
        return passIds.length > 0;
    }

    /** Loads the next batch of the pass, or else starts one. Returns the work done. */
    public long loadMembers() {
        if (!isInPass()) {
            workers.enterPhase(TracePhase.ADD_MEMBERS);
            passIds = context.members.takePending(limits.getMaxPassMembers(), workers);
            retention.addRequests(passIds);
            chains.onMembersAdded(passIds);
            prefetchColumn();
        }
        workers.enterPhase(TracePhase.LOAD_MEMBERS);
        int remainingCount = passIds.length - passIndex;
        int count = Math.ceilDiv(remainingCount, Math.ceilDiv(remainingCount, batchSize));
        int taskCount = Math.clamp(count / MIN_TASK_MEMBERS, 1, TASKS_PER_THREAD * workers.getParallelism());
        prepareTasks(taskCount);
        workers.runTasks(
                taskCount,
                4L * count,
                index -> tasks.get(index)
                        .loadMembers(
                                passIds,
                                passIndex + (int) ((long) count * index / taskCount),
                                passIndex + (int) (count * (index + 1L) / taskCount)));
        passIndex += count;
        if (passIndex == passIds.length) {
            passIds = NO_IDS;
            passIndex = 0;
        }
        long opCount = 0;
        for (int index = 0; index < taskCount; index++) {
            opCount += tasks.get(index).opCount;
        }
        if (2 * count > limits.getMinBatchMembers()) {
            adaptBatchSize(count, opCount);
        }
        unmergedOpCount += opCount;
        unmergedTaskCount = Math.max(unmergedTaskCount, taskCount);
        return count
                + (isInPass() && 2 * unmergedOpCount < limits.getBatchWrites() ? 0 : mergeResults(unmergedTaskCount));
    }

    /** A large closure mostly keeps growing within its range of ids, so later passes will need that whole column. */
    private void prefetchColumn() {
        firstId = Math.min(firstId, passIds[0]);
        lastId = Math.max(lastId, passIds[passIds.length - 1]);
        long memberCount = context.members.getCount();
        if (partitions.isBulk() && memberCount >= 2 * prefetchedMemberCount) {
            prefetchedMemberCount = memberCount;
            context.history.createReader().prefetchWrites(firstId, lastId, memberCount);
        }
    }

    /** Among many groups, few members have a step in this one, so a batch can have many more. */
    private void adaptBatchSize(long memberCount, long opCount) {
        long maxSize = Math.max(batchSize, MAX_BATCH_GROWTH * memberCount);
        batchSize = Math.clamp(
                Math.min(memberCount * limits.getBatchWrites() / (opCount + 1), maxSize),
                limits.getMinBatchMembers(),
                limits.getMaxPassMembers());
    }

    /** Loads steps in the tail, whose requests were loaded before. Returns the work done. */
    long loadSteps(LongArrayList offsets) {
        prepareTasks(1);
        Task task = tasks.getFirst();
        for (int index = 0; index < offsets.size(); index++) {
            RecordView step = task.reader.read(offsets.getLong(index));
            if (step != null) {
                retention.collectStartTime(step, task.startTimes);
                task.loadStep(offsets.getLong(index), task.reader.getShardId(), 0, step);
            }
        }
        task.reader.clearCache();
        return mergeResults(1);
    }

    public boolean hasDeferredEffects() {
        return !deferredEffectOffsets.isEmpty();
    }

    /** Passes one buffer of deferred effects to the feeds. Returns the work done. */
    public long loadDeferredEffects() {
        EffectBuffer effects = new EffectBuffer();
        HistoryReader reader = context.history.createReader();
        while (hasDeferredEffects() && !effects.isFull()) {
            RecordView step = reader.read(deferredEffectOffsets.dequeueLong());
            if (step != null) {
                effects.addStep(reader.getShardId(), step);
            }
        }
        feeds.addEffects(effects);
        return EFFECT_BUFFER_WORK;
    }

    private void prepareTasks(int taskCount) {
        while (tasks.size() < taskCount) {
            tasks.add(new Task(context, retention));
        }
        for (int index = 0; index < taskCount; index++) {
            tasks.get(index).maxEffectBytes = limits.getTaskEffectBytes(taskCount);
            tasks.get(index).opCount = 0;
        }
    }

    private long mergeResults(int taskCount) {
        unmergedTaskCount = 0;
        unmergedOpCount = 0;
        List<MemberWrites[]> writes = new ArrayList<>();
        for (Task task : tasks.subList(0, taskCount)) {
            firstWriteOffset = Math.min(firstWriteOffset, task.firstWriteOffset);
            context.members.addFound(task.children);
            retention.addFound(task.startTimes);
            feeds.addEffects(task.effects);
            task.deferredOffsets.longStream().forEach(deferredEffectOffsets::enqueue);
            task.deferredOffsets.clear();
            writes.add(task.writesByPartition);
        }
        return partitions.addWrites(writes);
    }

    private static final class Task {
        final Candidates children = new Candidates();
        final Candidates startTimes = new Candidates();
        final EffectBuffer effects = new EffectBuffer();
        final LongArrayList deferredOffsets = new LongArrayList();
        final MemberWrites[] writesByPartition = new MemberWrites[Partitions.COUNT];
        /** Its cache is outside the memory budget, so it is cleared after each phase. */
        final HistoryReader reader;

        long firstWriteOffset = Long.MAX_VALUE;
        long maxEffectBytes;
        long opCount;

        private final TraceContext context;

        private final RetentionCheck retention;

        Task(TraceContext context, RetentionCheck retention) {
            this.retention = retention;
            this.context = context;
            reader = context.history.createReader();
            Arrays.setAll(writesByPartition, _ -> new MemberWrites());
        }

        void loadMembers(long[] requestIds, int from, int to) {
            long fromOffset = context.history.findFirstOffset(Ids.getTimeMillis(requestIds[from]));
            long[] ids = Arrays.copyOfRange(requestIds, from, to);
            long[] earlyIds =
                    Arrays.stream(ids).takeWhile(retention::needsStartTime).toArray();
            if (earlyIds.length > 0) {
                WriteCursor starts = reader.findSteps(StepColumn.STARTS, earlyIds, fromOffset, context.endOffset);
                for (RecordView step; (step = starts.readNext()) != null; ) {
                    retention.collectStartTime(step, startTimes);
                }
            }
            WriteCursor steps = reader.findWrites(ids, fromOffset, context.endOffset);
            for (RecordView step; (step = steps.readNext()) != null; ) {
                loadStep(steps.getOffset(), steps.getShardId(), steps.findPosition(), step);
            }
            new Consequences(reader)
                    .visitAll(
                            ids,
                            context.endOffset,
                            (offset, step, cause) ->
                                    context.addConsequence(step.getRequestId(), offset, cause, children));
            reader.clearCache();
        }

        /** With the {@code position} 0, the fields that the step creates are folded like any other. */
        void loadStep(long offset, int shardId, long position, RecordView step) {
            opCount += step.getOpCount();
            boolean writes = false;
            boolean emits = false;
            for (OpCursor op = step.rewindOps(); op.next(); ) {
                switch (op.getKind()) {
                    case PUT, ADD, APPLY ->
                        writes |= context.pinnedFields.isRemovableWrite(context.getServiceHash(shardId), op);
                    case SEND -> addChild(step, op.getCreatedId(), offset);
                    case EMIT -> emits = true;
                    case GET, GET_ALL, AT_LEAST -> {}
                }
            }
            if (emits && effects.getByteCount() >= maxEffectBytes) {
                deferredOffsets.add(offset);
            } else if (emits) {
                effects.addStep(shardId, step);
            }
            if (writes) {
                long serviceHash = context.getServiceHash(shardId);
                if (serviceHash == 0) {
                    throw new IllegalArgumentException("unknown shardId " + shardId);
                }
                firstWriteOffset = Math.min(firstWriteOffset, offset);
                long keyTerm = Terms.ofKey(serviceHash, step.getKey());
                writesByPartition[Partitions.getIndex(keyTerm)].addStep(
                        offset, shardId, position, serviceHash, keyTerm, step, context.pinnedFields);
            }
        }

        private void addChild(RecordView step, long childId, long offset) {
            if (!context.job.frozen() && context.findRemovalEpoch(childId, offset) == FoldState.SURVIVES) {
                children.add(childId, context.getChildCause(step.decodeRequest(), childId));
            }
        }
    }
}
