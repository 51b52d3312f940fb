package dev.untaint.core.report.exposed;

import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.scan.ReportMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the exposed queries of some partitions, each once, without their rows. One thread uses it at a time. */
public final class ExposedCount {
    /** Measuring the sets visits all their containers, so it happens once they may have grown by this fraction. */
    private static final int GROWTH_DIVISOR = 32;

    private final Map<Integer, QueryIdSet> exposedByEpoch = new HashMap<>();
    private final Map<Integer, QueryIdSet> discardedByEpoch = new HashMap<>();
    private final ReportMemory.Allocation allocation;
    private long unmeasuredBytes;

    public ExposedCount(ReportMemory.Allocation allocation) {
        this.allocation = allocation;
    }

    /** Counts all partitions. */
    public static long countQueries(ReportBlock.Source blocks, ReportMemory memory) throws Exception {
        try (ReportMemory.Allocation allocation = memory.createAllocation()) {
            ExposedCount count = new ExposedCount(allocation);
            blocks.forEachBlock(count::addBlock);
            return count.finish();
        }
    }

    /** Returns the count. No block may follow. */
    public long finish() {
        discardedByEpoch.forEach((epoch, ids) -> getSet(exposedByEpoch, epoch).removeAll(ids));
        return exposedByEpoch.values().stream()
                .reduce((union, ids) -> {
                    union.addAll(ids);
                    return union;
                })
                .map(QueryIdSet::getCount)
                .orElse(0L);
    }

    /** A repeated block changes nothing. */
    public void addBlock(ReportBlock block) {
        if (block instanceof ReportBlock.ExposedIds(int _, int epoch, boolean discarded, byte[] ids)) {
            try {
                getSet(discarded ? discardedByEpoch : exposedByEpoch, epoch).addAll(QueryIdSet.decode(ids));
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            unmeasuredBytes += ids.length;
        }
        if (unmeasuredBytes > allocation.getReservedBytes() / GROWTH_DIVISOR) {
            unmeasuredBytes = 0;
            allocation.growTo(Stream.concat(exposedByEpoch.values().stream(), discardedByEpoch.values().stream())
                    .mapToLong(QueryIdSet::getAllocatedBytes)
                    .sum());
        }
    }

    private static QueryIdSet getSet(Map<Integer, QueryIdSet> setsByEpoch, int epoch) {
        return setsByEpoch.computeIfAbsent(epoch, _ -> new QueryIdSet());
    }
}
