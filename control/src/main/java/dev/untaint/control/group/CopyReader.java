package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StoredStream;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.KeyFilter;
import dev.untaint.protocol.message.CopyCursor;
import dev.untaint.protocol.message.CopyCursor.Phase;
import dev.untaint.protocol.message.CopyPage;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a stream for another log group, on a background thread. Records keep their positions. A base state
 * has no records, so its pages take the first positions, which are free because all up to its own have expired.
 *
 * @param history with all streams under their stream ids
 * @param endOffset where the copy ends for now
 * @param endPosition the stream's at {@code endOffset}
 * @param keys the keys of a new shard, or null for the whole stream
 */
record CopyReader(
        History history,
        StoredStream stream,
        long endOffset,
        long endPosition,
        @Nullable KeyFilter keys) {
    static final int PAGE_BYTES = 512 << 10;

    /** Bounds the time of a read, most of whose records belong to other streams. */
    private static final int MAX_SCANNED_RECORDS = 65_536;

    /** The pages of a base state start small, which bounds the work that a restart wastes. */
    private static final int FIRST_BASE_PAGE_BYTES = 256;

    private static final int MAX_BASE_PAGE_DOUBLINGS = 11;
    private static final int BASE_PAGE_SCALE_FACTOR = 4;

    /** The records of one page by position. */
    private final class PageBuilder {
        final TreeMap<Long, byte[]> records = new TreeMap<>();
        long byteCount;

        void add(long position, StreamRecord record) {
            StreamRecord copy = keys == null ? record : keys.convertForNewShard(record);
            if (copy != null) {
                byte[] bytes = StreamRecord.CODEC.encode(copy);
                records.put(position, bytes);
                byteCount += bytes.length;
            }
        }

        CopyPage.Records build(CopyCursor cursor) {
            return new CopyPage.Records(
                    records.keySet().stream().mapToLong(Long::longValue).toArray(),
                    List.copyOf(records.values()),
                    cursor,
                    cursor.phase() == Phase.RETAINED && cursor.offset() >= endOffset,
                    null);
        }
    }

    CopyPage readPage(CopyCursor cursor) {
        return switch (cursor.phase()) {
            case LOCATING -> new PageBuilder().build(locateFirstRecord(cursor));
            case EXPIRED -> readExpired(cursor);
            case RETAINED -> {
                PageBuilder page = new PageBuilder();
                long nextOffset = scanRecords(cursor.offset(), page);
                yield page.build(cursor.withOffset(Phase.RETAINED, nextOffset));
            }
        };
    }

    private CopyCursor locateFirstRecord(CopyCursor cursor) {
        long offset = Math.max(cursor.offset(), history.getStartOffset());
        if (offset == 0) {
            return new CopyCursor(Phase.RETAINED, 0, 0, 0, stream.basePosition(), null, 1);
        }
        PageBuilder page = new CopyReader(history, stream, endOffset, endPosition, null).new PageBuilder();
        long nextOffset = scanRecords(offset, page);
        if (page.records.isEmpty() && nextOffset < endOffset) {
            return cursor.withOffset(Phase.LOCATING, nextOffset);
        }
        long firstPosition = page.records.isEmpty() ? endPosition + 1 : page.records.firstKey();
        return new CopyCursor(Phase.EXPIRED, offset, firstPosition, 0, 0, null, 1);
    }

    /** Adds the stream's next records from {@code fromOffset}, and returns the offset at which to continue. */
    private long scanRecords(long fromOffset, PageBuilder page) {
        long[] limitOffset = {endOffset};
        long[] limitPosition = {Long.MAX_VALUE};
        int[] scannedCount = {0};
        Predicate<StoredRecord> visitor = stored -> {
            if (stored.shardId() == stream.streamId()) {
                if (page.byteCount >= PAGE_BYTES) {
                    limitOffset[0] = stored.offset();
                    limitPosition[0] = stored.position();
                    return false;
                }
                page.add(stored.position(), stored.record());
            } else if (++scannedCount[0] >= MAX_SCANNED_RECORDS) {
                limitOffset[0] = stored.offset();
                return false;
            }
            return true;
        };
        history.scan(fromOffset, endOffset, visitor);
        // The query batches of the same range have a budget of their own. If they exceed it, the range shrinks.
        page.byteCount = 0;
        scannedCount[0] = Integer.MIN_VALUE;
        history.scanQueryBatches(fromOffset, limitOffset[0], visitor);
        page.records.tailMap(limitPosition[0]).clear();
        return Math.max(fromOffset, limitOffset[0]);
    }

    private CopyPage readExpired(CopyCursor cursor) {
        StreamPage fetched =
                history.fetch(stream.streamId(), cursor.position(), cursor.baseCursor(), getPageBytes(cursor));
        if (fetched instanceof StreamPage.Base base) {
            return readBase(cursor, base);
        }
        StreamPage.Records writes = (StreamPage.Records) fetched;
        PageBuilder page = new PageBuilder();
        for (int index = 0; index < writes.positions().length; index++) {
            if (writes.positions()[index] < cursor.firstRetainedPosition()) {
                page.add(
                        writes.positions()[index],
                        StreamRecord.CODEC.decode(writes.records().get(index)));
            }
        }
        CopyCursor next = cursor.withPosition(
                writes.lastPosition(), Math.max(cursor.basePosition(), stream.basePosition()), null);
        boolean complete = writes.lastPosition() + 1 >= cursor.firstRetainedPosition();
        return page.build(complete ? next.withOffset(Phase.RETAINED, cursor.offset()) : next);
    }

    private CopyPage readBase(CopyCursor cursor, StreamPage.Base first) {
        long basePosition = first.basePosition();
        if (cursor.position() > 0 && (cursor.baseCursor() == null || basePosition != cursor.basePosition())) {
            return createRestart(cursor, cursor.basePageScale());
        }
        if (cursor.position() >= basePosition) {
            return createRestart(cursor, cursor.basePageScale() * BASE_PAGE_SCALE_FACTOR);
        }
        var entries = new StreamRecord.BaseEntries(new ArrayList<>(), new ArrayList<>());
        long remainingBytes = getPageBytes(cursor);
        StreamPage.Base base = first;
        while (true) {
            entries.keys().addAll(base.keys());
            entries.values().addAll(base.values());
            remainingBytes -= Stream.concat(base.keys().stream(), base.values().stream())
                    .mapToLong(bytes -> bytes.length)
                    .sum();
            if (base.nextCursor() == null || remainingBytes <= 0) {
                break;
            }
            base = (StreamPage.Base) history.fetch(stream.streamId(), 0, base.nextCursor(), (int) remainingBytes);
            if (base.basePosition() != basePosition) {
                return createRestart(cursor, cursor.basePageScale());
            }
        }
        PageBuilder page = new PageBuilder();
        page.add(cursor.position() + 1, entries);
        long position = base.nextCursor() == null ? basePosition : cursor.position() + 1;
        return page.build(cursor.withPosition(position, basePosition, base.nextCursor()));
    }

    private static int getPageBytes(CopyCursor cursor) {
        long bytes = (long) FIRST_BASE_PAGE_BYTES << Math.min(cursor.position(), MAX_BASE_PAGE_DOUBLINGS);
        return Math.clamp(bytes * cursor.basePageScale(), 1, Integer.MAX_VALUE);
    }

    private static CopyPage createRestart(CopyCursor cursor, long basePageScale) {
        return new CopyPage.Restart(new CopyCursor(
                Phase.EXPIRED, cursor.offset(), cursor.firstRetainedPosition(), 0, 0, null, basePageScale));
    }
}
