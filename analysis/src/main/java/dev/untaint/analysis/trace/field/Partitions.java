package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.Counter;
import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.trace.closure.PhaseLimits;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.closure.TracePhase;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.analysis.trace.collection.FieldQueue;
import dev.untaint.analysis.trace.read.EventLoader;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.analysis.trace.read.TimelineLookups;
import dev.untaint.model.repair.FieldBase;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All tainted fields of a tracer, and the phases that fold them. A sweep moves a window through the offsets, and adapts
 * its width so that each phase accepts a small fraction of the closure. That approximates time order, under which
 * tainted writes cancel out most often, and still gives all threads work. A {@linkplain PhaseLimits bulk} trace has no
 * window. Only the tracer's thread calls it.
 */
public final class Partitions {
    private static final int COUNT_BITS = 5;
    public static final int COUNT = 1 << COUNT_BITS;

    private static final int MAX_TASK_WORK = 16_384;
    private static final int WORK_PER_QUEUED_FIELD = 8;
    /** A phase accepts about this fraction of the members so far. */
    private static final int GROWTH_DIVISOR = 8;

    private static final long MAX_WINDOW = 1L << 48;

    /** All caches of large records can fill between two checks of the memory budget, so they share this part of it. */
    private static final int CACHE_BUDGET_DIVISOR = 4;

    private static final long MAX_CACHE_BYTES = 128 << 20;

    private final TraceContext context;
    private final Workers workers;
    private final @Nullable Partition[] partitionsByIndex = new Partition[COUNT];
    private final List<Partition> partitions = new ArrayList<>();
    private final List<EventLoader> loaders = new ArrayList<>();
    private final List<PendingEvaluation> evaluations = new ArrayList<>();
    private final PhaseLimits limits;
    private final TimelineLookups lookups;
    private long window;
    private long lastSweepWork;

    public Partitions(TraceContext context, Workers workers, PhaseLimits limits) {
        this.limits = limits;
        lookups = new TimelineLookups(context.history, workers, limits.getTimelineCacheBytes());
        this.context = context;
        this.workers = workers;
    }

    public static int getIndex(long keyTerm) {
        return (int) (keyTerm >>> (Long.SIZE - COUNT_BITS));
    }

    /** Returns the partitions that exist. */
    public List<Partition> getAll() {
        return partitions;
    }

    /** Returns null if no member wrote a key of the partition. */
    public @Nullable Partition find(long keyTerm) {
        return partitionsByIndex[getIndex(keyTerm)];
    }

    public long getFirstOffset() {
        long firstOffset = FieldQueue.EMPTY;
        for (Partition partition : partitions) {
            firstOffset = Math.min(firstOffset, partition.getFirstOffset());
        }
        return firstOffset;
    }

    /** Drains the buffers of some tasks, each of which has one for each partition index. Returns the work done. */
    public long addWrites(List<MemberWrites[]> buffersByTask) {
        workers.enterPhase(TracePhase.REGISTER_WRITES);
        IntArrayList indexes = new IntArrayList();
        int[] stepCounts = new int[COUNT];
        long stepCount = 0;
        for (int index = 0; index < COUNT; index++) {
            for (MemberWrites[] buffers : buffersByTask) {
                stepCounts[index] += buffers[index].getStepCount();
            }
            if (stepCounts[index] > 0) {
                indexes.add(index);
                stepCount += stepCounts[index];
            }
        }
        // The partition of a hot key starts first, or the other threads would wait for it.
        indexes.sort((int left, int right) -> Integer.compare(stepCounts[right], stepCounts[left]));
        List<Partition> active = indexes.intStream().mapToObj(this::getOrCreate).toList();
        workers.runTasks(active.size(), 4 * stepCount, task -> {
            int index = indexes.getInt(task);
            List<MemberWrites> buffers =
                    buffersByTask.stream().map(all -> all[index]).toList();
            active.get(task).addWrites(buffers);
        });
        workers.enterPhase(TracePhase.FIND_TIMELINES);
        lookups.loadFields(active.stream().map(partition -> partition.prefetch).toList());
        workers.enterPhase(TracePhase.FOLD_NEW_FIELDS);
        workers.runTasks(
                active.size(),
                4 * stepCount,
                task -> active.get(task).foldNewFields(limits.getTaskFoldWork(active.size())));
        return stepCount + finishPhase(active);
    }

    /** Queues the fields of one page of the tail, which has one element for each partition index. */
    public void addTail(TailAccesses[] accesses, long estimatedWork) {
        workers.runTasks(COUNT, estimatedWork, index -> {
            Partition partition = partitionsByIndex[index];
            if (partition != null) {
                partition.addTail(accesses[index]);
            }
        });
    }

    /** Runs one phase of the sweep, and adds the members that it finds. Returns the work done. */
    public long sweep(int maxAcceptedCount) {
        long horizonOffset = context.job.frozen() || isBulk() ? context.endOffset : getFirstOffset() + window;
        List<Partition> active = new ArrayList<>();
        long estimatedWork = lastSweepWork;
        for (Partition partition : partitions) {
            if (partition.getFirstOffset() <= horizonOffset) {
                active.add(partition);
                estimatedWork += (long) WORK_PER_QUEUED_FIELD * partition.getQueuedCount();
            }
        }
        active.sort(Comparator.comparingLong((Partition partition) -> partition.fold.getWork())
                .reversed());
        int targetCount = isBulk()
                ? maxAcceptedCount
                : Math.clamp(context.members.getCount() / GROWTH_DIVISOR, 1, maxAcceptedCount);
        workers.runTasks(
                active.size(),
                isBulk() ? estimatedWork : lastSweepWork,
                task -> active.get(task).sweep(horizonOffset, targetCount, limits.getTaskFoldWork(active.size())));
        long previousCount = context.members.getCount();
        lastSweepWork = finishPhase(active);
        long acceptedCount = context.members.getCount() - previousCount;
        if (acceptedCount >= targetCount) {
            window /= 2;
        } else if (2 * acceptedCount < targetCount) {
            window = Math.min(2 * window + 1, MAX_WINDOW);
        }
        return lastSweepWork;
    }

    /** Returns the evaluations that have no result yet, and are not cancelled. */
    public List<PendingEvaluation> listEvaluations() {
        evaluations.removeIf(PendingEvaluation::isFinished);
        return List.copyOf(evaluations);
    }

    public boolean isBulk() {
        return context.members.getCount() >= limits.minBulkMembers();
    }

    public boolean hasOutdatedBases() {
        return !context.job.earlierClosures().isEmpty()
                && partitions.stream().anyMatch(partition -> partition.bases.hasWork());
    }

    /** Returns the work done. */
    public long updateBases() {
        workers.runTasks(
                partitions.size(),
                Long.MAX_VALUE,
                index -> partitions.get(index).bases.advance(limits.getTaskFoldWork(partitions.size())));
        return MAX_TASK_WORK;
    }

    /** Returns the bases for the closure, or null if it cannot have them. */
    public @Nullable List<FieldBase> listBases() {
        List<FieldBase> all = new ArrayList<>();
        for (Partition partition : partitions) {
            var bases = partition.bases.findAll();
            if (bases == null) {
                return null;
            }
            if (!bases.isEmpty()) {
                all.addAll(bases);
            }
        }
        return all;
    }

    /** Frees most events of the retained timelines. A block that changes later is read from the history again. */
    public void evictEvents() {
        lookups.cache.clear();
        workers.runTasks(
                partitions.size(),
                Long.MAX_VALUE,
                index -> partitions.get(index).evictEvents());
    }

    /** Frees all that is not in pages and can be computed again. */
    public void dropCaches() {
        workers.runTasks(
                partitions.size(),
                Long.MAX_VALUE,
                index -> partitions.get(index).dropCaches());
    }

    public long getAllocatedBytes() {
        long byteCount = lookups.cache.getAllocatedBytes();
        for (Partition partition : partitions) {
            byteCount += partition.getAllocatedBytes();
        }
        return byteCount;
    }

    private Partition getOrCreate(int index) {
        Partition partition = partitionsByIndex[index];
        if (partition == null) {
            partition = new Partition(context, lookups.cache);
            partitionsByIndex[index] = partition;
            partitions.add(partition);
            long cacheBytes =
                    Math.clamp(limits.budgetBytes() / CACHE_BUDGET_DIVISOR / partitions.size(), 1, MAX_CACHE_BYTES);
            partitions.forEach(sharer -> sharer.fold.loader.largeRecords.setCapacityBytes(cacheBytes));
        }
        return partition;
    }

    private long finishPhase(List<Partition> active) {
        workers.enterPhase(TracePhase.ADD_MEMBERS);
        long work = 1;
        int unloadedCount = 0;
        for (Partition partition : active) {
            work += partition.fold.getWork();
            unloadedCount += partition.unloadedTimelines.size() + partition.counters.unloaded.size();
            context.members.addFound(partition.fold.candidates);
            evaluations.addAll(partition.evaluations);
            partition.evaluations.clear();
        }
        workers.enterPhase(TracePhase.LOAD_HOT_FIELDS);
        for (Partition partition : active) {
            for (Timeline timeline : partition.unloadedTimelines) {
                work += loadInParallel(partition, timeline, MAX_TASK_WORK * workers.getParallelism() / unloadedCount);
            }
            for (Counters.Unloaded unloaded : partition.counters.unloaded) {
                work += summarizeInParallel(
                        unloaded.name(), unloaded.counter(), Math.ceilDiv(MAX_TASK_WORK, unloadedCount));
            }
            partition.unloadedTimelines.clear();
            partition.counters.unloaded.clear();
        }
        return work;
    }

    /** Each thread adds one page of its own range of offsets to a hot counter, which stays queued. */
    private long summarizeInParallel(FieldName name, Counter counter, int pageRecords) {
        if (!counter.hasGaps()) {
            return 0;
        }
        List<Counter.Gap> gaps = counter.takeGaps(workers.getParallelism());
        CounterSummary[] summaries = new CounterSummary[gaps.size()];
        Counter.Page[] pages = new Counter.Page[gaps.size()];
        createLoaders(gaps.size());
        workers.runTasks(gaps.size(), pageRecords, task -> {
            summaries[task] = new CounterSummary();
            pages[task] = loaders.get(task).summarizeRecords(name, gaps.get(task), pageRecords, summaries[task]);
            loaders.get(task).clearLargeRecords();
            loaders.get(task).reader.clearCache();
        });
        long work = 0;
        for (int task = gaps.size() - 1; task >= 0; task--) {
            counter.summary.addAll(summaries[task]);
            counter.returnGap(gaps.get(task), pages[task]);
            work += pages[task].recordCount();
        }
        return work;
    }

    private void createLoaders(int count) {
        while (loaders.size() < count) {
            loaders.add(new EventLoader(context));
        }
    }

    /** Loads the next records of one field on all threads, because a hot counter can have millions. */
    private int loadInParallel(Partition partition, Timeline timeline, int maxRecordCount) {
        LongArrayList offsets = new LongArrayList();
        long fromOffset = timeline.getResumeOffset();
        long toOffset = partition.fold.loader.findOffsets(
                timeline.name, fromOffset, timeline.getGapEndOffset(context.endOffset), maxRecordCount + 1, offsets);
        int blockSize = Timeline.MAX_BLOCK_EVENTS;
        EventBlock[] blocks = new EventBlock[Math.max(1, Math.ceilDiv(offsets.size(), blockSize))];
        int taskCount = Math.min(blocks.length, workers.getParallelism());
        createLoaders(taskCount);
        workers.runTasks(taskCount, offsets.size(), task -> {
            for (int blockIndex = task; blockIndex < blocks.length; blockIndex += taskCount) {
                int start = blockIndex * blockSize;
                int end = Math.min(start + blockSize, offsets.size());
                EventBlock block = new EventBlock(start == 0 ? fromOffset : offsets.getLong(start), end - start);
                block.toOffset = end == offsets.size() ? toOffset : offsets.getLong(end);
                for (int index = start; index < end; ) {
                    index = loaders.get(task).loadRecords(timeline.name, offsets, index, end, block);
                }
                blocks[blockIndex] = block;
            }
            loaders.get(task).clearLargeRecords();
            loaders.get(task).reader.clearCache();
        });
        partition.insertBlocks(timeline, Arrays.asList(blocks), offsets.size());
        return offsets.size();
    }
}
