package dev.untaint.cli.incident;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.rocksdb.NativeLibrary;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Removes from an import's lines each field that a later line sets again. A shard knows only the value that an import
 * has last given to a field, so it would take a repetition of an earlier line for a correction. The index of the last
 * lines is on disk. A malformed line passes unchanged, so that the server names it.
 */
final class SupersededFields implements AutoCloseable {
    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    /** A member of a row's {@code fields}, with its range in the row's text. */
    private record Field(String name, int start, int end) {}

    /** {@code fields} is not empty. */
    private record Row(String text, String key, List<Field> fields) {
        byte[] createIndexKey(Field field) {
            return (key.length() + " " + key + field.name).getBytes(UTF_8);
        }
    }

    @FunctionalInterface
    private interface LineVisitor {
        void visitLine(long number, ByteBuffer line) throws RocksDBException;
    }

    private final Options options;
    private final WriteOptions writeOptions;
    private final RocksDB lastLines;
    private long firstChangedLine = Long.MAX_VALUE;

    /** Creates the index in {@code directory}, which the caller deletes. */
    SupersededFields(Path directory) throws IOException {
        NativeLibrary.load();
        options = new Options().setCreateIfMissing(true).setAvoidFlushDuringShutdown(true);
        writeOptions = new WriteOptions().setDisableWAL(true);
        try {
            lastLines = RocksDB.open(options, directory.toString());
        } catch (RocksDBException error) {
            writeOptions.close();
            options.close();
            throw new IOException("cannot create an index in " + directory, error);
        }
    }

    /** Must get all lines, in order, before {@link #removeFields} gets any. */
    void indexLines(byte[] lines, long firstLine) throws IOException {
        visitLines(lines, firstLine, (number, line) -> {
            Row row = parseRow(line);
            if (row != null) {
                byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(number).array();
                for (Field field : row.fields) {
                    lastLines.put(writeOptions, row.createIndexKey(field), value);
                }
            }
        });
    }

    /** Returns {@code lines} without the superseded fields. Each line keeps its number. */
    byte[] removeFields(byte[] lines, long firstLine) throws IOException {
        var result = new ByteArrayOutputStream(lines.length);
        visitLines(lines, firstLine, (number, line) -> {
            Row row = parseRow(line);
            String text = row == null || row.fields.isEmpty() ? null : removeFields(row, number);
            if (text == null) {
                result.write(lines, line.position(), line.remaining());
            } else {
                firstChangedLine = Math.min(firstChangedLine, number);
                result.writeBytes(text.getBytes(UTF_8));
            }
        });
        return result.toByteArray();
    }

    /** Returns the key of each line without fields, or a blank line if it has no valid key. Each keeps its number. */
    static byte[] removeAllFields(byte[] lines) throws IOException {
        var result = new ByteArrayOutputStream();
        visitLines(lines, 1, (_, line) -> {
            Row row = parseRow(line);
            if (row != null && !row.key.isEmpty() && UTF_8.newEncoder().canEncode(row.key)) {
                result.writeBytes(MAPPER.writeValueAsBytes(Map.of("key", row.key, "fields", Map.of())));
            }
            result.write('\n');
        });
        return result.toByteArray();
    }

    /** Returns the first line that has lost a field, or {@link Long#MAX_VALUE}. */
    long getFirstChangedLine() {
        return firstChangedLine;
    }

    /** Returns null if the row keeps all its fields. */
    private @Nullable String removeFields(Row row, long number) throws RocksDBException {
        var kept = new StringJoiner(
                ",", row.text.substring(0, row.fields.getFirst().start), row.text.substring(row.fields.getLast().end));
        boolean isChanged = false;
        for (Field field : row.fields) {
            byte[] lastLine = lastLines.get(row.createIndexKey(field));
            if (lastLine != null && ByteBuffer.wrap(lastLine).getLong() > number) {
                isChanged = true;
            } else {
                kept.add(row.text.substring(field.start, field.end));
            }
        }
        return isChanged ? kept.toString() : null;
    }

    /** Each line includes its line feed. */
    private static void visitLines(byte[] lines, long firstLine, LineVisitor visitor) throws IOException {
        long number = firstLine;
        for (int start = 0, end = 0; end < lines.length; end++) {
            if (lines[end] == '\n' || end == lines.length - 1) {
                try {
                    visitor.visitLine(number++, ByteBuffer.wrap(lines, start, end + 1 - start));
                } catch (RocksDBException error) {
                    throw new IOException("the temporary index of the lines has failed", error);
                }
                start = end + 1;
            }
        }
    }

    /** Returns null for a line that is malformed. */
    private static @Nullable Row parseRow(ByteBuffer line) {
        try {
            String decoded = UTF_8.newDecoder().decode(line.duplicate()).toString();
            String text = decoded.startsWith("\uFEFF") ? decoded.substring(1) : decoded;
            String key = null;
            List<Field> fields = new ArrayList<>();
            try (JsonParser parser = MAPPER.createParser(text.toCharArray())) {
                boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
                for (String member; isObject && (member = parser.nextName()) != null; ) {
                    JsonToken token = parser.nextToken();
                    if (member.equals("key") && token == JsonToken.VALUE_STRING) {
                        key = parser.getString();
                    } else if (member.equals("fields") && token == JsonToken.START_OBJECT) {
                        readFields(parser, fields);
                    } else {
                        return null;
                    }
                }
            }
            return key == null ? null : new Row(text, key, fields);
        } catch (CharacterCodingException | JacksonException _) {
            return null;
        }
    }

    private static void readFields(JsonParser parser, List<Field> fields) {
        for (String name; (name = parser.nextName()) != null; ) {
            int start = (int) parser.currentTokenLocation().getCharOffset();
            parser.nextToken();
            parser.skipChildren().finishToken();
            fields.add(new Field(name, start, (int) parser.currentLocation().getCharOffset()));
        }
    }

    @Override
    public void close() {
        lastLines.close();
        writeOptions.close();
        options.close();
    }
}
