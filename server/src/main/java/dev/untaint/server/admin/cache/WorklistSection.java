package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.block.ReportGaps;
import dev.untaint.analysis.report.worklist.RowEvent;
import dev.untaint.analysis.report.worklist.RowOutcomes;
import dev.untaint.analysis.report.worklist.RowVersion;
import dev.untaint.analysis.report.worklist.Worklist;
import dev.untaint.analysis.report.worklist.WorklistView;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.repair.SignOff;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.format.RowJson;
import java.io.IOException;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A worklist, with its rows as the repair has listed them. */
public record WorklistSection(Worklist worklist, RowFile rows, ReportGaps gaps, Map<Integer, Long> repairIdsByEpoch) {
    WorklistSection withGap(String reason) {
        return new WorklistSection(worklist, rows, gaps.withReason(reason), repairIdsByEpoch);
    }

    /** Returns {@code value} as JSON, which says so if the worklist is incomplete. */
    public ObjectNode convertResponse(Object value) {
        return gaps.isEmpty() ? Json.MAPPER.valueToTree(value) : RowJson.addGaps(value, gaps);
    }

    /** Returns a page whose rows have their present versions and their sign-offs. */
    public Lists.Page readPage(WorklistView view, @Nullable String cursor, int limit, Predicate<JsonNode> filter)
            throws IOException {
        return rows.readPage(cursor, limit, row -> filter.test(addState(view, row)));
    }

    private ObjectNode addState(WorklistView view, ObjectNode row) {
        long effectId = getEffectId(row);
        SignOff.Category category = getCategory(row);
        RowVersion version = worklist.getVersion(effectId, category);
        RowEvent last = version.findLastEvent();
        if (last != null) {
            long repairId = last.kind() == RowEvent.Kind.LISTED
                    ? repairIdsByEpoch.getOrDefault(last.epoch(), GroupHistory.NO_REPAIR)
                    : GroupHistory.NO_REPAIR;
            RequestRows.addUndoingRepair(row, repairId).put("later_status", last.status());
        }
        RowOutcomes.Outcome outcome = worklist.outcomes.findOutcome(effectId);
        if (outcome != null) {
            row.put(RowJson.OUTCOME_MEMBER, Json.formatConstant(outcome));
        }
        if (outcome == RowOutcomes.Outcome.NOT_EXECUTED) {
            row.put("later_status", Json.formatConstant(EffectStatus.CANCELLED));
        }
        String key = worklist.outcomes.findKey(effectId);
        if (key != null) {
            row.put("key", key);
        }
        row.put("open", view.isOpen(effectId, category))
                .put("repeated", version.isRepeated())
                .put("ambiguous", view.isAmbiguous(effectId, category))
                .put("digest", worklist.getDigest(effectId, category))
                .putNull("sign_off");
        for (SignOff signOff : view.listSignOffs(effectId, category)) {
            ObjectNode json = row.hasNonNull("sign_off")
                    ? row.withArrayProperty("later_sign_offs").addObject()
                    : row.putObject("sign_off");
            json.put("actor", signOff.actor())
                    .put("time", Json.formatTime(signOff.timeMillis()))
                    .put("note", signOff.note());
        }
        return row;
    }

    public static SignOff.Category getCategory(JsonNode row) {
        return new SignOff.Category(
                Json.getText(row, "service"), Json.getText(row, "type"), Json.getText(row, "status"));
    }

    public static long getEffectId(JsonNode row) {
        return parseRowId(Json.getText(row, "effect_id"));
    }

    /** The row of a held child has its request id. Returns {@link Ids#NONE} if {@code text} is neither kind of id. */
    public static long parseRowId(String text) {
        long effectId = Ids.parseEffectId(text);
        return effectId != Ids.NONE ? effectId : Ids.parseRequestId(text);
    }
}
