package dev.untaint.analysis.report.exposed;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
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

    /** Returns false if the set already has {@code id}. */
    boolean add(long id) {
        return getBitmap(id & ~TIME_MASK).checkedAdd((int) (id >>> TIME_SHIFT));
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
