package dev.untaint.server.admin.cache;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.ReportPart;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.worklist.Worklist;
import dev.untaint.core.report.worklist.WorklistView;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A worklist, with the rows of its effects. */
public record WorklistSection(Worklist worklist, RowFile rows, Long2ObjectMap<String> heldKeysById) {
    /** Lists the withheld effects that need a sign-off, as rows of the list {@code effects}. */
    public static final String RESUBMISSION_PART = "resubmission/worklist";

    private static final String HELD = ReportRow.Effect.formatStatus(EffectStatus.HELD);
    private static final int HELD_KEY_OVERHEAD_BYTES = 80;

    /** Returns the pairings that new runs of aborted requests have made since the repair, in each effect's order. */
    public static List<ObjectNode> readLateRows(GroupCalls groups, long repairId) throws Exception {
        List<ObjectNode> rows = new ArrayList<>();
        GroupReportEndpoints.mergeParts(groups, repairId, ReportPart.LATE_EFFECTS)
                .forEachRowBlock(block -> block.forEachLine(line -> rows.add(Json.parseRow(line))));
        return rows;
    }

    static WorklistSection build(GroupCalls groups, long repairId, RowFile rows, ReportMemory memory) throws Exception {
        Worklist worklist = new Worklist(memory);
        var section = new WorklistSection(worklist, rows, new Long2ObjectOpenHashMap<>());
        ReportMemory.Allocation allocation = memory.createAllocation();
        long[] heldBytes = {0};
        // An effect's last pairing counts, unless a reconciler has failed before it.
        Map<Long, ObjectNode> lateRows = new LinkedHashMap<>();
        for (ObjectNode row : readLateRows(groups, repairId)) {
            lateRows.merge(getEffectId(row), row, (earlier, later) -> hasFailedReconciler(earlier) ? earlier : later);
        }
        GroupReportEndpoints.mergeParts(groups, repairId, ReportPart.EFFECTS).forEachRowBlock(block -> {
            if (!Worklist.STATUSES.contains(block.category().labels().getLast())) {
                return;
            }
            block.forEachLine(line -> {
                ObjectNode row = Json.parseRow(line);
                long effectId = getEffectId(row);
                boolean isReplaced = !lateRows.isEmpty() && lateRows.containsKey(effectId) && !hasFailedReconciler(row);
                if (!isReplaced && worklist.addEffect(getCategory(row), effectId)) {
                    heldBytes[0] += section.addRow(row, line);
                }
            });
            allocation.growTo(heldBytes[0]);
        });
        for (ObjectNode row : lateRows.values()) {
            long timeMillis = Instant.parse(Json.getText(row, "paired_at")).toEpochMilli();
            if (worklist.findCategory(getEffectId(row)) == null
                    && worklist.addLateEffect(getCategory(row), getEffectId(row), timeMillis)) {
                section.addRow(row, Json.MAPPER.writeValueAsBytes(row));
            }
        }
        groups.merge(GroupReportEndpoints.getPath(repairId, RESUBMISSION_PART)).forEachRow(row -> {
            if (worklist.addResubmissionEffect(getCategory(row), getEffectId(row))) {
                rows.addLine(Json.MAPPER.writeValueAsBytes(row));
            }
        });
        rows.finish();
        return section;
    }

    /** Returns a page whose rows have the members {@code sign_off}, which is the first, and {@code later_sign_offs}. */
    public Lists.Page readPage(WorklistView view, @Nullable String cursor, int limit, Predicate<JsonNode> filter)
            throws IOException {
        return rows.readPage(cursor, limit, row -> filter.test(addSignOffs(view, row)));
    }

    /** Returns the heap that the row retains. */
    private long addRow(ObjectNode row, byte[] line) {
        rows.addLine(line);
        if (!Json.getText(row, "status").equals(HELD)) {
            return 0;
        }
        String key = Json.getText(row, "key");
        heldKeysById.put(getEffectId(row), key);
        return (long) HELD_KEY_OVERHEAD_BYTES + key.length();
    }

    private static boolean hasFailedReconciler(ObjectNode row) {
        return Json.getText(row, "status").equals(ReportRow.Pairing.RECONCILIATION_FAILED);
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
