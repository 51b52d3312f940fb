package dev.untaint.core.report.change;

import dev.untaint.core.report.block.CategoryCounts;
import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.block.RowBlock;
import dev.untaint.core.report.block.TopField;
import java.util.ArrayList;
import java.util.List;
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
        CategoryCounts counts = new CategoryCounts();
        List<TopField> topFields = new ArrayList<>();
        blocks.forEachBlock(block -> {
            if (block instanceof ReportBlock.TopFields(List<TopField> fields)) {
                topFields.addAll(fields);
            } else if (block instanceof RowBlock rows) {
                counts.add(rows.category(), rows.rowCount());
                sink.accept(rows);
            }
        });
        return new ChangeSummary(
                counts.sumCounts(RowBlock.Kind.CHANGE),
                counts.listCounts(RowBlock.Kind.CHANGE, (labels, count) -> new ServiceFields(labels.get(0), count)),
                counts.listCounts(
                        RowBlock.Kind.EFFECT,
                        (labels, count) -> new EffectCount(labels.get(0), labels.get(1), labels.get(2), count)),
                topFields.stream().sorted(TopField.ORDER).limit(TopField.COUNT).toList(),
                counts.sumCounts(RowBlock.Kind.VIOLATION));
    }
}
