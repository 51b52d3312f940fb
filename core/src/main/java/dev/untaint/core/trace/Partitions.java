package dev.untaint.core.trace;

import dev.untaint.core.record.ByteSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * All tainted fields of a tracer, and the phases that fold them. A sweep moves a window through the offsets, and adapts
 * its width so that each phase accepts a small fraction of the closure. That approximates time order, under which
 * tainted writes cancel out most often, and still gives all threads work. Only the tracer's thread calls it.
 */
final class Partitions {
    private static final int COUNT_BITS = 5;
    static final int COUNT = 1 << COUNT_BITS;

    private static final int MAX_TASK_WORK = 16_384;
    /** A phase accepts about this fraction of the members so far. */
    private static final int GROWTH_DIVISOR = 8;

    private static final long MAX_WINDOW = 1L << 48;

    private final TraceContext context;
    private final Workers workers;
    private final @Nullable Partition[] partitionsByIndex = new Partition[COUNT];
    private final List<Partition> partitions = new ArrayList<>();
    private final List<EventLoader> loaders = new ArrayList<>();
    private long window;
    private long lastSweepWork;

    Partitions(TraceContext context, Workers workers) {
        this.context = context;
        this.workers = workers;
    }

    static int getIndex(long keyTerm) {
        return (int) (keyTerm >>> (Long.SIZE - COUNT_BITS));
    }

    /** Returns the partitions that exist. */
    List<Partition> getAll() {
        return partitions;
    }

    /** Returns null if no member wrote a key of the partition. */
    @Nullable Partition find(long keyTerm) {
        return partitionsByIndex[getIndex(keyTerm)];
    }

    /** Calls {@code visitor} with the partition and the row of a key, if a member wrote the key. */
    void visitKey(int shardId, String key, ObjIntConsumer<Partition> visitor) {
        long serviceHash = context.getServiceHash(shardId);
        long keyTerm = ByteSlice.computeHash(serviceHash, key);
        Partition partition = find(keyTerm);
        if (partition != null) {
            int keyRow = partition.table.findKey(keyTerm, serviceHash, key.getBytes(StandardCharsets.UTF_8));
            if (keyRow != NameTable.NOT_FOUND) {
                visitor.accept(partition, keyRow);
            }
        }
    }

    long getFirstOffset() {
        long firstOffset = FieldQueue.EMPTY;
        for (Partition partition : partitions) {
            firstOffset = Math.min(firstOffset, partition.getFirstOffset());
        }
        return firstOffset;
    }

    /** Registers members' steps, which are given for each partition index. Returns the work done. */
    long addWrites(LongArrayList[] stepOffsets) {
        IntArrayList indexes = new IntArrayList();
        long stepCount = 0;
        for (int index = 0; index < COUNT; index++) {
            if (!stepOffsets[index].isEmpty()) {
                indexes.add(index);
                stepCount += stepOffsets[index].size();
            }
        }
        // The partition of a hot key starts first, or the other threads would wait for it.
        indexes.sort((int left, int right) -> Integer.compare(stepOffsets[right].size(), stepOffsets[left].size()));
        List<Partition> active = indexes.intStream().mapToObj(this::getOrCreate).toList();
        workers.runTasks(active.size(), 4 * stepCount, task -> {
            LongArrayList offsets = stepOffsets[indexes.getInt(task)];
            active.get(task).addWrites(offsets, getTaskWork(active.size()));
            offsets.clear();
        });
        return finishPhase(active);
    }

    /** Runs one phase of the sweep, and adds the members that it finds. Returns the work done. */
    long sweep(int maxAcceptedCount) {
        long horizonOffset = context.job.frozen() ? context.endOffset : getFirstOffset() + window;
        List<Partition> active = new ArrayList<>();
        for (Partition partition : partitions) {
            if (partition.getFirstOffset() <= horizonOffset) {
                active.add(partition);
            }
        }
        active.sort(Comparator.comparingLong((Partition partition) -> partition.fold.getWork())
                .reversed());
        int targetCount = Math.clamp(context.members.getCount() / GROWTH_DIVISOR, 1, maxAcceptedCount);
        workers.runTasks(
                active.size(),
                lastSweepWork,
                task -> active.get(task).sweep(horizonOffset, targetCount, getTaskWork(active.size())));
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

    long getAllocatedBytes() {
        long byteCount = 0;
        for (Partition partition : partitions) {
            byteCount += partition.getAllocatedBytes();
        }
        return byteCount;
    }

    private Partition getOrCreate(int index) {
        Partition partition = partitionsByIndex[index];
        if (partition == null) {
            partition = new Partition(context);
            partitionsByIndex[index] = partition;
            partitions.add(partition);
        }
        return partition;
    }

    private long getTaskWork(int taskCount) {
        return Math.min(MAX_TASK_WORK, 2L * MAX_TASK_WORK * workers.getParallelism() / taskCount);
    }

    private long finishPhase(List<Partition> active) {
        long work = 1;
        int unloadedCount = 0;
        for (Partition partition : active) {
            work += partition.fold.getWork();
            unloadedCount += partition.unloadedTimelines.size();
            context.members.addFound(partition.fold.candidates);
        }
        for (Partition partition : active) {
            for (Timeline timeline : partition.unloadedTimelines) {
                work += loadInParallel(partition, timeline, MAX_TASK_WORK * workers.getParallelism() / unloadedCount);
            }
            partition.unloadedTimelines.clear();
        }
        return work;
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
        while (loaders.size() < taskCount) {
            loaders.add(new EventLoader(context));
        }
        workers.runTasks(taskCount, offsets.size(), task -> {
            for (int blockIndex = task; blockIndex < blocks.length; blockIndex += taskCount) {
                int start = blockIndex * blockSize;
                int end = Math.min(start + blockSize, offsets.size());
                EventBlock block = new EventBlock(start == 0 ? fromOffset : offsets.getLong(start), end - start);
                block.toOffset = end == offsets.size() ? toOffset : offsets.getLong(end);
                for (int index = start; index < end; index++) {
                    loaders.get(task).loadRecord(timeline.name, offsets.getLong(index), false, block);
                }
                blocks[blockIndex] = block;
            }
            loaders.get(task).clearCache();
        });
        partition.insertBlocks(timeline, Arrays.asList(blocks), offsets.size());
        return offsets.size();
    }
}
