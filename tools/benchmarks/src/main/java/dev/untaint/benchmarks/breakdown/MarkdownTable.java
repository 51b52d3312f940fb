package dev.untaint.benchmarks.breakdown;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Builds a table in Markdown. Not thread-safe. */
final class MarkdownTable {
    private final List<String> lines = new ArrayList<>();

    MarkdownTable(List<String> headers) {
        addRow(headers);
        lines.add("|" + String.join("|", Collections.nCopies(headers.size(), "---")) + "|");
    }

    static String formatNumber(double value, int decimalCount) {
        return String.format(Locale.ROOT, "%,." + decimalCount + "f", value);
    }

    static String formatNumber(long value) {
        return formatNumber((double) value, 0);
    }

    static String formatPercent(double share) {
        return formatNumber(100 * share, 0) + "%";
    }

    void addRow(List<String> cells) {
        lines.add("| " + String.join(" | ", cells) + " |");
    }

    /** Returns an empty string if the table has no rows. */
    String formatSection(String title, String description) {
        return lines.size() == 2
                ? ""
                : "\n### " + title + "\n\n" + description + "\n\n" + String.join("\n", lines) + "\n";
    }
}
