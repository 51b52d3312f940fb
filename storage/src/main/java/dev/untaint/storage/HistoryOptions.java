package dev.untaint.storage;

import java.time.Duration;

/**
 * The sizes and times that tests reduce.
 *
 * @param maxMemTableBytes the frames of one memtable; its postings take a little more than as much again
 * @param foldPause how long a fetch of expired data keeps the base states unchanged
 */
record HistoryOptions(boolean indexesEnabled, int maxMemTableBytes, Duration foldPause) {
    /** The heap must also hold the sealer's backlog of memtables, their postings, and the columns of one. */
    private static final int HEAP_BYTES_PER_MEM_TABLE_BYTE = 128;

    /** Returns {@code maxMemTableBytes}, or less if the heap is too small for that. */
    static int limitToHeap(int maxMemTableBytes) {
        return (int) Math.min(maxMemTableBytes, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_MEM_TABLE_BYTE);
    }

    static HistoryOptions createDefault(boolean indexesEnabled) {
        return new HistoryOptions(indexesEnabled, 8 << 20, Duration.ofSeconds(10));
    }
}
