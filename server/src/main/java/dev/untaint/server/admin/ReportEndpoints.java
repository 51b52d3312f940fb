package dev.untaint.server.admin;

import dev.untaint.core.trace.ReportMemory;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RowFile;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The lists and the summary of a repair. A stream is computed by the groups' leaders as it is read, and is not kept.
 * Pages and the summary come from the coordinator's {@link Reports}.
 */
final class ReportEndpoints {
    private static final String INCOMPLETE_HEADER = "Untaint-Incomplete";

    /** Produces the JSON of each row of a list. */
    private interface LineSource {
        void forEachLine(Consumer<byte[]> sink) throws Exception;
    }

    private final AdminServices services;
    private final LeaderClient leaders;
    private final Routing routing;
    private final GroupCalls groups;
    private final Reports reports;

    ReportEndpoints(AdminServices services) {
        this.services = services;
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
            relayParts(context, repairId, list);
            return;
        }
        Predicate<JsonNode> filter = Parameters.createFilter(context, list.getFilters());
        try (ReportMemory memory = services.createReportMemory()) {
            LineSource source = openLines(context, repairId, list, memory);
            if (csv || filtered) {
                Lists.stream(
                        context,
                        list.getColumns(),
                        sink -> source.forEachLine(line -> {
                            ObjectNode row = Json.parseRow(line);
                            if (filter.test(row)) {
                                sink.accept(row);
                            }
                        }));
                return;
            }
            OutputStream body = context.contentType(Json.LINES_TYPE).res().getOutputStream();
            byte[] lineFeed = {'\n'};
            source.forEachLine(line -> {
                Lists.writeBytes(body, line);
                Lists.writeBytes(body, lineFeed);
            });
        }
    }

    private LineSource openLines(Context context, long repairId, RepairList list, ReportMemory memory)
            throws InterruptedException {
        RowBlock.Source blocks = groups.mergeBlocks(repairId, list == RepairList.REQUESTS ? "members" : list.getPath());
        return switch (list) {
            case EXPOSED -> {
                ExposedList exposed = ExposedList.prepare(groups, repairId);
                context.header(INCOMPLETE_HEADER, Boolean.toString(exposed.isIncomplete()));
                yield sink -> exposed.forEachLine(memory, sink);
            }
            case REQUESTS, UNDONE -> sink -> MemberList.forEachLine(blocks, memory, new MemberList.Observer() {}, sink);
            default -> sink -> blocks.forEachBlock(block -> block.forEachLine(sink));
        };
    }

    /** Copies the lines of all groups, or of the one that the call names, without parsing them. */
    private void relayParts(Context context, long repairId, RepairList list) throws IOException {
        boolean compressed = Routing.setListType(context);
        OutputStream body = context.res().getOutputStream();
        Consumer<RowBlock> sink =
                block -> Lists.writeBytes(body, compressed ? block.compressedLines() : block.decompressLines());
        for (int group : routing.selectGroups(context)) {
            groups.forEachBlock(group, repairId, list.getPath(), sink);
        }
        // Zero bytes are no valid zstd stream, so even an empty list has a frame.
        sink.accept(RowBlock.createEmpty(RowBlock.Category.of(RowBlock.Kind.PLAIN)));
    }
}
