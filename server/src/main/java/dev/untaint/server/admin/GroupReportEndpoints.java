package dev.untaint.server.admin;

import dev.untaint.core.group.LogGroup;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.replica.ShardInspections;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/** One log group's part of each list of a repair. {@link ReportEndpoints} and {@link Reports} combine the parts. */
final class GroupReportEndpoints {
    /** The member that tells the rows of the part {@code preview} apart. */
    static final String KIND_MEMBER = "kind";

    private static final String PATH = AccessControl.INTERNAL_PATH + "repairs/";

    /** Covers the difference between the clocks of two shards. */
    private static final long CLOCK_MARGIN_MILLIS = 1_000;

    /** Writes the rows of one part. */
    private interface Part {
        void produce(GroupClosure source, Consumer<ObjectNode> sink);
    }

    private final AdminServices services;

    GroupReportEndpoints(AdminServices services) {
        this.services = services;
    }

    static String getPath(long repairId, String part) {
        return PATH + repairId + "/" + part;
    }

    void register(RoutesConfig routes) {
        registerPart(routes, "requests", _ -> false, GroupReportEndpoints::listRequestIds);
        registerPart(routes, "timed-out", _ -> false, GroupReportEndpoints::listTimedOut);
        registerPart(routes, "changes", source -> !source.committed(), listChanges(ChangeScan.Kind.CHANGE));
        registerPart(routes, "effects", source -> !source.committed(), listChanges(ChangeScan.Kind.EFFECT));
        registerPart(routes, "violations", _ -> true, listChanges(ChangeScan.Kind.VIOLATION));
        registerPart(routes, "preview", _ -> true, this::listPreview);
        registerPart(routes, "members", _ -> true, (source, sink) -> new MemberScan(source).listMembers(sink));
        registerPart(routes, "undone", _ -> true, (source, sink) -> new MemberScan(source).listUndone(sink));
        registerPart(routes, "exposed", _ -> true, GroupReportEndpoints::listExposed);
        routes.get(PATH + "{id}/query-gaps", services.routing().onGroup(this::checkQueryGaps));
    }

    private void registerPart(RoutesConfig routes, String name, Predicate<GroupClosure> isScan, Part part) {
        Handler list = services.routing().asGroupList(context -> {
            GroupClosure source = GroupClosure.read(services, context);
            Routing.ListWriter writer = json -> part.produce(source, row -> Json.writeLine(json, row));
            return isScan.test(source) ? services.scans().wrap(writer) : writer;
        });
        routes.get(PATH + "{id}/" + name, list);
    }

    /** Every group holds all members, so only the first lists them. */
    private static void listRequestIds(GroupClosure source, Consumer<ObjectNode> sink) {
        for (MemberBatch batch : source.group() == 0 ? source.closure().batches() : List.<MemberBatch>of()) {
            for (int index = 0; index < batch.size(); index++) {
                sink.accept(Json.createObject()
                        .put("request_id", Ids.formatRequestId(batch.ids()[index]))
                        .put("marked", batch.causes()[index] == MemberBatch.MARKED));
            }
        }
    }

    private static void listTimedOut(GroupClosure source, Consumer<ObjectNode> sink) {
        source.forEachRecord(StreamRecord.RepairFinished.class, (shard, record) -> {
            for (long requestId : record.timedOutRequestIds()) {
                sink.accept(Json.createObject()
                        .put("request_id", Ids.formatRequestId(requestId))
                        .put("service", shard.service()));
            }
        });
    }

    private Part listChanges(ChangeScan.Kind kind) {
        return (source, sink) -> new ChangeScan(
                        source, services.replicas().getInspections(), Set.of(kind), (_, row) -> sink.accept(row))
                .run();
    }

    /** Lists all kinds of row from one replay. */
    private void listPreview(GroupClosure source, Consumer<ObjectNode> sink) {
        new ChangeScan(
                        source,
                        services.replicas().getInspections(),
                        Set.of(ChangeScan.Kind.values()),
                        (kind, row) -> sink.accept(row.put(KIND_MEMBER, kind.name())))
                .run();
    }

    /** Ends with an empty row if the history says that query records are missing. */
    private static void listExposed(GroupClosure source, Consumer<ObjectNode> sink) {
        boolean complete = source.findExposedQueries((requestId, principal) -> {
            sink.accept(Json.createObject()
                    .put("request_id", Ids.formatRequestId(requestId))
                    .put("principal", principal)
                    .put("time", Json.formatTime(Ids.getTimeMillis(requestId))));
            return true;
        });
        if (!complete) {
            sink.accept(Json.createObject());
        }
    }

    /** Has the shards flush their query records, and answers whether any may be missing. */
    private void checkQueryGaps(Context context) {
        GroupClosure source = GroupClosure.read(services, context);
        boolean silentOrLossy =
                services
                        .replicas()
                        .getInspections()
                        .inspectGroup(true, ShardInspections.FLUSH_TIMEOUT)
                        .values()
                        .stream()
                        .anyMatch(answer -> answer.isEmpty()
                                || answer.orElseThrow().counters().lostQueryReads() > 0);
        // No value is corrupted before the first member has its id.
        long firstMemberMillis = source.closure().batches().stream()
                .flatMapToLong(batch -> Arrays.stream(batch.ids()))
                .map(Ids::getTimeMillis)
                .min()
                .orElse(Long.MAX_VALUE);
        boolean crashed = services.local().readGroup(LogGroup::getStreams).stream()
                .anyMatch(stream -> stream.lastCrashMillis() + CLOCK_MARGIN_MILLIS >= firstMemberMillis);
        Json.respond(context, !source.isReplayable() || silentOrLossy || crashed);
    }
}
