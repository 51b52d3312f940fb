package dev.untaint.server.admin.cache;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.ReportPart;
import dev.untaint.core.report.block.ReportGaps;
import dev.untaint.core.report.scan.BudgetedIdSet;
import dev.untaint.core.report.scan.ReportException;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.worklist.Worklist;
import dev.untaint.core.report.worklist.WorklistView;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A worklist, with the rows of its effects. */
public record WorklistSection(Worklist worklist, RowFile rows, ReportGaps gaps) {
    /** Lists the withheld effects of an {@code epoch} that need a sign-off, as rows of the list {@code effects}. */
    public static final String RESUBMISSION_PART = "resubmission/worklist";

    /** Likewise for the emits that have repeated an earlier effect, in that {@code epoch} or a later one. */
    public static final String REPEATED_PART = "resubmission/repeated";

    /** A delayed child can withhold an effect long after the repair, so such a row outlasts the repair's records. */
    static WorklistSection build(GroupCalls groups, Report.Subject subject, RowFile rows, ReportMemory memory)
            throws Exception {
        Worklist worklist = new Worklist(memory);
        ReportGaps gaps = new ReportGaps();
        boolean hasExpired = !addRepairEffects(groups, subject.repairId(), worklist, rows, gaps);
        if (hasExpired) {
            gaps.addReason("the records of repair " + subject.repairId()
                    + " have expired, so only the effects that were withheld within the retention are listed");
        }
        addWithheldEffects(groups, subject, worklist, rows, memory);
        rows.finish();
        if (hasExpired && rows.getRowCount() == 0) {
            throw ReportException.createExpired(subject.repairId());
        }
        return new WorklistSection(worklist, rows, gaps.withoutUnresponsiveShards());
    }

    /** The effect of an undone request is not flagged as undone while a surviving request repeats it. */
    private static void addWithheldEffects(
            GroupCalls groups, Report.Subject subject, Worklist worklist, RowFile rows, ReportMemory memory)
            throws Exception {
        try (var undoneIds = new BudgetedIdSet(memory);
                var repeatedIds = new BudgetedIdSet(memory)) {
            mergePart(groups, subject, RESUBMISSION_PART).forEachRow(row -> {
                if (row.hasNonNull(RequestRows.UNDOING_REPAIR_COLUMN)) {
                    undoneIds.add(getEffectId(row));
                } else {
                    addWithheldEffect(worklist, rows, row);
                }
            });
            if (undoneIds.size() == 0) {
                return;
            }
            mergePart(groups, subject, REPEATED_PART).forEachRow(row -> {
                if (!row.hasNonNull(RequestRows.UNDOING_REPAIR_COLUMN) && undoneIds.contains(getEffectId(row))) {
                    repeatedIds.add(getEffectId(row));
                }
            });
            mergePart(groups, subject, RESUBMISSION_PART).forEachRow(row -> {
                if (repeatedIds.contains(getEffectId(row))) {
                    row.putNull(RequestRows.UNDOING_REPAIR_COLUMN);
                }
                addWithheldEffect(worklist, rows, row);
            });
        }
    }

    private static Lists.RowSource mergePart(GroupCalls groups, Report.Subject subject, String part) {
        return groups.merge(GroupReportEndpoints.getPath(subject.repairId(), part) + "?epoch=" + subject.epoch());
    }

    private static void addWithheldEffect(Worklist worklist, RowFile rows, ObjectNode row) {
        if (worklist.addResubmissionEffect(getCategory(row), getEffectId(row))) {
            rows.addLine(Json.MAPPER.writeValueAsBytes(row));
        }
    }

    /** Returns false if the repair's records have expired. */
    private static boolean addRepairEffects(
            GroupCalls groups, long repairId, Worklist worklist, RowFile rows, ReportGaps gaps) throws Exception {
        try {
            gaps.extractFrom(GroupReportEndpoints.mergeParts(groups, repairId, ReportPart.EFFECTS))
                    .forEachRowBlock(block -> block.forEachLine(line -> {
                        ObjectNode row = Json.parseRow(line);
                        if (worklist.addEffect(getCategory(row), getEffectId(row))) {
                            rows.addLine(line);
                        }
                    }));
            return true;
        } catch (ApiException error) {
            if (error.getStatus() != HttpStatus.GONE) {
                throw error;
            }
        } catch (ReportException error) {
            if (error.getReason() != ReportException.Reason.EXPIRED) {
                throw error;
            }
        }
        return false;
    }

    /** Returns {@code value} as JSON, which says so if the worklist is incomplete. */
    public ObjectNode convertResponse(Object value) {
        return gaps.isEmpty() ? Json.MAPPER.valueToTree(value) : RowJson.addGaps(value, gaps);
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
