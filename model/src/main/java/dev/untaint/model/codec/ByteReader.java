package dev.untaint.model.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Invalid input throws {@link MalformedDataException}. Not thread-safe. */
public final class ByteReader {
    static final VarHandle FIXED_LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes;
    private int limit;
    private int position;
    private long remainingElementCount = Long.MAX_VALUE;
    private int schemaVersion = VersionedCodec.SCHEMA_VERSION;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Reuses this reader for another input. */
    public void reset(byte[] input, int offset, int length) {
        bytes = input;
        position = offset;
        limit = offset + length;
    }

    /** Sets the schema version of the input, or throws if this build cannot read {@code version}. */
    public void setSchemaVersion(int version) {
        if (version < VersionedCodec.MIN_SCHEMA_VERSION || version > VersionedCodec.SCHEMA_VERSION) {
            throw new MalformedDataException("the schema version is " + version + ", expected "
                    + VersionedCodec.MIN_SCHEMA_VERSION + " to " + VersionedCodec.SCHEMA_VERSION);
        }
        schemaVersion = version;
    }

    public int getSchemaVersion() {
        return schemaVersion;
    }

    /** Returns the reader of a component that exists {@link Since} {@code version}. */
    public ByteReader selectReader(int version) {
        return schemaVersion >= version ? this : new ByteReader(new byte[1]);
    }

    /** Returns the backing array, in which {@link #getPosition} is an index. */
    public byte[] getArray() {
        return bytes;
    }

    public int getPosition() {
        return position;
    }

    /** Returns to a position that {@link #getPosition} gave. */
    public void seek(int earlierPosition) {
        position = earlierPosition;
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

    /** Reads 8 bytes in little-endian order. */
    public long readFixedLong() {
        if (limit - position < Long.BYTES) {
            throw new MalformedDataException("input ends within the 8 bytes at position " + position);
        }
        position += Long.BYTES;
        return (long) FIXED_LONG.get(bytes, position - Long.BYTES);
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

    /** Reads {@code count} unsigned integers. Those of one byte need no call and no access to a field. */
    public long[] readUnsignedColumn(int count) {
        long[] values = new long[count];
        byte[] input = bytes;
        int next = position;
        for (int index = 0; index < count; index++) {
            if (next < limit && input[next] >= 0) {
                values[index] = input[next++];
            } else {
                position = next;
                values[index] = readUnsigned();
                next = position;
            }
        }
        position = next;
        return values;
    }

    public long readSigned() {
        return decodeZigZag(readUnsigned());
    }

    public static long decodeZigZag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }

    public int readSignedInt() {
        return (int) readSigned();
    }

    public boolean readBoolean() {
        int value = readByte();
        if (value > 1) {
            throw new MalformedDataException("boolean " + value + " is neither 0 nor 1");
        }
        return value == 1;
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

    /** Bounds the sum of all further results of {@link #readElementCount}. */
    public void limitElements(int maxCount) {
        remainingElementCount = maxCount;
    }

    /** Like {@link #readLength}, for elements that take many times their encoded size in memory. */
    public int readElementCount() {
        int count = readLength();
        countElements(count);
        return count;
    }

    /** Decodes a byte string of this input, whose elements count against the same limit. */
    <T> T decodeNested(Codec<T> codec, byte[] value) {
        ByteReader nested = new ByteReader(value);
        nested.remainingElementCount = remainingElementCount;
        nested.schemaVersion = schemaVersion;
        T result = codec.read(nested);
        nested.requireEnd();
        remainingElementCount = nested.remainingElementCount;
        return result;
    }

    void requireEnd() {
        if (hasRemaining()) {
            throw new MalformedDataException("unexpected bytes after position " + position);
        }
    }

    void countElements(int count) {
        if (count > remainingElementCount) {
            throw new MalformedDataException(
                    "element count " + count + " exceeds the remaining limit of " + remainingElementCount);
        }
        remainingElementCount -= count;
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

    /** Reads bytes that have no length prefix. */
    public byte[] readRaw(long length) {
        if (length < 0 || length > limit - position) {
            throw new MalformedDataException("input ends within the " + length + " bytes at position " + position);
        }
        position += (int) length;
        return Arrays.copyOfRange(bytes, position - (int) length, position);
    }

    public String readString() {
        int length = skipBytes();
        return new String(bytes, position - length, length, StandardCharsets.UTF_8);
    }
}
