package dev.untaint.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The ids in a plain list, or in the {@code request_id} or {@code trace_id} column of a CSV file as spreadsheets and
 * log tools export it: UTF-8 or UTF-16 with a byte order mark, and commas, semicolons or tabs.
 *
 * @param ids distinct, in file order, and never empty
 */
record IdsFile(boolean holdsTraceIds, List<String> ids) {
    private static final String DELIMITERS = ",;\t";
    private static final String REQUEST_ID = "requestid";
    private static final String TRACE_ID = "traceid";

    static IdsFile read(Path file) {
        try {
            IdsFile parsed = parse(decode(Files.readAllBytes(file)));
            if (parsed.ids().isEmpty()) {
                throw new IllegalArgumentException("it holds no id");
            }
            return parsed;
        } catch (IOException | UncheckedIOException e) {
            throw new IllegalArgumentException("cannot read --ids-file " + file + ": " + e, e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot use --ids-file " + file + ": " + e.getMessage(), e);
        }
    }

    private static String decode(byte[] bytes) {
        // 0xFE and 0xFF start a UTF-16 byte order mark, and never occur in UTF-8.
        boolean isUtf16 = bytes.length > 0 && (bytes[0] & 0xFE) == 0xFE;
        return new String(bytes, isUtf16 ? UTF_16 : UTF_8)
                .replaceFirst("\\A\\x{FEFF}", "")
                .replaceFirst("\\Asep=.\\R", "");
    }

    private static IdsFile parse(String text) throws IOException {
        String header = text.lines().filter(line -> !line.isBlank()).findFirst().orElse("");
        List<CSVRecord> rows = parseRows(text, findDelimiter(header));
        List<String> columns = rows.isEmpty()
                ? List.of()
                : rows.getFirst().stream()
                        .map(name -> name.toLowerCase(Locale.ROOT).replaceAll("[^a-z]", ""))
                        .toList();
        boolean holdsTraceIds = !columns.contains(REQUEST_ID) && columns.contains(TRACE_ID);
        int column = columns.indexOf(holdsTraceIds ? TRACE_ID : REQUEST_ID);
        if (column >= 0) {
            return new IdsFile(holdsTraceIds, getIds(rows.subList(1, rows.size()), column));
        }
        if (rows.stream().anyMatch(row -> row.stream().skip(1).anyMatch(cell -> !cell.isEmpty()))) {
            throw new IllegalArgumentException("it has several columns, and none is named request_id or trace_id");
        }
        return new IdsFile(false, getIds(rows, 0));
    }

    /** Returns the first delimiter outside quotes. */
    private static char findDelimiter(String header) {
        return (char) header.replaceAll("\"[^\"]*\"", "")
                .chars()
                .filter(character -> DELIMITERS.indexOf(character) >= 0)
                .findFirst()
                .orElse(',');
    }

    private static List<CSVRecord> parseRows(String text, char delimiter) throws IOException {
        CSVFormat format = CSVFormat.DEFAULT
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .setTrim(true)
                .get();
        try (CSVParser parser = CSVParser.parse(text, format)) {
            return parser.stream()
                    .filter(row -> row.stream().anyMatch(cell -> !cell.isEmpty()))
                    .toList();
        }
    }

    private static List<String> getIds(List<CSVRecord> rows, int column) {
        List<String> ids = new ArrayList<>();
        for (CSVRecord row : rows) {
            if (column >= row.size() || row.get(column).isEmpty()) {
                throw new IllegalArgumentException("row " + row.getRecordNumber() + " has no id");
            }
            ids.add(row.get(column));
        }
        return ids.stream().distinct().toList();
    }
}
