package dev.untaint.server.admin.report;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportGaps;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.exposed.ExposedList;
import dev.untaint.analysis.report.honest.StoppedList;
import dev.untaint.analysis.report.lost.LostReplyList;
import dev.untaint.analysis.report.lost.OrphanList;
import dev.untaint.analysis.report.member.MarkedChildList;
import dev.untaint.analysis.report.member.MemberList;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.replay.StopReason;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.server.admin.access.AuditEndpoints;
import dev.untaint.server.admin.cache.RepairList;
import dev.untaint.server.admin.cache.Report;
import dev.untaint.server.admin.cache.Reports;
import dev.untaint.server.admin.cache.SpooledBlocks;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.input.ApplyBound;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.Routing;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import dev.untaint.server.admin.scan.ViolationParts;
import dev.untaint.server.admin.search.Lookups;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The lists and the summary of a repair. A stream is computed by the groups' leaders for each call, and starts
 * once all parts have arrived, so that its status and headers are true. Pages and the summary come from the
 * coordinator's {@link Reports}.
 */
public final class ReportEndpoints {
    private static final Duration SWEEP_POLL_INTERVAL = Duration.ofMillis(50);

    private static final List<String> EFFECT_STATUSES = Stream.concat(
                    Json.formatConstants(Stream.concat(
                                    Stream.of(EffectStatus.values()),
                                    Stream.of(InspectionMessage.EffectState.values())))
                            .stream(),
                    Stream.of(ReportRow.Effect.NOT_EVALUATED, ReportRow.Pairing.RECONCILIATION_FAILED))
            .toList();

    /** Produces the JSON of each row of a list. */
    private interface LineSource {
        void forEachLine(Consumer<byte[]> sink) throws Exception;
    }

    private final AdminServices services;
    private final LeaderClient leaders;
    private final Routing routing;
    private final GroupCalls groups;
    private final Reports reports;

    public ReportEndpoints(AdminServices services, Reports reports) {
        this.services = services;
        leaders = services.leaders();
        routing = services.routing();
        groups = services.groups();
        this.reports = reports;
    }

    public void register(RoutesConfig routes) {
        for (RepairList list : RepairList.values()) {
            Handler readPage = routing.onCoordinator(LeaderClient.LONG_TIMEOUT, context -> readPage(context, list));
            routes.get(
                    "/v1/repairs/{id}/" + list.getPath(),
                    context -> {
                        checkFilters(context, list);
                        if (Lists.isPaged(context)) {
                            readPage.handle(context);
                        } else {
                            streamList(context, list);
                        }
                    },
                    QueryCheck.acceptList(list.getFilters()).add("compression", "group"));
        }
        routes.get(
                "/v1/repairs/{id}/summary",
                routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::getSummary),
                QueryCheck.accept("refresh"));
    }

    /** Refuses a value that no row can have, before the list is computed. */
    private void checkFilters(Context context, RepairList list) {
        services.checkService(context.queryParam("service"));
        Parameters.checkChoice(context, "reason", Json.formatConstants(Stream.of(StopReason.values())));
        Parameters.checkChoice(context, "marked", List.of("true", "false"));
        Parameters.checkChoice(context, "restored", List.of("true", "false"));
        Parameters.checkChoice(context, "newly_failed", List.of("true", "false"));
        Parameters.checkChoice(
                context,
                "status",
                list == RepairList.NEW_CHILDREN ? List.of("ran", "failed", "held") : EFFECT_STATUSES);
        if ((Routing.isGroupCall(context) || context.queryParam("compression") != null)
                && (Lists.isPaged(context) || needsRows(context, list))) {
            throw ApiException.createInvalid("group and compression apply only to JSON Lines without filters");
        }
    }

    private static boolean needsRows(Context context, RepairList list) {
        return Lists.isCsv(context) || list.getFilters().stream().anyMatch(name -> context.queryParam(name) != null);
    }

    /** Returns the status of the repair, or throws unless the groups' leaders hold its closure. */
    static JsonNode requireClosure(LeaderClient leaders, long repairId) throws IOException {
        try (InputStream body = leaders.get(
                LeaderClient.COORDINATOR, "/v1/repairs/" + repairId + "/closure", LeaderClient.SHORT_TIMEOUT)) {
            return Json.MAPPER.readTree(body);
        }
    }

    private void getSummary(Context context) throws InterruptedException {
        Report report = reports.getReport(Parameters.getRepairId(context), Parameters.isTrue(context, "refresh"));
        report.retryUnresponsiveShards();
        Json.respond(context, report.createSummary());
    }

    private void readPage(Context context, RepairList list) throws Exception {
        int limit = Lists.getLimit(context);
        String cursor = context.queryParam("cursor");
        Report report = reports.getReport(Parameters.getRepairId(context), false);
        if (cursor == null) {
            report.retryUnresponsiveShards();
        }
        Report.Result<RowFile> rows = report.getRows(list);
        Lists.Page page = rows.value().readPage(cursor, limit, Parameters.createFilter(context, list.getFilters()));
        ObjectNode json = RowJson.addGaps(page, rows.gaps()).put("as_of", report.formatCreationTime());
        if (list == RepairList.REQUESTS) {
            json.put(
                    "default_max_tainted_requests",
                    ApplyBound.addDefaultMargin(
                            services.local()
                                    .getStatus(Parameters.getRepairId(context))
                                    .repair(),
                            rows.value().getRowCount()));
        }
        Json.respond(context, json);
    }

    private void streamList(Context context, RepairList list) throws Exception {
        long repairId = Parameters.getRepairId(context);
        boolean needsRows = needsRows(context, list);
        boolean isGroupCall = Routing.isGroupCall(context);
        if (isGroupCall
                && list.needsAllGroups()
                && !routing.selectGroups(context).test(0)) {
            // Group 0 exports the whole list, so that the exports of all groups together have each row once.
            requireClosure(leaders, repairId);
            RowJson.setGapHeaders(context, new ReportGaps());
            writeLines(context, _ -> {});
            return;
        }
        // No group alone can describe the members, so one group's part of the requests has only their ids.
        boolean isGroupPart = isGroupCall && !list.needsAllGroups();
        boolean hasMembers = list == RepairList.UNDONE || (list == RepairList.REQUESTS && !isGroupPart);
        ReportPart part = list == RepairList.REQUESTS && !hasMembers ? ReportPart.MEMBER_IDS : list.getPart();
        ReportBlock.Source parts = groups.mergeBlocks(
                GroupReportEndpoints.getPath(repairId, part.name()),
                isGroupPart ? routing.selectGroups(context) : _ -> true);
        if (list == RepairList.LOST_REPLIES) {
            parts = LostReplyList.combineParts(
                    parts, GroupReportEndpoints.mergeParts(groups, repairId, ReportPart.CORRUPTED_KEYS));
        } else if (list == RepairList.VIOLATIONS
                && (!isGroupPart || routing.selectGroups(context).test(0))) {
            // The exports of all groups together have the rows of the unfinished children once.
            parts = ViolationParts.awaitReconcilerChildren(
                    parts, groups, repairId, services.replicas().getContext().tracerBudget());
        }
        ReportGaps gaps = new ReportGaps();
        try (SpooledBlocks blocks = SpooledBlocks.readAll(
                        gaps.extractFrom(requireStableRepair(
                                leaders,
                                parts,
                                repairId,
                                list.getPath(),
                                list != RepairList.REQUESTS && list != RepairList.UNDONE)),
                        services.replicas().getDataDirectory());
                ReportMemory memory = services.createReportMemory()) {
            AuditEndpoints.recordExport(leaders, context, repairId, list.getPath());
            RowJson.setGapHeaders(context, gaps);
            LineSource lines = sink -> {
                if (list == RepairList.EXPOSED) {
                    ExposedList.forEachLine(blocks, memory, sink);
                } else if (list == RepairList.LOST_REPLIES) {
                    LostReplyList.forEachLine(blocks, memory, RowJson.completeLostReplies(sink));
                } else if (list == RepairList.ORPHANS) {
                    OrphanList.forEachLine(blocks, memory, sink);
                } else if (list == RepairList.MARKED_CHILDREN) {
                    MarkedChildList.forEachLine(blocks, new Lookups(groups), RowJson::encodeRow, memory, sink);
                } else if (hasMembers) {
                    boolean withInputs = list == RepairList.UNDONE;
                    new MemberList(
                                    new Lookups(groups).createOriginLookup(withInputs),
                                    RowJson::encodeRow,
                                    withInputs,
                                    memory,
                                    sink::accept)
                            .writeRows(blocks);
                } else {
                    StoppedList.addUndescribed(blocks, RowJson::encodeRow, memory)
                            .forEachRowBlock(block -> block.forEachLine(sink));
                }
            };
            if (needsRows) {
                writeRows(context, list, gaps, markIncomplete(lines, gaps));
            } else {
                writeLines(context, markIncomplete(lines, gaps));
            }
        }
    }

    /** Returns {@code parts}, which fail with 503 if they would show a part of the commit as the whole. */
    static ReportBlock.Source requireStableRepair(
            LeaderClient leaders, ReportBlock.Source parts, long repairId, String listName, boolean needsSweep) {
        return sink -> {
            JsonNode status = requireClosure(leaders, repairId);

            while (needsSweep
                    && status.path("sweeping").asBoolean()
                    && status.path("blocked_on").isEmpty()) {
                Thread.sleep(SWEEP_POLL_INTERVAL);
                status = requireClosure(leaders, repairId);
            }
            boolean committed = status.hasNonNull("epoch");
            if (committed && needsSweep && (!status.hasNonNull("done_at") || status.has("sweeping"))) {
                throw ApiException.createUnavailable(
                        "repair %d has committed; its list %s is incomplete until it is done and swept; blocked on %s"
                                .formatted(repairId, listName, status.path("blocked_on")));
            }
            parts.forEachBlock(sink);
            if (!committed && requireClosure(leaders, repairId).hasNonNull("epoch")) {
                throw createCommitConflict(repairId);
            }
        };
    }

    static ApiException createCommitConflict(long repairId) {
        return ApiException.createUnavailable("repair " + repairId + " committed while its list was computed");
    }

    private static LineSource markIncomplete(LineSource lines, ReportGaps gaps) {
        return gaps.isEmpty()
                ? lines
                : sink -> lines.forEachLine(line ->
                        sink.accept(Json.MAPPER.writeValueAsBytes(RowJson.markIncomplete(Json.parseRow(line)))));
    }

    private static void writeRows(Context context, RepairList list, ReportGaps gaps, LineSource lines)
            throws Exception {
        Predicate<JsonNode> filter = Parameters.createFilter(context, list.getFilters());
        List<String> columns = RowJson.addGapColumn(list.getColumns(), gaps);
        Lists.stream(
                context,
                columns,
                sink -> lines.forEachLine(line -> {
                    ObjectNode row = Json.parseRow(line);
                    if (filter.test(row)) {
                        sink.accept(row);
                    }
                }));
    }

    /** Copies the lines without parsing them. */
    private static void writeLines(Context context, LineSource lines) throws Exception {
        byte[] lineFeed = {'\n'};
        try (OutputStream body = Routing.openListBody(context)) {
            lines.forEachLine(line -> {
                Lists.writeBytes(body, line);
                Lists.writeBytes(body, lineFeed);
            });
        }
    }
}
