package dev.untaint.analysis.report.change;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ShardAccess;
import dev.untaint.model.record.ChildSummary;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.InterruptedRequest;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.topology.ShardInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lists the pending work of expired requests that a committed repair has stopped in one log group. */
public final class ExpiredWorkScan {
    private ExpiredWorkScan() {}

    /** A row can repeat after a shard's crash. Its id is that of the effect, or else of the child request. */
    public static void listStoppedWork(GroupClosure source, ShardAccess shards, PartOutput output) {
        if (!source.committed() || !source.closure().selector().hasDefaultStart()) {
            return;
        }
        Set<Integer> finishedShardIds = new HashSet<>();
        for (StreamState stream : shards.listStreams()) {
            ShardInfo shard = source.topology().getShard(stream.shardId());
            if (stream.summary().finishedEpoch() >= source.closure().epoch()) {
                finishedShardIds.add(shard.id());
            } else if (!stream.released() || !source.topology().isRetired(shard.service())) {
                output.addBlock(new ReportBlock.Gap(shard));
            }
        }
        RowBlockWriter writer = output.createWriter();
        Set<Integer> recordedShardIds = new HashSet<>();
        source.forEachRecord(StreamRecord.RepairRecord.class, (shard, record) -> {
            if (record instanceof StreamRecord.RepairFinished) {
                recordedShardIds.add(shard.id());
            }
            addEffect(source, shard, record, writer);
        });
        finishedShardIds.retainAll(recordedShardIds);
        listChildren(source, finishedShardIds, writer);
        writer.flush();
    }

    /** An effect that was attempted has only its status. */
    private static void addEffect(GroupClosure source, ShardInfo shard, StreamRecord record, RowBlockWriter writer) {
        if (record instanceof StreamRecord.Withheld withheld
                && withheld.kind() == WithheldKind.EXPIRED_REQUEST_EFFECT) {
            writer.addRequest(
                    RowBlock.Category.of(RowBlock.Kind.PLAIN),
                    withheld.effectId(),
                    new ReportRow.StoppedEffect(
                            shard, withheld.requestId(), withheld.effectId(), withheld.key(), withheld.name()));
        } else if (record instanceof StreamRecord.EffectResolved resolved
                && resolved.status() == EffectStatus.UNKNOWN
                && source.findCause(resolved.requestId()) == Closure.NO_CAUSE) {
            writer.addRequest(
                    RowBlock.Category.of(RowBlock.Kind.PLAIN),
                    resolved.effectId(),
                    new ReportRow.StoppedEffect(
                            shard, resolved.requestId(), resolved.effectId(), null, resolved.type()));
        }
    }

    /**
     * No index has the dropped children, so this reads the log from the commit until each of {@code shardIds} has
     * finished the repair. That range can have those of earlier repairs, from a shard that was down or has moved.
     */
    private static void listChildren(GroupClosure source, Set<Integer> shardIds, RowBlockWriter writer) {
        History history = source.history();
        int previousEpoch = source.closure().epoch() - 1;
        Map<Integer, Long> startPositions = new HashMap<>();
        history.find(Index.REPAIR, Terms.ofRepair(previousEpoch), 0, history.getEndOffset(), stored -> {
            if (stored.record() instanceof StreamRecord.RepairFinished finished && finished.epoch() == previousEpoch) {
                startPositions.put(stored.shardId(), stored.position());
            }
            return true;
        });
        history.scan(source.repairOffset(), history.getEndOffset(), stored -> {
            ChildSummary child = shardIds.contains(stored.shardId()) ? findDroppedChild(stored.record()) : null;
            if (child != null && stored.position() > startPositions.getOrDefault(stored.shardId(), 0L)) {
                writer.addRequest(
                        RowBlock.Category.of(RowBlock.Kind.PLAIN),
                        child.id(),
                        new ReportRow.StoppedChild(source.topology().getShard(stored.shardId()), child));
            } else if (stored.record() instanceof StreamRecord.RepairFinished finished
                    && finished.epoch() >= source.closure().epoch()) {
                shardIds.remove(stored.shardId());
            }
            return !shardIds.isEmpty();
        });
    }

    private static @Nullable ChildSummary findDroppedChild(StreamRecord record) {
        return switch (record) {
            case StreamRecord.RequestInterrupted(ChildSummary child, String reason)
            when reason.equals(InterruptedRequest.DROP_REASON) -> child;
            case StreamRecord.RequestStopped(InterruptedRequest entry)
            when entry.reason().equals(InterruptedRequest.DROP_REASON) -> entry.request();
            default -> null;
        };
    }
}
