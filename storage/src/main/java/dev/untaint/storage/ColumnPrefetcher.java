package dev.untaint.storage;

import dev.untaint.model.record.StepColumn;
import dev.untaint.storage.DirectReads.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/**
 * Reads a part of the write column into the {@link RangeCache} on threads of its own, so that the disk works while a
 * tracer computes or waits for other groups. It starts with the last partition, and so meets a pass only once. It
 * changes no result. Thread-safe.
 */
final class ColumnPrefetcher {
    private record Partition(MappedFile file, long position, long limit) {}

    private static final int THREAD_COUNT = 4;

    /** A thread ends once its reads have taken longer than this, so that it leaves a slow disk to the Raft log. */
    private static final long MAX_NANOS_PER_BYTE = 20;

    private static final long TOLERATED_DELAY_NANOS = 100_000_000;

    /** One for each thread of the process. */
    private static final Semaphore PERMITS = new Semaphore(THREAD_COUNT);

    private ColumnPrefetcher() {}

    /**
     * Starts reading the partitions from {@code firstId} to {@code lastId}, unless they outnumber {@code requestCount}.
     * So a wrong guess costs each request as much as about a dozen page reads. Returns the threads.
     */
    static List<Thread> startReads(List<IndexRun> runs, long firstId, long lastId, long requestCount) {
        List<Partition> partitions = new ArrayList<>();
        for (IndexRun run : runs) {
            Columns columns = run.getColumns();
            if (columns != null) {
                addPartitions(columns.getSteps(StepColumn.WRITES), firstId, lastId, partitions);
            }
            if (partitions.size() > requestCount) {
                return List.of();
            }
        }
        var queue = new ConcurrentLinkedDeque<>(partitions);
        List<Thread> threads = new ArrayList<>();
        while (threads.size() < Math.min(partitions.size(), THREAD_COUNT) && PERMITS.tryAcquire()) {
            threads.add(Thread.ofPlatform().daemon().name("background-prefetch").start(() -> readPartitions(queue)));
        }
        return threads;
    }

    private static void addPartitions(Columns.Steps column, long firstId, long lastId, List<Partition> partitions) {
        WritePartition[] all = column.partitions();
        for (int index = Columns.findLowerBound(column.lastIds(), firstId);
                index < all.length && all[index].firstId() <= lastId;
                index++) {
            partitions.add(new Partition(column.file(), all[index].position(), all[index].getEndPosition()));
        }
    }

    private static void readPartitions(ConcurrentLinkedDeque<Partition> queue) {
        long delayNanos = 0;
        try {
            for (Partition partition;
                    delayNanos < TOLERATED_DELAY_NANOS
                            && RangeCache.hasRoomForPrefetch()
                            && (partition = queue.pollLast()) != null; ) {
                long dueNanos = System.nanoTime() + MAX_NANOS_PER_BYTE * (partition.limit - partition.position);
                if (partition.file.selectReadMode(partition.position, partition.limit, Integer.MAX_VALUE)
                        == Mode.DIRECT) {
                    partition.file.readDirect(partition.position, partition.limit);
                }
                delayNanos = Math.max(0, delayNanos + System.nanoTime() - dueNanos);
            }
        } catch (IllegalStateException _) {
            queue.clear(); // A merge has closed the run.
        } finally {
            PERMITS.release();
        }
    }
}
