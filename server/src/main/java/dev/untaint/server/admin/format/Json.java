package dev.untaint.server.admin.format;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.record.Value;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The JSON conventions of the admin API. */
public final class Json {
    /** An unknown member is an error, because a misspelt member of a selector would select too much. */
    public static final JsonMapper MAPPER = JsonMapper.builder(
                    JsonFactory.builder().rootValueSeparator("").build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .addModule(StrictNumbers.createModule())
            .disable(
                    StreamWriteFeature.AUTO_CLOSE_TARGET,
                    StreamWriteFeature.AUTO_CLOSE_CONTENT,
                    StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            .build();

    public static final String LINES_TYPE = "application/jsonl";

    private static final int MAX_DOCUMENT_DEPTH = 100;
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final JsonMapper DOCUMENT_MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_DOCUMENT_DEPTH)
                            .build())
                    .build())
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    private Json() {}

    public static void respond(Context context, Object body) {
        context.contentType(ContentType.APPLICATION_JSON).result(MAPPER.writeValueAsBytes(body));
    }

    static void endLine(JsonGenerator json) {
        json.writeEndObject().writeRaw('\n');
    }

    public static String formatTime(long millis) {
        return Instant.ofEpochMilli(millis).toString();
    }

    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public static List<String> formatConstants(Stream<? extends Enum<?>> constants) {
        return constants.map(Json::formatConstant).distinct().toList();
    }

    public static ObjectNode createObject() {
        return MAPPER.createObjectNode();
    }

    public static void writeLine(JsonGenerator json, JsonNode row) {
        json.writePOJO(row).writeRaw('\n');
    }

    public static ObjectNode parseRow(byte[] line) {
        return MAPPER.readValue(line, ObjectNode.class);
    }

    /** Reads a call's body, and refuses one that is empty or null, or whose text would change when it is stored. */
    public static <T> T readBody(Context context, Class<T> type) {
        try (JsonParser parser = MAPPER.reader()
                .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .createParser(context.bodyAsBytes())) {
            CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
            while (parser.nextToken() != null) {
                if (!encoder.canEncode(parser.getString())) {
                    throw ApiException.createInvalid("a string of the body has an unpaired surrogate");
                }
            }
        }
        T body = MAPPER.readValue(context.bodyAsBytes(), type);
        if (body == null) {
            throw ApiException.createInvalid("the body must be a JSON object");
        }
        return body;
    }

    public static @Nullable String formatRequestId(long id) {
        return id == Ids.NONE ? null : Ids.formatRequestId(id);
    }

    static @Nullable String formatTraceId(TraceId id) {
        return id.equals(TraceId.NONE) ? null : id.toString();
    }

    /** Returns the request id in a member of {@code row}, or {@link Ids#NONE} if the member is null. */
    public static long getRequestId(JsonNode row, String member) {
        return Ids.parseRequestId(getText(row, member));
    }

    /** Returns a member as text, which is empty if the member is null or missing. */
    public static String getText(JsonNode row, String member) {
        return row.hasNonNull(member) ? row.path(member).asString("") : "";
    }

    /** Returns null for an absent value, a string for UTF-8 bytes, and an object with {@code base64} for others. */
    public static JsonNode toNode(Value value) {
        return switch (value) {
            case Value.Absent _ -> NODES.nullNode();
            case Value.Int(long number) -> NODES.numberNode(number);
            case Value.Bytes(byte[] bytes) -> {
                try {
                    yield NODES.stringNode(StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(bytes))
                            .toString());
                } catch (CharacterCodingException _) {
                    yield createObject().put("base64", Base64.getEncoder().encodeToString(bytes));
                }
            }
        };
    }

    static void writeValue(JsonGenerator json, String name, Value value) {
        json.writePOJOProperty(name, toNode(value));
    }

    /** Parses an input or a payload. One that is malformed or too deep to embed in a row is returned as its text. */
    public static JsonNode parseDocument(byte[] document) {
        try {
            return document.length == 0 ? NODES.nullNode() : DOCUMENT_MAPPER.readValue(document, JsonNode.class);
        } catch (JacksonException | NumberFormatException _) {
            return toNode(new Value.Bytes(document));
        }
    }
}
