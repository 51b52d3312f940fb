package dev.untaint.analysis.report.lost;

import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.ReportMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The surviving requests that got no reply from a call on a key that the repair corrects. A step that ends or blocks
 * its process leaves no record, so no trace can tell whether a corrupted value has caused that outage.
 */
public final class LostReplyList {
    private LostReplyList() {}

    /** Returns the blocks for {@link #forEachLine}. It reads {@code corruptedKeys} only if a reply was lost. */
    public static ReportBlock.Source combineParts(ReportBlock.Source lostReplies, ReportBlock.Source corruptedKeys) {
        return sink -> {
            boolean[] hasRows = {false};
            lostReplies.forEachBlock(block -> {
                hasRows[0] |= block instanceof RowBlock;
                sink.accept(block);
            });
            if (hasRows[0]) {
                corruptedKeys.forEachBlock(sink);
            }
        };
    }

    /** Passes the line of each row to {@code sink}. */
    public static void forEachLine(ReportBlock.Source blocks, ReportMemory memory, Consumer<byte[]> sink)
            throws Exception {
        List<RowBlock> replyBlocks = new ArrayList<>();
        long[] byteCount = {0};
        try (BudgetedIdSet targetKeys = new BudgetedIdSet(memory);
                BudgetedIdSet corruptedTargetKeys = new BudgetedIdSet(memory);
                ReportMemory.Allocation allocation = memory.createAllocation()) {
            blocks.forEachRowBlock(block -> {
                if (block.getKind() == RowBlock.Kind.LOST_REPLY) {
                    byteCount[0] += block.compressedLines().length + (long) Long.BYTES * block.rowCount();
                    allocation.growTo(byteCount[0]);
                    replyBlocks.add(block);
                    Arrays.stream(block.requestIds()).forEach(targetKeys::add);
                } else {
                    Arrays.stream(block.requestIds())
                            .filter(targetKeys::contains)
                            .forEach(corruptedTargetKeys::add);
                }
            });
            for (RowBlock block : replyBlocks) {
                block.forEachLine(index -> corruptedTargetKeys.contains(block.requestIds()[index]), sink);
            }
        }
    }
}
