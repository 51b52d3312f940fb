package dev.untaint.analysis.report.lost;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock.Category;
import dev.untaint.analysis.report.block.RowBlock.Kind;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.exposed.ExposedQueries;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.selector.FoundRequest;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The surviving child requests since a repair's first request whose send is in no group's history. An accepted loss has
 * removed the sender's step, so no trace reaches them, and nothing says whether that step was tainted.
 */
public final class OrphanList {
    private OrphanList() {}

    /** Writes one group's part: the surviving children that have started there, and the ids that its records send. */
    public static void writePart(GroupClosure source, PartOutput output) {
        History history = source.history();
        long fromMillis = findStartMillis(source);
        RowBlockWriter writer = output.createWriter();
        Category sent = Category.of(Kind.SENT_CHILD);
        history.scan(history.findFirstOffset(fromMillis), history.getEndOffset(), stored -> {
            if (stored.record() instanceof StreamRecord.SendAdded added) {
                writer.addRequestId(sent, added.send().childId());
            } else if (stored.record() instanceof StreamRecord.Step step) {
                for (Op op : step.ops()) {
                    if (op instanceof Op.Send send) {
                        writer.addRequestId(sent, send.childId());
                    }
                }
                RequestInfo request = step.request();
                if (step.childDueMillis() != 0
                        && Ids.getTimeMillis(request.id()) >= fromMillis
                        && !source.isRemoved(request.id())) {
                    writer.addRequest(
                            Category.of(Kind.STARTED_CHILD),
                            request.id(),
                            new ReportRow.Orphan(
                                    FoundRequest.ofStep(source.topology().getShard(stored.shardId()), step),
                                    source.isRemoved(request.parentId())));
                }
            }
            return true;
        });
        writer.flush();
    }

    /** A repair also covers the lost repairs that it computes again. */
    public static long findStartMillis(GroupClosure source) {
        EngineRun run = source.closure().engineRun();
        return source.earlierClosures().stream()
                .filter(closure -> run != null && run.recomputedEpochs().contains(closure.epoch()))
                .mapToLong(closure -> ExposedQueries.getFirstCorruptionMillis(closure, source.earlierClosures()))
                .reduce(ExposedQueries.getFirstCorruptionMillis(source.closure(), source.earlierClosures()), Math::min);
    }

    /** Passes the line of each row to {@code sink}. It reads {@code blocks}, the parts of all groups, twice. */
    public static void forEachLine(ReportBlock.Source blocks, ReportMemory memory, Consumer<byte[]> sink)
            throws Exception {
        try (BudgetedIdSet omittedIds = new BudgetedIdSet(memory)) {
            blocks.forEachRowBlock(block -> {
                if (block.getKind() == Kind.SENT_CHILD) {
                    Arrays.stream(block.requestIds()).forEach(omittedIds::add);
                }
            });
            blocks.forEachRowBlock(block -> {
                if (block.getKind() == Kind.STARTED_CHILD) {
                    block.forEachLine(index -> omittedIds.add(block.requestIds()[index]), sink);
                }
            });
        }
    }
}
