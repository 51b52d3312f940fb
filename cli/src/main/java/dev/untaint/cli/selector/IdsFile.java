package dev.untaint.cli.selector;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * The ids in a plain list, or in the {@code request_id} or {@code trace_id} column of a CSV file as spreadsheets and
 * log tools export it: UTF-8 or UTF-16 with a byte order mark, any usual delimiter, and titles above the header.
 *
 * @param ids distinct, in file order, and never empty
 */
record IdsFile(boolean holdsTraceIds, List<String> ids) {
    private static final String DELIMITERS = ",;\t|";
    private static final List<String> REQUEST_ID_NAMES = List.of("requestid", "requestids", "untaintrequestid");
    private static final List<String> TRACE_ID_NAMES = List.of("traceid", "traceids");

    /** The line that names the columns. {@code column} is that of the ids. */
    private record Header(int lineIndex, char delimiter, int column, int columnCount, boolean holdsTraceIds) {}

    static IdsFile read(Path file) {
        try {
            IdsFile parsed = parse(decodeLines(Files.readAllBytes(file)));
            if (parsed.ids().isEmpty()) {
                throw new IllegalArgumentException("it holds no id");
            }
            return parsed;
        } catch (IOException | UncheckedIOException e) {
            throw new IllegalArgumentException("cannot read the ids in " + file + ": " + e, e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot use the ids in " + file + ": " + e.getMessage(), e);
        }
    }

    private static List<String> decodeLines(byte[] bytes) {
        // 0xFE and 0xFF start a UTF-16 byte order mark, and never occur in UTF-8.
        boolean isUtf16 = bytes.length > 0 && (bytes[0] & 0xFE) == 0xFE;
        String text = new String(bytes, isUtf16 ? UTF_16 : UTF_8);
        if (text.indexOf('\0') >= 0) {
            throw new IllegalArgumentException("it is not text; save it as CSV in UTF-8");
        }
        return text.replaceAll("[\\p{Cf}\\x1A]", "")
                .replaceAll("\\p{Zs}", " ")
                .lines()
                .toList();
    }

    private static IdsFile parse(List<String> lines) throws IOException {
        Header header = findHeader(lines);
        int firstLine = header == null ? 0 : header.lineIndex + 1;
        char delimiter = header == null ? findDelimiter(String.join("", lines)) : header.delimiter;
        int column = header == null ? 0 : header.column;
        List<String> ids = new ArrayList<>();
        try (CSVParser parser =
                CSVParser.parse(String.join("\n", lines.subList(firstLine, lines.size())), createFormat(delimiter))) {
            for (CSVRecord row : parser) {
                String line = "line " + (firstLine + parser.getCurrentLineNumber());
                String id = column < row.size() ? removeTextMarks(row.get(column)) : "";
                if (row.stream().allMatch(String::isEmpty) || (header != null && isIdColumn(id))) {
                    continue;
                }
                if (row.stream().skip(header == null ? 1 : header.columnCount).anyMatch(cell -> !cell.isEmpty())) {
                    throw new IllegalArgumentException(line
                            + (header == null
                                    ? " has several columns, and no header names one request_id or trace_id"
                                    : " has more columns than the header"));
                }
                if (id.isEmpty()) {
                    throw new IllegalArgumentException(line + " has no id; fill it in or delete the line");
                }
                ids.add(id.toLowerCase(Locale.ROOT));
            }
        }
        return new IdsFile(
                header != null && header.holdsTraceIds, ids.stream().distinct().toList());
    }

    /** Returns the first line with a column of ids, or null for a plain list. The lines above it are titles. */
    private static @Nullable Header findHeader(List<String> lines) {
        for (int index = 0; index < lines.size(); index++) {
            char delimiter = findDelimiter(lines.get(index));
            List<String> names = Stream.of(removeQuotedDelimiters(lines.get(index))
                            .split(Pattern.quote(String.valueOf(delimiter)), -1))
                    .map(IdsFile::normalizeName)
                    .toList();
            if (lines.get(index).matches("(?i)\\W*r\\p{XDigit}{16}\\W*")) {
                return null; // An id is not a title, so nothing above a later header may be skipped.
            }
            for (List<String> accepted : List.of(REQUEST_ID_NAMES, TRACE_ID_NAMES)) {
                int[] columns = IntStream.range(0, names.size())
                        .filter(column -> accepted.contains(names.get(column)))
                        .toArray();
                if (columns.length > 1) {
                    throw new IllegalArgumentException("line " + (index + 1) + " names two columns of ids; keep one");
                }
                if (columns.length == 1) {
                    return new Header(index, delimiter, columns[0], names.size(), accepted.equals(TRACE_ID_NAMES));
                }
            }
        }
        return null;
    }

    /** Returns the most frequent delimiter outside quotes. */
    private static char findDelimiter(String line) {
        String unquoted = removeQuotedDelimiters(line);
        return (char) DELIMITERS
                .chars()
                .boxed()
                .max(Comparator.comparingLong(delimiter -> unquoted.chars()
                        .filter(character -> character == delimiter)
                        .count()))
                .orElseThrow()
                .intValue();
    }

    private static String removeQuotedDelimiters(String line) {
        return Pattern.compile("\"[^\"]*\"").matcher(line).replaceAll(quoted -> normalizeName(quoted.group()));
    }

    private static String normalizeName(String name) {
        return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z]", "");
    }

    /** Concatenated exports repeat their header. */
    private static boolean isIdColumn(String cell) {
        return REQUEST_ID_NAMES.contains(normalizeName(cell)) || TRACE_ID_NAMES.contains(normalizeName(cell));
    }

    /** Removes the marks that make a spreadsheet keep an id as text: a leading apostrophe, or {@code ="id"}. */
    private static String removeTextMarks(String cell) {
        return cell.replaceFirst("^=\"(.*)\"$", "$1").replaceFirst("^'(.*?)'?$", "$1");
    }

    private static CSVFormat createFormat(char delimiter) {
        return CSVFormat.DEFAULT
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .setTrim(true)
                .get();
    }
}
