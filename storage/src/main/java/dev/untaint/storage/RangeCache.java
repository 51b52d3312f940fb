package dev.untaint.storage;

import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the process's {@link DirectReads} on the heap for some seconds, because a trace passes over the same ranges
 * several times. A full cache evicts nothing, so a longer pass still hits. It is dropped whole, and its arrays are
 * never reused, so a reader needs no lock. Thread-safe.
 */
final class RangeCache {
    /** An unverified copy of the bytes of a file from {@code position} to {@code limit}, at {@code index}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Range(long fileId, long position, long limit, byte[] bytes, int index) {
        static final Range EMPTY = new Range(0, 0, 0, new byte[0], 0);
    }

    /** Unused bytes of a slab, from {@code index}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Allocation(byte[] bytes, int index) {}

    private record Key(long fileId, long position) {}

    /** It comes from the part of the heap that the tracers' budget leaves. */
    private static final long CAPACITY_BYTES = Long.getLong(
            "untaint.history.rangeCacheBytes",
            Math.clamp((Runtime.getRuntime().maxMemory() - (1L << 30)) / 3, 0, 2L << 30));

    private static final long LIFETIME_SECONDS = 15;

    /** With its header, a slab fills whole regions of the collector, which never copies it. */
    private static final int SLAB_BYTES = (16 << 20) - 64;

    private static volatile SoftReference<RangeCache> current = new SoftReference<>(null);

    private final Map<Key, Range> ranges = new ConcurrentHashMap<>();
    private byte[] slab = new byte[0];
    private int usedSlabBytes;
    private long allocatedBytes;

    private RangeCache() {}

    /** Returns the range of a file that starts at {@code position}, if it reaches {@code limit}. */
    static @Nullable Range findRange(long fileId, long position, long limit) {
        RangeCache cache = current.get();
        Range range = cache == null ? null : cache.ranges.get(new Key(fileId, position));
        return range != null && range.limit >= limit ? range : null;
    }

    static synchronized RangeCache getOrCreate() {
        RangeCache cache = current.get();
        if (cache == null) {
            cache = new RangeCache();
            current = new SoftReference<>(cache);
            CompletableFuture.delayedExecutor(LIFETIME_SECONDS, TimeUnit.SECONDS, Runnable::run)
                    .execute(current::clear);
        }
        return cache;
    }

    /** A quarter of the cache stays for the reads that are certainly needed. */
    static boolean hasRoomForPrefetch() {
        RangeCache cache = current.get();
        return (cache == null ? 0 : cache.getAllocatedBytes()) + SLAB_BYTES <= CAPACITY_BYTES / 4 * 3;
    }

    private synchronized long getAllocatedBytes() {
        return allocatedBytes;
    }

    static void clear() {
        current.clear();
    }

    /** Returns null if the cache is full. */
    synchronized @Nullable Allocation allocateBytes(int byteCount) {
        if (byteCount > slab.length - usedSlabBytes) {
            if (allocatedBytes + SLAB_BYTES > CAPACITY_BYTES) {
                return null;
            }
            slab = new byte[SLAB_BYTES];
            allocatedBytes += SLAB_BYTES;
            usedSlabBytes = 0;
        }
        usedSlabBytes += byteCount;
        return new Allocation(slab, usedSlabBytes - byteCount);
    }

    void addRange(Range range) {
        ranges.put(new Key(range.fileId, range.position), range);
    }
}
