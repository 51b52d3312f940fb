package dev.untaint.json;

import dev.untaint.model.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A fast path for the JSON of {@link PlainType plain types}, which runs a small fraction of Jackson's code: see
 * journal/always-on-cost.md. Thread-safe.
 *
 * <p>It handles one form only, the one that Jackson writes: members in declaration order, no white space, no nulls, and
 * ASCII strings without escapes. For anything else, and if a record throws, it returns null. Jackson then produces the
 * result or the error, so the two never differ. The recursion is over the type, whose depth is fixed.
 */
final class PlainJson {
    private static final byte[] TRUE = "true".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] FALSE = "false".getBytes(StandardCharsets.US_ASCII);
    /** So many digits cannot overflow a long. */
    private static final int MAX_DIGIT_COUNT = 18;

    private static final int MAX_STRING_LENGTH = 1_024;
    private static final int INITIAL_RECORD_BYTES = 112;

    private final byte[] json;
    private int position;

    private PlainJson(byte[] json) {
        this.json = json;
    }

    static byte @Nullable [] encode(PlainType type, Object value) {
        ByteWriter output = new ByteWriter(type.kind == PlainType.Kind.RECORD ? INITIAL_RECORD_BYTES : Long.BYTES);
        try {
            return writeValue(type, value, output) ? output.toByteArray() : null;
        } catch (Throwable _) {
            return null;
        }
    }

    static @Nullable Object decode(PlainType type, byte[] json) {
        PlainJson reader = new PlainJson(json);
        try {
            Object value = reader.readValue(type);
            return reader.position == json.length ? value : null;
        } catch (Throwable _) {
            return null;
        }
    }

    private static boolean writeValue(PlainType type, @Nullable Object value, ByteWriter output) throws Throwable {
        if (value == null) {
            return false;
        } else if (type.kind == PlainType.Kind.RECORD) {
            return writeRecord(type, value, output);
        } else if (type.kind == PlainType.Kind.STRING) {
            return writeString((String) value, output);
        }
        byte[] text = value.toString().getBytes(StandardCharsets.ISO_8859_1);
        output.writeRaw(text, 0, text.length);
        return true;
    }

    private static boolean writeRecord(PlainType type, Object record, ByteWriter output) throws Throwable {
        @Nullable Object[] components = type.getComponents(record);
        for (int index = 0; index < components.length; index++) {
            PlainType.Member member = type.members[index];
            output.writeRaw(member.prefix(), 0, member.prefix().length);
            if (!writeValue(member.type(), components[index], output)) {
                return false;
            }
        }
        output.writeByte('}');
        return true;
    }

    private static boolean writeString(String text, ByteWriter output) {
        if (text.length() > MAX_STRING_LENGTH) {
            return false;
        }
        output.writeByte('"');
        for (int index = 0; index < text.length(); index++) {
            if (!isUnescaped(text.charAt(index))) {
                return false;
            }
            output.writeByte(text.charAt(index));
        }
        output.writeByte('"');
        return true;
    }

    private static boolean isUnescaped(int character) {
        return character >= ' ' && character <= '~' && character != '"' && character != '\\';
    }

    private @Nullable Object readValue(PlainType type) throws Throwable {
        return switch (type.kind) {
            case INT -> readInt();
            case LONG -> readLong();
            case BOOLEAN -> skipBytes(TRUE) ? Boolean.TRUE : skipBytes(FALSE) ? Boolean.FALSE : null;
            case STRING -> readString();
            case RECORD -> readRecord(type);
        };
    }

    private @Nullable Object readRecord(PlainType type) throws Throwable {
        @Nullable Object[] components = new Object[type.members.length];
        for (int index = 0; index < components.length; index++) {
            PlainType.Member member = type.members[index];
            components[index] = skipBytes(member.prefix()) ? readValue(member.type()) : null;
            if (components[index] == null) {
                return null;
            }
        }
        return skipByte('}') ? type.createRecord(components) : null;
    }

    private @Nullable Integer readInt() {
        Long number = readLong();
        return number != null && number == number.intValue() ? number.intValue() : null;
    }

    private @Nullable Long readLong() {
        boolean negative = skipByte('-');
        int start = position;
        long magnitude = 0;
        while (position < json.length && json[position] >= '0' && json[position] <= '9') {
            magnitude = 10 * magnitude + (json[position++] - '0');
        }
        int digitCount = position - start;
        if (digitCount == 0 || digitCount > MAX_DIGIT_COUNT || (digitCount > 1 && json[start] == '0')) {
            return null;
        }
        return negative ? -magnitude : magnitude;
    }

    private @Nullable String readString() {
        if (!skipByte('"')) {
            return null;
        }
        int start = position;
        while (position < json.length && position - start < MAX_STRING_LENGTH && isUnescaped(json[position])) {
            position++;
        }
        int length = position - start;
        return skipByte('"') ? new String(json, start, length, StandardCharsets.ISO_8859_1) : null;
    }

    private boolean skipByte(char expected) {
        boolean found = position < json.length && json[position] == expected;
        position += found ? 1 : 0;
        return found;
    }

    private boolean skipBytes(byte[] expected) {
        int end = Math.min(json.length, position + expected.length);
        boolean found = Arrays.equals(json, position, end, expected, 0, expected.length);
        position = found ? end : position;
        return found;
    }
}
