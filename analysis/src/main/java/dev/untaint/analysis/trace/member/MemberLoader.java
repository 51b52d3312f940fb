package dev.untaint.analysis.trace.member;

import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.history.Consequences;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.analysis.trace.closure.Candidates;
import dev.untaint.analysis.trace.closure.RetentionCheck;
import dev.untaint.analysis.trace.closure.TraceContext;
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
 * <p>A task whose {@link EffectBuffer} is full defers the effects of its further steps to later phases, so large
 * payloads cannot exceed the memory budget by much between two checks.
 */
public final class MemberLoader {
    private static final int MIN_TASK_MEMBERS = 64;
    /** Copying a full buffer costs about as much as loading this many records. */
    private static final int EFFECT_BUFFER_WORK = 4_096;

    private final TraceContext context;
    private final Workers workers;
    private final Partitions partitions;
    private final Feeds feeds;
    private final RetentionCheck retention;
    private final List<Task> tasks = new ArrayList<>();
    private final LongArrayFIFOQueue deferredEffectOffsets = new LongArrayFIFOQueue();
    private long firstWriteOffset = Long.MAX_VALUE;

    public MemberLoader(
            TraceContext context, Workers workers, Partitions partitions, Feeds feeds, RetentionCheck retention) {
        this.retention = retention;
        this.context = context;
        this.workers = workers;
        this.partitions = partitions;
        this.feeds = feeds;
    }

    public long getFirstWriteOffset() {
        return firstWriteOffset;
    }

    /** Loads the members with the sorted {@code requestIds}. Returns the work done. */
    public long loadMembers(long[] requestIds) {
        retention.addRequests(requestIds);
        int taskCount = Math.clamp(requestIds.length / MIN_TASK_MEMBERS, 1, 2 * workers.getParallelism());
        createTasks(taskCount);
        workers.runTasks(taskCount, 4L * requestIds.length, index -> {
            int from = requestIds.length * index / taskCount;
            int to = requestIds.length * (index + 1) / taskCount;
            tasks.get(index).loadMembers(requestIds, from, to);
        });
        return requestIds.length + mergeResults(taskCount);
    }

    /** Loads steps in the tail, whose requests were loaded before. Returns the work done. */
    long loadSteps(LongArrayList offsets) {
        createTasks(1);
        Task task = tasks.getFirst();
        for (int index = 0; index < offsets.size(); index++) {
            RecordView step = task.reader.read(offsets.getLong(index));
            if (step != null) {
                retention.collectStartTime(step, task.startTimes);
                task.loadStep(offsets.getLong(index), task.reader.getShardId(), step);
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

    private void createTasks(int taskCount) {
        while (tasks.size() < taskCount) {
            tasks.add(new Task(context, retention));
        }
    }

    private long mergeResults(int taskCount) {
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
                loadStep(steps.getOffset(), steps.getShardId(), step);
            }
            new Consequences(reader)
                    .visitAll(
                            ids,
                            context.endOffset,
                            (offset, step, cause) ->
                                    context.addConsequence(step.getRequestId(), offset, cause, children));
            reader.clearCache();
        }

        void loadStep(long offset, int shardId, RecordView step) {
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
            if (emits && effects.isFull()) {
                deferredOffsets.add(offset);
            } else if (emits) {
                effects.addStep(shardId, step);
            }
            if (writes) {
                // An unknown shard fails here, with its id in the message.
                long serviceHash = context.getServiceHash(
                        context.topology.getShard(shardId).id());
                firstWriteOffset = Math.min(firstWriteOffset, offset);
                long keyTerm = Terms.ofKey(serviceHash, step.getKey());
                writesByPartition[Partitions.getIndex(keyTerm)].addStep(
                        offset, serviceHash, keyTerm, step, context.pinnedFields);
            }
        }

        private void addChild(RecordView step, long childId, long offset) {
            if (!context.job.frozen() && context.findRemovalEpoch(childId, offset) == FoldState.SURVIVES) {
                children.add(childId, context.getChildCause(step.decodeRequest(), childId));
            }
        }
    }
}
