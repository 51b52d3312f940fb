package dev.untaint.server.admin;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;

/** The changed fields, the effects and the broken rules of a repair. */
record ChangesSection(RowFile changes, RowFile effects, RowFile violations, Summary summary) {
    record ServiceFields(String service, long fields) {}

    record EffectCount(String service, String type, String status, long count) {}

    record Summary(
            long total,
            List<ServiceFields> services,
            List<EffectCount> effects,
            List<ChangeScan.TopField> topFields,
            long violations) {}

    static ChangesSection build(RowBlock.Source blocks, Callable<RowFile> files) throws Exception {
        RowFile changes = files.call();
        RowFile effects = files.call();
        RowFile violations = files.call();
        Map<String, Long> fieldCounts = new TreeMap<>();
        Map<SignOff.Category, Long> effectCounts = new TreeMap<>(Worklist.CATEGORY_ORDER);
        List<ChangeScan.TopField> topFields = new ArrayList<>();
        AtomicLong violationCount = new AtomicLong();
        blocks.forEachBlock(block -> {
            switch (block.getKind()) {
                case CHANGE -> {
                    block.forEachLine(changes::append);
                    fieldCounts.merge(block.getLabel(0), (long) block.rowCount(), Long::sum);
                }
                case EFFECT -> {
                    block.forEachLine(effects::append);
                    var category = new SignOff.Category(block.getLabel(0), block.getLabel(1), block.getLabel(2));
                    effectCounts.merge(category, (long) block.rowCount(), Long::sum);
                }
                case VIOLATION -> {
                    block.forEachLine(violations::append);
                    violationCount.addAndGet(block.rowCount());
                }
                case UNEVALUATED_RULES -> block.forEachLine(violations::append);
                case TOP_FIELD ->
                    block.forEachLine(line -> topFields.add(Json.MAPPER.readValue(line, ChangeScan.TopField.class)));
                default -> throw new IllegalStateException("unexpected block of kind " + block.getKind());
            }
        });
        for (RowFile file : List.of(changes, effects, violations)) {
            file.finish();
        }
        Summary summary = new Summary(
                changes.getRowCount(),
                fieldCounts.entrySet().stream()
                        .map(entry -> new ServiceFields(entry.getKey(), entry.getValue()))
                        .toList(),
                effectCounts.entrySet().stream()
                        .map(entry -> new EffectCount(
                                entry.getKey().service(),
                                entry.getKey().type(),
                                entry.getKey().status(),
                                entry.getValue()))
                        .toList(),
                topFields.stream()
                        .sorted(ChangeScan.TopField.ORDER)
                        .limit(ChangeScan.TOP_FIELD_COUNT)
                        .toList(),
                violationCount.get());
        return new ChangesSection(changes, effects, violations, summary);
    }
}
