package dev.untaint.model.record;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.MalformedDataException;

/** A reusable reference to an encoded {@link Value}. Its 2-bit type is stored apart from its content. */
final class ValueView {
    static final int ABSENT = 0;
    static final int INT = 1;
    static final int BYTES = 2;

    private final ByteSlice bytes = new ByteSlice();
    private int type;
    private long number;

    static int getType(Value value) {
        return switch (value) {
            case Value.Absent _ -> ABSENT;
            case Value.Int _ -> INT;
            case Value.Bytes _ -> BYTES;
        };
    }

    static void writeContent(ByteWriter writer, Value value) {
        switch (value) {
            case Value.Absent _ -> {}
            case Value.Int(long number) -> writer.writeSigned(number);
            case Value.Bytes(byte[] bytes) -> writer.writeBytes(bytes);
        }
    }

    void read(ByteReader reader, int valueType) {
        type = valueType;
        switch (valueType) {
            case ABSENT -> {}
            case INT -> number = reader.readSigned();
            case BYTES -> bytes.read(reader);
            default -> throw new MalformedDataException("unknown value type " + valueType);
        }
    }

    Value decode() {
        return switch (type) {
            case ABSENT -> Value.ABSENT;
            case INT -> new Value.Int(number);
            default -> new Value.Bytes(bytes.toByteArray());
        };
    }

    /** Returns the length of a byte string, else 0. */
    int getContentLength() {
        return type == BYTES ? bytes.getLength() : 0;
    }
}
