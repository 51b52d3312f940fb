package dev.untaint.history;

import java.time.Duration;

/**
 * The sizes and times that tests reduce.
 *
 * @param maxMemTableBytes the frames of one memtable; its postings take a little more than as much again
 * @param foldPause how long a fetch of expired data keeps the base states unchanged
 */
record HistoryOptions(boolean indexesEnabled, int maxMemTableBytes, Duration foldPause) {
    static HistoryOptions createDefault(boolean indexesEnabled) {
        return new HistoryOptions(indexesEnabled, 8 << 20, Duration.ofSeconds(10));
    }
}
