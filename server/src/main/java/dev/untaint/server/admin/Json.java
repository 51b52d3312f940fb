package dev.untaint.server.admin;

import dev.untaint.core.record.Value;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON conventions of the admin API. */
final class Json {
    /** An unknown member is an error, because a misspelt member of a selector would select too much. */
    static final JsonMapper MAPPER = JsonMapper.builder(
                    JsonFactory.builder().rootValueSeparator("").build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .disable(
                    StreamWriteFeature.AUTO_CLOSE_TARGET,
                    StreamWriteFeature.AUTO_CLOSE_CONTENT,
                    StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            .build();

    static final String LINES_TYPE = "application/jsonl";

    private Json() {}

    static void respond(Context context, Object body) {
        context.contentType(ContentType.APPLICATION_JSON).result(MAPPER.writeValueAsBytes(body));
    }

    static void endLine(JsonGenerator json) {
        json.writeEndObject().writeRaw('\n');
    }

    static String formatTime(long millis) {
        return Instant.ofEpochMilli(millis).toString();
    }

    static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** Writes null for an absent value, a string for UTF-8 bytes, and an object with {@code base64} for others. */
    static void writeValue(JsonGenerator json, String name, Value value) {
        json.writeName(name);
        switch (value) {
            case Value.Absent _ -> json.writeNull();
            case Value.Int(long number) -> json.writeNumber(number);
            case Value.Bytes(byte[] bytes) -> {
                try {
                    json.writeString(StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(bytes))
                            .toString());
                } catch (CharacterCodingException _) {
                    json.writeStartObject().writeBinaryProperty("base64", bytes).writeEndObject();
                }
            }
        }
    }

    /** Writes an input or a payload, which services encode as JSON. */
    static void writeDocument(JsonGenerator json, String name, byte[] document) {
        json.writeName(name).writePOJO(document.length == 0 ? null : MAPPER.readTree(document));
    }
}
