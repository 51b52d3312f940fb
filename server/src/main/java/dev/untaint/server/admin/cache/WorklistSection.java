package dev.untaint.server.admin.cache;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.ReportPart;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.worklist.Worklist;
import dev.untaint.core.report.worklist.WorklistView;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A worklist, with the rows of its effects. */
public record WorklistSection(Worklist worklist, RowFile rows) {
    /** Lists the withheld effects that need a sign-off, as rows of the list {@code effects}. */
    public static final String RESUBMISSION_PART = "resubmission/worklist";

    static WorklistSection build(GroupCalls groups, long repairId, RowFile rows, ReportMemory memory) throws Exception {
        Worklist worklist = new Worklist(memory);
        GroupReportEndpoints.mergeParts(groups, repairId, ReportPart.EFFECTS)
                .forEachRowBlock(block -> block.forEachLine(line -> {
                    ObjectNode row = Json.parseRow(line);
                    if (worklist.addEffect(getCategory(row), getEffectId(row))) {
                        rows.addLine(line);
                    }
                }));
        groups.merge(GroupReportEndpoints.getPath(repairId, RESUBMISSION_PART)).forEachRow(row -> {
            if (worklist.addResubmissionEffect(getCategory(row), getEffectId(row))) {
                rows.addLine(Json.MAPPER.writeValueAsBytes(row));
            }
        });
        rows.finish();
        return new WorklistSection(worklist, rows);
    }

    /** Returns a page whose rows have the members {@code sign_off}, which is the first, and {@code later_sign_offs}. */
    public Lists.Page readPage(WorklistView view, @Nullable String cursor, int limit, Predicate<JsonNode> filter)
            throws IOException {
        return rows.readPage(cursor, limit, row -> filter.test(addSignOffs(view, row)));
    }

    private static ObjectNode addSignOffs(WorklistView view, ObjectNode row) {
        row.putNull("sign_off");
        for (SignOff signOff : view.listSignOffs(getEffectId(row), getCategory(row))) {
            ObjectNode json = row.hasNonNull("sign_off")
                    ? row.withArrayProperty("later_sign_offs").addObject()
                    : row.putObject("sign_off");
            json.put("actor", signOff.actor())
                    .put("time", Json.formatTime(signOff.timeMillis()))
                    .put("note", signOff.note());
        }
        return row;
    }

    private static SignOff.Category getCategory(JsonNode effect) {
        return new SignOff.Category(
                Json.getText(effect, "service"), Json.getText(effect, "type"), Json.getText(effect, "status"));
    }

    private static long getEffectId(JsonNode effect) {
        return Ids.parseEffectId(Json.getText(effect, "effect_id"));
    }
}
