package dev.untaint.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Invalid input throws {@link MalformedDataException}. Not thread-safe. */
public final class ByteReader {
    private final byte[] bytes;
    private final int limit;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.limit = offset + length;
    }

    public int getPosition() {
        return position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    public int readByte() {
        if (position >= limit) {
            throw new MalformedDataException("input ends at position " + position);
        }
        return bytes[position++] & 0xFF;
    }

    public long readUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedDataException("integer before position " + position + " exceeds 64 bits");
    }

    public long readSigned() {
        long value = readUnsigned();
        return (value >>> 1) ^ -(value & 1);
    }

    /** Reads a count of elements of at least one byte each, so a forged count cannot exhaust the memory. */
    public int readLength() {
        long length = readUnsigned();
        if (length < 0 || length > limit - position) {
            throw new MalformedDataException(
                    "length " + length + " exceeds the remaining " + (limit - position) + " bytes");
        }
        return (int) length;
    }

    /** Skips a byte string, and returns its length. */
    public int skipBytes() {
        int length = readLength();
        position += length;
        return length;
    }

    public byte[] readBytes() {
        int length = skipBytes();
        return Arrays.copyOfRange(bytes, position - length, position);
    }

    public String readString() {
        int length = skipBytes();
        return new String(bytes, position - length, length, StandardCharsets.UTF_8);
    }
}
