package dev.untaint.server.admin.report;

import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.ResubmissionResult;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Selector;
import dev.untaint.server.admin.access.AuditEndpoints;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Lists the honest requests that a repair has undone, with their inputs, and with what a resubmission of release 0.2.0
 * or an earlier one did with each. The combining node holds the rows in its heap, as that resubmission did.
 */
public final class OldResubmissionList {
    private static final String NAME = "resubmission/requests";
    private static final String ID_COLUMN = "original_request_id";
    private static final List<String> COLUMNS =
            List.of(ID_COLUMN, "request_id", "principal", "service", "key", "handler", "input", "status", "reason");

    /** Of a request's results, the one with the last of these statuses counts. */
    private static final List<String> STATUSES = List.of("not_started", "skipped", "completed", "failed");

    private final AdminServices services;

    public OldResubmissionList(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        routes.get(
                AccessControl.INTERNAL_PATH + "repairs/{id}/" + NAME,
                services.routing().asGroupList(context -> {
                    GroupClosure source = services.readClosure(context);
                    GroupHistory history = services.openHistory();
                    return json -> forEachGroupRow(source, history, row -> Json.writeLine(json, row));
                }));
        routes.get("/v1/repairs/{id}/" + NAME, this::streamList);
    }

    private void streamList(Context context) throws Exception {
        long repairId = Parameters.getRepairId(context);
        ReportEndpoints.requireClosure(services.leaders(), repairId);
        Map<String, ObjectNode> rowsById = new TreeMap<>();
        services.groups()
                .merge(GroupReportEndpoints.getPath(repairId, NAME))
                .forEachRow(row -> rowsById.merge(Json.getText(row, ID_COLUMN), row, OldResubmissionList::mergeRows));
        AuditEndpoints.recordExport(services.leaders(), context, repairId, NAME);
        Lists.stream(context, COLUMNS, sink -> rowsById.values().forEach(sink));
    }

    private static ObjectNode mergeRows(ObjectNode first, ObjectNode second) {
        return STATUSES.indexOf(Json.getText(first, "status")) <= STATUSES.indexOf(Json.getText(second, "status"))
                ? first.setAll(second)
                : second.setAll(first);
    }

    private static void forEachGroupRow(GroupClosure source, GroupHistory history, Consumer<ObjectNode> sink) {
        long[] honestIds = source.closure().batches().stream()
                .flatMapToLong(batch -> IntStream.range(0, batch.size())
                        .filter(index -> batch.causes()[index] != MemberBatch.MARKED)
                        .mapToLong(index -> batch.ids()[index]))
                .sorted()
                .toArray();
        Selector honest = new Selector(null, 0, Long.MAX_VALUE, honestIds, null);
        history.forEachMatch(honest, (found, _) -> {
            FoundRequest.RootCall call = found.rootCall();
            if (call != null && honest.matchesId(found.getId())) {
                sink.accept(createRow(found.getId(), Ids.NONE, "not_started", null)
                        .put("principal", found.request().principal())
                        .put("service", call.service())
                        .put("key", call.key())
                        .put("handler", call.handler())
                        .set("input", Json.parseDocument(call.input())));
            }
        });
        source.forEachRecord(StreamRecord.Resubmitted.class, (_, record) -> {
            ObjectNode row = convertResult(record.result());
            if (row != null && honest.matchesId(Json.getRequestId(row, ID_COLUMN))) {
                sink.accept(row);
            }
        });
    }

    private static @Nullable ObjectNode convertResult(@Nullable ResubmissionResult result) {
        return switch (result) {
            case null -> null;
            case ResubmissionResult.Ran ran
            when ran.outcome() == Outcome.OK -> createRow(ran.originalId(), ran.requestId(), "completed", null);
            case ResubmissionResult.Ran ran ->
                createRow(ran.originalId(), ran.requestId(), "failed", Json.formatConstant(ran.outcome()));
            case ResubmissionResult.DescendantEnded ended ->
                ended.hasFailed()
                        ? createRow(ended.originalId(), ended.requestId(), "failed", "descendant_failed")
                        : null;
            case ResubmissionResult.Skipped skipped ->
                createRow(skipped.originalId(), Ids.NONE, "skipped", Json.formatConstant(skipped.reason()));
        };
    }

    private static ObjectNode createRow(long originalId, long requestId, String status, @Nullable String reason) {
        return Json.createObject()
                .put(ID_COLUMN, Json.formatRequestId(originalId))
                .put("request_id", Json.formatRequestId(requestId))
                .put("status", status)
                .put("reason", reason);
    }
}
