package dev.untaint.server.admin.format;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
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
import tools.jackson.core.JsonToken;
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
    /** Reads and writes the nodes' own rows. A number of a document can have more digits when it is written again. */
    public static final JsonMapper MAPPER = createMapper(createRowFactory(
            StreamReadConstraints.builder().maxNumberLength(2 * StreamReadConstraints.DEFAULT_MAX_NUM_LEN)));

    public static final String LINES_TYPE = "application/jsonl";

    private static final int MAX_DOCUMENT_DEPTH = 100;

    /** A token takes about 50 bytes in a tree, which no memory budget counts. */
    private static final int MAX_DOCUMENT_TOKENS = 250_000;

    private static final int ESCAPE_BYTES = 6;
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final JsonMapper BODY_MAPPER = createMapper(new JsonFactory());
    private static final JsonMapper DOCUMENT_MAPPER = createMapper(createRowFactory(
            StreamReadConstraints.builder().maxNestingDepth(MAX_DOCUMENT_DEPTH).maxTokenCount(MAX_DOCUMENT_TOKENS)));

    private Json() {}

    /** An unknown member is an error, because a misspelt member of a selector would select too much. */
    private static JsonMapper createMapper(JsonFactory factory) {
        return JsonMapper.builder(factory)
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
    }

    /** The table of names would retain clients' member names, and each parser would copy it. */
    private static JsonFactory createRowFactory(StreamReadConstraints.Builder limits) {
        return JsonFactory.builder()
                .rootValueSeparator("")
                .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                .streamReadConstraints(limits.build())
                .build();
    }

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
        try (JsonParser parser = BODY_MAPPER
                .reader()
                .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .createParser(context.bodyAsBytes())) {
            CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
            while (parser.nextToken() != null) {
                if (!encoder.canEncode(parser.getString())) {
                    throw ApiException.createInvalid("a string of the body has an unpaired surrogate");
                }
            }
        }
        T body = BODY_MAPPER.readValue(context.bodyAsBytes(), type);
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

    /** Returns a string member of the object in {@code body} without building its tree, or else an empty string. */
    public static String readTextMember(byte[] body, String name) {
        try (JsonParser parser = BODY_MAPPER.createParser(body)) {
            parser.nextToken();
            for (String member = parser.nextName(); member != null; member = parser.nextName()) {
                if (parser.nextToken() == JsonToken.VALUE_STRING && member.equals(name)) {
                    return parser.getString();
                }
                parser.skipChildren();
            }
            return "";
        }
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
                String text = decodeUtf8(bytes);
                yield text == null ? createBase64(bytes) : NODES.stringNode(text);
            }
        };
    }

    static void writeValue(JsonGenerator json, String name, Value value) {
        json.writePOJOProperty(name, toNode(value));
    }

    /**
     * Parses an input or a payload. One that is malformed, or too deep or large to embed in a row, is returned as its
     * text, or in base64 if escapes would more than double it.
     */
    public static JsonNode parseDocument(byte[] document) {
        String text = decodeUtf8(document);
        if (text == null) {
            return createBase64(document);
        }
        try {
            return text.isEmpty() ? NODES.nullNode() : DOCUMENT_MAPPER.readValue(text, JsonNode.class);
        } catch (JacksonException | NumberFormatException _) {
            return countEscapedBytes(document) > 2L * document.length ? createBase64(document) : NODES.stringNode(text);
        }
    }

    /** Returns about the size of {@code bytes} as a JSON string. */
    static long countEscapedBytes(byte[] bytes) {
        long count = 0;
        for (byte value : bytes) {
            count += value >= 0 && value < ' ' && value != '\n' && value != '\t' ? ESCAPE_BYTES : 1;
        }
        return count;
    }

    private static JsonNode createBase64(byte[] bytes) {
        return createObject().put("base64", Base64.getEncoder().encodeToString(bytes));
    }

    private static @Nullable String decodeUtf8(byte[] bytes) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException _) {
            return null;
        }
    }
}
