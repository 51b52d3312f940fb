package dev.untaint.analysis.replay;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.replay.job.CommandSample;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.request.RequestTable;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.topology.ShardInfo;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Reads which requests of a replayed period the engine has changed. No result depends on it. */
final class CommandSampler {
    /** Bounds the reads of the search, and those of the sample. */
    private static final int MAX_RECORDS = 16_384;

    private static final int PAGE_RECORDS = 16;

    private final ReplayContext context;
    private final RequestTable requests;
    private final Partitions partitions;
    private final HistoryReader reader;
    private final LongArrayList offsets = new LongArrayList();
    private int searchedCount;

    CommandSampler(ReplayContext context, RequestTable requests, Partitions partitions) {
        this.context = context;
        this.requests = requests;
        this.partitions = partitions;
        reader = context.history.createReader();
    }

    /** Returns the requests that have ended from {@code fromMillis} until {@code toMillis}, or the first of them. */
    CommandSample readSample(long fromMillis, long toMillis) {
        long fromOffset = findOffset(fromMillis);
        long toOffset = findOffset(toMillis);
        offsets.clear();
        if (fromOffset < toOffset) {
            reader.findRecords(fromOffset, toOffset, MAX_RECORDS, offsets);
        }
        List<CommandSample.Command> commands = new ArrayList<>();
        long lastMillis = fromMillis;
        for (int index = 0; index < offsets.size(); index++) {
            reader.prefetchFrom(offsets, index);
            RecordView view = reader.read(offsets.getLong(index));
            ShardInfo shard = view == null ? null : context.topology.findShard(reader.getShardId());
            if (view != null && shard != null && view.isStep()) {
                long timeMillis = getTimeMillis(view);
                lastMillis = Math.clamp(timeMillis, lastMillis, toMillis);
                // The streams of a group are not in time order.
                if (view.getOutcome() != null && timeMillis >= fromMillis && timeMillis < toMillis) {
                    commands.add(describeCommand(shard, view));
                }
            }
        }
        long endMillis = offsets.size() < MAX_RECORDS ? toMillis : lastMillis;
        return new CommandSample(commands, Math.max(1, endMillis - fromMillis));
    }

    private CommandSample.Command describeCommand(ShardInfo shard, RecordView root) {
        String key = root.getKey().toString();
        var address = new CallAddress(shard.service(), key, root.getRequestId(), "");
        return new CommandSample.Command(
                shard.service(),
                root.getHandler().toString(),
                key,
                shard.id(),
                root.getParentId() != Ids.NONE,
                requests.isRemoved(root.getRequestId())
                        || partitions.getByKey(shard.service(), key).scope.store.findCall(address) != null);
    }

    /** Returns about the offset of the first step from {@code timeMillis} on. */
    private long findOffset(long timeMillis) {
        long high = Math.max(0, context.endOffset);
        long low = Math.min(high, context.history.findFirstOffset(timeMillis));
        searchedCount = 0;
        while (low < high && searchedCount < MAX_RECORDS) {
            long middle = (low + high) >>> 1;
            if (findNextStepMillis(middle, high) < timeMillis) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns {@link Long#MAX_VALUE} if the range has no step. */
    private long findNextStepMillis(long fromOffset, long toOffset) {
        for (long next = fromOffset; next < toOffset && searchedCount < MAX_RECORDS; ) {
            offsets.clear();
            reader.findRecords(next, toOffset, PAGE_RECORDS, offsets);
            next = offsets.isEmpty() ? toOffset : offsets.topLong() + 1;
            for (int index = 0; index < offsets.size(); index++, searchedCount++) {
                RecordView view = reader.read(offsets.getLong(index));
                if (view != null && view.isStep()) {
                    return getTimeMillis(view);
                }
            }
        }
        return Long.MAX_VALUE;
    }

    private static long getTimeMillis(RecordView step) {
        return step.getTimestamp() == Timestamps.NONE
                ? step.getTimeMillis()
                : Timestamps.getTimeMillis(step.getTimestamp());
    }
}
