package dev.untaint.core.group;

import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the step of a {@link StreamRecord.Withheld} record, which is the last one of its request before it in its
 * stream. It reads hidden steps too, because a split hides the step of a moved key but leaves the record in the source.
 */
public final class StepTimes {
    private static final int NO_STREAM = -1;

    private final History history;
    private final HistoryReader reader;
    private long requestId = Ids.NONE;
    private long lastOffset;
    private int streamId;
    private long timeMillis;
    private @Nullable Rerun rerun;

    public StepTimes(History history) {
        this.history = history;
        reader = history.createUnfilteredReader();
    }

    /** If the step has expired, it returns the time of the request. */
    public long findTimeMillis(StreamRecord.Withheld withheld, long offset) {
        int withheldStreamId = reader.read(offset) == null ? NO_STREAM : reader.getShardId();
        if (withheld.requestId() != requestId || withheldStreamId != streamId || offset < lastOffset) {
            streamId = withheldStreamId;
            requestId = withheld.requestId();
            rerun = null;
            timeMillis = Ids.getTimeMillis(requestId);
            lastOffset = Math.min(offset, history.findFirstOffset(timeMillis));
        }
        LongArrayList offsets = new LongArrayList();
        reader.visitOffsets(Index.REQUEST, Terms.ofRequest(requestId), false, lastOffset, offset, offsets::add);
        lastOffset = offset;
        for (int index = offsets.size() - 1; index >= 0; index--) {
            StoredRecord stored = reader.readRecord(offsets.getLong(index));
            if (stored != null && stored.shardId() == streamId && stored.record() instanceof StreamRecord.Step step) {
                timeMillis = step.timeMillis();
                rerun = step.request().rerun();
                break;
            }
        }
        return timeMillis;
    }

    /** Returns that of the step that {@link #findTimeMillis} has found last, unless the step has expired. */
    public @Nullable Rerun getLastRerun() {
        return rerun;
    }
}
