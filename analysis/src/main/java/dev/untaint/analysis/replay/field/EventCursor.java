package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.RecordView;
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

    /** Returns the offset of the first event after {@code afterOffset}, or {@link Long#MAX_VALUE}. */
    long findOffset(FieldState field, long afterOffset) {
        for (long offset = afterOffset + 1; offset < field.scope.context.endOffset; offset = toOffset) {
            if (offset < fromOffset || offset >= toOffset) {
                loadPage(field, offset);
            }
            int found = Arrays.binarySearch(offsets.elements(), 0, offsets.size(), offset);
            int index = found < 0 ? ~found : found;
            if (index < offsets.size()) {
                return offsets.getLong(index);
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns about the least timestamp of the event after {@code afterOffset}, or 0. It reads no record. */
    long estimateTimestamp(FieldState field, long afterOffset) {
        long offset = findOffset(field, afterOffset);
        RecordView event = offset == Long.MAX_VALUE ? null : field.scope.records.reader.readEvent(field.term, offset);
        return event == null || !event.isStep() || Ids.isDerived(event.getRequestId())
                ? 0
                : Timestamps.createFirst(Ids.getTimeMillis(event.getRequestId()));
    }

    /** Returns the first record of {@code field} after {@code afterOffset} and up to {@code maxOffset}, or null. */
    @Nullable LoadedRecord findNext(FieldState field, long afterOffset, long maxOffset) {
        for (long offset = afterOffset; offset < maxOffset; ) {
            offset = findOffset(field, offset);
            LoadedRecord record = offset > maxOffset || offset == Long.MAX_VALUE
                    ? null
                    : field.scope.records.findRecord(field.key.name, offset);
            if (record != null && record.getAccesses().fields().containsKey(field.name)) {
                return record;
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
