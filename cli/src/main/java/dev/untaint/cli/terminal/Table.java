package dev.untaint.cli.terminal;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** Rows of escaped cells in aligned columns. A long cell is truncated. */
public final class Table {
    private static final int MAX_CELL_CHARS = 100;
    private static final List<String> VALUE_COLUMNS =
            List.of("before", "after", "output_before", "output_after", "payload", "new_payload");

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    public Table(String... headings) {
        widths = new int[headings.length];
        addRow((Object[]) headings);
    }

    /** Returns a table of the members of {@code rows} that {@code columns} name, by paths such as {@code a/b}. */
    public static Table of(Iterable<JsonNode> rows, String... columns) {
        Table table = new Table(Arrays.stream(columns)
                .map(column -> column.replace('/', ' ').toUpperCase(Locale.ROOT))
                .toArray(String[]::new));
        rows.forEach(row -> table.addRow(
                Arrays.stream(columns).map(column -> formatMember(row, column)).toArray()));
        return table;
    }

    /** A field's value stays JSON, so that the string "1" differs from the number. */
    private static String formatMember(JsonNode row, String column) {
        JsonNode member = row.at("/" + column);
        if (VALUE_COLUMNS.contains(column) && !member.isMissingNode()) {
            return StepText.formatValue(member);
        }
        return member.isNull() || member.isMissingNode() ? "-" : member.asString(member.toString());
    }

    public void addRow(Object... cells) {
        List<String> row = Arrays.stream(cells).map(Table::formatCell).toList();
        Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
        rows.add(row);
    }

    public int getRowCount() {
        return rows.size() - 1;
    }

    public void print(PrintWriter out) {
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                line.append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length() + 2);
            }
            out.println(line.toString().stripTrailing());
        }
    }

    private static String formatCell(Object cell) {
        String text = TerminalText.escape(cell.toString()).replace("\t", "\\t");
        return text.length() <= MAX_CELL_CHARS ? text : text.substring(0, MAX_CELL_CHARS - 3) + "...";
    }
}
