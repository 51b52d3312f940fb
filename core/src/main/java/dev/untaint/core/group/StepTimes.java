package dev.untaint.core.group;

import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import org.jspecify.annotations.Nullable;

/** Finds the step of a {@link StreamRecord.Withheld} record, which is the last one of its request before it. */
public final class StepTimes {
    private final History history;
    private final HistoryReader reader;
    private long requestId = Ids.NONE;
    private long lastOffset;
    private long stepOffset;
    private long timeMillis;
    private @Nullable Rerun rerun;

    public StepTimes(History history) {
        this.history = history;
        reader = history.createReader();
    }

    /** If the step has expired, it returns the time of the request. */
    public long findTimeMillis(StreamRecord.Withheld withheld, long offset) {
        if (withheld.requestId() != requestId || offset < lastOffset) {
            requestId = withheld.requestId();
            rerun = null;
            timeMillis = Ids.getTimeMillis(requestId);
            lastOffset = Math.min(offset, history.findFirstOffset(timeMillis));
        }
        stepOffset = HistoryReader.NONE;
        reader.visitOffsets(Index.REQUEST, Terms.ofRequest(requestId), false, lastOffset, offset, found -> {
            stepOffset = found;
            return true;
        });
        lastOffset = offset;
        StoredRecord stored = stepOffset == HistoryReader.NONE ? null : reader.readRecord(stepOffset);
        if (stored != null && stored.record() instanceof StreamRecord.Step step) {
            timeMillis = step.timeMillis();
            rerun = step.request().rerun();
        }
        return timeMillis;
    }

    /** Returns that of the step that {@link #findTimeMillis} has found last, unless the step has expired. */
    public @Nullable Rerun getLastRerun() {
        return rerun;
    }
}
