package dev.untaint.model.record;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.MalformedDataException;

/**
 * Encodes a record as a template, which many records share, and its values. Unlike a compressed block, a single record
 * can then be decoded. The decimal numbers within a text are values, and the text around them belongs to the template.
 * Not thread-safe.
 *
 * <pre>
 * template: | literal bytes | placeholder | literal bytes | placeholder | ... | literal bytes | END |
 * TEXT is followed by the count n of its numbers, and the n + 1 strings around them.
 * </pre>
 */
public final class RecordTemplate {
    private static final int END = 0;
    private static final int REQUEST_ID = 1;
    private static final int VARINT = 2;
    private static final int FIXED_LONG = 3;
    private static final int BYTES = 4;
    private static final int TEXT = 5;
    private static final int ZEROS = 6;

    /** A longer text, or one with more numbers, such as a UUID, would have a template of its own. */
    private static final int MAX_TEXT_BYTES = 127;

    private static final int MAX_TEXT_NUMBERS = 4;
    private static final int MAX_DIGITS = 18;

    private static final int KEY_SLOT_COUNT = 64;

    /** A template costs about as much as this many copies of a key. */
    private static final int MIN_SHARED_KEY_USES = 8;

    /** A direct-mapped table of the last keys without a number, and how often each has followed itself in its slot. */
    private final long[] keyHashes = new long[KEY_SLOT_COUNT];

    private final int[] keyUseCounts = new int[KEY_SLOT_COUNT];

    private final ByteWriter template = new ByteWriter();
    private final ByteWriter values = new ByteWriter();
    private final ByteWriter literals = new ByteWriter();
    /** The start and the end of each number of a text. */
    private final int[] numberBounds = new int[2 * MAX_TEXT_NUMBERS];

    /** Replaces the content of {@code record}. */
    public static void expand(ByteReader template, ByteReader values, long requestId, ByteWriter record) {
        record.clear();
        while (true) {
            copyContent(template, record);
            int placeholder = template.readByte();
            switch (placeholder) {
                case END -> {
                    return;
                }
                case REQUEST_ID -> record.writeFixedLong(requestId);
                case VARINT -> record.writeUnsigned(values.readUnsigned());
                case FIXED_LONG -> record.writeFixedLong(values.readFixedLong());
                case BYTES -> {
                    int start = values.getPosition();
                    values.skipBytes();
                    record.writeRaw(values.getArray(), start, values.getPosition() - start);
                }
                case ZEROS -> record.writeBytes(new byte[(int) values.readUnsigned()]);
                case TEXT -> expandText(template, values, record);
                default -> throw new MalformedDataException("unknown placeholder " + placeholder);
            }
        }
    }

    public ByteWriter getTemplate() {
        return template;
    }

    public ByteWriter getValues() {
        return values;
    }

    void clear() {
        template.clear();
        values.clear();
    }

    /** Returns the writer for the next bytes of the record that belong to the template. */
    ByteWriter getLiterals() {
        return literals;
    }

    void addRequestId() {
        addPlaceholder(REQUEST_ID);
    }

    void addSigned(long value) {
        addPlaceholder(VARINT);
        values.writeSigned(value);
    }

    /** Adds a byte string of {@code length} zeros, of which only the length is stored. */
    void addZeros(int length) {
        addPlaceholder(ZEROS);
        values.writeUnsigned(length);
    }

    void addFixedLong(long value) {
        addPlaceholder(FIXED_LONG);
        values.writeFixedLong(value);
    }

    /** Adds a byte string that, without a number, probably differs between records. */
    void addText(ByteSlice text) {
        addText(text, findNumbers(text));
    }

    private void addText(ByteSlice text, int numberCount) {
        if (numberCount <= 0) {
            addPlaceholder(BYTES);
            text.writeTo(values);
            return;
        }
        addPlaceholder(TEXT);
        template.writeByte(numberCount);
        byte[] bytes = text.getArray();
        int position = text.getOffset();
        for (int index = 0; index < numberCount; index++) {
            addTextPart(bytes, position, numberBounds[2 * index]);
            long number = 0;
            for (position = numberBounds[2 * index]; position < numberBounds[2 * index + 1]; position++) {
                number = 10 * number + bytes[position] - '0';
            }
            values.writeUnsigned(number);
        }
        addTextPart(bytes, position, text.getOffset() + text.getLength());
    }

    /** Adds a byte string that, without a number, many records probably share. */
    void addName(ByteSlice name) {
        int numberCount = findNumbers(name);
        if (numberCount == 0) {
            name.writeTo(literals);
        } else {
            addText(name, numberCount);
        }
    }

    /** Like {@link #addText}, but a hot key without a number, like that of a global counter, joins the template. */
    void addKey(ByteSlice key) {
        int numberCount = findNumbers(key);
        if (numberCount == 0 && countKeyUse(key) >= MIN_SHARED_KEY_USES) {
            key.writeTo(literals);
        } else {
            addText(key, numberCount);
        }
    }

    private int countKeyUse(ByteSlice key) {
        long hash = key.computeHash(0);
        int slot = (int) hash & (KEY_SLOT_COUNT - 1);
        keyUseCounts[slot] = keyHashes[slot] == hash ? Math.min(keyUseCounts[slot] + 1, MIN_SHARED_KEY_USES) : 1;
        keyHashes[slot] = hash;
        return keyUseCounts[slot];
    }

    void finish() {
        addPlaceholder(END);
    }

    private void addTextPart(byte[] bytes, int start, int end) {
        template.writeUnsigned(end - start);
        template.writeRaw(bytes, start, end - start);
    }

    private void addPlaceholder(int placeholder) {
        addTextPart(literals.getArray(), 0, literals.size());
        template.writeByte(placeholder);
        literals.clear();
    }

    /** Fills {@link #numberBounds}. Returns the count of numbers, or -1 if the text is no template. */
    private int findNumbers(ByteSlice text) {
        if (text.getLength() > MAX_TEXT_BYTES) {
            return -1;
        }
        byte[] bytes = text.getArray();
        int end = text.getOffset() + text.getLength();
        int count = 0;
        for (int position = text.getOffset(); position < end; ) {
            int start = position++;
            boolean isLeadingZero = bytes[start] == '0' && position < end && isDigit(bytes[position]);
            if (isDigit(bytes[start]) && !isLeadingZero) {
                if (count == MAX_TEXT_NUMBERS) {
                    return -1;
                }
                while (position < Math.min(end, start + MAX_DIGITS) && isDigit(bytes[position])) {
                    position++;
                }
                numberBounds[2 * count] = start;
                numberBounds[2 * count + 1] = position;
                count++;
            }
        }
        return count;
    }

    private static boolean isDigit(byte value) {
        return value >= '0' && value <= '9';
    }

    private static void expandText(ByteReader template, ByteReader values, ByteWriter record) {
        int lengthIndex = record.size();
        record.writeByte(0);
        for (int remaining = template.readByte(); remaining > 0; remaining--) {
            copyContent(template, record);
            writeDecimal(values.readUnsigned(), record);
        }
        copyContent(template, record);
        record.getArray()[lengthIndex] = (byte) (record.size() - lengthIndex - 1);
    }

    private static void writeDecimal(long number, ByteWriter record) {
        int low = record.size();
        long rest = number;
        do {
            record.writeByte('0' + (int) (rest % 10));
            rest /= 10;
        } while (rest > 0);
        byte[] bytes = record.getArray();
        for (int high = record.size() - 1; low < high; low++, high--) {
            byte digit = bytes[low];
            bytes[low] = bytes[high];
            bytes[high] = digit;
        }
    }

    private static void copyContent(ByteReader source, ByteWriter target) {
        int length = source.skipBytes();
        target.writeRaw(source.getArray(), source.getPosition() - length, length);
    }
}
