package dev.untaint.server.admin;

import dev.untaint.core.group.LogGroup;
import dev.untaint.core.group.StreamState;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.trace.ClosureScan;
import dev.untaint.core.trace.MemoryBudgetException;
import dev.untaint.core.trace.ReportMemory;
import dev.untaint.core.trace.ScanTasks;
import dev.untaint.server.admin.RowBlock.Category;
import dev.untaint.server.admin.RowBlock.Kind;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/** One log group's part of each list of a repair. {@link ReportEndpoints} and {@link Reports} combine the parts. */
final class GroupReportEndpoints {
    private static final String PATH = AccessControl.INTERNAL_PATH + "repairs/";
    private static final String BLOCKS_PREFIX = "blocks/";

    /** Lists the names of a group's shards that answer a question now. */
    static final String ANSWERING_SHARDS_PATH = AccessControl.INTERNAL_PATH + "answering-shards";

    /** Writes the rows of one part. Any thread may call {@code sink}. */
    private interface Part {
        void produce(GroupClosure source, ClosureScan scan, Consumer<RowBlock> sink);
    }

    private final AdminServices services;

    GroupReportEndpoints(AdminServices services) {
        this.services = services;
    }

    static String getPath(long repairId, String part) {
        return PATH + repairId + "/" + part;
    }

    static String getBlocksPath(long repairId, String part) {
        return getPath(repairId, BLOCKS_PREFIX + part);
    }

    void register(RoutesConfig routes) {
        registerPart(routes, "requests", _ -> false, (source, _, sink) -> listRequestIds(source, sink));
        registerPart(routes, "timed-out", _ -> false, (source, _, sink) -> listTimedOut(source, sink));
        registerPart(routes, "changes", source -> !source.committed(), listChanges(Kind.CHANGE));
        registerPart(routes, "effects", source -> !source.committed(), listChanges(Kind.EFFECT));
        registerPart(routes, "violations", _ -> true, listChanges(Kind.VIOLATION));
        registerPart(
                routes, "preview", _ -> true, listChanges(Kind.CHANGE, Kind.EFFECT, Kind.VIOLATION, Kind.TOP_FIELD));
        registerPart(routes, "members", _ -> true, listMembers(false));
        registerPart(routes, "undone", _ -> true, listMembers(true));
        registerPart(routes, "exposed", _ -> true, (_, scan, sink) -> new ExposedScan(services, scan, sink).run());
        routes.get(ANSWERING_SHARDS_PATH, services.routing().onGroup(this::listAnsweringShards));
    }

    private void registerPart(RoutesConfig routes, String name, Predicate<GroupClosure> isScan, Part part) {
        routes.get(PATH + "{id}/" + BLOCKS_PREFIX + name, services.routing().onGroup(context -> {
            GroupClosure source = GroupClosure.read(services, context);
            if (isScan.test(source)) {
                services.scans().requireCapacity();
                OutputStream body = startResponse(context);
                services.scans().run(tasks -> writePart(part, source, tasks, body));
            } else {
                writePart(part, source, new ScanTasks(null), startResponse(context));
            }
        }));
    }

    /** Sends the headers at once, because the caller tries another replica if they are late. */
    private static OutputStream startResponse(Context context) throws IOException {
        context.contentType(ContentType.APPLICATION_OCTET_STREAM).res().flushBuffer();
        return context.res().getOutputStream();
    }

    private void writePart(Part part, GroupClosure source, ScanTasks tasks, OutputStream body) {
        Consumer<byte[]> output = GroupCalls.synchronize(bytes -> Lists.writeBytes(body, bytes));
        try (ReportMemory memory = services.createReportMemory()) {
            part.produce(source, source.createScan(tasks, memory), block -> output.accept(block.encode()));
            if (source.hasExpired()) {
                String message = GroupClosure.describeExpiry(source.closure().repairId());
                output.accept(
                        RowBlock.createEmpty(Category.of(Kind.EXPIRED, message)).encode());
            }
        } catch (MemoryBudgetException error) {
            String message = "log group " + source.group() + ": " + error.getMessage();
            output.accept(
                    RowBlock.createEmpty(Category.of(Kind.REFUSAL, message)).encode());
        }
    }

    /** Every group holds all members, so only the first lists them. */
    private static void listRequestIds(GroupClosure source, Consumer<RowBlock> sink) {
        RowBlockWriter writer = new RowBlockWriter(sink);
        for (MemberBatch batch : source.group() == 0 ? source.closure().batches() : List.<MemberBatch>of()) {
            for (int index = 0; index < batch.size(); index++) {
                boolean marked = batch.causes()[index] == MemberBatch.MARKED;
                writer.addRow(
                        Category.of(Kind.PLAIN),
                        createRequestRow(batch.ids()[index]).put("marked", marked));
            }
        }
        writer.flush();
    }

    private static void listTimedOut(GroupClosure source, Consumer<RowBlock> sink) {
        RowBlockWriter writer = new RowBlockWriter(sink);
        source.forEachRecord(StreamRecord.RepairFinished.class, (shard, record) -> {
            for (long requestId : record.timedOutRequestIds()) {
                writer.addRow(
                        Category.of(Kind.PLAIN), createRequestRow(requestId).put("service", shard.service()));
            }
        });
        writer.flush();
    }

    private Part listChanges(Kind... kinds) {
        return (source, scan, sink) -> new ChangeScan(
                        source,
                        scan,
                        services.replicas().getInspections().restrictTo(Set.copyOf(listLiveShards())),
                        Set.of(kinds),
                        sink)
                .run();
    }

    private static Part listMembers(boolean undoneOnly) {
        return (source, scan, sink) -> {
            new MemberScan(source.group(), scan, undoneOnly, sink).run();
            if (!source.hasAllMemberSteps()) {
                sink.accept(ReportGaps.createPermanent(
                        "records of the oldest requests have expired in log group " + source.group()));
            }
        };
    }

    private static ObjectNode createRequestRow(long requestId) {
        return Json.createObject().put("request_id", Ids.formatRequestId(requestId));
    }

    private List<Integer> listLiveShards() {
        LocalReplicas local = services.local();
        return local.selectLiveShards(local.readGroup(LogGroup::getStreams).stream()
                .map(StreamState::shardId)
                .toList());
    }

    private void listAnsweringShards(Context context) {
        Json.respond(
                context,
                services
                        .replicas()
                        .getInspections()
                        .selectAnswering(listLiveShards(), false, LeaderClient.SHORT_TIMEOUT)
                        .stream()
                        .map(shardId -> services.getTopology().getShard(shardId).getName())
                        .toList());
    }
}
