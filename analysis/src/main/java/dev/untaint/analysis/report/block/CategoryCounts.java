package dev.untaint.analysis.report.block;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** The number of rows in each {@link RowBlock.Category}. Not thread-safe. */
public final class CategoryCounts {
    private final Map<RowBlock.Category, Long> counts = new HashMap<>();

    public void add(RowBlock.Category category, long rowCount) {
        counts.merge(category, rowCount, Long::sum);
    }

    public long getCount(RowBlock.Category category) {
        return counts.getOrDefault(category, 0L);
    }

    public long sumCounts(RowBlock.Kind kind) {
        return listCounts(kind, (_, count) -> count).stream().reduce(0L, Long::sum);
    }

    /** Returns the counts of one kind, in the order of their labels. */
    public <T> List<T> listCounts(RowBlock.Kind kind, BiFunction<List<String>, Long, T> convert) {
        return counts.entrySet().stream()
                .filter(entry -> entry.getKey().kind() == kind)
                .sorted(Comparator.comparing(
                        entry -> String.join("\0", entry.getKey().labels())))
                .map(entry -> convert.apply(entry.getKey().labels(), entry.getValue()))
                .toList();
    }
}
