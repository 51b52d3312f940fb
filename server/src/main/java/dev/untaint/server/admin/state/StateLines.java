package dev.untaint.server.admin.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.model.record.Value;
import dev.untaint.model.store.KeyValues;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.CallMemory;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The rows of an export, an import and a change feed: {@code {"key": KEY, "fields": {NAME: VALUE}}}. */
final class StateLines {
    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    /** The heap for each member of a row or its fields, besides the text: the result, and the check for duplicates. */
    private static final int MEMBER_BYTES = 144;

    /** The body, and the parsed values. */
    private static final int BODY_COPY_COUNT = 2;

    /** A line is decoded to UTF-16, and a string in it is copied by the parser and encoded again. */
    private static final int LINE_COPY_COUNT = 5;

    private static final String ROW_ERROR =
            "expected exactly the members key, a string that is not empty, and fields, an object";

    /** {@code number} is that of the key's last line. */
    record Line(long number, KeyValues values) {}

    private final byte[] body;
    private final int maxValueBytes;
    private final CallMemory memory;

    /** Of the text, and of the members that have been parsed. */
    private long allocatedBytes;

    private long colonCount;

    /** Prepares to parse the {@code body} of an import. */
    StateLines(byte[] body, int maxValueBytes, CallMemory memory) {
        this.body = body;
        this.maxValueBytes = maxValueBytes;
        this.memory = memory;
        int maxLineBytes = 0;
        for (int index = 0, start = 0; index < body.length; index++) {
            colonCount += body[index] == ':' ? 1 : 0;
            start = body[index] == '\n' ? index : start;
            maxLineBytes = Math.max(maxLineBytes, index - start);
        }
        allocatedBytes = (long) BODY_COPY_COUNT * body.length + (long) LINE_COPY_COUNT * maxLineBytes;
    }

    /** Waits for the memory that {@link #parseLines} and its result need. */
    CallMemory.Reservation reserveMemory() throws InterruptedException {
        addAllocatedBytes(0);
        return memory.reserve(allocatedBytes + MEMBER_BYTES * colonCount, body.length);
    }

    private void addAllocatedBytes(long byteCount) {
        allocatedBytes += byteCount;
        memory.requireCapacity(allocatedBytes, "send fewer or shorter lines");
    }

    static ObjectNode createRow(KeyValues values) {
        ObjectNode row = Json.createObject().put("key", values.key());
        ObjectNode fields = row.putObject("fields");
        values.fields().forEach(field -> fields.set(field.name(), Json.toNode(field.value())));
        return row;
    }

    /** Returns one element for each key, with its fields in the order of their lines. Throws 400 for a bad line. */
    Collection<Line> parseLines(long firstNumber) {
        Map<String, Line> lines = new LinkedHashMap<>();
        long number = firstNumber;
        for (int start = 0, end = 0; start < body.length; start = ++end, number++) {
            while (end < body.length && body[end] != '\n') {
                end++;
            }
            KeyValues values = parseLine(ByteBuffer.wrap(body, start, end - start), number);
            if (values != null) {
                lines.merge(values.key(), new Line(number, values), (earlier, later) -> {
                    earlier.values.fields().addAll(later.values.fields());
                    return new Line(later.number, earlier.values);
                });
            }
        }
        return lines.values();
    }

    /** Returns null for a blank line. */
    private @Nullable KeyValues parseLine(ByteBuffer bytes, long number) {
        try {
            CharBuffer text = UTF_8.newDecoder().decode(bytes);
            // Concatenated files can have a byte order mark in any line.
            text.position(text.hasRemaining() && text.get(0) == '\uFEFF' ? 1 : 0);
            if (text.chars().allMatch(Character::isWhitespace)) {
                return null;
            }
            try (JsonParser parser = MAPPER.createParser(text.array(), text.position(), text.remaining())) {
                return readRow(parser);
            }
        } catch (CharacterCodingException _) {
            throw ApiException.createInvalid("line " + number + " is not valid UTF-8, or has an unpaired surrogate");
        } catch (JacksonException error) {
            throw ApiException.createInvalid(
                    "line " + number + " is not one JSON object: " + error.getOriginalMessage());
        } catch (IllegalArgumentException error) {
            throw ApiException.createInvalid("line " + number + ": " + error.getMessage());
        }
    }

    private KeyValues readRow(JsonParser parser) throws CharacterCodingException {
        String key = "";
        List<KeyValues.Entry> fields = null;
        boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
        for (String member; isObject && (member = parser.nextName()) != null; ) {
            addAllocatedBytes(MEMBER_BYTES);
            JsonToken token = parser.nextToken();
            if (member.equals("key") && token == JsonToken.VALUE_STRING) {
                key = parser.getString();
            } else if (member.equals("fields") && token == JsonToken.START_OBJECT) {
                fields = readFields(parser);
            } else {
                throw new IllegalArgumentException(ROW_ERROR);
            }
        }
        if (key.isEmpty() || fields == null) {
            throw new IllegalArgumentException(ROW_ERROR);
        } else if (parser.nextToken() != null) {
            throw new StreamReadException(parser, "another value follows it");
        }
        encodeText(key);
        return new KeyValues(key, fields);
    }

    private List<KeyValues.Entry> readFields(JsonParser parser) throws CharacterCodingException {
        List<KeyValues.Entry> fields = new ArrayList<>(1);
        for (String name; (name = parser.nextName()) != null; ) {
            addAllocatedBytes(MEMBER_BYTES);
            encodeText(name);
            Value value = readValue(parser);
            if (value == null) {
                throw new IllegalArgumentException("the field " + name
                        + " must be a 64-bit integer, a string, null, {\"base64\": TEXT} or {\"json\": VALUE}");
            }
            fields.add(new KeyValues.Entry(name, value));
        }
        return fields;
    }

    /** Returns null if the next value has none of the allowed forms. */
    private @Nullable Value readValue(JsonParser parser) throws CharacterCodingException {
        return switch (parser.nextToken()) {
            case VALUE_NULL -> Value.ABSENT;
            case VALUE_NUMBER_INT ->
                parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                        ? null
                        : new Value.Int(parser.getLongValue());
            case VALUE_STRING -> new Value.Bytes(encodeText(parser.getString()));
            case START_OBJECT -> {
                String form = parser.nextName();
                JsonToken token = form == null ? null : parser.nextToken();
                byte[] content = "base64".equals(form) && token == JsonToken.VALUE_STRING
                        ? Base64.getDecoder().decode(parser.getString())
                        : "json".equals(form) && token != JsonToken.VALUE_NULL ? encodeText(readJson(parser)) : null;
                yield content == null || parser.nextName() != null ? null : new Value.Bytes(content);
            }
            default -> null;
        };
    }

    /** Returns the text of the current value. It builds no tree, which would take up to 100 times the text's size. */
    private String readJson(JsonParser parser) {
        var text = new StringWriter();
        try (JsonGenerator generator = MAPPER.createGenerator(text)) {
            generator.copyCurrentEventExact(parser);
            while (!generator.streamWriteContext().inRoot()) {
                parser.nextToken();
                generator.copyCurrentEventExact(parser);
                if (text.getBuffer().length() > maxValueBytes) {
                    throw new IllegalArgumentException(
                            "value exceeds the limit max_value_bytes: more than " + maxValueBytes);
                }
            }
        }
        return text.toString();
    }

    /** Throws for an unpaired surrogate, which {@link String#getBytes} would replace. */
    private static byte[] encodeText(String text) throws CharacterCodingException {
        if (text.codePoints().anyMatch(code -> Character.getType(code) == Character.SURROGATE)) {
            throw new CharacterCodingException();
        }
        return text.getBytes(UTF_8);
    }
}
