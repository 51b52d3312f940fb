package dev.untaint.analysis.replay.read;

import dev.untaint.analysis.trace.closure.Refusals;
import dev.untaint.model.spill.MemoryBudget;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Keeps one engine within the node's {@link MemoryBudget} while its partitions run in parallel. Each partition reserves
 * what it retains through its {@link Account}, and all together produce a bounded output in one call of the engine.
 * Thread-safe.
 */
public final class EngineMemory {
    /** An account takes the budget's lock once for each change by this fraction of the budget. */
    private static final int CHUNKS_PER_BUDGET = 4_096;

    /** The items that may be at the executors before the size of any result is known. */
    private static final int INITIAL_ITEM_COUNT = 16;

    private static final int RESULT_DECAY_DIVISOR = 4;

    /** See {@code EngineLimits}. */
    public final long cacheBytes;

    public final MemoryBudget budget;

    private final MemoryBudget.Reservation reservation;
    private final long chunkBytes;
    private final AtomicLong outputBytes = new AtomicLong();
    private volatile long expectedResultBytes;

    public EngineMemory(MemoryBudget.Reservation reservation, long cacheBytes) {
        this.reservation = reservation;
        this.cacheBytes = cacheBytes;
        budget = reservation.getBudget();
        chunkBytes = budget.getMaxBytes() / CHUNKS_PER_BUDGET;
        expectedResultBytes = getMaxOutputBytes() / INITIAL_ITEM_COUNT;
    }

    /** Returns whether the node uses so much of its budget that no cache may exceed its share. */
    public boolean isScarce() {
        return budget.getReservedBytes() > budget.getMaxBytes() / 2;
    }

    /** Returns the limit on the messages, items and revisions of one call, and on the items at the executors. */
    public long getMaxOutputBytes() {
        return Math.max(1, cacheBytes / 2);
    }

    /** A small item can have a large result, so each item counts with the size of recent results. */
    public long getExpectedResultBytes() {
        return expectedResultBytes;
    }

    /** Takes the mean size of a task's results. The engine's thread calls it. */
    public void recordResultBytes(long meanBytes) {
        expectedResultBytes = Math.max(meanBytes, expectedResultBytes / RESULT_DECAY_DIVISOR);
    }

    public boolean isOutputFull() {
        return outputBytes.get() >= getMaxOutputBytes();
    }

    public void resetOutput() {
        outputBytes.set(0);
    }

    /** The part of the engine's reservation that belongs to one partition. One thread uses it at a time. */
    public final class Account {
        private LongSupplier allocatedBytes = () -> 0;
        private long reservedBytes;
        private long unreportedOutputBytes;

        /** {@code supplier} returns the heap that the partition retains. */
        public void setAllocatedBytes(LongSupplier supplier) {
            allocatedBytes = supplier;
        }

        /** Returns what the partition retains, to which the caller must set its part of the engine's reservation. */
        public long reset() {
            reservedBytes = allocatedBytes.getAsLong();
            return reservedBytes;
        }

        /**
         * Reserves what the partition retains, and until the next call {@code extraBytes}. Throws {@link
         * ReplayRefusedException} if the budget lacks that.
         */
        public void reserve(long extraBytes) {
            long deltaBytes = allocatedBytes.getAsLong() + extraBytes - reservedBytes;
            if (Math.abs(deltaBytes) <= chunkBytes) {
                return;
            } else if (!reservation.tryAdd(deltaBytes)) {
                throw new ReplayRefusedException("the corrected history exceeds the tracer's memory budget of "
                        + (budget.getMaxBytes() >> 20) + " MiB"
                        + Refusals.describeRemedy(
                                reservation.getByteCount() + deltaBytes,
                                reservation.getOtherBytes(),
                                budget.getMaxBytes()));
            }
            reservedBytes += deltaBytes;
        }

        public void addOutput(long byteCount) {
            unreportedOutputBytes += byteCount;
            if (unreportedOutputBytes >= Math.min(chunkBytes, getMaxOutputBytes())) {
                outputBytes.addAndGet(unreportedOutputBytes);
                unreportedOutputBytes = 0;
            }
        }
    }
}
