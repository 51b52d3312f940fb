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
import dev.untaint.analysis.selection.RequestSource;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Selector;
import java.util.Arrays;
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
        Consumer<FoundRequest> addIfSenderIsKept = found -> {
            if (source.isRemoved(found.request().parentId())) {
                return;
            }
            if (found.ancestry().findRootId() == Ids.NONE) {
                output.addBlock(new ReportBlock.ChildWithoutRoot(found));
            } else {
                writer.addRequest(
                        RowBlock.Category.of(RowBlock.Kind.PLAIN), found.getId(), new ReportRow.MarkedChild(found));
            }
        };
        forEachSelectedChild(history, source.closure(), addIfSenderIsKept);
        // A child that stays removed is no member of the repair that restores its sender.
        for (Closure earlier : hasKeptMember(source.closure()) ? source.earlierClosures() : List.<Closure>of()) {
            forEachSelectedChild(history, earlier, found -> {
                Closure removal = Closure.findRemoval(closures, found.getId());
                if (removal != null
                        && removal.epoch() == earlier.epoch()
                        && Closure.findRemoval(
                                        source.earlierClosures(),
                                        found.request().parentId())
                                != null
                        && closures.stream()
                                .anyMatch(closure -> closure.selector().marksChildByRange(found.request()))) {
                    addIfSenderIsKept.accept(found);
                }
            });
        }
        writer.flush();
    }

    private static boolean hasKeptMember(Closure closure) {
        return closure.batches().stream()
                .anyMatch(batch -> batch.filter(index -> MemberBatch.isKept(batch.getCause(index)))
                                .ids()
                                .length
                        > 0);
    }

    private static void forEachSelectedChild(GroupHistory history, Closure closure, Consumer<FoundRequest> action) {
        for (MemberBatch batch : closure.batches()) {
            long[] ids = batch.filter(index -> MemberBatch.isSelected(batch.getCause(index)))
                    .ids();
            if (ids.length == 0) {
                continue;
            }
            history.forEachMatch(new Selector(null, 0, Long.MAX_VALUE, ids, null), (found, _) -> {
                if (found.rootCall() != null
                        && found.request().parentId() != Ids.NONE
                        && Arrays.binarySearch(ids, found.getId()) >= 0) {
                    action.accept(found);
                }
            });
        }
    }

    /**
     * Passes one line for each child in {@code blocks}, the parts of all groups, to {@code sink}. It reads them twice,
     * since only one of a child's rows may have its root.
     */
    public static void forEachLine(
            ReportBlock.Source blocks,
            RequestSource requests,
            ReportRow.Encoder encoder,
            ReportMemory memory,
            Consumer<byte[]> sink)
            throws Exception {
        try (BudgetedIdSet listedIds = new BudgetedIdSet(memory)) {
            blocks.forEachRowBlock(block -> block.forEachLine(index -> listedIds.add(block.requestIds()[index]), sink));
            var batch =
                    new RootSearch(requests, child -> sink.accept(encoder.encodeRow(new ReportRow.MarkedChild(child))));
            blocks.forEachBlock(block -> {
                if (block instanceof ReportBlock.ChildWithoutRoot(FoundRequest child) && listedIds.add(child.getId())) {
                    batch.addChild(child);
                }
            });
            batch.flush();
        }
    }
}
