package dev.untaint.analysis.report.member;

import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Selector;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The child requests that a selector matches, although the repair keeps their senders. */
public final class MarkedChildList {
    private MarkedChildList() {}

    /** Writes one group's part. A child has a row in its sender's group, and another in its own. */
    public static void writePart(GroupClosure source, PartOutput output) {
        List<Closure> closures = Stream.concat(source.earlierClosures().stream(), Stream.of(source.closure()))
                .toList();
        var history = new GroupHistory(source.history(), source.topology(), closures, 0);
        RowBlockWriter writer = output.createWriter();
        for (MemberBatch batch : source.closure().batches()) {
            long[] ids = batch.filter(index -> MemberBatch.isSelected(batch.getCause(index)))
                    .ids();
            if (ids.length == 0) {
                continue;
            }
            history.forEachMatch(new Selector(null, 0, Long.MAX_VALUE, ids, null), (found, _) -> {
                long senderId = found.request().parentId();
                if (found.rootCall() != null && senderId != Ids.NONE && !source.isRemoved(senderId)) {
                    writer.addRequest(
                            RowBlock.Category.of(RowBlock.Kind.PLAIN), found.getId(), new ReportRow.MarkedChild(found));
                }
            });
        }
        writer.flush();
    }

    /** Passes one line for each child in {@code blocks}, the parts of all groups, to {@code sink}. */
    public static void forEachLine(ReportBlock.Source blocks, ReportMemory memory, Consumer<byte[]> sink)
            throws Exception {
        try (BudgetedIdSet listedIds = new BudgetedIdSet(memory)) {
            blocks.forEachRowBlock(block -> block.forEachLine(index -> listedIds.add(block.requestIds()[index]), sink));
        }
    }
}
