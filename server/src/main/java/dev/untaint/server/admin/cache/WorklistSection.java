package dev.untaint.server.admin.cache;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.report.ReportPart;
import dev.untaint.core.report.block.ReportGaps;
import dev.untaint.core.report.scan.ReportException;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.worklist.EffectIdStorage;
import dev.untaint.core.report.worklist.EffectIdStorage.IdSet;
import dev.untaint.core.report.worklist.LaterStatuses;
import dev.untaint.core.report.worklist.Repetitions;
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
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A worklist, with the rows of its effects. */
public record WorklistSection(Worklist worklist, RowFile rows, ReportGaps gaps) {
    /**
     * Lists the withheld effects that need a sign-off, of all epochs up to {@code epoch}. The rows are those of the
     * list {@code effects}, with {@link #EPOCH_MEMBER}.
     */
    public static final String RESUBMISSION_PART = "resubmission/worklist";

    /** Likewise for the emits that have repeated an earlier effect, in any epoch. */
    public static final String REPEATED_PART = "resubmission/repeated";

    /** Lists the statuses that effects have got after the repair of {@code epoch}. */
    public static final String LATER_PART = "worklist/later";

    public static final String PAIRED_MEMBER = "paired";

    public static final String EPOCH_MEMBER = "epoch";

    /** In a row of {@link #REPEATED_PART}: the time of the emit. */
    public static final String TIME_MEMBER = "time_millis";

    /** In a row of {@link #REPEATED_PART} whose id may be an alias: the numeric ids of the earlier runs' requests. */
    public static final String EARLIER_REQUESTS_MEMBER = "earlier_request_ids";

    /** Lists the effects of the repair of {@code epoch} after its records have begun to expire. */
    public static final String EXPIRED_PART = "worklist/expired";

    /** A row of {@link #EXPIRED_PART} with this member is no effect, and says that the group may lack some. */
    public static final String INCOMPLETE_MEMBER = "incomplete";

    static WorklistSection build(GroupCalls groups, Report.Subject subject, RowFile rows, ReportMemory memory)
            throws Exception {
        EffectIdStorage storage = new EffectIdStorage(memory);
        Worklist worklist = new Worklist(storage);
        ReportGaps gaps = new ReportGaps();
        boolean hasExpired = !addRepairEffects(groups, subject.repairId(), worklist, rows, gaps);
        if (hasExpired) {
            mergePart(groups, subject, EXPIRED_PART).forEachRow(row -> {
                if (row.has(INCOMPLETE_MEMBER)) {
                    gaps.addReason("the records of repair " + subject.repairId()
                            + " have expired, and a log group may not have kept all its effects");
                } else if (worklist.addEffect(getCategory(row), getEffectId(row))) {
                    rows.addLine(Json.MAPPER.writeValueAsBytes(row));
                }
            });
        }
        Lists.RowSource repeatedRows = EffectAliases.resolveRows(
                (part, epoch) -> mergePart(groups, subject, part, epoch),
                subject.epoch(),
                worklist.getRepetitions(),
                memory);
        addWithheldEffects(groups, subject, worklist, rows, storage, repeatedRows);
        addLaterStatuses(groups, subject, worklist);
        rows.finish();
        if (hasExpired && rows.getRowCount() == 0) {
            throw ReportException.createExpired(subject.repairId());
        }
        return new WorklistSection(worklist, rows, gaps);
    }

    /**
     * A withheld effect is undone while no surviving request has emitted or repeated it. It then needs a person on the
     * worklist of the repair that has undone it, and otherwise on the worklist of its own epoch. It stays on both.
     * An executed effect that an undone request has repeated is also on the worklist of the repair that has undone
     * that.
     */
    private static void addWithheldEffects(
            GroupCalls groups,
            Report.Subject subject,
            Worklist worklist,
            RowFile rows,
            EffectIdStorage storage,
            Lists.RowSource repeatedRows)
            throws Exception {
        IdSet undoneIds = storage.createSet(false);
        Repetitions repetitions = worklist.getRepetitions();
        IdSet idsUndoneBySubject = storage.createSet(false);
        Consumer<ObjectNode> addUndoingRepair = row -> {
            if (isUndoneBySubject(row, subject)) {
                idsUndoneBySubject.add(getEffectId(row));
            }
        };
        mergePart(groups, subject, RESUBMISSION_PART).forEachRow(row -> {
            if (row.hasNonNull(RequestRows.UNDOING_REPAIR_COLUMN)) {
                undoneIds.add(getEffectId(row));
                addUndoingRepair.accept(row);
            } else if (isOfSubject(row, subject)) {
                addWithheldEffect(worklist, rows, row, false);
            }
        });
        repeatedRows.forEachRow(row -> {
            addUndoingRepair.accept(row);
            if (!row.hasNonNull(RequestRows.UNDOING_REPAIR_COLUMN)) {
                repetitions.addRepetition(
                        getEffectId(row), row.path(TIME_MEMBER).asLong());
            } else if (row.path(EPOCH_MEMBER).asInt() >= subject.epoch()) {
                repetitions.addUndoneRepetition(
                        getEffectId(row), row.path(EPOCH_MEMBER).asInt(), RequestRows.getUndoingRepairId(row));
            }
        });
        if (undoneIds.size() == 0 && idsUndoneBySubject.size() == 0) {
            return;
        }
        mergePart(groups, subject, RESUBMISSION_PART).forEachRow(row -> {
            boolean isRepeated = repetitions.isRepeated(getEffectId(row));
            if (isRepeated) {
                row.putNull(RequestRows.UNDOING_REPAIR_COLUMN);
            }
            if (isOfSubject(row, subject)) {
                addWithheldEffect(worklist, rows, row, row.hasNonNull(RequestRows.UNDOING_REPAIR_COLUMN));
            } else if (idsUndoneBySubject.contains(getEffectId(row)) && !isExpiredRequestEffect(row)) {
                repetitions.addWithheldEffect(
                        getEffectId(row), row.path(EPOCH_MEMBER).asInt());
                addWithheldEffect(worklist, rows, row.put("status", Worklist.UNDONE_STATUS), isRepeated);
            }
        });
        repeatedRows.forEachRow(row -> {
            long effectId = getEffectId(row);
            if (isUndoneBySubject(row, subject) && worklist.findCategory(effectId) == null) {
                boolean isRepeated = repetitions.isRepeated(effectId);
                if (isRepeated) {
                    row.putNull(RequestRows.UNDOING_REPAIR_COLUMN);
                }
                addWithheldEffect(worklist, rows, row.put("status", Worklist.UNDONE_STATUS), isRepeated);
            }
        });
    }

    /** The repair that undoes the request of such an effect gives it a status of its own. */
    private static boolean isExpiredRequestEffect(ObjectNode row) {
        return Json.getText(row, "status").equals(Json.formatConstant(WithheldKind.EXPIRED_REQUEST_EFFECT));
    }

    private static void addLaterStatuses(GroupCalls groups, Report.Subject subject, Worklist worklist)
            throws Exception {
        LaterStatuses statuses = worklist.getRepetitions().laterStatuses;
        mergePart(groups, subject, LATER_PART).forEachRow(row -> {
            if (worklist.findCategory(getEffectId(row)) != null) {
                statuses.addEntry(
                        getEffectId(row),
                        new LaterStatuses.Entry(
                                row.path(EPOCH_MEMBER).asInt(),
                                Json.getText(row, "status"),
                                row.path(PAIRED_MEMBER).asBoolean(),
                                row.path(TIME_MEMBER).asLong()));
            }
        });
        statuses.addRepetitions(worklist.getRepetitions());
    }

    private static boolean isUndoneBySubject(ObjectNode row, Report.Subject subject) {
        return row.path(RequestRows.UNDOING_REPAIR_COLUMN).asString("").equals(Long.toString(subject.repairId()));
    }

    private static boolean isOfSubject(ObjectNode row, Report.Subject subject) {
        return row.path(EPOCH_MEMBER).asInt() == subject.epoch();
    }

    private static Lists.RowSource mergePart(GroupCalls groups, Report.Subject subject, String part) {
        return mergePart(groups, subject, part, subject.epoch());
    }

    private static Lists.RowSource mergePart(GroupCalls groups, Report.Subject subject, String part, int epoch) {
        return groups.merge(GroupReportEndpoints.getPath(subject.repairId(), part) + "?epoch=" + epoch);
    }

    private static void addWithheldEffect(Worklist worklist, RowFile rows, ObjectNode row, boolean isSuspended) {
        if (worklist.addResubmissionEffect(getCategory(row), getEffectId(row), isSuspended)) {
            rows.addLine(Json.MAPPER.writeValueAsBytes(row.without(List.of(EPOCH_MEMBER, TIME_MEMBER))));
        }
    }

    /** Returns false if the repair's records have expired. */
    private static boolean addRepairEffects(
            GroupCalls groups, long repairId, Worklist worklist, RowFile rows, ReportGaps gaps) throws Exception {
        try {
            gaps.extractFrom(GroupReportEndpoints.mergeParts(groups, repairId, ReportPart.EFFECTS))
                    .forEachRowBlock(block -> block.forEachLine(line -> {
                        ObjectNode row = Json.parseRow(line);
                        if (!row.has(RowJson.WITHHELD_MEMBER)
                                && worklist.addEffect(getCategory(row), getEffectId(row))) {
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

    /**
     * Returns a page whose rows have {@code open}, {@code repeated}, the first {@code sign_off}, and {@code
     * later_sign_offs}.
     */
    public Lists.Page readPage(WorklistView view, @Nullable String cursor, int limit, Predicate<JsonNode> filter)
            throws IOException {
        return rows.readPage(cursor, limit, row -> filter.test(addSignOffs(view, row)));
    }

    private ObjectNode addSignOffs(WorklistView view, ObjectNode row) {
        worklist.getRepetitions()
                .findUndoingRepairId(getEffectId(row))
                .ifPresent(repairId -> RequestRows.addUndoingRepair(row, repairId));
        row.put("open", view.isOpen(getEffectId(row), getCategory(row)))
                .put("repeated", view.isRepeated(getEffectId(row)))
                .putNull("sign_off");
        String laterStatus = worklist.getRepetitions().laterStatuses.findStatus(getEffectId(row));
        if (laterStatus != null) {
            row.put("later_status", laterStatus);
        }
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

    public static SignOff.Category getCategory(JsonNode effect) {
        return new SignOff.Category(
                Json.getText(effect, "service"), Json.getText(effect, "type"), Json.getText(effect, "status"));
    }

    public static long getEffectId(JsonNode effect) {
        return Ids.parseEffectId(Json.getText(effect, "effect_id"));
    }
}
