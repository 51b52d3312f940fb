package dev.untaint.server.admin.report;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.report.scan.GroupClosure;
import dev.untaint.core.selection.GroupHistory;
import dev.untaint.server.admin.access.AuditEndpoints;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.SortedPage;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.List;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The lists of a resubmission. Each group's leader makes its part from the records that the shards wrote. */
public final class ResubmissionLists {
    private static final String REQUESTS = "resubmission/requests";
    private static final String WITHHELD = "resubmission/withheld";
    private static final List<String> COMMON_COLUMNS = List.of("original_request_id", "request_id", "service", "key");
    private static final List<String> REASONS = Stream.concat(
                    Json.formatConstants(Stream.concat(
                                    Stream.of(ResubmissionResult.SkipReason.values()), Stream.of(Outcome.values())))
                            .stream(),
                    Stream.of(FinalResults.DESCENDANT_FAILED, ""))
            .toList();

    private final AdminServices services;

    public ResubmissionLists(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        registerPart(routes, REQUESTS, StreamRecord.Resubmitted.class, ResubmissionLists::convertResult);
        registerPart(
                routes,
                WITHHELD,
                StreamRecord.Withheld.class,
                (shard, record) ->
                        record.kind() == WithheldKind.EXPIRED_REQUEST_EFFECT ? null : convertWithheld(shard, record));
        registerList(routes, REQUESTS, "handler", "status", "reason", RequestRows.UNDOING_REPAIR_COLUMN);
        registerList(routes, WITHHELD, "kind", "field", "effect_id", "type", "payload");
    }

    private void registerList(RoutesConfig routes, String name, String... ownColumns) {
        List<String> columns =
                Stream.concat(COMMON_COLUMNS.stream(), Stream.of(ownColumns)).toList();
        routes.get(
                "/v1/repairs/{id}/" + name,
                context -> streamList(context, name, columns),
                QueryCheck.acceptList(columns));
    }

    private <T extends StreamRecord.RepairRecord> void registerPart(
            RoutesConfig routes, String name, Class<T> type, BiFunction<ShardInfo, T, @Nullable ObjectNode> convert) {
        routes.get(
                AccessControl.INTERNAL_PATH + "repairs/{id}/" + name,
                services.routing().asGroupList(context -> {
                    GroupClosure source = services.readClosure(context);
                    GroupHistory history = services.openHistory();
                    return json -> source.forEachRecord(type, (shard, record) -> {
                        ObjectNode row = convert.apply(shard, record);
                        if (row != null && name.equals(REQUESTS)) {
                            RequestRows.addUndoingRepair(
                                    row, history.findUndoingRepairId(Json.getRequestId(row, "request_id")));
                        }
                        if (row != null) {
                            Json.writeLine(json, row);
                        }
                    });
                }));
    }

    /** Every column is also a filter. */
    private void streamList(Context context, String name, List<String> columns) throws Exception {
        Parameters.checkChoice(context, "status", List.of("completed", "failed", "skipped"));
        Parameters.checkChoice(context, "kind", Json.formatConstants(Stream.of(WithheldKind.values())));
        Parameters.checkChoice(context, "reason", REASONS);
        Predicate<JsonNode> filter = services.createFilter(context, columns);
        long repairId = Parameters.getRepairId(context);
        ReportEndpoints.requireClosure(services.leaders(), repairId);
        Lists.RowSource merged = services.groups().merge(GroupReportEndpoints.getPath(repairId, name));
        Lists.RowSource rows = name.equals(REQUESTS) ? FinalResults.selectRows(merged) : merged;
        if (Lists.isPaged(context)) {
            Json.respond(
                    context,
                    SortedPage.selectPage(
                            rows,
                            filter,
                            row -> getSortKey(name, row),
                            context.queryParam("cursor"),
                            Lists.getLimit(context)));
            return;
        }
        AuditEndpoints.recordExport(services.leaders(), context, repairId, name);
        Lists.stream(
                context,
                columns,
                sink -> rows.forEachRow(row -> {
                    if (filter.test(row)) {
                        sink.accept(row);
                    }
                }));
    }

    /** A request has one row, which a retry changes. It can have many withheld operations, which never change. */
    private static String getSortKey(String listName, ObjectNode row) {
        String originalId = Json.getText(row, "original_request_id");
        return listName.equals(REQUESTS)
                ? originalId
                : originalId + "-" + UUID.nameUUIDFromBytes(Json.MAPPER.writeValueAsBytes(row));
    }

    private static @Nullable ObjectNode convertResult(ShardInfo shard, StreamRecord.Resubmitted record) {
        return switch (record.result()) {
            case null -> null;
            case ResubmissionResult.Ran ran ->
                createRow(ran.originalId(), ran.requestId(), shard, ran.key())
                        .put("handler", ran.handler())
                        .put("status", ran.outcome() == Outcome.OK ? "completed" : "failed")
                        .put("reason", ran.outcome() == Outcome.OK ? null : Json.formatConstant(ran.outcome()));
            case ResubmissionResult.DescendantEnded ended ->
                ended.hasFailed()
                        ? createRow(ended.originalId(), ended.requestId(), shard, ended.key())
                                .put("reason", FinalResults.DESCENDANT_FAILED)
                        : null;
            case ResubmissionResult.Skipped skipped -> convertSkipped(shard, skipped);
        };
    }

    /** The root call of a request without a first step is unknown. */
    private static ObjectNode convertSkipped(ShardInfo shard, ResubmissionResult.Skipped skipped) {
        ObjectNode row = createRow(skipped.originalId(), Ids.NONE, shard, skipped.key())
                .put("handler", skipped.handler())
                .put("status", "skipped")
                .put("reason", Json.formatConstant(skipped.reason()));
        return skipped.handler().isEmpty()
                ? row.putNull("service").putNull("key").putNull("handler")
                : row;
    }

    static ObjectNode convertWithheld(ShardInfo shard, StreamRecord.Withheld record) {
        boolean effect = record.kind().isEffect();
        return createRow(record.originalId(), record.requestId(), shard, record.key())
                .put("kind", Json.formatConstant(record.kind()))
                .put("field", effect ? null : record.name())
                .put("effect_id", effect ? Ids.formatEffectId(record.effectId()) : null)
                .put("type", effect ? record.name() : null)
                .set("payload", Json.parseDocument(record.payload()));
    }

    private static ObjectNode createRow(long originalId, long requestId, ShardInfo shard, String key) {
        return Json.createObject()
                .put("original_request_id", Json.formatRequestId(originalId))
                .put("request_id", Json.formatRequestId(requestId))
                .put("service", shard.service())
                .put("key", key);
    }
}
