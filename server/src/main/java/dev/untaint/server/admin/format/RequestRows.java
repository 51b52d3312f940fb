package dev.untaint.server.admin.format;

import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.FoundRequest;
import java.util.List;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Builds the rows that describe a request by its root call, from the records of one log group. */
public final class RequestRows {
    public static final List<String> COLUMNS =
            List.of("request_id", "parent_request_id", "principal", "trace_id", "time", "service", "key", "handler");

    public static final String UNDOING_REPAIR_COLUMN = "undone_by_repair";

    static final String CAUSE_MEMBER = "cause";

    private static final byte[] NO_INPUT = {};

    private RequestRows() {}

    /** Returns a row with all that an id says of its request. */
    public static ObjectNode createUnknown(long requestId) {
        ObjectNode row = Json.createObject();
        COLUMNS.forEach(row::putNull);
        return row.put("request_id", Ids.formatRequestId(requestId))
                .put("time", Ids.isDerived(requestId) ? null : Json.formatTime(Ids.getTimeMillis(requestId)));
    }

    public static ObjectNode createRow(FoundRequest found, boolean withInput) {
        RequestInfo request = found.request();
        ObjectNode row = createUnknown(request.id())
                .put("parent_request_id", Json.formatRequestId(request.parentId()))
                .put("principal", request.principal())
                .put("trace_id", Json.formatTraceId(request.traceId()));
        if (request.hasTime()) {
            row.put("time", Json.formatTime(request.getTimeMillis()));
        }
        FoundRequest.RootCall call = found.rootCall();
        if (call == null) {
            return row;
        }
        row.put("service", call.service()).put("key", call.key()).put("handler", call.handler());
        if (found.cause() != null) {
            row.set(CAUSE_MEMBER, describeCause(found.cause()));
        }
        return withInput ? row.set("input", Json.parseDocument(call.input())) : row;
    }

    static ObjectNode describeCause(Cause cause) {
        return Json.createObject()
                .put("request_id", Ids.formatRequestId(cause.requestId()))
                .put("effect_id", Ids.formatEffectId(cause.effectId()));
    }

    /** Returns the request whose effect has caused that of {@code row}, or {@link Ids#NONE}. */
    public static long getEmitterId(JsonNode row) {
        return Json.getRequestId(row.path(CAUSE_MEMBER), "request_id");
    }

    /** The inverse of {@link #createRow}, without the cause. */
    public static FoundRequest parseRow(JsonNode row) {
        return new FoundRequest(
                new RequestInfo(
                        Json.getRequestId(row, "request_id"),
                        Json.getRequestId(row, "parent_request_id"),
                        Json.getText(row, "principal").intern(),
                        Objects.requireNonNullElse(TraceId.parse(Json.getText(row, "trace_id")), TraceId.NONE)),
                hasRootCall(row)
                        ? new FoundRequest.RootCall(
                                Json.getText(row, "service").intern(),
                                Json.getText(row, "key"),
                                Json.getText(row, "handler").intern(),
                                row.has("input") ? Json.MAPPER.writeValueAsBytes(row.get("input")) : NO_INPUT)
                        : null);
    }

    /** Adds the id of the repair that has undone the row's request, if one has. */
    public static ObjectNode addUndoingRepair(ObjectNode row, long repairId) {
        return row.put(UNDOING_REPAIR_COLUMN, repairId == GroupHistory.NO_REPAIR ? null : Long.toString(repairId));
    }

    public static long getUndoingRepairId(JsonNode row) {
        return row.hasNonNull(UNDOING_REPAIR_COLUMN)
                ? Long.parseLong(Json.getText(row, UNDOING_REPAIR_COLUMN))
                : GroupHistory.NO_REPAIR;
    }

    public static boolean hasRootCall(JsonNode row) {
        return row.hasNonNull("handler");
    }
}
