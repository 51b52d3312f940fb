package dev.untaint.storage;

import dev.untaint.analysis.history.RecordPageBuilder;
import dev.untaint.model.record.StreamPage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the pages from which a shard rebuilds its store. Thread-safe. */
final class Fetcher {
    /** A store loads this much of a compressed snapshot faster than it replays one position. */
    private static final int SNAPSHOT_BYTES_PER_POSITION = 4;

    private static final int MIN_FRAME_BYTES = 16;

    private final Catalog catalog;
    private final BaseStore base;
    private final BaseStore snapshots;
    private final Expirer expirer;

    /** A store that lacks fewer positions is never replaced, so that following a stream takes no lock. */
    private final long minLagPositions;

    Fetcher(Catalog catalog, BaseStore base, Snapshotter snapshotter, Expirer expirer) {
        this.catalog = catalog;
        this.base = base;
        this.snapshots = snapshotter.getStore();
        this.minLagPositions = snapshotter.getIntervalBytes() / MIN_FRAME_BYTES;
        this.expirer = expirer;
    }

    StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) throws IOException {
        StreamPage records = baseCursor == null
                ? readUnfoldedRecords(shardId, afterPosition, maxBytes, expirer::postponeFolding)
                : null;
        if (records != null) {
            return records;
        }
        expirer.postponeFolding();
        return base.readPage(shardId, baseCursor, maxBytes);
    }

    StreamPage.@Nullable Records fetchRecords(int shardId, long afterPosition, int maxBytes) throws IOException {
        return readUnfoldedRecords(shardId, afterPosition, maxBytes, () -> {});
    }

    private StreamPage.@Nullable Records readUnfoldedRecords(
            int shardId, long afterPosition, int maxBytes, Runnable onExpiredRead) throws IOException {
        if (afterPosition < base.getBasePosition(shardId)) {
            return null;
        }
        StreamPage.Records records = readRecords(shardId, afterPosition, maxBytes, onExpiredRead);
        // Records are deleted only after they are folded, so the page is complete if the base is still behind it.
        return afterPosition >= base.getBasePosition(shardId) ? records : null;
    }

    StreamPage fetchLatest(int shardId, long afterPosition, byte @Nullable [] cursor, int maxBytes) throws IOException {
        if (cursor == null && !isSnapshotFaster(shardId, afterPosition)) {
            StreamPage page = fetch(shardId, afterPosition, null, maxBytes);
            if (page instanceof StreamPage.Records) {
                return page;
            }
        }
        expirer.postponeFolding();
        return snapshots.readPage(shardId, cursor, maxBytes);
    }

    private boolean isSnapshotFaster(int shardId, long afterPosition) throws IOException {
        if (afterPosition == 0) {
            return snapshots.getBasePosition(shardId) > 0;
        }
        if (catalog.getEndPosition(shardId) - afterPosition < minLagPositions) {
            return false;
        }
        long skippedPositions = snapshots.getBasePosition(shardId) - afterPosition;
        return skippedPositions >= minLagPositions
                && skippedPositions > snapshots.estimateStreamBytes(shardId) / SNAPSHOT_BYTES_PER_POSITION;
    }

    private StreamPage.Records readRecords(int shardId, long afterPosition, int maxBytes, Runnable onExpiredRead) {
        long endPosition = catalog.getEndPosition(shardId);
        RecordPageBuilder page = new RecordPageBuilder(maxBytes);
        SegmentReader reader = new SegmentReader(catalog);
        LongArrayList offsets = new LongArrayList();
        long fromOffset = 0;
        long position = afterPosition;
        while (position < endPosition && !page.isFull()) {
            long lastPosition = Math.min(endPosition, (position + 1) | IndexType.STREAM_RANGE_MASK);
            long term = IndexType.getStreamTerm(shardId, lastPosition);
            reader.findStoredOffsets(IndexType.STREAM, term, fromOffset, Integer.MAX_VALUE, offsets);
            for (int index = findStartIndex(reader, offsets, shardId, position);
                    index < offsets.size() && !page.isFull();
                    index++) {
                long offset = offsets.getLong(index);
                if (reader.readFrame(offset)
                        && reader.getShardId() == shardId
                        && reader.getPosition() > position
                        && reader.getPosition() <= lastPosition) {
                    page.add(reader.getPosition(), reader.copyRecord());
                    fromOffset = offset;
                }
            }
            position = lastPosition;
        }
        if (fromOffset > 0 && fromOffset < catalog.getStartOffset()) {
            onExpiredRead.run();
        }
        return page.build(Math.max(afterPosition, endPosition));
    }

    /**
     * Returns an index before which {@code offsets} has no record of {@code shardId} after {@code position}. Reading
     * the earlier records of the range would cost each page up to 1,023 of them.
     */
    private static int findStartIndex(SegmentReader reader, LongArrayList offsets, int shardId, long position) {
        int low = 0;
        int high = offsets.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            // A record of another stream, whose term has the same hash, tells nothing about those before it.
            if (reader.readHeader(offsets.getLong(middle))
                    && reader.getShardId() == shardId
                    && reader.getPosition() <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
