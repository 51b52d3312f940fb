package dev.untaint.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows of escaped cells in aligned columns. A long cell is truncated. */
final class Table {
    private static final int MAX_CELL_CHARS = 60;

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    Table(String... headings) {
        widths = new int[headings.length];
        addRow((Object[]) headings);
    }

    void addRow(Object... cells) {
        List<String> row = Arrays.stream(cells).map(Table::formatCell).toList();
        Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
        rows.add(row);
    }

    int getRowCount() {
        return rows.size() - 1;
    }

    void print(PrintWriter out) {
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
        String text = TerminalText.escape(cell.toString());
        return text.length() <= MAX_CELL_CHARS ? text : text.substring(0, MAX_CELL_CHARS - 3) + "...";
    }
}
