package dev.untaint.analysis.report.exposed;

import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.scan.ReportMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the exposed queries of all groups, each once, without their rows. One thread uses it at a time. */
public final class ExposedCount {
    /** Measuring the sets visits all their containers, so it happens once they may have grown by this fraction. */
    private static final int GROWTH_DIVISOR = 32;

    private final Map<Integer, QueryIdSet> exposedByEpoch = new HashMap<>();
    private final Map<Integer, QueryIdSet> discardedByEpoch = new HashMap<>();
    private final ReportMemory.Allocation allocation;
    private long unmeasuredBytes;

    private ExposedCount(ReportMemory.Allocation allocation) {
        this.allocation = allocation;
    }

    public static long countQueries(ReportBlock.Source blocks, ReportMemory memory) throws Exception {
        try (ReportMemory.Allocation allocation = memory.createAllocation()) {
            ExposedCount count = new ExposedCount(allocation);
            blocks.forEachBlock(count::addBlock);
            count.discardedByEpoch.forEach(
                    (epoch, ids) -> getSet(count.exposedByEpoch, epoch).removeAll(ids));
            return count.exposedByEpoch.values().stream()
                    .reduce((union, ids) -> {
                        union.addAll(ids);
                        return union;
                    })
                    .map(QueryIdSet::getCount)
                    .orElse(0L);
        }
    }

    private void addBlock(ReportBlock block) {
        if (block instanceof ReportBlock.ExposedIds(int epoch, byte[] ids)) {
            try {
                getSet(exposedByEpoch, epoch).addAll(QueryIdSet.decode(ids));
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            unmeasuredBytes += ids.length;
        } else if (block instanceof RowBlock rows && rows.getKind() == RowBlock.Kind.DISCARDED) {
            Arrays.stream(rows.requestIds()).forEach(getSet(discardedByEpoch, Integer.parseInt(rows.getLabel(0)))::add);
            unmeasuredBytes += (long) rows.requestIds().length * Long.BYTES;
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
