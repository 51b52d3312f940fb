package dev.untaint.core.report.change;

import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.block.RowBlock;
import dev.untaint.core.report.block.TopField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** The counts of a repair's changed fields, effects and broken rules. */
public record ChangeSummary(
        long total,
        List<ServiceFields> services,
        List<EffectCount> effects,
        List<TopField> topFields,
        long violations) {
    public record ServiceFields(String service, long fields) {}

    public record EffectCount(String service, String type, String status, long count) {}

    /** Counts the blocks of all groups by their labels, and passes those with rows on to {@code sink}. */
    public static ChangeSummary build(ReportBlock.Source blocks, Consumer<RowBlock> sink) throws Exception {
        Map<RowBlock.Category, Long> counts = new HashMap<>();
        List<TopField> topFields = new ArrayList<>();
        blocks.forEachBlock(block -> {
            if (block instanceof ReportBlock.TopFields(List<TopField> fields)) {
                topFields.addAll(fields);
            } else if (block instanceof RowBlock rows) {
                counts.merge(rows.category(), (long) rows.rowCount(), Long::sum);
                sink.accept(rows);
            }
        });
        return new ChangeSummary(
                sumCounts(counts, RowBlock.Kind.CHANGE),
                listCounts(counts, RowBlock.Kind.CHANGE, (labels, count) -> new ServiceFields(labels.get(0), count)),
                listCounts(
                        counts,
                        RowBlock.Kind.EFFECT,
                        (labels, count) -> new EffectCount(labels.get(0), labels.get(1), labels.get(2), count)),
                topFields.stream().sorted(TopField.ORDER).limit(TopField.COUNT).toList(),
                sumCounts(counts, RowBlock.Kind.VIOLATION));
    }

    private static long sumCounts(Map<RowBlock.Category, Long> counts, RowBlock.Kind kind) {
        return listCounts(counts, kind, (_, count) -> count).stream().reduce(0L, Long::sum);
    }

    /** Returns the counts of one kind, in the order of their labels. */
    private static <T> List<T> listCounts(
            Map<RowBlock.Category, Long> counts, RowBlock.Kind kind, BiFunction<List<String>, Long, T> convert) {
        return counts.entrySet().stream()
                .filter(entry -> entry.getKey().kind() == kind)
                .sorted(Comparator.comparing(
                        entry -> String.join("\0", entry.getKey().labels())))
                .map(entry -> convert.apply(entry.getKey().labels(), entry.getValue()))
                .toList();
    }
}
