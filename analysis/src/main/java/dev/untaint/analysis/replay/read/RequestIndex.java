package dev.untaint.analysis.replay.read;

import dev.untaint.analysis.history.HistoryReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;

/**
 * Where a request has its records in this group, before {@code endOffset}.
 *
 * @param offsetsByPath by {@link LoadedRecord#getCallPath}
 * @param emitOffsets those of the steps that have an emit
 * @param senderOffset that of the step that sent the request, or {@link HistoryReader#NONE}
 */
public record RequestIndex(
        long requestId,
        long endOffset,
        Map<String, LongArrayList> offsetsByPath,
        LongArrayList emitOffsets,
        long senderOffset) {
    public boolean hasSender() {
        return senderOffset != HistoryReader.NONE;
    }
}
