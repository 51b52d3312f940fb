package dev.untaint.server.admin;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import tools.jackson.databind.node.ObjectNode;

/** The changed fields, the effects and the broken rules of a repair. */
record ChangesSection(RowFile changes, RowFile effects, RowFile violations, Summary summary) {
    record ServiceFields(String service, long fields) {}

    record EffectCount(String service, String type, String status, long count) {}

    record Summary(
            long total,
            List<ServiceFields> services,
            List<EffectCount> effects,
            List<ObjectNode> topFields,
            long violations) {}

    static ChangesSection build(GroupCalls groups, long repairId, Callable<RowFile> files) throws Exception {
        RowFile changes = files.call();
        RowFile effects = files.call();
        RowFile violations = files.call();
        Map<String, Long> fieldCounts = new TreeMap<>();
        Map<SignOff.Category, Long> effectCounts = new TreeMap<>(Worklist.CATEGORY_ORDER);
        List<ObjectNode> topFields = new ArrayList<>();
        groups.merge(GroupReportEndpoints.getPath(repairId, "preview")).forEachRow(row -> {
            ChangeScan.Kind kind = ChangeScan.Kind.valueOf(Json.getText(row, GroupReportEndpoints.KIND_MEMBER));
            row.remove(GroupReportEndpoints.KIND_MEMBER);
            switch (kind) {
                case CHANGE -> {
                    changes.append(row);
                    fieldCounts.merge(Json.getText(row, "service"), 1L, Long::sum);
                }
                case EFFECT -> {
                    effects.append(row);
                    effectCounts.merge(Worklist.getCategory(row), 1L, Long::sum);
                }
                case VIOLATION -> violations.append(row);
                case TOP_FIELD -> topFields.add(row);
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
                        .sorted(ChangeScan.BY_TAINTED_REQUESTS.reversed())
                        .limit(ChangeScan.TOP_FIELD_COUNT)
                        .toList(),
                violations.getRowCount());
        return new ChangesSection(changes, effects, violations, summary);
    }
}
