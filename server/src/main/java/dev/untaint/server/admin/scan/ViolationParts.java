package dev.untaint.server.admin.scan;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.change.ReconcilerChildren;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.routing.GroupCalls;
import java.time.Duration;
import java.util.Map;

/** Completes the violations of a repair with what no single log group knows. */
public final class ViolationParts {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration CHILDREN_TIMEOUT = Duration.ofSeconds(2);

    private ViolationParts() {}

    /** Reads {@code parts} once the child requests of reconcilers have ended, or with rows that count the others. */
    public static ReportBlock.Source awaitReconcilerChildren(
            ReportBlock.Source parts, GroupCalls groups, long repairId, MemoryBudget budget) {
        ReportBlock.Source children = GroupReportEndpoints.mergeParts(groups, repairId, ReportPart.RECONCILER_CHILDREN);
        return sink -> {
            long deadlineNanos = System.nanoTime() + CHILDREN_TIMEOUT.toNanos();
            try (var memory = new ReportMemory(budget)) {
                Map<String, Long> counts = ReconcilerChildren.countUnfinished(children, memory);
                while (!counts.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
                    Thread.sleep(POLL_INTERVAL);
                    counts = ReconcilerChildren.countUnfinished(children, memory);
                }
                ReconcilerChildren.writeUnevaluatedRows(counts, new PartOutput(RowJson::encodeRow, sink));
            }
            parts.forEachBlock(sink);
        };
    }
}
