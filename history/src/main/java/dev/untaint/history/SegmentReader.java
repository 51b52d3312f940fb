package dev.untaint.history;

import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.record.RecordView;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the frames and postings of a {@link Catalog} without locks. One thread uses it at a time. */
final class SegmentReader implements HistoryReader {
    /** Most frames fit. */
    private static final int PREFETCH_BYTES = 128;

    /** A fold reads a record once for each of its fields, so frames above this size are cached. */
    private static final int MAX_UNCACHED_FRAME_BYTES = 64 << 10;

    private static final int MAX_CACHED_FRAME_COUNT = 8;
    private static final long MAX_CACHED_BYTES = 32 << 20;

    private final Catalog catalog;
    private final Lookup lookup = new Lookup();
    private final @Nullable FrameSource[] prefetchSources = new FrameSource[PREFETCH_COUNT];
    /** By offset, least recently read first. */
    private final LinkedHashMap<Long, byte[]> largeFrames = new LinkedHashMap<>();

    private byte[] buffer = new byte[4 * PREFETCH_BYTES];
    /** The loaded frame: {@link #buffer}, or one of {@link #largeFrames}. */
    private byte[] frame = buffer;

    private final ByteReader header = new ByteReader(buffer);
    private RecordView view = new RecordView();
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
        lookup.setResult(offsets, maxCount, writesOnly);
        runLookup(
                IndexType.get(index.ordinal()),
                term,
                Math.max(fromOffset, catalog.getStartOffset()),
                toOffset,
                offsets);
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
    public void findRequestWrites(
            long[] requestIds, long fromOffset, long toOffset, LongArrayList offsets, LongArrayList foundIds) {
        lookup.setBatchResult(offsets, foundIds);
        lookup.type = IndexType.REQUEST;
        lookup.fromOffset = Math.max(fromOffset, catalog.getStartOffset());
        lookup.toOffset = Math.min(toOffset, catalog.getEndOffset());
        int initialOffsetCount = offsets.size();
        int initialIdCount = foundIds.size();
        while (true) {
            Version version = catalog.getVersion();
            try {
                version.findRequestWrites(requestIds, lookup);
                return;
            } catch (IllegalStateException error) {
                catalog.requireNewVersion(version, error);
                offsets.size(initialOffsetCount);
                foundIds.size(initialIdCount);
            }
        }
    }

    @Override
    public void prefetch(LongArrayList offsets, int fromIndex, int toIndex) {
        Version version = catalog.getVersion();
        try {
            for (int start = fromIndex; start < toIndex; start += PREFETCH_COUNT) {
                touchFrames(version, offsets.elements(), start, Math.min(PREFETCH_COUNT, toIndex - start));
            }
        } catch (IllegalStateException error) {
            catalog.requireNewVersion(version, error);
        }
    }

    /** Java has no prefetch instruction, so the last loop is short enough for the processor to overlap its loads. */
    private void touchFrames(Version version, long[] offsets, int start, int count) {
        for (int index = 0; index < count; index++) {
            prefetchSources[index] = version.findFrameSource(offsets[start + index]);
        }
        int sum = 0;
        for (int index = 0; index < count; index++) {
            FrameSource source = prefetchSources[index];
            long offset = offsets[start + index];
            if (source != null && offset + PREFETCH_BYTES <= source.getEndOffset()) {
                sum += source.touchBytes(offset, offset + PREFETCH_BYTES - 1);
            }
        }
        lookup.touchedSum += sum;
        // An idle reader must not keep a sealed memtable in the heap.
        Arrays.fill(prefetchSources, 0, count, null);
    }

    /** Replaces the content of {@code offsets}, with expired records too unless they have been deleted. */
    void findStoredOffsets(IndexType type, long term, long fromOffset, int maxCount, LongArrayList offsets) {
        offsets.clear();
        lookup.setResult(offsets, maxCount, false);
        runLookup(type, term, fromOffset, Long.MAX_VALUE, offsets);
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
        while (true) {
            Version version = catalog.getVersion();
            FrameSource source = version.findFrameSource(offset);
            if (source == null) {
                return false;
            }
            try {
                copyFrame(source, offset);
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
        return boundaries.isEmpty() ? Long.MAX_VALUE : boundaries.getLong(0);
    }

    private void runLookup(IndexType type, long term, long fromOffset, long toOffset, LongArrayList offsets) {
        lookup.type = type;
        lookup.key = type.getKey(term);
        lookup.fromOffset = fromOffset;
        lookup.toOffset = Math.min(toOffset, catalog.getEndOffset());
        int initialSize = offsets.size();
        while (fromOffset < lookup.toOffset) {
            Version version = catalog.getVersion();
            try {
                version.findPostings(lookup);
                return;
            } catch (IllegalStateException error) {
                catalog.requireNewVersion(version, error);
                offsets.size(initialSize);
            }
        }
    }

    private void copyFrame(FrameSource source, long offset) {
        // The first copy ends with the header's last block, so that no block beyond the frame is verified.
        long headerEnd = offset - source.getStartOffset() + FrameSource.MAX_HEADER_BYTES;
        int alignedBytes = FrameSource.MAX_HEADER_BYTES + BlockLayout.CURRENT.getBlockOffset(-headerEnd);
        int copiedBytes = (int) Math.min(alignedBytes, source.getEndOffset() - offset);
        source.copyTo(offset, buffer, 0, copiedBytes);
        header.reset(buffer, 0, copiedBytes);
        recordLength = (int) header.readUnsigned();
        shardId = (int) header.readUnsigned();
        position = header.readUnsigned();
        int frameBytes = getFrameBytes();
        if (frameBytes > MAX_UNCACHED_FRAME_BYTES) {
            frame = loadLargeFrame(source, offset, frameBytes);
            return;
        }
        if (frameBytes > copiedBytes) {
            if (frameBytes > buffer.length) {
                buffer = Arrays.copyOf(buffer, Math.max(frameBytes, 2 * buffer.length));
            }
            source.copyTo(offset + copiedBytes, buffer, copiedBytes, frameBytes - copiedBytes);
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
