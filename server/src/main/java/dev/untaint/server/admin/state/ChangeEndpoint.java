package dev.untaint.server.admin.state;

import dev.untaint.analysis.history.ChangeCursor;
import dev.untaint.analysis.history.ChangeCursor.ShardPosition;
import dev.untaint.analysis.history.ChangeSource;
import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.step.Limits;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.access.AuditEndpoints;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.format.Spool;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.CallMemory;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.Routing;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.node.ObjectNode;

/** Serves a service's change feed from the leaders of its shards' log groups. It keeps nothing about consumers. */
public final class ChangeEndpoint {
    private static final String PART_PATH = AccessControl.INTERNAL_PATH + "changes";
    private static final int PAGE_BYTES = 2 << 20;
    private static final int MIN_SHARD_BYTES = 16 << 10;

    /**
     * A page takes no further shard or group beyond this much JSON. The next one starts with those that it has left
     * out.
     */
    private static final int FULL_PAGE_BYTES = 16 << 20;

    /** The largest record, as read, decoded, turned into its writes, and as text. Its size is not known in advance. */
    private static final long READ_BYTES = 4L * Limits.MAX_STEP_BYTES;

    /** A parser holds a string in UTF-16 twice, and base64 adds a third. */
    private static final int PARSED_VALUE_FACTOR = 6;

    /** Consumers poll, so each node records a reader of a service only this often. */
    private static final Duration AUDIT_INTERVAL = Duration.ofHours(1);

    private record PartRequest(List<ShardPosition> shards, int maxBytes) {}

    /** What follows the {@code rows} of a group's part, or the {@code items} of a page. */
    private record PartEnd(List<ShardPosition> next, boolean hasMore) {}

    /** Writes a response. */
    private interface BodyWriter {
        void writeBody(JsonGenerator json, BooleanSupplier isFull) throws IOException, InterruptedException;
    }

    private record Reader(String actor, String service) {}

    /** Its holders wait only for the disk. An import waits for shards, and a copy for other nodes. */
    private final CallMemory readMemory = new CallMemory("reads of change feeds", 4, Math.toIntExact(2 * READ_BYTES));

    private final CallMemory copyMemory = new CallMemory("pages of change feeds", 16, Math.toIntExact(READ_BYTES));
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
        Map<Integer, InputStream> parts = new ConcurrentHashMap<>();
        try {
            Topology topology = services.routing().callInCommonLayout(current -> openParts(current, cursor, parts));
            respond(context, (json, isFull) -> {
                json.writeArrayPropertyStart("items");
                PartEnd end = copyParts(groupShards(topology, cursor), parts, json, isFull);
                json.writeEndArray()
                        .writeStringProperty(
                                "next_cursor", cursors.encode(new ChangeCursor(topology.getVersion(), end.next)))
                        .writeBooleanProperty("has_more", end.hasMore);
            });
        } finally {
            parts.values().forEach(IOUtils::closeQuietly);
        }
    }

    /** A step's JSON can have 200 MB, so it goes to disk, and a slow client holds no memory. */
    private void respond(Context context, BodyWriter writer) throws IOException, InterruptedException {
        try (Spool spool = new Spool(services.replicas().getDataDirectory())) {
            try (JsonGenerator json = Json.MAPPER.createGenerator(spool.openOutput())) {
                writer.writeBody(json.writeStartObject(), () -> spool.getByteCount() >= FULL_PAGE_BYTES);
                json.writeEndObject();
            }
            spool.openInput()
                    .transferTo(context.contentType(ContentType.APPLICATION_JSON)
                            .res()
                            .getOutputStream());
        }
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

    /** Returns the cursor's positions by group, both in its order. */
    private static Map<Integer, List<ShardPosition>> groupShards(Topology topology, ChangeCursor cursor) {
        return cursor.followSplits(topology).shards().stream()
                .collect(Collectors.groupingBy(
                        shard -> topology.getShard(shard.shardId()).group(), LinkedHashMap::new, Collectors.toList()));
    }

    /** Fills {@code parts} with the body of each group's response, and returns {@code topology}. */
    private Topology openParts(Topology topology, ChangeCursor cursor, Map<Integer, InputStream> parts)
            throws InterruptedException {
        parts.values().forEach(IOUtils::closeQuietly);
        if (topology.getVersion() < cursor.layoutVersion()) {
            throw ApiException.createUnavailable("this node does not have the cursor's layout yet");
        }
        Map<Integer, List<ShardPosition>> shardsByGroup = groupShards(topology, cursor);
        int maxBytes = Math.max(
                MIN_SHARD_BYTES,
                PAGE_BYTES / cursor.followSplits(topology).shards().size());
        GroupCalls.callAll(topology, group -> {
            List<ShardPosition> own = shardsByGroup.get(group);
            if (own != null) {
                parts.put(
                        group,
                        services.leaders()
                                .callInLayout(
                                        topology.getVersion(),
                                        group,
                                        Routing.addGroup(PART_PATH, group),
                                        new PartRequest(own, maxBytes),
                                        LeaderClient.LONG_TIMEOUT));
            }
            return group;
        });
        return topology;
    }

    private PartEnd copyParts(
            Map<Integer, List<ShardPosition>> shardsByGroup,
            Map<Integer, InputStream> parts,
            JsonGenerator json,
            BooleanSupplier isFull)
            throws InterruptedException {
        List<ShardPosition> omitted = new ArrayList<>();
        List<ShardPosition> next = new ArrayList<>();
        boolean hasMore = false;
        long valueBytes = services.cluster().get().settings().maxValueBytes();
        try (var _ = copyMemory.reserve(PARSED_VALUE_FACTOR * valueBytes, 0)) {
            for (Map.Entry<Integer, List<ShardPosition>> group : shardsByGroup.entrySet()) {
                if (isFull.getAsBoolean()) {
                    omitted.addAll(group.getValue());
                    continue;
                }
                PartEnd end = copyRows(Objects.requireNonNull(parts.get(group.getKey())), json);
                next.addAll(end.next);
                hasMore |= end.hasMore;
            }
        }
        next.addAll(0, omitted);
        return new PartEnd(next, hasMore || !omitted.isEmpty());
    }

    /** Copies the rows of a part, which are its first member. */
    private static PartEnd copyRows(InputStream part, JsonGenerator json) {
        try (JsonParser parser = Json.MAPPER.createParser(part)) {
            parser.nextToken();
            parser.nextValue();
            while (parser.nextToken() == JsonToken.START_OBJECT) {
                json.copyCurrentStructure(parser);
            }
            parser.nextToken();
            return Json.MAPPER.readValue(parser, PartEnd.class);
        }
    }

    private void readPart(Context context) throws IOException, InterruptedException {
        PartRequest request = Json.readBody(context, PartRequest.class);
        List<ChangeSource> sources = services.local()
                .readGroup(group -> request.shards.stream()
                        .map(shard -> group.openChanges(shard.shardId()))
                        .filter(Objects::nonNull)
                        .toList());
        if (sources.size() < request.shards.size()) {
            throw ApiException.createUnavailable("a stream of the service is being moved or split");
        }
        boolean hasRecords = IntStream.range(0, sources.size()).anyMatch(index -> {
            long position = request.shards.get(index).position();
            return position != ChangeCursor.UNKNOWN
                    && position < sources.get(index).endPosition();
        });
        respond(context, (json, isFull) -> {
            try (var _ = readMemory.reserve(hasRecords ? READ_BYTES : 0, 0)) {
                writePart(request, sources, json, isFull);
            }
        });
    }

    private static void writePart(
            PartRequest request, List<ChangeSource> sources, JsonGenerator json, BooleanSupplier isFull) {
        List<ShardPosition> next = new ArrayList<>();
        boolean hasMore = false;
        json.writeArrayPropertyStart("rows");
        while (next.size() < sources.size() && !isFull.getAsBoolean()) {
            ChangeSource.Page page =
                    readShard(sources.get(next.size()), request.shards.get(next.size()), request.maxBytes);
            page.changes().forEach(change -> json.writePOJO(createRow(change)));
            next.add(page.next());
            hasMore |= page.hasMore();
        }
        hasMore |= next.size() < sources.size();
        next.addAll(0, request.shards.subList(next.size(), sources.size()));
        json.writeEndArray().writePOJOProperty("next", next).writeBooleanProperty("has_more", hasMore);
    }

    private static ChangeSource.Page readShard(ChangeSource source, ShardPosition position, int maxBytes) {
        String name = source.topology().getShard(position.shardId()).getName();
        if (source.isBehind(position)) {
            throw ApiException.createUnavailable("the log lacks changes of " + name + " that precede the cursor");
        }
        ChangeSource.Page page = source.readPage(position, maxBytes);
        if (page == null) {
            throw ApiException.createExpired("changes of " + name + " after the cursor have expired or were lost;"
                    + " take the cursor `now`, and export the state again");
        }
        return page;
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
