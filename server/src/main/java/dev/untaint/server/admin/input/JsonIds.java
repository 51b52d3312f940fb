package dev.untaint.server.admin.input;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Reads JSON Lines or a JSON array, whose rows are ids, or objects with a member that holds one or a list of them. */
final class JsonIds {
    /** Splunk and Jaeger wrap their rows in these members. They count only in an object without an id of its own. */
    private static final Set<String> WRAPPER_NAMES = Set.of("result", "data");

    private static final ObjectReader SUBTREE_READER =
            JsonMapper.shared().reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private JsonIds() {}

    static void readIds(Reader reader, IdCollector ids) {
        try (JsonParser parser = JsonMapper.shared().createParser(reader)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.START_OBJECT) {
                    readObject(parser, parser.currentTokenLocation().getLineNr(), ids);
                } else if (token.isScalarValue()) {
                    ids.addId(
                            parser.getString(),
                            null,
                            parser.currentTokenLocation().getLineNr());
                }
            }
        } catch (JacksonException error) {
            if (error.getCause() instanceof IOException cause) {
                throw new UncheckedIOException(cause);
            }
            String subject = error.getLocation() == null
                    ? "it"
                    : "line " + error.getLocation().getLineNr();
            throw new IllegalArgumentException(subject + " is not valid JSON: " + error.getOriginalMessage(), error);
        }
    }

    /** A row whose request id is null is refused: its trace may have other requests. */
    private static void readObject(JsonParser parser, int lineNumber, IdCollector ids) {
        List<JsonNode> wrappedRows = new ArrayList<>();
        Map<String, JsonNode> arrays = new TreeMap<>();
        NavigableMap<IdKind, List<String>> cellsByKind = new TreeMap<>();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            IdKind kind = IdKind.findByName(name);
            parser.nextToken();
            if (WRAPPER_NAMES.contains(name) || (kind == null && parser.isExpectedStartArrayToken())) {
                JsonNode content = SUBTREE_READER.readTree(parser);
                if (content.isArray()) {
                    arrays.put(name, content);
                }
                if (WRAPPER_NAMES.contains(name)) {
                    (content.isArray() ? content.valueStream() : Stream.of(content)).forEach(wrappedRows::add);
                }
            } else if (kind == null) {
                parser.skipChildren();
            } else if (parser.isExpectedStartArrayToken()) {
                cellsByKind.putIfAbsent(kind, List.of());
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    ids.addId(
                            parser.getValueAsString(""),
                            kind,
                            parser.currentTokenLocation().getLineNr());
                }
            } else if (cellsByKind.put(kind, List.of(parser.skipChildren().getValueAsString(""))) != null) {
                throw new IllegalArgumentException(
                        "the JSON object in line " + lineNumber + " has two members of ids; keep one");
            }
        }
        if (cellsByKind.isEmpty()
                && !wrappedRows.isEmpty()
                && wrappedRows.stream().allMatch(JsonNode::isObject)) {
            for (JsonNode row : wrappedRows) {
                try (JsonParser rowParser = JsonMapper.shared().treeAsTokens(row)) {
                    rowParser.nextToken();
                    readObject(rowParser, lineNumber, ids);
                }
            }
            return;
        } else if (cellsByKind.isEmpty()) {
            throw new IllegalArgumentException(
                    "the JSON object in line " + lineNumber + " has no member request_id or trace_id");
        }
        arrays.forEach((name, rows) -> {
            if (hasOtherIds(
                    rows, cellsByKind.values().stream().flatMap(List::stream).toList())) {
                throw new IllegalArgumentException(
                        "the JSON object in line " + lineNumber + " has an id, and the rows in its member " + name
                                + " have others; keep only those that you mean");
            }
        });
        cellsByKind.firstEntry().getValue().forEach(cell -> ids.addId(cell, cellsByKind.firstKey(), lineNumber));
    }

    /** An export's envelope may have the id of the search itself. The spans of a trace only repeat the trace's. */
    private static boolean hasOtherIds(JsonNode rows, List<String> ownIds) {
        return rows.valueStream()
                .flatMap(JsonNode::propertyStream)
                .anyMatch(member -> IdKind.findByName(member.getKey()) != null
                        && !member.getValue().isNull()
                        && !ownIds.contains(member.getValue().asString("")));
    }
}
