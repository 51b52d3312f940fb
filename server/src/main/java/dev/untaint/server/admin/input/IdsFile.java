package dev.untaint.server.admin.input;

import dev.untaint.config.TextFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * The ids in a plain list, in CSV or in JSON, as spreadsheets, log tools and this product export them. They are
 * distinct and in file order, and there is at least one. The file is read as a stream.
 */
public record IdsFile(List<String> requestIds, List<String> traceIds) {
    private static final long MAX_BYTES = 512L << 20;
    private static final Pattern JSON_START = Pattern.compile("\\s*(\\{\\s*\"|\\[\\s*[{\"\\]])");

    /** The format and the header must be evident from this many characters. */
    private static final int PREFIX_LENGTH = 1 << 16;

    /** Throws {@link IllegalArgumentException} with the line, the value and the remedy if the file cannot be used. */
    public static IdsFile parse(InputStream input) throws IOException {
        InputStream bounded = BoundedInputStream.builder()
                .setInputStream(input)
                .setMaxCount(MAX_BYTES)
                .setOnMaxCount((_, _) -> {
                    throw new IllegalArgumentException("it exceeds the limit of " + MAX_BYTES + " bytes");
                })
                .get();
        IdCollector ids = new IdCollector();
        try (Reader reader = new BufferedReader(ids.limitRowLength(TextFiles.createReader(bounded)))) {
            char[] buffer = new char[PREFIX_LENGTH];
            reader.mark(PREFIX_LENGTH + 1);
            String prefix = new String(buffer, 0, IOUtils.read(reader, buffer));
            reader.reset();
            if (prefix.indexOf('\0') >= 0) {
                throw new IllegalArgumentException("it is not text; save it as CSV in UTF-8");
            } else if (JSON_START.matcher(prefix).lookingAt()) {
                JsonIds.readIds(reader, ids);
            } else {
                CsvIds.readIds(reader, prefix, ids);
            }
        }
        return ids.createFile();
    }
}
