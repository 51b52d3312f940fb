package dev.untaint.analysis.report.exposed;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;

/**
 * A set of request ids as bitmaps over time, one for each shard and sequence number. A busy shard creates an id in most
 * milliseconds, so an id takes a few bits, and at most about two bytes. Not thread-safe.
 */
final class QueryIdSet {
    private static final int TIME_SHIFT = 23;

    /** The bits of an id that select its bit in a bitmap. */
    private static final long TIME_MASK = 0xFFFF_FFFFL << TIME_SHIFT;

    private static final int BYTES_PER_BITMAP = 128;
    private static final int BYTES_PER_CONTAINER = 56;

    private final Long2ObjectOpenHashMap<RoaringBitmap> bitmaps = new Long2ObjectOpenHashMap<>();

    /**
     * Collects ids in about the order of their times, with repetitions. Inserting each into its bitmap would search and
     * shift an array. Not thread-safe.
     */
    static final class Builder {
        private static final int RECENT_BITS = 12;

        private final Long2ObjectOpenHashMap<IntArrayList> timesByKey = new Long2ObjectOpenHashMap<>();
        private final long[] recentIds = new long[1 << RECENT_BITS];

        /** Returns false if {@code id} was added recently. */
        boolean add(long id) {
            int slot = (int) HashCommon.mix(id) & (recentIds.length - 1);
            if (recentIds[slot] == id && id != 0) {
                return false;
            }
            recentIds[slot] = id;
            timesByKey.computeIfAbsent(id & ~TIME_MASK, _ -> new IntArrayList()).add((int) (id >>> TIME_SHIFT));
            return true;
        }

        QueryIdSet build() {
            QueryIdSet set = new QueryIdSet();
            timesByKey.forEach(
                    (key, times) -> set.bitmaps.put(key, RoaringBitmap.bitmapOfUnordered(times.toIntArray())));
            return set;
        }
    }

    static QueryIdSet decode(byte[] bytes) throws IOException {
        QueryIdSet set = new QueryIdSet();
        for (ByteReader reader = new ByteReader(bytes); reader.hasRemaining(); ) {
            set.getBitmap(reader.readUnsigned()).deserialize(ByteBuffer.wrap(reader.readBytes()));
        }
        return set;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        bitmaps.forEach((key, bitmap) -> {
            ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
            bitmap.serialize(buffer);
            writer.writeUnsigned(key);
            writer.writeBytes(buffer.array());
        });
        return writer.toByteArray();
    }

    void add(long id) {
        getBitmap(id & ~TIME_MASK).add((int) (id >>> TIME_SHIFT));
    }

    void addAll(QueryIdSet other) {
        other.bitmaps.forEach((key, bitmap) -> getBitmap(key).or(bitmap));
    }

    void removeAll(QueryIdSet other) {
        other.bitmaps.forEach((key, bitmap) -> getBitmap(key).andNot(bitmap));
    }

    long getCount() {
        return bitmaps.values().stream()
                .mapToLong(RoaringBitmap::getLongCardinality)
                .sum();
    }

    long getAllocatedBytes() {
        return bitmaps.values().stream()
                .mapToLong(bitmap -> BYTES_PER_BITMAP
                        + (long) BYTES_PER_CONTAINER * bitmap.getContainerCount()
                        + bitmap.getLongSizeInBytes() * 3 / 2)
                .sum();
    }

    private RoaringBitmap getBitmap(long key) {
        return bitmaps.computeIfAbsent(key, _ -> new RoaringBitmap());
    }
}
