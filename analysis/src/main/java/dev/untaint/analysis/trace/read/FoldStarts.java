package dev.untaint.analysis.trace.read;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.trace.closure.EarlierClosures;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the fold of a field must start. A record's values may have the writes of closures that were committed
 * after it, so the fold starts at the first such write, from that closure's base. One thread uses it at a time.
 */
public final class FoldStarts {
    private static final int PAGE_RECORDS = 256;

    private record RemovedWrite(long offset, int epoch, int shardId) {}

    private final EarlierClosures closures;
    private final EventLoader loader;
    private final LongArrayList offsets = new LongArrayList();

    public FoldStarts(EarlierClosures closures, EventLoader loader) {
        this.closures = closures;
        this.loader = loader;
    }

    /** Returns where a fold from {@link EarlierClosures#createInitialState} starts, to be right at {@code offset}. */
    public long findStartOffset(FieldName name, long offset) {
        loader.findOffsets(name, offset, Math.max(offset, closures.getEndOffset()), 1, offsets);
        if (offsets.isEmpty()) {
            return offset;
        }
        long startOffset = offsets.getLong(0);
        for (RemovedWrite write; (write = findFirstRemovedWrite(name, startOffset)) != null; ) {
            startOffset = write.offset;
            if (closures.hasBases(write.epoch, write.shardId)) {
                closures.addFoldStart(write.epoch, name.serviceHash, name.getKey(), name.getField(), startOffset);
                break;
            }
        }
        return startOffset;
    }

    /** Searches before the field's record at {@code toOffset}, for a closure that this record does not reflect. */
    private @Nullable RemovedWrite findFirstRemovedWrite(FieldName name, long toOffset) {
        for (long nextOffset = closures.findFirstOverlap(toOffset); nextOffset < toOffset; ) {
            nextOffset = loader.findOffsets(name, nextOffset, toOffset, PAGE_RECORDS, offsets);
            for (int index = 0; index < offsets.size(); index++) {
                EventBlock record = new EventBlock(offsets.getLong(index), 1);
                loader.loadRecord(name, record.fromOffset, record);
                int epoch = record.lastWritePosition == 0 ? FoldState.SURVIVES : record.getRemovalEpoch(0);
                if (epoch != FoldState.SURVIVES
                        && epoch != FoldState.CURRENT_EPOCH
                        && !loader.hasReachedEpoch(name, toOffset, epoch)) {
                    return new RemovedWrite(record.fromOffset, epoch, record.lastShardId);
                }
            }
        }
        return null;
    }
}
