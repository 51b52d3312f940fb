package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportGaps;
import dev.untaint.analysis.report.scan.ReportException;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.worklist.RowEvent;
import dev.untaint.analysis.report.worklist.Worklist;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.control.group.RetainedWorklists.Verdict;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.repair.SignOff;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Computes one {@link WorklistSection} from the parts of all log groups. */
public final class WorklistBuilder {
    /**
     * Lists the withheld emits of all epochs up to {@code last_epoch}, and what follows the repair of {@code epoch}.
     */
    public static final String CHANGES_PART = "worklist/changes";

    /** Lists the effects of the repair of {@code epoch} after its records have begun to expire. */
    public static final String EXPIRED_PART = "worklist/expired";

    /**
     * Lists the child requests that the repair of {@code epoch} holds or has held, and the rows of emits that are in no
     * report.
     */
    public static final String HELD_PART = "worklist/held";

    /** Lists the descendants of reconcilers that have failed in {@code epoch}, or that its repair has undone. */
    public static final String FAILED_CHILDREN_PART = "worklist/failed-children";

    /** Lists the consequences that are missing after the repair of {@code epoch}, for a {@link ConsequenceJoin}. */
    public static final String CONSEQUENCES_PART = "worklist/consequences";

    /** The recorded outcome of an abandoned effect. */
    public static final String EXECUTED_MEMBER = "executed";

    /** The key of an abandoned effect, which the row of a removal lacks. */
    public static final String KEY_MEMBER = "abandoned_key";

    /** The {@link Verdict}s on the request of a withheld emit, oldest first. */
    public static final String VERDICTS_MEMBER = "verdicts";

    /** A {@link RowEvent}. */
    public static final String EVENT_MEMBER = "event";

    /** In {@link #FAILED_CHILDREN_PART}: the {@link RowEvent}s of a row. */
    public static final String EVENTS_MEMBER = "events";

    /** The event is the release of a withheld emit. */
    public static final String WITHHELD_MEMBER = "withheld";

    /** The epoch of a withheld emit, or of an outcome. */
    public static final String EPOCH_MEMBER = "epoch";

    /** A withheld emit may have repeated an effect under another id, as up to schema version 4. */
    public static final String ALIAS_MEMBER = "may_have_alias";

    /** Names a shard whose held children are missing. */
    public static final String UNRESPONSIVE_MEMBER = "unresponsive_shard";

    /** In {@link #EXPIRED_PART}, if the group may lack rows. */
    public static final String INCOMPLETE_MEMBER = "incomplete";
    /** In {@link #CHANGES_PART}: the time of the group's last accepted loss, or 0. */
    public static final String LOSS_MEMBER = "loss_millis";

    public static final String RELEASED_STATUS = "released";

    private static final String REPEATED_STATUS = Json.formatConstant(WithheldKind.UNCHANGED_EFFECT);
    private static final String EXPIRED_REQUEST_STATUS = Json.formatConstant(WithheldKind.EXPIRED_REQUEST_EFFECT);
    private static final long ENTRY_BYTES = 128;

    private record EffectEvent(long effectId, RowEvent event) {}

    private final GroupCalls groups;
    private final Report.Subject subject;
    private final Map<Long, Integer> epochsByRepairId;
    private final RowFile rows;
    private final Worklist worklist;
    private final ConsequenceJoin consequences;
    private final ReportGaps gaps = new ReportGaps();
    private final ReportMemory.Allocation allocation;

    /** The events that may precede their rows in {@link #CHANGES_PART}. */
    private final List<EffectEvent> earlyEvents = new ArrayList<>();

    /** The effects that were signed off as not executed, on any worklist. */
    private final List<EffectEvent> cancellations = new ArrayList<>();

    private final List<ObjectNode> undoneRows = new ArrayList<>();
    private final Set<Long> releasedIds = new HashSet<>();
    private final Map<Long, Long> contentDigestsByAlias = new HashMap<>();

    /** The effects whose ids are certainly no aliases. */
    private final Set<Long> knownIds = new HashSet<>();

    private long byteCount;

    /** The worklist ignores the repairs that are not done yet. */
    WorklistBuilder(ReportSources sources, Report.Subject subject, RowFile rows, ReportMemory memory) {
        groups = sources.groups();
        this.subject = subject;
        epochsByRepairId = listDoneEpochs(sources.local());
        this.rows = rows;
        worklist = new Worklist(memory);
        consequences = new ConsequenceJoin(subject.epoch(), memory.createAllocation());
        allocation = memory.createAllocation();
    }

    /** Returns the epoch of each repair that is done, by its id, or throws 202 while one of them sweeps. */
    public static Map<Long, Integer> listDoneEpochs(LocalReplicas local) {
        Map<Long, Integer> epochs = new HashMap<>();
        for (RepairStatus status : local.readCoordinator(Coordinator::listStatuses)) {
            if (status.repair().isSweeping()) {
                throw ApiException.createNotReady();
            } else if (status.repair().state() instanceof Repair.Done done) {
                epochs.put(status.repair().id(), done.commit().epoch());
            }
        }
        return epochs;
    }

    WorklistSection build() throws Exception {
        if (!addRepairEffects()) {
            mergePart(EXPIRED_PART).forEachRow(this::addRetainedRow);
        }
        mergePart(HELD_PART).forEachRow(this::addHeldRow);
        mergePart(CHANGES_PART).forEachRow(this::addChange);
        mergePart(FAILED_CHILDREN_PART).forEachRow(this::addFailedChild);
        if (consequences.hasEffects()) {
            mergePart(CONSEQUENCES_PART).forEachRow(row -> consequences.joinRow(row, worklist, this::addRow));
        }
        consequences.close();
        // The repair has listed a released emit like any other effect.
        undoneRows.stream()
                .filter(row -> !releasedIds.contains(WorklistSection.getEffectId(row)))
                .forEach(this::addRow);
        rows.finish();
        earlyEvents.stream()
                .filter(early -> early.event.epoch() >= subject.epoch() && isListed(early.effectId))
                .forEach(early -> worklist.addEvent(early.effectId, early.event));
        cancellations.forEach(cancelled -> worklist.resolveSupersededRow(cancelled.effectId, cancelled.event));
        flagAmbiguousRows();
        allocation.close();

        Map<Integer, Long> repairIdsByEpoch = new HashMap<>();
        epochsByRepairId.forEach((repairId, epoch) -> repairIdsByEpoch.put(epoch, repairId));
        return new WorklistSection(worklist, rows, gaps, repairIdsByEpoch);
    }

    /** Returns false if the repair's records have expired. */
    private boolean addRepairEffects() throws Exception {
        try {
            gaps.extractFrom(GroupReportEndpoints.mergeParts(groups, subject.repairId(), ReportPart.EFFECTS))
                    .forEachRowBlock(block -> block.forEachLine(line -> {
                        ObjectNode row = Json.parseRow(line);
                        if (!row.has(RowJson.WITHHELD_MEMBER) && registerRow(row)) {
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

    private void addRetainedRow(ObjectNode row) {
        if (row.has(INCOMPLETE_MEMBER)) {
            worklist.markTruncated();
            gaps.addReason("the records of repair " + subject.repairId()
                    + " have expired, and a log group may not have kept all its effects");
        } else {
            addRow(row);
        }
    }

    private void addHeldRow(ObjectNode row) {
        if (row.has(UNRESPONSIVE_MEMBER)) {
            String shardName = Json.getText(row, UNRESPONSIVE_MEMBER);
            gaps.addUnresponsiveShard(shardName, "shard " + shardName + " has not listed its held child requests");
        } else if (!Json.getText(row, "status").equals(Worklist.HELD_STATUS)) {
            addRow(row);
        } else if (worklist.addLateRow(WorklistSection.getCategory(row), WorklistSection.getEffectId(row))) {
            rows.addLine(Json.MAPPER.writeValueAsBytes(row));
        }
    }

    private void addFailedChild(ObjectNode row) {
        for (JsonNode event : row.path(EVENTS_MEMBER)) {
            worklist.addBookingEvent(WorklistSection.getEffectId(row), Json.MAPPER.treeToValue(event, RowEvent.class));
        }
        row.remove(EVENTS_MEMBER);
        addRow(row);
    }

    private void addChange(ObjectNode row) {
        if (row.has(KEY_MEMBER)) {
            worklist.outcomes.setKey(WorklistSection.getEffectId(row), Json.getText(row, KEY_MEMBER));
        } else if (row.has(EXECUTED_MEMBER)) {
            addOutcome(
                    WorklistSection.getEffectId(row),
                    row.path(EPOCH_MEMBER).asInt(),
                    row.path(EXECUTED_MEMBER).asBoolean());
        } else if (row.has(LOSS_MEMBER)) {
            worklist.addLoss(row.path(LOSS_MEMBER).asLong());
        } else if (row.has(EVENT_MEMBER)) {
            RowEvent event = Json.MAPPER.treeToValue(row.path(EVENT_MEMBER), RowEvent.class);
            long effectId = WorklistSection.getEffectId(row);
            consequences.addEvent(effectId, event);
            if (row.has(WITHHELD_MEMBER)) {
                if (event.epoch() < subject.epoch()) {
                    releasedIds.add(effectId);
                }
                addEarlyEvent(effectId, event);
            } else if (isListed(effectId)) {
                worklist.addEvent(effectId, event);
            } else if (event.kind() == RowEvent.Kind.LISTED
                    && event.status().equals(Json.formatConstant(EffectStatus.UNKNOWN))) {
                addEarlyEvent(effectId, event);
            }
        } else {
            addWithheldEmit(row);
        }
    }

    private void addOutcome(long effectId, int epoch, boolean isExecuted) {
        worklist.outcomes.setOutcome(effectId, epoch, isExecuted);
        if (!isExecuted) {
            var event = new RowEvent(epoch, true, RowEvent.Kind.RESOLVED, Json.formatConstant(EffectStatus.CANCELLED));
            cancellations.add(new EffectEvent(effectId, event));
            addBytes(0);
        }
    }

    /**
     * A withheld emit, which its step lacks, is on the worklist of its epoch, unless it repeats an effect. Either is
     * also on the worklist of each repair that undoes its request.
     */
    private void addWithheldEmit(ObjectNode row) {
        int epoch = row.remove(EPOCH_MEMBER).asInt();
        boolean mayHaveAlias = row.remove(ALIAS_MEMBER).asBoolean();
        long effectId = WorklistSection.getEffectId(row);
        String status = Json.getText(row, "status");
        List<Verdict> verdicts = row.remove(VERDICTS_MEMBER)
                .valueStream()
                .map(verdict -> Json.MAPPER.treeToValue(verdict, Verdict.class))
                .filter(verdict -> epochsByRepairId.containsKey(verdict.repairId()))
                .toList();
        boolean isRemoved = !verdicts.isEmpty() && verdicts.getLast().isRemoved();
        RequestRows.addUndoingRepair(row, isRemoved ? verdicts.getLast().repairId() : GroupHistory.NO_REPAIR);
        int lastEpoch = epoch;
        boolean isUndoneHere = false;
        // The repair that undoes an expired request gives its effect a status of its own.
        for (Verdict verdict : status.equals(EXPIRED_REQUEST_STATUS) ? List.<Verdict>of() : verdicts) {
            lastEpoch = Objects.requireNonNull(epochsByRepairId.get(verdict.repairId()));
            isUndoneHere |= lastEpoch == subject.epoch() && verdict.isRemoved();
            if (lastEpoch > subject.epoch()) {
                addEarlyEvent(
                        effectId,
                        verdict.isRemoved()
                                ? new RowEvent(lastEpoch, false, RowEvent.Kind.LISTED, Worklist.UNDONE_STATUS)
                                : new RowEvent(lastEpoch, true, RowEvent.Kind.PAIRED, Worklist.RESTORED_STATUS));
            }
        }
        if (!status.equals(REPEATED_STATUS)) {
            knownIds.add(effectId);
            addBytes(0);
        } else if (!isRemoved) {
            // A surviving request relies on the effect, whichever others are undone.
            addEarlyEvent(
                    effectId,
                    new RowEvent(
                            Integer.MAX_VALUE,
                            true,
                            RowEvent.Kind.PAIRED,
                            Json.formatConstant(EffectStatus.UNCHANGED)));
        }
        if (mayHaveAlias && Math.max(epoch, lastEpoch) >= subject.epoch()) {
            contentDigestsByAlias.put(effectId, computeContentDigest(row));
        }

        if (epoch == subject.epoch()) {
            addRow(row);
        } else if (isUndoneHere && !isListed(effectId)) {
            undoneRows.add(row.put("status", Worklist.UNDONE_STATUS));
            addBytes(Json.MAPPER.writeValueAsBytes(row).length);
        }
    }

    private void addEarlyEvent(long effectId, RowEvent event) {
        earlyEvents.add(new EffectEvent(effectId, event));
        addBytes(0);
    }

    private void addBytes(long payloadBytes) {
        byteCount += ENTRY_BYTES + payloadBytes;
        allocation.growTo(byteCount);
    }

    /** Nothing says which of the equal effects an alias stands for, so each needs a person. */
    private void flagAmbiguousRows() throws IOException {
        contentDigestsByAlias
                .keySet()
                .removeIf(id -> knownIds.contains(id)
                        || worklist.listCategories(id).stream()
                                .anyMatch(category -> !category.status().equals(Worklist.UNDONE_STATUS)));
        Set<Long> digests = new HashSet<>(contentDigestsByAlias.values());
        String cursor = null;
        for (boolean hasRows = !digests.isEmpty(); hasRows; hasRows = cursor != null) {
            Lists.Page page =
                    rows.readPage(cursor, Integer.MAX_VALUE, row -> digests.contains(computeContentDigest(row)));
            page.items()
                    .forEach(row -> worklist.addEvent(
                            WorklistSection.getEffectId(row), new RowEvent(0, true, RowEvent.Kind.AMBIGUOUS, "")));
            cursor = page.nextCursor();
        }
    }

    /** Returns false if the row needs no person, or exists. */
    private boolean registerRow(ObjectNode row) {
        long effectId = WorklistSection.getEffectId(row);
        SignOff.Category category = WorklistSection.getCategory(row);
        if (category.status().equals(Worklist.UNCHANGED_STATUS)
                || category.status().equals(REPEATED_STATUS)) {
            consequences.addUnchangedEffect(effectId);
        }
        if (row.has(RowJson.OUTCOME_MEMBER)) {
            worklist.outcomes.addEffect(effectId);
        } else if (category.status().equals(Worklist.UNCHANGED_STATUS)) {
            return false;
        }
        return worklist.addRow(category, effectId);
    }

    private void addRow(ObjectNode row) {
        if (registerRow(row)) {
            rows.addLine(Json.MAPPER.writeValueAsBytes(row));
        }
    }

    private boolean isListed(long effectId) {
        return !worklist.listCategories(effectId).isEmpty();
    }

    private Lists.RowSource mergePart(String part) {
        return groups.merge(GroupReportEndpoints.getPath(subject.repairId(), part) + "?epoch=" + subject.epoch()
                + "&last_epoch=" + Collections.max(epochsByRepairId.values()));
    }

    private static long computeContentDigest(JsonNode row) {
        return Rerun.PriorEffect.computeDigest(
                Json.MAPPER.writeValueAsBytes(List.of(row.path("service"), row.path("type"), row.path("payload"))));
    }
}
