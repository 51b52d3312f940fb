package dev.untaint.server.admin.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.model.record.Value;
import dev.untaint.model.store.KeyValues;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The rows of an export, an import and a change feed: {@code {"key": KEY, "fields": {NAME: VALUE}}}. */
final class StateLines {
    private static final ObjectReader READER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build()
            .readerFor(JsonNode.class);

    /** {@code number} is that of the key's last line. */
    record Line(long number, KeyValues values) {}

    private StateLines() {}

    static ObjectNode createRow(KeyValues values) {
        ObjectNode row = Json.createObject().put("key", values.key());
        ObjectNode fields = row.putObject("fields");
        values.fields().forEach(field -> fields.set(field.name(), Json.toNode(field.value())));
        return row;
    }

    /** Returns one element for each key, with its fields in the order of their lines. Throws 400 for a bad line. */
    static Collection<Line> parseLines(byte[] body, long firstNumber) {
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
    private static @Nullable KeyValues parseLine(ByteBuffer bytes, long number) {
        try {
            String text = UTF_8.newDecoder().decode(bytes).toString();
            // Concatenated files can have a byte order mark in any line.
            String json = text.startsWith("\uFEFF") ? text.substring(1) : text;
            return json.isBlank() ? null : convertRow(READER.readValue(json));
        } catch (CharacterCodingException _) {
            throw ApiException.createInvalid("line " + number + " is not valid UTF-8, or has an unpaired surrogate");
        } catch (JacksonException error) {
            throw ApiException.createInvalid(
                    "line " + number + " is not one JSON object: " + error.getOriginalMessage());
        } catch (IllegalArgumentException error) {
            throw ApiException.createInvalid("line " + number + ": " + error.getMessage());
        }
    }

    private static KeyValues convertRow(JsonNode row) throws CharacterCodingException {
        if (row.size() != 2
                || !row.path("fields").isObject()
                || row.path("key").stringValue("").isEmpty()) {
            throw new IllegalArgumentException(
                    "expected exactly the members key, a string that is not empty, and fields, an object");
        }
        List<KeyValues.Entry> fields = new ArrayList<>(row.path("fields").size());
        for (Map.Entry<String, JsonNode> field : row.path("fields").properties()) {
            encodeText(field.getKey());
            fields.add(new KeyValues.Entry(field.getKey(), convertValue(field.getKey(), field.getValue())));
        }
        encodeText(row.path("key").stringValue());
        return new KeyValues(row.path("key").stringValue(), fields);
    }

    private static Value convertValue(String name, JsonNode value) throws CharacterCodingException {
        if (value.isNull()) {
            return Value.ABSENT;
        } else if (value.isIntegralNumber() && value.canConvertToLong()) {
            return new Value.Int(value.longValue());
        } else if (value.isString()) {
            return new Value.Bytes(encodeText(value.stringValue()));
        } else if (value.size() == 1 && value.path("base64").isString()) {
            return new Value.Bytes(
                    Base64.getDecoder().decode(value.path("base64").stringValue()));
        } else if (value.size() == 1 && value.hasNonNull("json")) {
            return new Value.Bytes(encodeText(value.path("json").toString()));
        }
        throw new IllegalArgumentException("the field " + name
                + " must be a 64-bit integer, a string, null, {\"base64\": TEXT} or {\"json\": VALUE}");
    }

    /** Throws for an unpaired surrogate, which {@link String#getBytes} would replace. */
    private static byte[] encodeText(String text) throws CharacterCodingException {
        if (text.codePoints().anyMatch(code -> Character.getType(code) == Character.SURROGATE)) {
            throw new CharacterCodingException();
        }
        return text.getBytes(UTF_8);
    }
}
