package dev.untaint.analysis.replay;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.request.RequestTable;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a page of the history's tail in parallel, and finds the few records that the engine's thread must read itself.
 * Any other record concerns at most the partition of its key. The engine's thread calls it.
 */
final class TailFilter {
    private final ReplayContext context;
    private final RequestTable requests;
    private final Partitions partitions;
    private final Predicate<RecordView> mayBeMarked;

    /** By index in the page. */
    private boolean[] scanFlags = new boolean[0];

    private @Nullable Partition[] targets = new Partition[0];

    /** Any thread may call {@code mayBeMarked}. */
    TailFilter(ReplayContext context, RequestTable requests, Partitions partitions, Predicate<RecordView> mayBeMarked) {
        this.context = context;
        this.requests = requests;
        this.partitions = partitions;
        this.mayBeMarked = mayBeMarked;
    }

    /** The results are valid until a further request becomes known. */
    void readPage(LongArrayList offsets) {
        scanFlags = new boolean[offsets.size()];
        targets = new Partition[offsets.size()];
        int taskCount = partitions.all.size();
        partitions.runAll(offsets.size(), task -> {
            HistoryReader reader = partitions.all.get(task).scope.fields.records.reader;
            int endIndex = (task + 1) * offsets.size() / taskCount;
            for (int index = task * offsets.size() / taskCount; index < endIndex; index++) {
                readRecord(reader, offsets.getLong(index), index);
            }
            reader.clearCache();
            return 0;
        });
    }

    private void readRecord(HistoryReader reader, long offset, int index) {
        RecordView view = reader.read(offset);
        ShardInfo shard = view == null ? null : context.topology.findShard(reader.getShardId());
        if (view == null || shard == null) {
            return;
        } else if (!view.isStep()) {
            scanFlags[index] =
                    view.isRepairRecord() || (view.isReplayRecord() && view.decode() instanceof StreamRecord.SendAdded);
        } else if (requests.isKnown(view.getRequestId()) || mayBeMarked.test(view) || view.findCause() != null) {
            scanFlags[index] = true;
        } else {
            String key = view.getKey().toString();
            Partition partition = partitions.getByKey(shard.service(), key);
            targets[index] = partition.scope.store.findKey(shard.service(), key) == null ? null : partition;
        }
    }

    boolean needsScan(int index) {
        return scanFlags[index];
    }

    /** Returns the partition that has the key of a record which needs no scan, or null. */
    @Nullable Partition findPartition(int index) {
        return targets[index];
    }
}
