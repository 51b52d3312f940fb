package dev.untaint.model.record;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable reference to a byte string or UTF-8 string within an encoded record. Not thread-safe. */
public final class ByteSlice {
    private static final byte[] EMPTY = new byte[0];
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes = EMPTY;
    private int offset;
    private int length;

    /** Returns a 64-bit hash that is part of the stored format. It is not cryptographic. */
    public static long computeHash(long seed, String text) {
        return computeHash(seed, text.getBytes(StandardCharsets.UTF_8));
    }

    public static long computeHash(long seed, byte[] utf8) {
        ByteSlice slice = new ByteSlice();
        slice.bytes = utf8;
        slice.length = slice.bytes.length;
        return slice.computeHash(seed);
    }

    /** Equals {@link #computeHash(long, String)} of the decoded string. */
    public long computeHash(long seed) {
        long hash = mix(seed + length + 1);
        int end = offset + length;
        int index = offset;
        for (; index + Long.BYTES <= end; index += Long.BYTES) {
            hash = mix(hash ^ (long) WORD.get(bytes, index));
        }
        long tail = 0;
        for (; index < end; index++) {
            tail = tail << Byte.SIZE | (bytes[index] & 0xFF);
        }
        return mix(hash ^ tail);
    }

    public boolean contentEquals(byte[] other) {
        return Arrays.equals(bytes, offset, offset + length, other, 0, other.length);
    }

    public boolean contentEquals(ByteSlice other) {
        return Arrays.equals(bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
    }

    /** Returns the backing array, in which {@link #getOffset} is an index. */
    public byte[] getArray() {
        return bytes;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }

    /** Writes the content as {@link ByteWriter#writeBytes} would. */
    public void writeTo(ByteWriter writer) {
        writer.writeUnsigned(length);
        writer.writeRaw(bytes, offset, length);
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(bytes, offset, offset + length);
    }

    @Override
    public String toString() {
        return new String(bytes, offset, length, StandardCharsets.UTF_8);
    }

    /** Refers to the next byte string of {@code reader}. */
    public void read(ByteReader reader) {
        int byteCount = reader.skipBytes();
        wrap(reader.getArray(), reader.getPosition() - byteCount, byteCount);
    }

    public void wrap(ByteSlice other) {
        wrap(other.bytes, other.offset, other.length);
    }

    @SuppressWarnings("ReferenceEquality")
    public void wrap(byte[] array, int start, int byteCount) {
        offset = start;
        length = byteCount;
        // An unconditional store would pay the collector's write barrier for each string.
        if (bytes != array) {
            bytes = array;
        }
    }

    private static long mix(long value) {
        return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
    }
}
