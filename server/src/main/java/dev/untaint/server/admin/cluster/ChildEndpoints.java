package dev.untaint.server.admin.cluster;

import static java.util.stream.Collectors.groupingBy;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ChildSummary;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.ChildList;
import dev.untaint.protocol.message.InspectionMessage.ChildrenDismissed;
import dev.untaint.protocol.message.InspectionMessage.DismissChildren;
import dev.untaint.protocol.message.InspectionMessage.ListChildren;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Lists the child requests that wait or were interrupted, and dismisses the latter. Their senders' shards keep both.
 */
public final class ChildEndpoints {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_CONCURRENT_SHARDS = 64;
    private static final int MAX_DISMISSED_CHILDREN = 10_000;
    private static final List<String> COLUMNS = List.of(
            "request_id",
            "state",
            "reason",
            "service",
            "key",
            "handler",
            "principal",
            "parent_request_id",
            "due_at",
            "sender",
            "input");

    private record DismissRequest(@Nullable List<@Nullable String> requestIds) {}

    private final AdminServices services;

    public ChildEndpoints(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        routes.get("/v1/children", this::listChildren, QueryCheck.accept("format"));
        routes.post(
                "/v1/children/dismissals",
                services.routing().onCoordinator(LeaderClient.LONG_TIMEOUT, this::dismissChildren));
    }

    private void listChildren(Context context) throws Exception {
        List<ShardInfo> shards = services.getTopology().getShards();
        Lists.stream(
                context,
                COLUMNS,
                sink -> shards.stream()
                        .gather(Gatherers.windowFixed(MAX_CONCURRENT_SHARDS))
                        .forEach(window -> {
                            Map<ShardInfo, CompletableFuture<Optional<ChildList>>> firstPages = new LinkedHashMap<>();
                            window.forEach(shard -> firstPages.put(shard, requestPage(shard, Ids.NONE)));
                            firstPages.forEach((shard, page) ->
                                    writeRows(shard, page.join().orElse(null), sink));
                        }));
    }

    /** A silent shard gets a row, and no error: its outage is often why the other shards' children wait. */
    private void writeRows(ShardInfo shard, @Nullable ChildList firstPage, Consumer<ObjectNode> sink) {
        ChildList page = firstPage;
        while (page != null) {
            page.interrupted()
                    .forEach(child -> sink.accept(createRow(shard, child.request(), "interrupted", child.reason())
                            .set("input", child.input() == null ? null : Json.parseDocument(child.input()))));
            page.waiting()
                    .forEach(waiting -> sink.accept(
                            createRow(shard, waiting.child(), Json.formatConstant(waiting.cause()), waiting.reason())));
            if (page.nextAfterId() == Ids.NONE) {
                return;
            }
            page = requestPage(shard, page.nextAfterId()).join().orElse(null);
        }
        sink.accept(createRow(
                shard, "unknown", shard.getName() + " does not answer, so the children that it has sent are missing"));
    }

    private CompletableFuture<Optional<ChildList>> requestPage(ShardInfo shard, long afterId) {
        return services.replicas()
                .getInspections()
                .queryShard(shard.id(), id -> new ListChildren(id, afterId), ChildList.class, TIMEOUT);
    }

    private static ObjectNode createRow(ShardInfo sender, ChildSummary child, String state, String reason) {
        return createRow(sender, state, reason)
                .put("request_id", Ids.formatRequestId(child.id()))
                .put("service", child.service())
                .put("key", child.key())
                .put("handler", child.handler())
                .put("principal", child.principal())
                .put("parent_request_id", child.parentId() == Ids.NONE ? null : Ids.formatRequestId(child.parentId()))
                .put("due_at", Json.formatTime(child.dueMillis()));
    }

    private static ObjectNode createRow(ShardInfo sender, String state, String reason) {
        return Json.createObject().put("state", state).put("reason", reason).put("sender", sender.getName());
    }

    private void dismissChildren(Context context) {
        List<@Nullable String> requestIds =
                Json.readBody(context, DismissRequest.class).requestIds();
        if (requestIds == null || requestIds.isEmpty() || requestIds.size() > MAX_DISMISSED_CHILDREN) {
            throw ApiException.createInvalid("request_ids must have from 1 to " + MAX_DISMISSED_CHILDREN + " ids");
        }
        Map<Integer, List<Long>> idsBySender =
                requestIds.stream().map(this::parseChildId).collect(groupingBy(Ids::getShardId));
        services.local()
                .submit(context, "children.dismiss", "cluster", requestIds.toString(), new MetadataCommand.Barrier());
        int dismissedCount = idsBySender.entrySet().stream()
                .mapToInt(entry -> dismissInService(entry.getKey(), entry.getValue()))
                .sum();
        Json.respond(context, Map.of("dismissed", dismissedCount));
    }

    /** A client's command is listed by the owner of its key, which after a split is not the shard in its id. */
    private int dismissInService(int shardId, List<Long> requestIds) {
        int count = dismissOnShard(shardId, requestIds);
        String service = services.getTopology().getShard(shardId).service();
        for (ShardInfo shard : services.getTopology().getShards()) {
            if (count < requestIds.size()
                    && shard.id() != shardId
                    && shard.service().equals(service)) {
                count += dismissOnShard(shard.id(), requestIds);
            }
        }
        return count;
    }

    private int dismissOnShard(int shardId, List<Long> childIds) {
        long[] ids = childIds.stream().mapToLong(Long::longValue).toArray();
        return services.replicas()
                .getInspections()
                .queryShard(shardId, id -> new DismissChildren(id, ids), ChildrenDismissed.class, TIMEOUT)
                .join()
                .orElseThrow(() -> ApiException.createUnavailable(
                        services.getTopology().getShard(shardId).getName() + " does not answer"))
                .count();
    }

    private long parseChildId(@Nullable String text) {
        long id = text == null ? Ids.NONE : Ids.parseRequestId(text);
        if (id == Ids.NONE || services.getTopology().findShard(Ids.getShardId(id)) == null) {
            throw ApiException.createInvalid("request_ids has " + text + ", which is not a request id of this cluster");
        }
        return id;
    }
}
