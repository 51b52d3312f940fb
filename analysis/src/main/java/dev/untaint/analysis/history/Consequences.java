package dev.untaint.analysis.history;

import dev.untaint.model.record.Cause;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Finds the commands that name an effect of a request as their {@link Cause}. One thread uses it at a time. */
public final class Consequences {
    /** Gets the first step of a consequence. {@code step} is valid until it reads another record. */
    public interface Visitor {
        void visit(long offset, RecordView step, Cause cause);
    }

    private final HistoryReader reader;
    private final LongArrayList offsets = new LongArrayList();

    public Consequences(HistoryReader reader) {
        this.reader = reader;
    }

    /** Visits those of {@code requestIds} before {@code endOffset}. A history without any costs one lookup. */
    public void visitAll(long[] requestIds, long endOffset, Visitor visitor) {
        if (requestIds.length == 0
                || findOffsets(Terms.ofAllConsequences(), endOffset, 1).isEmpty()) {
            return;
        }
        for (long requestId : requestIds) {
            findOffsets(Terms.ofConsequences(requestId), endOffset, Integer.MAX_VALUE);
            for (int index = 0; index < offsets.size(); index++) {
                RecordView step = reader.read(offsets.getLong(index));
                Cause cause = step == null ? null : step.findCause();
                if (step != null && cause != null && cause.requestId() == requestId) {
                    visitor.visit(offsets.getLong(index), step, cause);
                }
            }
        }
    }

    private LongArrayList findOffsets(long term, long endOffset, int maxCount) {
        offsets.clear();
        reader.findOffsets(Index.REPAIR, term, false, 0, endOffset, maxCount, offsets);
        return offsets;
    }
}
