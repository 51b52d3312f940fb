package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.call.RepeatedReruns;
import dev.untaint.analysis.replay.state.CallState;
import java.util.PriorityQueue;

/**
 * Bounds the rollbacks of one engine. No result depends on it. The engine's thread calls it, between rounds.
 *
 * <p>Each changed link of a chain invalidates all later ones in turn, so reruns on demand would take quadratic work.
 * Hence a rerun that {@link RepeatedReruns repeats} an earlier one is paid for by first reruns, or else waits here.
 * The oldest waiting calls are released once no older call is at an executor. Their number doubles while they stay
 * valid, and falls to one while they do not. First reruns never wait, so work beside a chain stays parallel.
 */
final class RerunBacklog {
    private static final int FIRST_RERUNS_PER_REPETITION = 4;

    /** Batches grow while less than one in this many of their reruns is wasted. */
    private static final int WASTE_PENALTY = 4;

    /** An estimate, with the queue's array. */
    private static final int ENTRY_BYTES = 40;

    private record Entry(long timestamp, Partition partition, CallState call) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return Long.compare(timestamp, other.timestamp);
        }
    }

    private final PriorityQueue<Entry> queue = new PriorityQueue<>();
    private final long maxBatchSize;

    /** In first reruns. It is negative if several partitions have spent it in one round. */
    private long credit;

    /** Below 1 it stands for 1, so that a serial chain seldom tries a larger batch. */
    private long batchSize = 1;

    /** It wraps around. */
    private short batchNumber;

    RerunBacklog(long maxBatchSize) {
        this.maxBatchSize = maxBatchSize;
    }

    /** Takes what the partitions have run and deferred since the last call, and renews their allowances. */
    void collectReruns(Partitions partitions) {
        for (Partition partition : partitions.all) {
            RepeatedReruns reruns = partition.scope.repeatedReruns;
            reruns.deferredCalls.forEach(call -> queue.add(new Entry(call.timestamp, partition, call)));
            credit += reruns.firstCount - FIRST_RERUNS_PER_REPETITION * reruns.allowedCount;
            batchSize += reruns.releasedCount - WASTE_PENALTY * reruns.wastedCount;
        }
        credit = Math.min(credit, FIRST_RERUNS_PER_REPETITION * maxBatchSize);
        batchSize = Math.clamp(batchSize, -WASTE_PENALTY, maxBatchSize);
        for (Partition partition : partitions.all) {
            partition.scope.repeatedReruns.reset(credit / FIRST_RERUNS_PER_REPETITION, batchNumber);
        }
    }

    /** Returns that of the oldest waiting call, or {@link Long#MAX_VALUE}. */
    long getOldestTimestamp() {
        return queue.isEmpty() ? Long.MAX_VALUE : queue.element().timestamp;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    /** Schedules the next batch of the calls before {@code endTimestamp}. */
    void releaseBatch(long endTimestamp) {
        batchNumber++;
        for (long count = 0; count < Math.max(1, batchSize) && getOldestTimestamp() < endTimestamp; count++) {
            Entry entry = queue.remove();
            RepeatedReruns.releaseCall(entry.call);
            entry.partition.scope.schedule(entry.call);
        }
    }

    long getAllocatedBytes() {
        return (long) ENTRY_BYTES * queue.size();
    }
}
