package dev.untaint.analysis.report.scan;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.collection.RequestSet;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.List;

/**
 * What one log group's part of a report reads, and the threads and the memory that it may use.
 *
 * @param earlierClosures the committed repairs before {@code closure}, in epoch order
 */
public record ClosureScan(
        History history,
        Topology topology,
        Closure closure,
        List<Closure> earlierClosures,
        ScanTasks tasks,
        ReportMemory memory,
        boolean committed) {
    /** Creates the scan of a plan. */
    public ClosureScan(
            History history,
            Topology topology,
            Closure closure,
            List<Closure> earlierClosures,
            ScanTasks tasks,
            ReportMemory memory) {
        this(history, topology, closure, earlierClosures, tasks, memory, false);
    }

    public interface StepVisitor {
        void visit(long offset, ShardInfo shard, RecordView step);
    }

    /** Returns the context for folds without the members, or throws {@link MemoryBudgetException}. */
    public TraceContext createContext() {
        TraceJob job = new TraceJob(closure.selector(), closure.epoch(), earlierClosures, 0, Long.MAX_VALUE, true);
        TraceContext context = new TraceContext(job.withPins(closure.pins()), history, topology);
        context.endOffset = closure.endOffset();
        long memberCount =
                closure.batches().stream().mapToLong(MemberBatch::size).sum();
        memory.createAllocation().growTo(memberCount * RequestSet.BYTES_PER_ID);
        for (MemberBatch batch : closure.batches()) {
            context.members.addReceived(batch);
            context.members.takePending(batch.size());
        }
        return context;
    }

    /** Visits the steps in which {@code members} write, send or emit. Any thread may call. */
    public void visitWritingSteps(MemberBatch members, StepVisitor visitor) {
        long fromOffset = history.findFirstOffset(Ids.getTimeMillis(members.ids()[0]));
        WriteCursor steps = history.createReader().findWrites(members.ids(), fromOffset, closure.endOffset());
        for (RecordView step; (step = steps.readNext()) != null; ) {
            visitor.visit(steps.getOffset(), topology.getShard(steps.getShardId()), step);
        }
    }

    /** Returns whether the history still has all that the folds of the closure need. */
    public boolean isReplayable() {
        return Closure.findRequiredOffset(earlierClosures, closure.firstOffset()) >= history.getStartOffset();
    }
}
