package dev.untaint.analysis.report;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.scan.AbsentShards;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.Topology;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Runs the scans of a summary on arbitrary requests and discards the results, so that the JVM compiles them before a
 * responder waits for them: see journal/summary.md. It only reads, and runs on the calling thread. One thread at a time
 * calls it.
 */
public final class WarmUpSummary {
    private record Scan(ReportPart part, GroupClosure source) {}

    private final Queue<Scan> scans = new ArrayDeque<>();
    private final long maxBytes;

    /**
     * @param samples in the order of their offsets
     * @param closures the committed repairs
     * @param maxBytes a scan that needs more memory ends early
     */
    public WarmUpSummary(
            int group,
            History history,
            Topology topology,
            List<Closure> samples,
            List<Closure> closures,
            long maxBytes) {
        this.maxBytes = maxBytes;
        for (int index = 0; index < samples.size(); index++) {
            var source = new GroupClosure(group, topology, history, samples.get(index), closures, false, -1, 0);
            scans.add(new Scan(ReportPart.MEMBERS, source));
            scans.add(new Scan(ReportPart.PREVIEW, source));
            if (index == samples.size() - 1) {
                scans.add(new Scan(ReportPart.EXPOSED_COUNT, source)); // It reads all of the later history.
            }
        }
    }

    /** Runs one scan, and returns whether any is left. */
    public boolean advance() {
        Scan scan = scans.poll();
        if (scan != null) {
            try (var memory = new ReportMemory(new MemoryBudget(maxBytes))) {
                scan.part.produceBlocks(
                        scan.source,
                        scan.source.createScan(new ScanTasks(null), memory),
                        new AbsentShards(),
                        new PartOutput(_ -> new byte[0], ReportBlock::encode));
            }
        }
        return !scans.isEmpty();
    }
}
