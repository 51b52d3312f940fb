package dev.untaint.storage;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides which pages of a mapping the kernel reads. The kernel's own readahead is off, because it reads up to several
 * MiB around each page fault, and one fault at a time. Thread-safe.
 *
 * <ul>
 *   <li>A reader requests the pages that it will need, which starts their reads and does not wait for them.
 *   <li>Once several pages of a <b>region</b> of 128 KiB are needed, the whole region is requested.
 *   <li>If page faults caused that, the reader may be sequential: when it enters consecutive regions, a growing window
 *       after them is requested.
 * </ul>
 *
 * <p>One table of a fixed size remembers the recent requests for all files. Races and collisions in it cost only time.
 *
 * <pre>
 * entry: | hash of region and period (26) | sequential | consecutive regions entered (5) | requested pages (32) |
 * </pre>
 */
final class Readahead {
    private static final int POSIX_MADV_RANDOM = 1;
    private static final int POSIX_MADV_WILLNEED = 3;

    @SuppressWarnings("restricted")
    private static final MethodHandle POSIX_MADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("posix_madvise"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

    private static final long SYSTEM_PAGE_BYTES = getSystemPageBytes();

    private static final int PAGE_SHIFT = 12;
    private static final int REGION_SHIFT = 17;
    /** A read costs as much time as several further pages. A fault also makes its thread wait, so fewer suffice. */
    private static final int DENSE_REQUEST_COUNT = 14;

    private static final int DENSE_FAULT_COUNT = 5;
    private static final int MAX_WINDOW_REGIONS = 30;

    private static final long ALL_PAGES = 0xFFFF_FFFFL;
    private static final int ENTERED_MASK = 31;
    private static final long SEQUENTIAL = 1L << 37;
    private static final long TAG_MASK = -1L << 38;
    /** The kernel may evict a page, so a request counts for at most 2^33 ns, which is about 9 s. */
    private static final int PERIOD_SHIFT = 33;

    private static final long[] TABLE = new long[1 << 16];
    private static final AtomicLong NEXT_REGION_ID = new AtomicLong(1);

    private static volatile long period;

    private final long address;
    private final long byteCount;
    private final long firstRegionId;

    Readahead(MemorySegment mapping) {
        // A call with the segment itself would keep it from being unmapped. Advice for a stale address is harmless.
        address = mapping.address();
        byteCount = mapping.byteSize();
        firstRegionId = NEXT_REGION_ID.getAndAdd((byteCount >>> REGION_SHIFT) + 2);
        advise(0, byteCount, POSIX_MADV_RANDOM);
    }

    /** Lets old requests expire. */
    static void updatePeriod() {
        long currentPeriod = System.nanoTime() >> PERIOD_SHIFT;
        if (period != currentPeriod) {
            period = currentPeriod;
        }
    }

    /** Forgets the requests for all files, whose pages are about to be evicted. */
    static void forgetRequests() {
        Arrays.fill(TABLE, 0);
    }

    /** Starts reading the bytes of the file from {@code position} to {@code limit}. */
    void requestRange(long position, long limit) {
        long lastPosition = Math.min(limit, byteCount) - 1;
        for (long first = position; first <= lastPosition; ) {
            long last = Math.min(lastPosition, first | ((1 << REGION_SHIFT) - 1));
            long pages = 2 * getPageBit(last) - getPageBit(first);
            long oldPages = getEntry(first >>> REGION_SHIFT) & ALL_PAGES;
            if ((pages & ~oldPages) != 0) {
                // A long range counts as one request.
                boolean isDense = Long.bitCount(oldPages & ~((oldPages << 1) & (oldPages << 2))) >= DENSE_REQUEST_COUNT;
                requestPages(first >>> REGION_SHIFT, isDense ? ALL_PAGES : pages);
            }
            first = last + 1;
        }
    }

    /** Notes that the caller is about to load the byte at {@code position}. */
    void recordAccess(long position) {
        long region = position >>> REGION_SHIFT;
        long entry = getEntry(region);
        long page = getPageBit(position);
        if ((entry & ~TAG_MASK) == (SEQUENTIAL | ALL_PAGES)) {
            enterRegion(region, entry);
        } else if ((entry & page) == 0 && Long.bitCount(entry & ALL_PAGES) >= DENSE_FAULT_COUNT) {
            requestPages(region, SEQUENTIAL | ALL_PAGES);
        } else if ((entry & page) == 0) {
            // The caller's page fault reads the page.
            setEntry(region, entry | page);
        }
    }

    private void enterRegion(long region, long entry) {
        long windowRegions = Math.min(MAX_WINDOW_REGIONS, (getEntry(region - 1) >>> Integer.SIZE) & ENTERED_MASK);
        setEntry(region, entry | ((windowRegions + 1) << Integer.SIZE));
        long lastRegion = Math.min(region + windowRegions, (byteCount - 1) >>> REGION_SHIFT);
        for (long next = region + 1; next <= lastRegion; next++) {
            requestPages(next, SEQUENTIAL | ALL_PAGES);
        }
    }

    /** {@code bits} are pages, and may include {@link #SEQUENTIAL}. */
    private void requestPages(long region, long bits) {
        long entry = getEntry(region);
        long newPages = bits & ALL_PAGES & ~entry;
        setEntry(region, entry | bits);
        if (newPages != 0) {
            long start = region << REGION_SHIFT;
            advise(
                    start + ((long) Long.numberOfTrailingZeros(newPages) << PAGE_SHIFT),
                    start + ((long) (Long.SIZE - Long.numberOfLeadingZeros(newPages)) << PAGE_SHIFT),
                    POSIX_MADV_WILLNEED);
        }
    }

    private static long getPageBit(long position) {
        return 1L << ((position >>> PAGE_SHIFT) & (Integer.SIZE - 1));
    }

    private long getEntry(long region) {
        long tag = HashCommon.mix((period << Integer.SIZE) + firstRegionId + region) & TAG_MASK;
        long entry = TABLE[getTableIndex(region)];
        return (entry & TAG_MASK) == tag ? entry : tag;
    }

    private void setEntry(long region, long entry) {
        TABLE[getTableIndex(region)] = entry;
    }

    private int getTableIndex(long region) {
        return (int) (firstRegionId + region) & (TABLE.length - 1);
    }

    /** The result is ignored: the read that follows reports a disk error. */
    private void advise(long position, long limit, int advice) {
        long start = position & -SYSTEM_PAGE_BYTES;
        try {
            int _ = (int) POSIX_MADVISE.invokeExact(address + start, Math.min(limit, byteCount) - start, advice);
        } catch (RuntimeException | Error error) {
            throw error;
        } catch (Throwable error) {
            throw new LinkageError("cannot call posix_madvise", error);
        }
    }

    @SuppressWarnings("restricted")
    private static int getSystemPageBytes() {
        Linker linker = Linker.nativeLinker();
        try {
            return (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("getpagesize"),
                            FunctionDescriptor.of(ValueLayout.JAVA_INT))
                    .invokeExact();
        } catch (Throwable error) {
            throw new LinkageError("cannot call getpagesize", error);
        }
    }
}
