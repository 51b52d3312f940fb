package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.replay.read.LoadedRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds a field's records in order, with one lookup for a growing number of them. Not thread-safe. */
final class EventCursor {
    private static final int MAX_PAGE_RECORDS = 256;

    private final LongArrayList offsets = new LongArrayList(0);

    /** {@link #offsets} has all of this range. */
    private long fromOffset;

    private long toOffset;

    /** Returns the first record of {@code field} after {@code afterOffset} and up to {@code maxOffset}, or null. */
    @Nullable LoadedRecord findNext(FieldState field, long afterOffset, long maxOffset) {
        FieldScope scope = field.scope;
        for (long offset = afterOffset + 1; offset <= maxOffset && offset < scope.context.endOffset; ) {
            if (offset < fromOffset || offset >= toOffset) {
                loadPage(field, offset);
            }
            int found = Arrays.binarySearch(offsets.elements(), 0, offsets.size(), offset);
            int index = found < 0 ? ~found : found;
            offset = index < offsets.size() ? offsets.getLong(index) : toOffset;
            if (index < offsets.size() && offset <= maxOffset) {
                LoadedRecord record = scope.records.findRecord(field.key.name, offset++);
                if (record != null && record.getAccesses().fields().containsKey(field.name)) {
                    return record;
                }
            }
        }
        return null;
    }

    private void loadPage(FieldState field, long offset) {
        long endOffset = field.scope.context.endOffset;
        int pageSize = offset == toOffset ? Math.clamp(4L * offsets.size(), 4, MAX_PAGE_RECORDS) : 4;
        offsets.clear();
        field.scope.records.reader.findOffsets(Index.FIELD, field.term, false, offset, endOffset, pageSize, offsets);
        fromOffset = offset;
        toOffset = offsets.size() < pageSize ? endOffset : offsets.topLong() + 1;
    }
}
