package dev.untaint.analysis.report.scan;

import dev.untaint.analysis.trace.closure.Refusals;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.spill.SpillFile;
import org.jspecify.annotations.Nullable;

/** One report's part of a node's {@link MemoryBudget}. Closing it releases all its allocations. Thread-safe. */
public final class ReportMemory implements AutoCloseable {
    private static final long MEBIBYTE = 1 << 20;
    /** An allocation reserves this fraction more than it needs, so that it seldom takes the budget's lock. */
    private static final int HEADROOM_DIVISOR = 16;

    private final MemoryBudget.Reservation reservation;
    private long totalBytes;

    public ReportMemory(MemoryBudget budget) {
        reservation = budget.createReservation();
    }

    public Allocation createAllocation() {
        return new Allocation();
    }

    /** Returns null if the budget has no disk space. */
    public @Nullable SpillFile createSpillFile() {
        return reservation.getBudget().createSpillFile();
    }

    @Override
    public void close() {
        reservation.close();
    }

    /** Returns the part of the budget that no tracer and no report uses. */
    public synchronized long getFreeBytes() {
        return reservation.getMaxBytes() - reservation.getOtherBytes() - totalBytes;
    }

    private synchronized void addBytes(long deltaBytes) {
        if (deltaBytes > 0 && deltaBytes > getFreeBytes()) {
            long maxBytes = reservation.getMaxBytes();
            throw new MemoryBudgetException("the report exceeds the tracer's memory budget of " + maxBytes / MEBIBYTE
                    + " MiB" + Refusals.describeRemedy(totalBytes + deltaBytes, reservation.getOtherBytes(), maxBytes));
        }
        totalBytes += deltaBytes;
        reservation.resize(totalBytes);
    }

    /** The greatest size that one data structure has had. One thread uses it at a time. */
    public final class Allocation implements AutoCloseable {
        private long reservedBytes;

        private Allocation() {}

        /** Throws {@link MemoryBudgetException} unless the budget has room for a total of {@code byteCount}. */
        public void growTo(long byteCount) {
            if (byteCount > reservedBytes) {
                long newBytes = byteCount + byteCount / HEADROOM_DIVISOR;
                addBytes(newBytes - reservedBytes);
                reservedBytes = newBytes;
            }
        }

        public long getReservedBytes() {
            return reservedBytes;
        }

        @Override
        public void close() {
            if (reservedBytes > 0) {
                addBytes(-reservedBytes);
                reservedBytes = 0;
            }
        }
    }
}
