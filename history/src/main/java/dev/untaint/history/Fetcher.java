package dev.untaint.history;

import dev.untaint.core.history.RecordPageBuilder;
import dev.untaint.core.history.StreamPage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the pages from which a shard rebuilds its store. Thread-safe. */
final class Fetcher {
    private final Catalog catalog;
    private final BaseStore base;
    private final Expirer expirer;

    Fetcher(Catalog catalog, BaseStore base, Expirer expirer) {
        this.catalog = catalog;
        this.base = base;
        this.expirer = expirer;
    }

    StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) throws IOException {
        if (baseCursor == null && afterPosition >= base.getBasePosition(shardId)) {
            StreamPage records = readRecords(shardId, afterPosition, maxBytes);
            // Records are deleted only after they are folded, so the page is complete if the base is still behind it.
            if (afterPosition >= base.getBasePosition(shardId)) {
                return records;
            }
        }
        expirer.postponeFolding();
        return base.readPage(shardId, baseCursor, maxBytes);
    }

    private StreamPage readRecords(int shardId, long afterPosition, int maxBytes) {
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
            for (int index = 0; index < offsets.size() && !page.isFull(); index++) {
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
            expirer.postponeFolding();
        }
        return page.build(Math.max(afterPosition, endPosition));
    }
}
