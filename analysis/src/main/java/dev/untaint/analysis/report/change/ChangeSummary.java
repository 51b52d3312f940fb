package dev.untaint.analysis.report.change;

import dev.untaint.analysis.report.block.CategoryCounts;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.TopField;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.repair.Finding;
import dev.untaint.protocol.message.InspectionMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The counts of a repair's changed fields, effects and broken rules.
 *
 * @param findings how a plan of the replay engine changes the findings about effects; else empty
 */
public record ChangeSummary(
        long total,
        List<ServiceFields> services,
        List<EffectCount> effects,
        List<TopField> topFields,
        long violations,
        List<HeldEffects> heldEffects,
        List<Finding> findings) {
    /** The statuses of attempted effects for which the corrected history has no equal emit. */
    private static final Set<String> UNPAIRED_STATUSES = Stream.of(
                    EffectStatus.CHANGED,
                    EffectStatus.IRREVERSIBLE,
                    EffectStatus.UNKNOWN,
                    EffectStatus.COMPENSATED,
                    EffectStatus.COMPENSATION_FAILED,
                    InspectionMessage.EffectState.COMPENSABLE)
            .map(ReportRow.Effect::formatStatus)
            .collect(Collectors.toSet());

    /** The held emits of one type, and the number of {@code attempted} effects that a release might repeat. */
    public record HeldEffects(String service, String type, long held, long attempted) {}

    /** {@code addedFields} of the {@code fields} are absent before the repair, perhaps because they were deleted. */
    public record ServiceFields(String service, long fields, long addedFields) {}

    public record EffectCount(String service, String type, String status, long count) {}

    /** Counts the blocks of all groups by their labels, and passes those with rows on to {@code sink}. */
    public static ChangeSummary build(ReportBlock.Source blocks, Consumer<RowBlock> sink) throws Exception {
        CategoryCounts counts = new CategoryCounts();
        List<TopField> topFields = new ArrayList<>();
        List<Finding> findings = new ArrayList<>();
        blocks.forEachBlock(block -> {
            if (block instanceof ReportBlock.TopFields(List<TopField> fields)) {
                topFields.addAll(fields);
            } else if (block instanceof ReportBlock.EffectFindings(List<Finding> added)) {
                findings.addAll(added);
            } else if (block instanceof RowBlock rows) {
                counts.add(rows.category(), rows.rowCount());
                sink.accept(rows);
            }
        });
        List<EffectCount> effects = counts.listCounts(
                RowBlock.Kind.EFFECT,
                (labels, count) -> new EffectCount(labels.get(0), labels.get(1), labels.get(2), count));
        List<Finding> sums = Finding.sumCounts(findings.stream());
        return new ChangeSummary(
                counts.sumCounts(RowBlock.Kind.CHANGE),
                counts.listCounts(RowBlock.Kind.CHANGE, (labels, _) -> labels.get(0)).stream()
                        .distinct()
                        .map(service -> countFields(counts, service))
                        .toList(),
                effects,
                topFields.stream().sorted(TopField.ORDER).limit(TopField.COUNT).toList(),
                counts.sumCounts(RowBlock.Kind.VIOLATION),
                effects.stream()
                        .filter(effect -> effect.status.equals(ReportRow.Effect.formatStatus(EffectStatus.HELD)))
                        .map(held -> new HeldEffects(
                                held.service, held.type, held.count, countAttempted(held, effects, sums)))
                        .toList(),
                sums.stream()
                        .filter(finding -> finding.kind() != Finding.Kind.UNPAIRED_EFFECTS)
                        .toList());
    }

    /** Returns what the cutover of a plan would add to the findings of its status, if it were now. */
    public List<Finding> listPlannedFindings() {
        String compensable = ReportRow.Effect.formatStatus(InspectionMessage.EffectState.COMPENSABLE);
        return Stream.concat(
                        findings.stream().filter(finding -> finding.kind() != Finding.Kind.COMPENSATED_EFFECTS),
                        effects.stream()
                                .filter(effect -> effect.status.equals(compensable))
                                .map(effect -> new Finding(
                                        Finding.Kind.COMPENSATED_EFFECTS,
                                        effect.service + "/" + effect.type,
                                        effect.count)))
                .toList();
    }

    private static ServiceFields countFields(CategoryCounts counts, String service) {
        long addedCount = counts.getCount(RowBlock.Category.of(RowBlock.Kind.CHANGE, service, "true"));
        long otherCount = counts.getCount(RowBlock.Category.of(RowBlock.Kind.CHANGE, service, "false"));
        return new ServiceFields(service, addedCount + otherCount, addedCount);
    }

    private static long countAttempted(EffectCount held, List<EffectCount> effects, List<Finding> findings) {
        return effects.stream()
                        .filter(effect -> effect.service.equals(held.service)
                                && effect.type.equals(held.type)
                                && UNPAIRED_STATUSES.contains(effect.status))
                        .mapToLong(EffectCount::count)
                        .sum()
                + findings.stream()
                        .filter(finding -> finding.kind() == Finding.Kind.UNPAIRED_EFFECTS
                                && finding.subject().equals(held.service + "/" + held.type))
                        .mapToLong(Finding::count)
                        .sum();
    }
}
