package dev.untaint.analysis.report.lost;

import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.ReportMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The surviving requests that got no reply from a call on a service with a key that the repair corrects. A step that
 * ends or blocks its process leaves no record, so no trace can tell whether a corrupted value has caused that outage.
 * Nor does a record show the calls that the callee has made within its process, which hosts only its service.
 */
public final class LostReplyList {
    /** Takes the rows. */
    @FunctionalInterface
    public interface Sink {
        /** {@code isKeyCorrected} refers to the key of the call itself. */
        void accept(byte[] line, boolean isKeyCorrected);
    }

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

    /** Passes the line of each row to {@code sink}, first those of corrected keys. */
    public static void forEachLine(ReportBlock.Source blocks, ReportMemory memory, Sink sink) throws Exception {
        List<RowBlock> replyBlocks = new ArrayList<>();
        Set<String> corruptedServices = new HashSet<>();
        // Also those with a key that an earlier repair has corrected.
        Set<String> servicesOfRestored = new HashSet<>();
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
                    servicesOfRestored.add(block.getLabel(0));
                    if (!Boolean.parseBoolean(block.getLabel(1))) {
                        corruptedServices.add(block.getLabel(0));
                    }
                    Arrays.stream(block.requestIds())
                            .filter(targetKeys::contains)
                            .forEach(corruptedTargetKeys::add);
                }
            });
            replyBlocks.removeIf(
                    block -> !(Boolean.parseBoolean(block.getLabel(1)) ? servicesOfRestored : corruptedServices)
                            .contains(block.getLabel(0)));
            for (boolean isKeyCorrected : List.of(true, false)) {
                for (RowBlock block : replyBlocks) {
                    block.forEachLine(
                            index -> corruptedTargetKeys.contains(block.requestIds()[index]) == isKeyCorrected,
                            line -> sink.accept(line, isKeyCorrected));
                }
            }
        }
    }
}
