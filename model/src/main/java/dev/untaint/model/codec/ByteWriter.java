package dev.untaint.model.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing output buffer. Integers are LEB128, signed ones after a zigzag transform. Not thread-safe. */
public final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int capacity) {
        bytes = new byte[capacity];
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
    public byte[] getArray() {
        return bytes;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    public void writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    /** Writes 8 bytes in little-endian order. */
    public void writeFixedLong(long value) {
        writeFixed(value, Long.BYTES);
    }

    /** Writes the low {@code byteCount} bytes of {@code value}, from 0 to 8, in little-endian order. */
    public void writeFixed(long value, int byteCount) {
        reserve(Long.BYTES);
        ByteReader.FIXED_LONG.set(bytes, size, value);
        size += byteCount;
    }

    public void writeUnsigned(long value) {
        reserve(MAX_VARINT_BYTES);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[size++] = (byte) rest;
    }

    public void writeSigned(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    public void writeSignedInt(int value) {
        writeSigned(value);
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    /** Writes the bytes without their length. */
    public void writeRaw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    public void writeBytes(byte[] value) {
        writeUnsigned(value.length);
        writeRaw(value, 0, value.length);
    }

    /** Turns all that was written from {@code start} on into a byte string, as of {@link #writeBytes}. */
    public void insertLength(int start) {
        int length = size - start;
        writeUnsigned(length);
        int end = size;
        System.arraycopy(bytes, start, bytes, end - length, length);
        size = start;
        writeUnsigned(length);
        size = end;
    }

    public void writeString(String value) {
        writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    private void reserve(int length) {
        if (length > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, length), bytes.length * 2));
        }
    }
}
