package dev.untaint.analysis.report.exposed;

import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.ReportMemory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The exposed queries from the {@link ExposedScan} of every group, each once. */
public final class ExposedList {
    private ExposedList() {}

    /**
     * Passes the line of each row to {@code sink}. It reads {@code blocks} twice, since the group that knows that an
     * attempt was discarded need not be the one that has its reads.
     */
    public static void forEachLine(ReportBlock.Source blocks, ReportMemory memory, Consumer<byte[]> sink)
            throws Exception {
        Map<String, BudgetedIdSet> discardedIdsByEpoch = new HashMap<>();
        try (BudgetedIdSet listedIds = new BudgetedIdSet(memory)) {
            blocks.forEachRowBlock(block -> {
                if (block.getKind() == RowBlock.Kind.DISCARDED) {
                    BudgetedIdSet ids =
                            discardedIdsByEpoch.computeIfAbsent(block.getLabel(0), _ -> new BudgetedIdSet(memory));
                    Arrays.stream(block.requestIds()).forEach(ids::add);
                }
            });
            blocks.forEachRowBlock(block -> {
                BudgetedIdSet discardedIds = discardedIdsByEpoch.get(block.getLabel(0));
                long[] ids = block.requestIds();
                block.forEachLine(
                        index -> (discardedIds == null || !discardedIds.contains(ids[index]))
                                && listedIds.add(ids[index]),
                        sink);
            });
        } finally {
            discardedIdsByEpoch.values().forEach(BudgetedIdSet::close);
        }
    }
}
