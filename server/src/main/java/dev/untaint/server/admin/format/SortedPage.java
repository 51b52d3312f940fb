package dev.untaint.server.admin.format;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Selects one page, in the order of a key, from rows that arrive in a different order at each call. */
public final class SortedPage {
    /** Rows with one key are equal, and stay on one page. */
    private record Entry(ObjectNode row, int byteCount, int rowCount) {}

    private final TreeMap<String, Entry> entries = new TreeMap<>();
    private final int maxRows;
    private long totalRowCount;
    private long rowCount;
    private long byteCount;

    /** The lowest key that did not fit. */
    private @Nullable String endKey;

    private SortedPage(int maxRows) {
        this.maxRows = maxRows;
    }

    /**
     * Reads all of {@code rows}, and returns the first ones that pass {@code filter} and follow the key {@code cursor}.
     */
    public static Lists.Page selectPage(
            Lists.RowSource rows,
            Predicate<JsonNode> filter,
            Function<ObjectNode, String> getKey,
            @Nullable String cursor,
            int limit)
            throws Exception {
        SortedPage page = new SortedPage(limit);
        rows.forEachRow(row -> {
            page.totalRowCount++;
            String key = getKey.apply(row);
            if (filter.test(row) && (cursor == null || key.compareTo(cursor) > 0)) {
                page.addRow(key, row);
            }
        });
        return new Lists.Page(
                page.entries.values().stream()
                        .flatMap(entry -> Collections.nCopies(entry.rowCount, entry.row).stream())
                        .toList(),
                page.endKey == null ? null : page.entries.lastKey(),
                page.totalRowCount);
    }

    private void addRow(String key, ObjectNode row) {
        if (endKey != null && key.compareTo(endKey) >= 0) {
            return;
        }
        int rowBytes = Json.MAPPER.writeValueAsBytes(row).length;
        entries.merge(
                key,
                new Entry(row, rowBytes, 1),
                (earlier, _) -> new Entry(row, earlier.byteCount + rowBytes, earlier.rowCount + 1));
        rowCount++;
        byteCount += rowBytes;
        while (entries.size() > 1 && (rowCount > maxRows || byteCount > Lists.MAX_PAGE_BYTES)) {
            Map.Entry<String, Entry> last = entries.pollLastEntry();
            rowCount -= last.getValue().rowCount;
            byteCount -= last.getValue().byteCount;
            endKey = last.getKey();
        }
    }
}
