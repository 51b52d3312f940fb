package dev.untaint.analysis.history;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the results of the replay engine from a history: each run's {@link StreamRecord.Revised} records, in the order
 * in which they apply. A visitor may use the reader.
 */
public final class RevisionLog {
    private RevisionLog() {}

    /**
     * Visits the revisions that {@code closures} have for a key, and its {@link StreamRecord.SendAdded} records, in
     * position order. A closure may be that of a plan.
     */
    public static void visitKey(
            HistoryReader reader,
            Topology topology,
            List<Closure> closures,
            String service,
            String key,
            long endOffset,
            Consumer<StreamRecord.ReplayRecord> visitor) {
        reader.visitOffsets(
                Index.REPAIR, Terms.ofKeyRevisions(Terms.ofKey(service, key)), false, 0, endOffset, offset -> {
                    RecordView view = reader.read(offset);
                    if (view != null
                            && view.decode() instanceof StreamRecord.ReplayRecord record
                            && record.key().equals(key)
                            && topology.getShard(reader.getShardId()).service().equals(service)
                            && belongsTo(closures, record)) {
                        visitor.accept(record);
                    }
                    return true;
                });
    }

    /** Like {@link #visitKey}, for the records of all keys that concern child requests without an original. */
    public static void visitNewChildren(
            HistoryReader reader, List<Closure> closures, long endOffset, Consumer<StreamRecord.ReplayRecord> visitor) {
        reader.visitOffsets(Index.REPAIR, Terms.ofNewChildren(), false, 0, endOffset, offset -> {
            RecordView view = reader.read(offset);
            if (view != null
                    && view.decode() instanceof StreamRecord.ReplayRecord record
                    && belongsTo(closures, record)) {
                visitor.accept(record);
            }
            return true;
        });
    }

    /** Visits all revisions of a run that the group holds. Those of one key are in order, but not adjacent. */
    public static void visitRun(
            HistoryReader reader, Topology topology, EngineRun run, long endOffset, Visitor visitor) {
        for (ShardInfo shard : topology.getShards()) {
            if (!visitShard(reader, topology, run.getRevisionRunId(shard.id()), shard.id(), 0, endOffset, visitor)) {
                return;
            }
        }
    }

    /** Visits the revisions of a run that a shard has appended. Returns false if {@code visitor} has. */
    public static boolean visitShard(
            HistoryReader reader,
            Topology topology,
            Stamp runId,
            int shardId,
            long fromOffset,
            long endOffset,
            Visitor visitor) {
        boolean[] continues = {true};
        String service = topology.getShard(shardId).service();
        reader.visitOffsets(
                Index.REPAIR, Terms.ofRunRevisions(runId, shardId), false, fromOffset, endOffset, offset -> {
                    RecordView view = reader.read(offset);
                    if (view != null
                            && view.decode() instanceof StreamRecord.Revised revised
                            && revised.runId().equals(runId)
                            && revised.shardId() == shardId
                            && topology.getShard(reader.getShardId()).service().equals(service)) {
                        continues[0] = visitor.visit(offset, revised);
                    }
                    return continues[0];
                });
        return continues[0];
    }

    /** Takes the revisions of a run. */
    @FunctionalInterface
    public interface Visitor {
        /** Returns whether to go on. */
        boolean visit(long offset, StreamRecord.Revised revised);
    }

    private static boolean belongsTo(List<Closure> closures, StreamRecord.ReplayRecord record) {
        for (Closure closure : closures) {
            EngineRun run = closure.engineRun();
            if (run != null
                    && closure.epoch() == record.epoch()
                    && (!(record instanceof StreamRecord.Revised revised)
                            || revised.runId().equals(run.getRevisionRunId(revised.shardId())))) {
                return true;
            }
        }
        return false;
    }
}
