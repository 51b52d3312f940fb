package dev.untaint.storage;

import dev.untaint.storage.RangeCache.Range;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.IntFunction;

/**
 * Reads ranges of a large file past the page cache, into the {@link RangeCache} or a thread's buffer. That costs a
 * small fraction of the CPU time of filling the page cache: see journal/bulk-reads.md. Like a prefetch, a direct read
 * changes no result. Thread-safe.
 */
final class DirectReads {
    /** How the lookups in a range get their bytes. */
    enum Mode {
        /** The page cache has the whole range. */
        RESIDENT,
        /** The caller reads the whole range with {@link #readRange}. */
        DIRECT,
        /** The caller prefetches the pages that it needs. */
        PAGES
    }

    private static final class Buffers {
        final ByteBuffer aligned =
                Arena.ofAuto().allocate(MAX_RANGE_BYTES, ALIGNMENT_BYTES).asByteBuffer();
        final RangeCache.Allocation uncached = new RangeCache.Allocation(new byte[MAX_RANGE_BYTES], 0);
    }

    static final String MIN_FILE_BYTES_PROPERTY = "untaint.history.minDirectReadFileBytes";

    /** In a smaller file, a partition mixes field names, so most of a direct read would be unused. */
    private static final long DEFAULT_MIN_FILE_BYTES = 256 << 20;

    private static final int ALIGNMENT_BYTES = 4096;

    private static final int MAX_RANGE_BYTES = 3 << 19;

    /** Reading this much directly takes as long as reading one page into the page cache. */
    private static final int BYTES_PER_LOOKUP = 40 << 10;

    /** Fewer lookups cost less than the system call that tests the residency. */
    private static final int MIN_LOOKUP_COUNT = 4;

    /** After this many direct reads of a range within a period, filling the page cache would have cost as much. */
    private static final int MAX_READS_PER_PERIOD = 16;

    /** A range that is read more slowly is not read directly again. */
    private static final long SLOW_NANOS_PER_BYTE = 10;

    /** A period is 2^36 ns, which is about 69 s. */
    private static final int PERIOD_SHIFT = 36;

    private static final int REGION_SHIFT = 19;

    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

    private final Path path;
    private final MemorySegment mapping;
    private final long fileId;
    private final boolean isLarge;

    /** By the region in which ranges start: the period, and in the low byte their reads. Races cost only time. */
    private final short[] readCounts;

    private volatile boolean failed;
    private volatile boolean hasCachedRanges;

    DirectReads(Path path, MemorySegment mapping, long fileId) {
        this.path = path;
        this.mapping = mapping;
        this.fileId = fileId;
        isLarge = mapping.byteSize() >= Long.getLong(MIN_FILE_BYTES_PROPERTY, DEFAULT_MIN_FILE_BYTES);
        readCounts = new short[isLarge ? (int) (mapping.byteSize() >>> REGION_SHIFT) + 1 : 0];
    }

    /** Returns the cheapest mode for {@code lookupCount} small reads from {@code position} to {@code limit}. */
    Mode selectMode(long position, long limit, int lookupCount) {
        if (hasCachedRanges && lookupCount > 0 && RangeCache.findRange(fileId, position, limit) != null) {
            return Mode.DIRECT;
        }
        long byteCount = limit - position;
        if (lookupCount < Math.max(MIN_LOOKUP_COUNT, byteCount / BYTES_PER_LOOKUP)) {
            return Mode.PAGES;
        }
        if (mapping.asSlice(position, byteCount).isLoaded()) {
            return Mode.RESIDENT;
        }
        boolean fits = byteCount + 2 * ALIGNMENT_BYTES <= MAX_RANGE_BYTES;
        return isLarge && !failed && fits && countRead((int) (position >>> REGION_SHIFT)) ? Mode.DIRECT : Mode.PAGES;
    }

    /** Returns a range for which {@link #selectMode} returned DIRECT. It is valid until the thread's next call. */
    Range readRange(long position, long limit) {
        Range cached = RangeCache.findRange(fileId, position, limit);
        if (cached != null) {
            return cached;
        }
        Buffers buffers = BUFFERS.get();
        int byteCount = (int) (limit - position);
        long startNanos = System.nanoTime();
        if (!tryRead(position, byteCount, buffers.aligned)) {
            return Range.EMPTY;
        }
        if (System.nanoTime() - startNanos > SLOW_NANOS_PER_BYTE * byteCount) {
            readCounts[(int) (position >>> REGION_SHIFT)] = (short) (getPeriodBase() + MAX_READS_PER_PERIOD);
        }
        RangeCache cache = RangeCache.getOrCreate();
        RangeCache.Allocation allocated = cache.allocateBytes(byteCount);
        RangeCache.Allocation target = allocated == null ? buffers.uncached : allocated;
        buffers.aligned.get(target.bytes(), target.index(), byteCount);
        var range = new Range(fileId, position, limit, target.bytes(), target.index());
        if (allocated != null) {
            hasCachedRanges = true;
            cache.addRange(range);
        }
        return range;
    }

    /**
     * Reads a range of about 1 MiB at most into the array that {@code allocator} returns for its size, whatever the
     * size of the file. Returns an empty range if the page cache has all of it, or after an error.
     */
    Range readUncached(long position, long limit, IntFunction<byte[]> allocator) {
        int byteCount = (int) (limit - position);
        if (failed || mapping.asSlice(position, byteCount).isLoaded()) {
            return Range.EMPTY;
        }
        ByteBuffer aligned = BUFFERS.get().aligned;
        if (!tryRead(position, byteCount, aligned)) {
            return Range.EMPTY;
        }
        byte[] bytes = allocator.apply(byteCount);
        aligned.get(bytes, 0, byteCount);
        return new Range(fileId, position, limit, bytes, 0);
    }

    /** On success, {@code aligned} is at the byte at {@code position}. */
    private boolean tryRead(long position, int byteCount, ByteBuffer aligned) {
        int skippedBytes = (int) position & (ALIGNMENT_BYTES - 1);
        aligned.clear().limit((skippedBytes + byteCount + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES);
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, DirectIo.OPTION)) {
            int readBytes = channel.read(aligned, position - skippedBytes);
            aligned.position(skippedBytes);
            return readBytes >= skippedBytes + byteCount;
        } catch (IOException | UnsupportedOperationException _) {
            // The caller then reads the mapping, which reports a disk error.
            failed = true;
            return false;
        }
    }

    /** Frees the cache if it has ranges of this file, which is being closed. */
    void releaseRanges() {
        if (hasCachedRanges) {
            RangeCache.clear();
        }
    }

    /** Returns the element of {@link #readCounts} for no read in the current period. */
    private static short getPeriodBase() {
        return (short) ((System.nanoTime() >> PERIOD_SHIFT) << Byte.SIZE);
    }

    /** Returns false if {@code region} has reached its limit. */
    private boolean countRead(int region) {
        short first = getPeriodBase();
        int count = readCounts[region] - first;
        if (count == MAX_READS_PER_PERIOD) {
            return false;
        }
        readCounts[region] = (short) (first + (count < 0 || count > MAX_READS_PER_PERIOD ? 1 : count + 1));
        return true;
    }
}
