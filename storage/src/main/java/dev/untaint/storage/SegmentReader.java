package dev.untaint.storage;

import dev.untaint.analysis.history.ExtentCache;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.SummaryConsumer;
import dev.untaint.analysis.history.TimelineCache;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.FieldEvent;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the frames and postings of a {@link Catalog} without locks. One thread uses it at a time. */
final class SegmentReader implements HistoryReader {
    private static final int INITIAL_BUFFER_BYTES = 512;
    /** A fold reads a record once for each of its fields, so frames above this size are cached. */
    private static final int MAX_UNCACHED_FRAME_BYTES = 64 << 10;

    private static final int MAX_CACHED_FRAME_COUNT = 8;
    private static final long MAX_CACHED_BYTES = 32 << 20;

    private final Catalog catalog;
    private final Lookup lookup = new Lookup();
    private final LongArrayList firstOffsets = new LongArrayList(1);
    /** By offset, least recently read first. */
    private final LinkedHashMap<Long, byte[]> largeFrames = new LinkedHashMap<>();

    private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
    /** The loaded frame: {@link #buffer}, or one of {@link #largeFrames}. */
    private byte[] frame = buffer;

    private final ByteReader header = new ByteReader(buffer);
    private RecordView view = new RecordView();
    private SegmentExtentCache extents = SegmentExtentCache.EMPTY;
    private int recordLength;
    private int shardId;
    private long position;

    SegmentReader(Catalog catalog) {
        this.catalog = catalog;
    }

    @Override
    public void findOffsets(
            Index index,
            long term,
            boolean writesOnly,
            long fromOffset,
            long toOffset,
            int maxCount,
            LongArrayList offsets) {
        lookup.setResult(offsets, maxCount, writesOnly, null);
        runLookup(IndexType.get(index.ordinal()), term, Math.max(fromOffset, catalog.getStartOffset()), toOffset);
    }

    @Override
    public void findRecords(long fromOffset, long toOffset, int maxCount, LongArrayList offsets) {
        long maxSize = (long) offsets.size() + maxCount;
        visitFrames(
                Math.max(fromOffset, catalog.getStartOffset()),
                toOffset,
                offset -> offsets.size() < maxSize && offsets.add(offset));
    }

    @Override
    public WriteCursor findSteps(StepColumn column, long[] requestIds, long fromOffset, long toOffset) {
        return new SegmentWriteCursor(catalog, this, column, requestIds, fromOffset, toOffset);
    }

    @Override
    public void prefetchWrites(long firstId, long lastId, long requestCount) {
        ColumnPrefetcher.startReads(catalog.getVersion().getIndexRuns(), firstId, lastId, requestCount);
    }

    @Override
    public void summarizeField(
            long term, long fromOffset, long toOffset, int maxCount, LongArrayList offsets, SummaryConsumer consumer) {
        lookup.setResult(offsets, maxCount, false, consumer);
        lookup.minSummaryOffset = Math.max(consumer.acceptsEarlierEvents() ? 0 : fromOffset, catalog.getStartOffset());
        runLookup(IndexType.FIELD, term, Math.max(fromOffset, catalog.getStartOffset()), toOffset);
    }

    /** A field is created again only after a delete, which is a revisit. Memtables are searched for any event. */
    @Override
    public boolean mayBeRevisited(long keyTerm, long fieldTerm, long offset) {
        Version version = catalog.getVersion();
        List<IndexRun> runs = version.getIndexRuns();
        long sealedOffset = runs.isEmpty() ? 0 : runs.getLast().getEndOffset();
        long scanTerm = Terms.ofKeyScans(keyTerm);
        try {
            for (int index = runs.size() - 1; index >= 0 && runs.get(index).getEndOffset() > offset; index--) {
                Columns columns = runs.get(index).getColumns();
                if (columns == null || columns.mayHaveRevisit(fieldTerm) || columns.mayHaveRevisit(scanTerm)) {
                    return true;
                }
            }
        } catch (IllegalStateException error) {
            catalog.requireNewVersion(version, error);
            return true;
        }
        return offset >= sealedOffset
                || hasPosting(Index.FIELD, fieldTerm, sealedOffset)
                || hasPosting(Index.KEY_SCAN, keyTerm, sealedOffset);
    }

    private boolean hasPosting(Index index, long term, long fromOffset) {
        firstOffsets.clear();
        findOffsets(index, term, false, fromOffset, Long.MAX_VALUE, 1, firstOffsets);
        return !firstOffsets.isEmpty();
    }

    @Override
    public long findLastWrite(long term, byte[] field, long fromOffset, long toOffset) {
        long endOffset = Math.min(toOffset, catalog.getEndOffset());
        for (long firstOffset; (firstOffset = Math.max(fromOffset, catalog.getStartOffset())) < endOffset; ) {
            Version version = catalog.getVersion();
            PostingSource source = version.findPostingSource(endOffset - 1);
            Columns columns = source instanceof IndexRun run ? run.getColumns() : null;
            long startOffset = Math.clamp(source.getStartOffset(), firstOffset, endOffset);
            try {
                long offset = columns == null
                        ? HistoryReader.super.findLastWrite(term, field, startOffset, endOffset)
                        : lookup.getTimelineReader().findLastWrite(columns, term, endOffset);
                if (offset >= firstOffset) {
                    return offset;
                }
                endOffset = startOffset;
            } catch (IllegalStateException error) {
                catalog.requireNewVersion(version, error);
            }
        }
        return NONE;
    }

    @Override
    public @Nullable RecordView readEvent(long term, long offset) {
        FieldEvent event = offset < catalog.getStartOffset() ? null : findEvent(term, offset);
        if (event == null || event.opCount == 0) {
            return read(offset);
        }
        shardId = event.streamId;
        position = event.position;
        return view.wrapEvent(event);
    }

    private @Nullable FieldEvent findEvent(long term, long offset) {
        while (true) {
            Version version = catalog.getVersion();
            IndexRun run = version.findIndexRun(offset);
            Columns columns = run == null ? null : run.getColumns();
            try {
                return columns == null ? null : lookup.getTimelineReader().findEvent(columns, term, offset);
            } catch (IllegalStateException error) {
                catalog.requireNewVersion(version, error);
            }
        }
    }

    @Override
    public void prefetchTimelines(LongArrayList terms, LongArrayList fromOffsets, boolean summarizes) {
        new SegmentTimelineCache(catalog, 0).loadTimelines(terms, fromOffsets, summarizes);
    }

    @Override
    public TimelineCache createTimelineCache(long capacityBytes) {
        return new SegmentTimelineCache(catalog, capacityBytes);
    }

    @Override
    public void useTimelineCache(TimelineCache cache) {
        lookup.getTimelineReader().cache = (SegmentTimelineCache) cache;
    }

    @Override
    public ExtentCache createExtentCache(long capacityBytes) {
        return new SegmentExtentCache(capacityBytes);
    }

    @Override
    public void useExtentCache(ExtentCache cache) {
        extents = (SegmentExtentCache) cache;
    }

    @Override
    public long findNextWrite(long term, long fromOffset, long toOffset) {
        LongArrayList offsets = new LongArrayList(1);
        lookup.setResult(offsets, 1, true, null);
        lookup.skipsFieldReads = true;
        runLookup(IndexType.FIELD, term, Math.max(fromOffset, catalog.getStartOffset()), toOffset);
        return offsets.isEmpty() ? toOffset : offsets.getLong(0);
    }

    @Override
    public void prefetch(LongArrayList offsets, int fromIndex, int toIndex) {
        Version version = catalog.getVersion();
        try {
            for (int index = fromIndex; index < toIndex; index++) {
                if (version.findFrameSource(offsets.getLong(index)) instanceof DataFile file) {
                    file.prefetchLocation(offsets.getLong(index));
                }
            }
            for (int index = fromIndex; index < toIndex; index++) {
                if (version.findFrameSource(offsets.getLong(index)) instanceof DataFile file) {
                    file.prefetchFrame(offsets.getLong(index));
                }
            }
        } catch (IllegalStateException error) {
            catalog.requireNewVersion(version, error);
        }
    }

    /** Replaces the content of {@code offsets}, with expired records too unless they have been deleted. */
    void findStoredOffsets(IndexType type, long term, long fromOffset, int maxCount, LongArrayList offsets) {
        offsets.clear();
        lookup.setResult(offsets, maxCount, false, null);
        runLookup(type, term, fromOffset, Long.MAX_VALUE);
    }

    @Override
    public @Nullable RecordView read(long offset) {
        return offset >= catalog.getStartOffset() && readFrame(offset) ? wrapRecord() : null;
    }

    @Override
    public void clearCache() {
        if (!largeFrames.isEmpty()) {
            largeFrames.clear();
            frame = buffer;
            // The slices of the old view refer to large frames.
            view = new RecordView();
        }
    }

    @Override
    public int getShardId() {
        return shardId;
    }

    @Override
    public long getPosition() {
        return position;
    }

    /** Loads the frame at {@code offset}, even if it has expired, or returns false if it has been deleted. */
    boolean readFrame(long offset) {
        return loadFrame(offset, true);
    }

    /** Like {@link #readFrame}, but loads only the shard id and the position. */
    boolean readHeader(long offset) {
        return loadFrame(offset, false);
    }

    private boolean loadFrame(long offset, boolean withRecord) {
        while (true) {
            Version version = catalog.getVersion();
            FrameSource source = version.findFrameSource(offset);
            if (source == null) {
                return false;
            }
            try {
                copyFrame(source, offset, withRecord);
                return true;
            } catch (IllegalStateException error) {
                catalog.requireNewVersion(version, error);
            }
        }
    }

    int getFrameBytes() {
        return header.getPosition() + recordLength;
    }

    RecordView wrapRecord() {
        return view.wrap(frame, header.getPosition(), recordLength);
    }

    void writeFrame(ByteWriter writer) {
        writer.writeRaw(frame, 0, getFrameBytes());
    }

    byte[] copyRecord() {
        return Arrays.copyOfRange(frame, header.getPosition(), getFrameBytes());
    }

    /** Loads each frame of a range in turn and passes its offset to {@code visitor}, until that returns false. */
    void visitFrames(long fromOffset, long toOffset, LongPredicate visitor) {
        long endOffset = Math.min(toOffset, catalog.getEndOffset());
        long offset = findBoundary(fromOffset);
        while (offset < endOffset) {
            if (!readFrame(offset)) {
                offset = catalog.getVersion().getFirstOffset();
            } else if (offset < fromOffset || visitor.test(offset)) {
                offset += getFrameBytes();
            } else {
                return;
            }
        }
    }

    /** Returns the offset of a frame that is not after the first frame at {@code offset} or later. */
    private long findBoundary(long offset) {
        LongArrayList boundaries = new LongArrayList();
        findStoredOffsets(IndexType.BOUNDARY, IndexType.ONLY_TERM, offset - IndexType.BOUNDARY_BYTES, 1, boundaries);
        long firstOffset = catalog.getVersion().getFirstOffset();
        if (offset - IndexType.BOUNDARY_BYTES <= firstOffset) {
            return firstOffset; // The boundary may have been deleted, also during the lookup.
        }
        return boundaries.isEmpty() ? Long.MAX_VALUE : boundaries.getLong(0);
    }

    private void runLookup(IndexType type, long term, long fromOffset, long toOffset) {
        lookup.type = type;
        lookup.term = term;
        lookup.key = type.getKey(term);
        lookup.fromOffset = fromOffset;
        lookup.toOffset = Math.min(toOffset, catalog.getEndOffset());
        while (fromOffset < lookup.toOffset) {
            Version version = catalog.getVersion();
            try {
                version.findPostings(lookup);
                prefetch(lookup.largeEventOffsets, 0, lookup.largeEventOffsets.size());
                return;
            } catch (IllegalStateException error) {
                catalog.requireNewVersion(version, error);
            }
        }
    }

    private void copyFrame(FrameSource source, long offset, boolean withRecord) {
        // The first copy ends with the header's last block, so that no block beyond the frame is verified.
        long headerEnd = offset - source.getStartOffset() + FrameSource.MAX_HEADER_BYTES;
        int alignedBytes = FrameSource.MAX_HEADER_BYTES + BlockLayout.CURRENT.getBlockOffset(-headerEnd);
        int copiedBytes = (int) Math.min(alignedBytes, source.getEndOffset() - offset);
        source.copyTo(offset, buffer, 0, copiedBytes, extents);
        header.reset(buffer, 0, copiedBytes);
        recordLength = (int) header.readUnsigned();
        shardId = (int) header.readUnsigned();
        position = header.readUnsigned();
        if (!withRecord) {
            return;
        }
        int frameBytes = getFrameBytes();
        if (frameBytes > MAX_UNCACHED_FRAME_BYTES) {
            frame = loadLargeFrame(source, offset, frameBytes);
            return;
        }
        if (frameBytes > copiedBytes) {
            if (frameBytes > buffer.length) {
                buffer = Arrays.copyOf(buffer, Math.max(frameBytes, 2 * buffer.length));
            }
            source.copyTo(offset + copiedBytes, buffer, copiedBytes, frameBytes - copiedBytes, extents);
        }
        frame = buffer;
    }

    private byte[] loadLargeFrame(FrameSource source, long offset, int frameBytes) {
        byte[] bytes = largeFrames.get(offset);
        if (bytes == null) {
            long cachedBytes = largeFrames.values().stream()
                    .mapToLong(cached -> cached.length)
                    .sum();
            while (!largeFrames.isEmpty()
                    && (largeFrames.size() >= MAX_CACHED_FRAME_COUNT || cachedBytes + frameBytes > MAX_CACHED_BYTES)) {
                cachedBytes -= largeFrames.pollFirstEntry().getValue().length;
            }
            bytes = new byte[frameBytes];
            source.copyTo(offset, bytes, 0, frameBytes);
        }
        largeFrames.putLast(offset, bytes);
        return bytes;
    }
}
