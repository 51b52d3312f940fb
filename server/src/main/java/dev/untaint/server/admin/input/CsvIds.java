package dev.untaint.server.admin.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads a plain list, or the column of ids of CSV with any usual delimiter, and with titles above the header. */
final class CsvIds {
    private static final String DELIMITERS = ",;\t|";
    private static final Pattern DELIMITER = Pattern.compile("[" + DELIMITERS + "]");
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"");
    private static final Pattern WORD = Pattern.compile("\\w+");

    /** No request id, or a gateway's own. A mistyped id must not match, since its trace may have other requests. */
    private static final Pattern GATEWAY_ID = Pattern.compile("([0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12})?");

    /** The line below the header of a table that a database client or Markdown prints. */
    private static final Pattern RULE = Pattern.compile("[-+:= ]*");

    /**
     * The line that names the columns. {@code column} is that of the ids. A plain list has no {@code kind}.
     *
     * @param traceColumn the only column of trace ids, or -1
     */
    private record Header(
            int lineNumber,
            char delimiter,
            int column,
            int traceColumn,
            int columnCount,
            @Nullable IdKind kind) {}

    private CsvIds() {}

    /** {@code prefix} is the start of what {@code reader} returns. */
    static void readIds(Reader reader, String prefix, IdCollector ids) throws IOException {
        Header header = findHeader(prefix);
        BufferedReader rows = new BufferedReader(reader);
        for (int line = 0; line < header.lineNumber; line++) {
            rows.readLine();
        }
        CSVFormat format = CSVFormat.DEFAULT
                .builder()
                .setDelimiter(header.delimiter)
                .setIgnoreSurroundingSpaces(true)
                .get();
        try (CSVParser parser = CSVParser.parse(rows, format)) {
            for (CSVRecord row : parser) {
                addRow(row, header, header.lineNumber + parser.getCurrentLineNumber(), ids);
            }
        }
    }

    private static void addRow(CSVRecord row, Header header, long lineNumber, IdCollector ids) {
        String cell = header.column < row.size() ? row.get(header.column) : "";
        // Concatenated exports repeat their header.
        if (row.stream().map(IdCollector::normalizeCell).allMatch(RULE.asMatchPredicate())
                || (header.kind != null && IdKind.findByName(cell) == header.kind)) {
            return;
        }
        if (IntStream.range(0, row.size())
                .anyMatch(column -> column != header.column && containsRows(row.get(column), header))) {
            throw new IllegalArgumentException("line " + lineNumber + " ends a quoted cell that has several lines with"
                    + " ids. If the file has no quoting, remove its double quotes");
        }
        if (row.stream().skip(header.columnCount).anyMatch(extra -> !extra.isBlank())) {
            throw new IllegalArgumentException("line " + lineNumber
                    + (header.kind == null
                            ? " has several columns, and no header names one request_id or trace_id"
                            : " has more columns than the header"));
        }
        if (header.traceColumn != header.column
                && row.isSet(header.traceColumn)
                && GATEWAY_ID.matcher(IdCollector.normalizeCell(cell)).matches()) {
            ids.addId(row.get(header.traceColumn), IdKind.TRACE, lineNumber);
        } else {
            ids.addId(cell, header.kind, lineNumber);
        }
    }

    /** In a file without quoting, a cell that starts with a double quote takes in the following rows. */
    private static boolean containsRows(String cell, Header header) {
        return cell.lines().count() > 1
                && cell.lines()
                        .flatMap(line -> Arrays.stream(line.split(Pattern.quote(String.valueOf(header.delimiter)))))
                        .anyMatch(text -> IdCollector.findKind(
                                        IdCollector.normalizeCell(text).toLowerCase(Locale.ROOT))
                                != null);
    }

    /**
     * Finds the first line that names a column of ids. The lines above it are titles, unless one has an id. A line with
     * only that name is a title too, if a header with several names follows.
     */
    private static Header findHeader(String prefix) {
        List<String> lines = prefix.lines()
                .takeWhile(line -> WORD.matcher(line)
                        .results()
                        .allMatch(word -> IdCollector.findKind(word.group().toLowerCase(Locale.ROOT)) == null))
                .toList();
        Header singleName = null;
        for (int index = 0; index < lines.size(); index++) {
            for (char delimiter : listDelimiters(lines.get(index))) {
                String[] names =
                        removeQuotedDelimiters(lines.get(index)).split(Pattern.quote(String.valueOf(delimiter)), -1);
                Header header = parseHeader(index + 1, delimiter, names);
                if (header != null
                        && Stream.of(names).filter(name -> !name.isBlank()).count() > 1) {
                    return header;
                }
                singleName = singleName == null ? header : singleName;
            }
        }
        return singleName != null
                ? singleName
                : new Header(0, listDelimiters(prefix).getFirst(), 0, -1, 1, null);
    }

    private static @Nullable Header parseHeader(int lineNumber, char delimiter, String[] names) {
        for (IdKind kind : IdKind.values()) {
            int[] columns = findColumns(names, kind);
            if (columns.length > 1) {
                throw new IllegalArgumentException("line " + lineNumber + " names two columns of ids; keep one");
            } else if (columns.length == 1) {
                int[] traceColumns = findColumns(names, IdKind.TRACE);
                return new Header(
                        lineNumber,
                        delimiter,
                        columns[0],
                        traceColumns.length == 1 ? traceColumns[0] : -1,
                        names.length,
                        kind);
            }
        }
        return null;
    }

    private static int[] findColumns(String[] names, IdKind kind) {
        return IntStream.range(0, names.length)
                .filter(column -> IdKind.findByName(names[column]) == kind)
                .toArray();
    }

    /** Returns the delimiters that occur outside quotes, the most frequent first, or else the comma. */
    private static List<Character> listDelimiters(String text) {
        String unquoted = removeQuotedDelimiters(text);
        List<Character> delimiters = DELIMITERS
                .chars()
                .filter(delimiter -> unquoted.indexOf(delimiter) >= 0)
                .mapToObj(delimiter -> (char) delimiter)
                .sorted(Comparator.comparingLong(delimiter -> -unquoted.chars()
                        .filter(character -> character == delimiter)
                        .count()))
                .toList();
        return delimiters.isEmpty() ? List.of(',') : delimiters;
    }

    private static String removeQuotedDelimiters(String text) {
        return QUOTED.matcher(text)
                .replaceAll(quoted -> Matcher.quoteReplacement(
                        DELIMITER.matcher(quoted.group()).replaceAll("")));
    }
}
