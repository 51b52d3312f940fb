package dev.untaint.analysis.report.change;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.RowBlock.Category;
import dev.untaint.analysis.report.block.RowBlock.Kind;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.topology.ShardInfo;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The descendants of reconcilers since a repair's commit. They are live requests, which may run in any log group and
 * long after {@code done}. Not every step names its reconciler, so those of other repairs count too.
 */
public final class ReconcilerChildren {
    private ReconcilerChildren() {}

    /** Visits the steps of reconcilers and of their descendants in one group. A plan has none. */
    static void forEachStep(GroupClosure source, BiConsumer<ShardInfo, StreamRecord.Step> action) {
        if (!source.committed()) {
            return;
        }
        History history = source.history();
        long term = Terms.ofPrincipal(RequestInfo.RECONCILER_PRINCIPAL);
        history.find(Index.PRINCIPAL, term, source.repairOffset(), history.getEndOffset(), stored -> {
            if (stored.record() instanceof StreamRecord.Step step
                    && step.request().principal().equals(RequestInfo.RECONCILER_PRINCIPAL)) {
                action.accept(source.topology().getShard(stored.shardId()), step);
            }
            return true;
        });
    }

    /** Writes one group's part: the descendants that its steps send, and those that have ended there. */
    public static void writePart(GroupClosure source, PartOutput output) {
        RowBlockWriter writer = output.createWriter();
        forEachStep(source, (_, step) -> {
            for (Op op : step.ops()) {
                if (op instanceof Op.Send send) {
                    writer.addRequestId(Category.of(Kind.SENT_CHILD, send.service()), send.childId());
                }
            }
            if (step.outcome() != null && step.request().parentId() != Ids.NONE) {
                writer.addRequestId(
                        Category.of(Kind.ENDED_CHILD), step.request().id());
            }
        });
        writer.flush();
    }

    /**
     * Returns the number of unfinished descendants by their service. If there is none, a scan that starts afterwards
     * has the steps of all. The groups are read at different times, so it reads all ends before it reads the sends.
     */
    public static Map<String, Long> countUnfinished(ReportBlock.Source parts, ReportMemory memory) throws Exception {
        Map<String, Long> counts = new TreeMap<>();
        try (BudgetedIdSet endedIds = new BudgetedIdSet(memory)) {
            boolean[] hasChildren = {false};
            parts.forEachRowBlock(block -> {
                hasChildren[0] = true;
                if (block.getKind() == Kind.ENDED_CHILD) {
                    Arrays.stream(block.requestIds()).forEach(endedIds::add);
                }
            });
            if (hasChildren[0]) {
                parts.forEachRowBlock(block -> {
                    if (block.getKind() == Kind.SENT_CHILD) {
                        Arrays.stream(block.requestIds())
                                .filter(childId -> !endedIds.contains(childId))
                                .forEach(_ -> counts.merge(block.getLabel(0), 1L, Long::sum));
                    }
                });
            }
        }
        return counts;
    }

    /** Writes a row of the violations for each entry of a result of {@link #countUnfinished}. */
    public static void writeUnevaluatedRows(Map<String, Long> counts, PartOutput output) {
        ChangeRows.writeUnevaluatedRows(counts, "child requests of reconcilers that have not ended", output);
    }
}
