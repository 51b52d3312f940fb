package dev.untaint.server.admin.scan;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Consumer;

/** Serves this log group's {@link ReportPart}s to the node that combines them. */
public final class GroupReportEndpoints {
    /** Lists the names of a group's shards that respond now. */
    public static final String RESPONSIVE_SHARDS_PATH = AccessControl.INTERNAL_PATH + "responsive-shards";

    private static final String PATH = AccessControl.INTERNAL_PATH + "repairs/";

    private final AdminServices services;
    private final ScanThreads scans;

    public GroupReportEndpoints(AdminServices services, ScanThreads scans) {
        this.services = services;
        this.scans = scans;
    }

    public static String getPath(long repairId, String part) {
        return PATH + repairId + "/" + part;
    }

    /** Returns the blocks of all groups, in any order. */
    public static ReportBlock.Source mergeParts(GroupCalls groups, long repairId, ReportPart part) {
        return groups.mergeBlocks(getPath(repairId, part.name()), _ -> true);
    }

    public void register(RoutesConfig routes) {
        for (ReportPart part : ReportPart.values()) {
            routes.get(PATH + "{id}/" + part.name(), services.routing().onGroup(context -> sendPart(context, part)));
        }
        routes.get(RESPONSIVE_SHARDS_PATH, services.routing().onGroup(this::listResponsiveShards));
    }

    private void sendPart(Context context, ReportPart part) throws Exception {
        GroupClosure source = services.readClosure(context);
        if (part.isScan(source)) {
            scans.requireCapacity(part);
            OutputStream body = startResponse(context);
            scans.run(part, tasks -> writePart(part, source, tasks, body));
        } else {
            writePart(part, source, new ScanTasks(null), startResponse(context));
        }
    }

    /** Sends the headers at once, because the caller tries another replica if they are late. */
    private static OutputStream startResponse(Context context) throws IOException {
        context.contentType(ContentType.APPLICATION_OCTET_STREAM).res().flushBuffer();
        return context.res().getOutputStream();
    }

    private void writePart(ReportPart part, GroupClosure source, ScanTasks tasks, OutputStream body) {
        Consumer<byte[]> sink = GroupCalls.synchronize(bytes -> Lists.writeBytes(body, bytes));
        PartOutput output = new PartOutput(RowJson::encodeRow, block -> sink.accept(block.encode()));
        try (ReportMemory memory = services.createReportMemory()) {
            part.produceBlocks(source, source.createScan(tasks, memory), new GroupShards(services), output);
        }
    }

    private void listResponsiveShards(Context context) {
        List<Integer> shardIds = services.replicas()
                .getInspections()
                .selectResponding(new GroupShards(services).listLiveShards(), false, LeaderClient.SHORT_TIMEOUT);
        Json.respond(
                context,
                shardIds.stream()
                        .map(id -> services.getTopology().getShard(id).getName())
                        .toList());
    }
}
