package dev.untaint.server.admin;

import dev.untaint.core.trace.BudgetedIdSet;
import dev.untaint.core.trace.ReportMemory;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The exposed queries from the {@link ExposedScan} of every group, each once. */
final class ExposedList {
    private ExposedList() {}

    /**
     * Passes the JSON of each row to {@code sink}. It reads {@code blocks} twice, since the group that knows that an
     * attempt was discarded need not be the one that has its reads.
     */
    static void forEachLine(SpooledBlocks blocks, ReportMemory memory, Consumer<byte[]> sink) throws IOException {
        Map<String, BudgetedIdSet> discardedIdsByEpoch = new HashMap<>();
        try (BudgetedIdSet listedIds = new BudgetedIdSet(memory)) {
            blocks.forEachBlock(block -> {
                if (block.getKind() == RowBlock.Kind.DISCARDED) {
                    BudgetedIdSet ids =
                            discardedIdsByEpoch.computeIfAbsent(block.getLabel(0), _ -> new BudgetedIdSet(memory));
                    Arrays.stream(block.requestIds()).forEach(ids::add);
                }
            });
            blocks.forEachBlock(block -> {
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
