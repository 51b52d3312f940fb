package dev.untaint.oracle;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * An append-only list of longs with random access. Each full chunk holds its minimum, and its values as differences
 * from that, in the fewest whole bytes that fit all of them. Not thread-safe while it grows.
 *
 * <pre>
 * chunk: | minimum, 8 bytes | 1,024 differences of 0 to 8 bytes |, all little-endian
 * </pre>
 */
final class Column {
    private static final int CHUNK_SHIFT = 10;
    private static final int CHUNK_VALUE_COUNT = 1 << CHUNK_SHIFT;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final LongArrayList tail = new LongArrayList();
    private byte[][] chunks = new byte[0][];
    private int chunkCount;

    int size() {
        return (chunkCount << CHUNK_SHIFT) + tail.size();
    }

    void add(long value) {
        tail.add(value);
        if (tail.size() == CHUNK_VALUE_COUNT) {
            chunks = ObjectArrays.grow(chunks, chunkCount + 1);
            chunks[chunkCount++] = packChunk(tail.elements());
            tail.clear();
        }
    }

    long get(int index) {
        int element = index & (CHUNK_VALUE_COUNT - 1);
        if (index >>> CHUNK_SHIFT == chunkCount) {
            return tail.getLong(element);
        }
        byte[] chunk = chunks[index >>> CHUNK_SHIFT];
        int widthBytes = chunk.length >>> CHUNK_SHIFT;
        long minimum = (long) LONGS.get(chunk, 0);
        // The word that ends with the difference never extends past the chunk.
        long word = (long) LONGS.get(chunk, (element + 1) * widthBytes);
        return widthBytes == 0 ? minimum : minimum + (word >>> (Long.SIZE - Byte.SIZE * widthBytes));
    }

    int getInt(int index) {
        return (int) get(index);
    }

    /** Moves the value at each index i to {@code destinations[i]}, which must be a permutation. */
    void permute(int[] destinations) {
        long[] values = new long[size()];
        for (int index = 0; index < values.length; index++) {
            values[destinations[index]] = get(index);
        }
        clear();
        for (long value : values) {
            add(value);
        }
    }

    void clear() {
        chunks = new byte[0][];
        chunkCount = 0;
        tail.clear();
    }

    private static byte[] packChunk(long[] values) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int element = 0; element < CHUNK_VALUE_COUNT; element++) {
            minimum = Math.min(minimum, values[element]);
            maximum = Math.max(maximum, values[element]);
        }
        int widthBytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum), Byte.SIZE);
        byte[] chunk = new byte[Long.BYTES + CHUNK_VALUE_COUNT * widthBytes];
        // In descending order, because each word overwrites the bytes before its difference.
        for (int element = CHUNK_VALUE_COUNT - 1; element >= 0; element--) {
            long word = (values[element] - minimum) << (Long.SIZE - Byte.SIZE * widthBytes);
            LONGS.set(chunk, (element + 1) * widthBytes, word);
        }
        LONGS.set(chunk, 0, minimum);
        return chunk;
    }
}
