package dev.untaint.analysis.trace.collection;

import dev.untaint.model.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A fixed number of bytes, on the heap or in a spill file. Threads may write distinct elements at the same time. */
final class Page {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] NO_BYTES = new byte[0];

    /** An estimate for this object and the header of its array or buffer. */
    static final int OVERHEAD_BYTES = 64;

    private final byte[] array;
    private final @Nullable ByteBuffer spilled;

    Page(int byteCount) {
        array = new byte[byteCount];
        spilled = null;
    }

    Page(ByteBuffer spilled) {
        array = NO_BYTES;
        this.spilled = spilled;
    }

    int getByteCount() {
        return spilled == null ? array.length : spilled.capacity();
    }

    int getHeapBytes() {
        return OVERHEAD_BYTES + array.length;
    }

    long getLong(int index) {
        return spilled == null ? (long) LONGS.get(array, index * Long.BYTES) : spilled.getLong(index * Long.BYTES);
    }

    void setLong(int index, long value) {
        if (spilled == null) {
            LONGS.set(array, index * Long.BYTES, value);
        } else {
            spilled.putLong(index * Long.BYTES, value);
        }
    }

    int getInt(int index) {
        return spilled == null ? (int) INTS.get(array, index * Integer.BYTES) : spilled.getInt(index * Integer.BYTES);
    }

    void setInt(int index, int value) {
        if (spilled == null) {
            INTS.set(array, index * Integer.BYTES, value);
        } else {
            spilled.putInt(index * Integer.BYTES, value);
        }
    }

    byte getByte(int position) {
        return spilled == null ? array[position] : spilled.get(position);
    }

    byte[] getBytes(int position, int length) {
        if (spilled == null) {
            return Arrays.copyOfRange(array, position, position + length);
        }
        byte[] bytes = new byte[length];
        spilled.get(position, bytes);
        return bytes;
    }

    void setBytes(int position, byte[] bytes, int length) {
        if (spilled == null) {
            System.arraycopy(bytes, 0, array, position, length);
        } else {
            spilled.put(position, bytes, 0, length);
        }
    }

    boolean contentEquals(int position, byte[] bytes, int length) {
        return spilled == null
                ? Arrays.equals(array, position, position + length, bytes, 0, length)
                : Arrays.equals(getBytes(position, length), 0, length, bytes, 0, length);
    }

    void copyTo(int position, int length, ByteWriter writer) {
        if (spilled == null) {
            writer.writeRaw(array, position, length);
        } else {
            writer.writeRaw(getBytes(position, length), 0, length);
        }
    }
}
