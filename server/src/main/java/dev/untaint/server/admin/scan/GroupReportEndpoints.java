package dev.untaint.server.admin.scan;

import dev.untaint.core.report.ReportPart;
import dev.untaint.core.report.block.PartOutput;
import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.scan.ClosureScan;
import dev.untaint.core.report.scan.GroupClosure;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.scan.ScanTasks;
import dev.untaint.core.report.scan.Share;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.io.function.Uncheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves this log group's {@link ReportPart}s to the node that combines them. */
public final class GroupReportEndpoints {
    /** Lists the names of a group's shards that respond now. */
    public static final String RESPONSIVE_SHARDS_PATH = AccessControl.INTERNAL_PATH + "responsive-shards";

    private static final Logger LOG = LoggerFactory.getLogger(GroupReportEndpoints.class);
    private static final long MIN_LOGGED_MILLIS = 500;
    private static final String PATH = AccessControl.INTERNAL_PATH + "repairs/";

    private final AdminServices services;
    private final ScanThreads scans;
    private final FollowerScans followers;

    public GroupReportEndpoints(AdminServices services, ScanThreads scans) {
        this.services = services;
        this.scans = scans;
        followers = new FollowerScans(services);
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
        followers.register(routes, this::sendFollowerShare);
        new ExposedCounters(services).register(routes);
    }

    private void sendPart(Context context, ReportPart part) throws Exception {
        long repairId = Parameters.getRepairId(context);
        int groupIndex = services.local().getGroup();
        ShareTransfer whole = services.local().readGroup(group -> {
            GroupClosure source = GroupClosure.read(groupIndex, group, repairId);
            return new ShareTransfer(
                    part,
                    Share.ALL,
                    source,
                    ShareTransfer.ReplicaVersion.read(group, source.closure().epoch()));
        });
        if (!part.isScan(whole.source())) {
            writeShare(whole, new ScanTasks(null), startResponse(context));
            return;
        }
        scans.requireCapacity(part);
        Consumer<ReportBlock> sink = startResponse(context);
        DistributedCount count = DistributedCount.parseQuery(context);
        int shareCount = FollowerScans.countShares(part, whole.source());
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> results = new ArrayList<>();
            for (int index = 0; index < shareCount; index++) {
                var share = new ShareTransfer(part, new Share(index, shareCount), whole.source(), whole.version());
                results.add(executor.submit(() -> {
                    if (!followers.tryScanOnFollower(share, count == null ? "" : count.formatQuery(), sink)) {
                        scans.run(part, tasks -> writeShare(share, tasks, sink));
                    }
                    return share;
                }));
            }
            for (Future<?> result : results) {
                result.get();
            }
        } catch (ExecutionException error) {
            throw error.getCause() instanceof Exception cause ? cause : error;
        }
    }

    private void sendFollowerShare(Context context) throws Exception {
        Consumer<ReportBlock> sink = startResponse(context);
        try (ReportMemory memory = services.createReportMemory()) {
            ShareTransfer share = followers.fetchShare(context, memory);
            scans.requireCapacity(share.part());
            scans.run(share.part(), tasks -> writeShare(share, tasks, sink));
        }
    }

    /** Sends the headers at once, because the caller tries another replica if they are late. */
    private Consumer<ReportBlock> startResponse(Context context) throws IOException {
        context.contentType(ContentType.APPLICATION_OCTET_STREAM).res().flushBuffer();
        OutputStream body = context.res().getOutputStream();
        Consumer<byte[]> writer = GroupCalls.synchronize(bytes -> Lists.writeBytes(body, bytes));
        Consumer<ReportBlock> sink = block -> writer.accept(block.encode());
        DistributedCount count = DistributedCount.parseQuery(context);
        // The few blocks that remain of a count would not fill the buffer, and so would not find a closed connection.
        return count == null
                ? sink
                : count.routeIds(
                        services.leaders(), GroupCalls.synchronize(sink.andThen(_ -> Uncheck.run(body::flush))));
    }

    private void writeShare(ShareTransfer share, ScanTasks tasks, Consumer<ReportBlock> sink) {
        long startNanos = System.nanoTime();
        GroupClosure source = share.source();
        GroupShards shards = new GroupShards(services);
        if (share.part() == ReportPart.PREVIEW) {
            shards.startInspection();
        }
        try (ReportMemory memory = services.createReportMemory()) {
            ScanSource selected = ScanSource.select(share.part(), source, services.local(), memory);
            ClosureScan scan =
                    selected.closure().createScan(tasks, memory, share.share()).withTraceResult(selected.traceResult());
            share.part().produceBlocks(selected.closure(), scan, shards, new PartOutput(RowJson::encodeRow, sink));
        }
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        if (elapsedMillis >= MIN_LOGGED_MILLIS) {
            LOG.info(
                    "Scanned {} of {} of repair {} in {} ms",
                    share.share(),
                    share.part(),
                    source.closure().repairId(),
                    elapsedMillis);
        }
    }

    private void listResponsiveShards(Context context) {
        List<Integer> shardIds = services.replicas()
                .getInspections()
                .selectAnswering(new GroupShards(services).listLiveShards(), false, LeaderClient.SHORT_TIMEOUT);
        Json.respond(
                context,
                shardIds.stream()
                        .map(id -> services.getTopology().getShard(id).getName())
                        .toList());
    }
}
