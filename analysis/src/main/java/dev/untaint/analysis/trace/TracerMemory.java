package dev.untaint.analysis.trace;

import dev.untaint.analysis.trace.chain.Chains;
import dev.untaint.analysis.trace.closure.Refusals;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.field.Partitions;
import dev.untaint.model.spill.MemoryBudget;
import java.util.function.LongSupplier;

/**
 * Keeps one tracer within the node's {@link MemoryBudget}. As that fills, new pages go to a spill file, then events are
 * evicted, and then all that can be computed again is dropped. Only the tracer's thread calls it.
 */
final class TracerMemory {
    /** The rest of the budget is for what cannot spill: timelines, caches and reports. */
    private static final double MAX_SHARE_FOR_PAGES = 0.625;

    /** Eviction costs reads, so it starts only when less than this fraction of the budget is left. */
    private static final int EVICTION_MARGIN_DIVISOR = 8;

    /** It is repeated after each growth by this fraction of the budget. */
    private static final int EVICTIONS_PER_BUDGET = 32;

    /** A check visits all partitions, which costs more than a link of a chain. */
    private static final int MAX_UNCHECKED_WORK = 64;

    private final MemoryBudget.Reservation reservation;
    private final TraceContext context;
    private final Partitions partitions;
    private final Chains chains;
    private final LongSupplier heapBytes;

    /** The memory that was left after the last eviction. */
    private long evictionBytes;

    private long totalWork;
    private long checkedWork;

    TracerMemory(
            MemoryBudget.Reservation reservation, TraceContext context, Partitions partitions, Chains chains, LongSupplier heapBytes) {
        this.chains = chains;
        this.reservation = reservation;
        this.context = context;
        this.partitions = partitions;
        this.heapBytes = heapBytes;
        updateAllowance(0);
    }

    /** Returns the refusal for a lack of memory, or an empty string. */
    String reserveAfter(long phaseWork) {
        totalWork += phaseWork;
        if (totalWork - checkedWork < Math.min(MAX_UNCHECKED_WORK, totalWork / MAX_UNCHECKED_WORK)) {
            return "";
        }
        checkedWork = totalWork;
        long byteCount = heapBytes.getAsLong();
        long maxBytes = reservation.getMaxBytes();
        long freeBytes = maxBytes - reservation.getOtherBytes();
        long evictionThreshold = freeBytes - maxBytes / EVICTION_MARGIN_DIVISOR;
        boolean wouldBeRefused = byteCount > freeBytes && !context.job.frozen();
        if (wouldBeRefused
                || (byteCount > evictionThreshold && byteCount - evictionBytes > maxBytes / EVICTIONS_PER_BUDGET)) {
            partitions.evictEvents();
            if (heapBytes.getAsLong() > evictionThreshold) {
                partitions.dropCaches();
                chains.dropCaches();
            }
            byteCount = heapBytes.getAsLong();
            evictionBytes = byteCount;
        }
        long otherBytes = reservation.getOtherBytes();
        if (byteCount + otherBytes <= maxBytes || context.job.frozen()) {
            reservation.resize(byteCount);
        } else {
            // The caller drops this tracer, so others that grow at the same time need not be refused too.
            reservation.close();
        }
        updateAllowance(byteCount);
        return Refusals.checkMemory(context.members, byteCount, otherBytes, maxBytes);
    }

    void release() {
        reservation.close();
    }

    private void updateAllowance(long byteCount) {
        context.allocator.setHeapAllowance(
                (long) (reservation.getMaxBytes() * MAX_SHARE_FOR_PAGES) - reservation.getOtherBytes() - byteCount);
    }
}
