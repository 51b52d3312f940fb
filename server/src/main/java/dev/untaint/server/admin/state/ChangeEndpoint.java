package dev.untaint.server.admin.state;

import dev.untaint.analysis.history.ChangeCursor;
import dev.untaint.analysis.history.ChangeCursor.ShardPosition;
import dev.untaint.analysis.history.ChangeSource;
import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.access.AuditEndpoints;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.Routing;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.node.ObjectNode;

/** Serves a service's change feed from the leaders of its shards' log groups. It keeps nothing about consumers. */
public final class ChangeEndpoint {
    private static final String PART_PATH = AccessControl.INTERNAL_PATH + "changes";
    private static final int PAGE_BYTES = 2 << 20;
    private static final int MIN_SHARD_BYTES = 16 << 10;

    /** Consumers poll, so each node records a reader of a service only this often. */
    private static final Duration AUDIT_INTERVAL = Duration.ofHours(1);

    private record PartRequest(List<ShardPosition> shards, int maxBytes) {}

    private record Part(List<ObjectNode> rows, List<ShardPosition> next, boolean hasMore) {}

    private record Page(List<ObjectNode> items, String nextCursor, boolean hasMore) {}

    private record Reader(String actor, String service) {}

    private final AdminServices services;
    private final String clusterId;
    private final Map<Reader, Long> auditNanos = new ConcurrentHashMap<>();

    public ChangeEndpoint(AdminServices services, String clusterId) {
        this.services = services;
        this.clusterId = clusterId;
    }

    public void register(RoutesConfig routes) {
        routes.get("/v1/services/{service}/changes", this::readPage, QueryCheck.accept("cursor"));
        routes.post(PART_PATH, services.routing().onGroup(this::readPart));
    }

    private void readPage(Context context) throws IOException, InterruptedException {
        AccessControl.requireOperator(context);
        String service = context.pathParam("service");
        services.checkService(service);
        var cursors = new Cursors<>(ChangeCursor.class, clusterId, service + "/changes");
        String text = Objects.requireNonNullElse(context.queryParam("cursor"), "start");
        ChangeCursor cursor = switch (text) {
            case "start" -> ChangeCursor.createInitial(services.getTopology(), service, 0);
            case "now" -> ChangeCursor.createInitial(services.getTopology(), service, ChangeCursor.UNKNOWN);
            default -> cursors.decode(text);
        };
        recordReader(context, new Reader(AccessControl.getIdentity(context).name(), service));
        Json.respond(context, services.routing().callInCommonLayout(topology -> {
            if (topology.getVersion() < cursor.layoutVersion()) {
                throw ApiException.createUnavailable("this node does not have the cursor's layout yet");
            }
            List<Part> parts = readParts(topology, cursor.followSplits(topology).shards());
            return new Page(
                    parts.stream().flatMap(part -> part.rows.stream()).toList(),
                    cursors.encode(new ChangeCursor(
                            topology.getVersion(),
                            parts.stream().flatMap(part -> part.next.stream()).toList())),
                    parts.stream().anyMatch(Part::hasMore));
        }));
    }

    private void recordReader(Context context, Reader reader) throws IOException {
        Long lastNanos = auditNanos.get(reader);
        if (lastNanos == null || System.nanoTime() - lastNanos >= AUDIT_INTERVAL.toNanos()) {
            AuditEndpoints.recordAction(
                    services.leaders(),
                    context,
                    AuditEntry.EXPORT,
                    "cluster",
                    "services/" + reader.service + "/changes");
            auditNanos.put(reader, System.nanoTime());
        }
    }

    private List<Part> readParts(Topology topology, List<ShardPosition> shards) throws InterruptedException {
        int maxBytes = Math.max(MIN_SHARD_BYTES, PAGE_BYTES / shards.size());
        return GroupCalls.callAll(topology, group -> {
            List<ShardPosition> own = shards.stream()
                    .filter(shard -> topology.getShard(shard.shardId()).group() == group)
                    .toList();
            if (own.isEmpty()) {
                return new Part(List.of(), List.of(), false);
            }
            try (InputStream body = services.leaders()
                    .callInLayout(
                            topology.getVersion(),
                            group,
                            Routing.addGroup(PART_PATH, group),
                            new PartRequest(own, maxBytes),
                            LeaderClient.LONG_TIMEOUT)) {
                return Json.MAPPER.readValue(body, Part.class);
            }
        });
    }

    private void readPart(Context context) {
        PartRequest request = Json.readBody(context, PartRequest.class);
        List<ChangeSource> sources = services.local()
                .readGroup(group -> request.shards.stream()
                        .map(shard -> group.openChanges(shard.shardId()))
                        .filter(Objects::nonNull)
                        .toList());
        if (sources.size() < request.shards.size()) {
            throw ApiException.createUnavailable("a stream of the service is being moved or split");
        }
        List<ObjectNode> rows = new ArrayList<>();
        List<ShardPosition> next = new ArrayList<>();
        boolean hasMore = false;
        for (int index = 0; index < sources.size(); index++) {
            ShardInfo shard = sources.get(index)
                    .topology()
                    .getShard(request.shards.get(index).shardId());

            if (sources.get(index).isBehind(request.shards.get(index))) {
                throw ApiException.createUnavailable(
                        "the log lacks changes of " + shard.getName() + " that precede the cursor");
            }
            ChangeSource.Page page = sources.get(index).readPage(request.shards.get(index), request.maxBytes);
            if (page == null) {
                throw ApiException.createExpired(
                        "changes of " + shard.getName() + " after the cursor have expired or were lost;"
                                + " take the cursor `now`, and export the state again");
            }
            page.changes().forEach(change -> rows.add(createRow(change)));
            next.add(page.next());
            hasMore |= page.hasMore();
        }
        Json.respond(context, new Part(rows, next, hasMore));
    }

    private static ObjectNode createRow(ChangeSource.Change change) {
        return StateLines.createRow(change.values())
                .put("position", change.position())
                .put(
                        "request_id",
                        change.record() instanceof StreamRecord.Step step
                                ? Ids.formatRequestId(step.request().id())
                                : null)
                .put(
                        "repair_epoch",
                        change.record() instanceof StreamRecord.RepairRecord repair
                                ? Integer.valueOf(repair.epoch())
                                : null);
    }
}
