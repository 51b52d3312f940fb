package dev.untaint.server.admin;

import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RowFile;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * The lists and the summary of a repair. A stream is computed by the groups' leaders as it is read, and is not kept.
 * Pages and the summary come from the coordinator's {@link Reports}.
 */
final class ReportEndpoints {
    private static final String INCOMPLETE_HEADER = "Untaint-Incomplete";

    private final LeaderClient leaders;
    private final Routing routing;
    private final GroupCalls groups;
    private final Reports reports;

    ReportEndpoints(AdminServices services) {
        leaders = services.leaders();
        routing = services.routing();
        groups = services.groups();
        reports = services.reports();
    }

    void register(RoutesConfig routes) {
        for (RepairList list : RepairList.values()) {
            Handler readPage = routing.onCoordinator(LeaderClient.LONG_TIMEOUT, context -> readPage(context, list));
            routes.get("/v1/repairs/{id}/" + list.getPath(), context -> {
                if (Lists.isPaged(context)) {
                    readPage.handle(context);
                } else {
                    streamList(context, list);
                }
            });
        }
        routes.get("/v1/repairs/{id}/summary", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::getSummary));
    }

    /** Throws unless the groups' leaders hold the closure of the repair. */
    static void requireClosure(LeaderClient leaders, long repairId) throws IOException {
        leaders.get(LeaderClient.COORDINATOR, "/v1/repairs/" + repairId + "/closure", LeaderClient.SHORT_TIMEOUT)
                .close();
    }

    private void getSummary(Context context) throws InterruptedException {
        Report report = reports.getReport(RepairEndpoints.getRepairId(context), Parameters.isTrue(context, "refresh"));
        Json.respond(context, report.createSummary());
    }

    private void readPage(Context context, RepairList list) throws Exception {
        int limit = Lists.getLimit(context);
        RowFile rows =
                reports.getReport(RepairEndpoints.getRepairId(context), false).getRows(list);
        Json.respond(
                context,
                rows.readPage(
                        context.queryParam("cursor"), limit, Parameters.createFilter(context, list.getFilters())));
    }

    private void streamList(Context context, RepairList list) throws Exception {
        long repairId = RepairEndpoints.getRepairId(context);
        boolean csv = Lists.isCsv(context);
        boolean filtered = list.getFilters().stream().anyMatch(name -> context.queryParam(name) != null);
        requireClosure(leaders, repairId);
        if (csv || list == RepairList.UNDONE) {
            AuditEndpoints.recordExport(leaders, context, repairId, list.getPath());
        }
        if (!csv && !filtered && list != RepairList.EXPOSED && list != RepairList.UNDONE) {
            relayParts(context, GroupReportEndpoints.getPath(repairId, list.getPath()));
            return;
        }
        Lists.RowSource source = openRows(context, repairId, list);
        Predicate<JsonNode> filter = Parameters.createFilter(context, list.getFilters());
        Lists.stream(
                context,
                list.getColumns(),
                sink -> source.forEachRow(row -> {
                    if (filter.test(row)) {
                        sink.accept(row);
                    }
                }));
    }

    private Lists.RowSource openRows(Context context, long repairId, RepairList list) throws InterruptedException {
        return switch (list) {
            case EXPOSED -> {
                ExposedList exposed = ExposedList.prepare(groups, repairId);
                context.header(INCOMPLETE_HEADER, Boolean.toString(exposed.isIncomplete()));
                yield exposed;
            }
            case REQUESTS -> new MemberList(groups, repairId, "members", _ -> {});
            case UNDONE -> new MemberList(groups, repairId, "undone", _ -> {});
            default -> groups.merge(GroupReportEndpoints.getPath(repairId, list.getPath()));
        };
    }

    /** Copies the lines of all groups, or of the one that the call names, without parsing them. */
    private void relayParts(Context context, String path) throws IOException {
        String target = Routing.setListType(context) ? path + "?compression=zstd" : path;
        for (int group : routing.selectGroups(context)) {
            try (InputStream lines = leaders.get(group, Routing.addGroup(target, group), LeaderClient.LONG_TIMEOUT)) {
                lines.transferTo(context.res().getOutputStream());
            }
        }
    }
}
