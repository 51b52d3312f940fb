package dev.untaint.server.admin.format;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/** Writes rows as RFC 4180 CSV in which no cell is a spreadsheet formula. An absent value is an empty cell. */
final class Csv {
    static final String CONTENT_TYPE = "text/csv; charset=utf-8";

    private static final CSVFormat FORMAT =
            CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL_NON_NULL).get();
    private static final String BLANKS = "\\p{Z}\\p{Cc}\"";
    private static final String SIGNS = "=+@\\-\\uFF0D\\uFF1D\\uFF0B\\uFF20";

    /**
     * Matches where a formula could start: in the cell, or in a part of it, since a spreadsheet whose locale has
     * another delimiter splits inside the quotes. Spreadsheets skip blanks, and some accept the full-width signs.
     */
    private static final Pattern FORMULA_START =
            Pattern.compile("(?:^|(?<=[;\\t\\r\\n]))(?=[" + BLANKS + "]{0,64}+[" + SIGNS + BLANKS + "])");

    private Csv() {}

    /** A column is the name of a member, or a path such as {@code sign_off/actor}. */
    static void write(OutputStream output, List<String> columns, Lists.RowSource source) throws Exception {
        Writer writer = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
        FORMAT.printRecord(
                writer, columns.stream().map(column -> column.replace('/', '_')).toArray());
        List<JsonPointer> pointers = columns.stream()
                .map(column -> JsonPointer.compile("/" + column))
                .toList();
        source.forEachRow(row -> {
            try {
                FORMAT.printRecord(
                        writer,
                        pointers.stream()
                                .map(pointer -> formatCell(row.at(pointer)))
                                .toArray());
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        });
        writer.flush();
    }

    private static @Nullable String formatCell(JsonNode value) {
        if (value.isNull() || value.isMissingNode()) {
            return null;
        }
        if (value.isNumber()) {
            return value.toString();
        }
        return FORMULA_START
                .matcher(value.isString() ? value.stringValue() : value.toString())
                .replaceAll("'");
    }
}
