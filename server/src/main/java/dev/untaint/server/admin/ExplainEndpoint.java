package dev.untaint.server.admin;

import dev.untaint.core.record.Ids;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RequestRows;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Explains why a repair concerns a request or a field. The closure has each member's cause, which gives the chain of
 * requests, and the requests' steps give the write and the read of each link.
 */
final class ExplainEndpoint {
    private static final int MAX_LINKS = 100;

    /** Each request is followed by its cause. {@code nextRequestId} is the last one's, or null if that is marked. */
    private record Chain(List<String> requestIds, @Nullable String nextRequestId) {}

    private record Link(
            ObjectNode request,
            String reason,
            @Nullable String causeRequestId,
            @Nullable Via via) {}

    private record Via(String service, String key, String field, JsonNode read, JsonNode write) {}

    private record Explanation(@Nullable String nextRequestId, List<Link> chain) {}

    /** One op of a step. */
    private record Access(String service, String key, long position, JsonNode op) {
        String getField() {
            return Json.getText(op, "field");
        }

        boolean isWrite() {
            return op.has("before");
        }

        /** Returns whether this op saw the field after {@code write} on its key. An add sees whether it applies. */
        boolean observes(Access write) {
            String name = Json.getText(op, "op");
            boolean observing = name.equals("get_all")
                    || (List.of("get", "at_least", "add").contains(name)
                            && getField().equals(write.getField()));
            return observing && position > write.position;
        }
    }

    private final AdminServices services;
    private final Lookups lookups;

    ExplainEndpoint(AdminServices services) {
        this.services = services;
        lookups = new Lookups(services.groups());
    }

    void register(RoutesConfig routes) {
        routes.get(
                "/v1/repairs/{id}/explain",
                services.routing().byGroup(LeaderClient.LONG_TIMEOUT, this::findChain, this::explain));
    }

    private void explain(Context context) throws Exception {
        long repairId = RepairEndpoints.getRepairId(context);
        int group = context.queryParam("request_id") != null
                ? 0
                : services.getOwner(Parameters.require(context, "service"), Parameters.require(context, "key"))
                        .group();
        ReportEndpoints.requireClosure(services.leaders(), repairId);
        String target = "/v1/repairs/" + repairId + "/explain?"
                + Parameters.copy(context, List.of("request_id", "service", "key", "field"));
        Chain chain = services.groups().get(group, target, Chain.class, LeaderClient.LONG_TIMEOUT);
        List<String> ids = Stream.concat(chain.requestIds.stream(), Stream.ofNullable(chain.nextRequestId))
                .toList();
        Map<String, ObjectNode> requests = lookups.describeRequests(ids, false);
        Map<String, List<Access>> accesses = readAccesses(ids);
        List<Link> links = new ArrayList<>();
        for (int index = 0; index < chain.requestIds.size(); index++) {
            String id = ids.get(index);
            String cause = index + 1 < ids.size() ? ids.get(index + 1) : null;
            ObjectNode request = requests.getOrDefault(id, RequestRows.createUnknown(Ids.parseRequestId(id)));
            if (cause == null || cause.equals(Json.getText(request, "parent_request_id"))) {
                links.add(new Link(request, cause == null ? "marked" : "sent", cause, null));
            } else {
                links.add(new Link(
                        request,
                        "read",
                        cause,
                        findVia(accesses.getOrDefault(id, List.of()), accesses.getOrDefault(cause, List.of()))));
            }
        }
        Json.respond(context, new Explanation(chain.nextRequestId, links));
    }

    private Map<String, List<Access>> readAccesses(List<String> requestIds) throws InterruptedException {
        Map<String, List<Access>> accesses = new HashMap<>();
        lookups.forEachStep(requestIds, step -> {
            for (JsonNode op : step.path("ops")) {
                accesses.computeIfAbsent(Json.getText(step, "request_id"), _ -> new ArrayList<>())
                        .add(new Access(
                                Json.getText(step, "service"),
                                Json.getText(step, "key"),
                                step.path("position").asLong(),
                                op));
            }
        });
        return accesses;
    }

    /** Prefers a read to an add, and then the write that is closest before it. Null if the records are missing. */
    private static @Nullable Via findVia(List<Access> reader, List<Access> writer) {
        Map<List<String>, List<Access>> writesByKey = writer.stream()
                .filter(Access::isWrite)
                .collect(Collectors.groupingBy(write -> List.of(write.service, write.key)));
        for (Access read :
                reader.stream().sorted(Comparator.comparing(Access::isWrite)).toList()) {
            Access write = writesByKey.getOrDefault(List.of(read.service, read.key), List.of()).stream()
                    .filter(read::observes)
                    .reduce((_, later) -> later)
                    .orElse(null);
            if (write != null) {
                return new Via(read.service, read.key, write.getField(), read.op, write.op);
            }
        }
        return null;
    }

    private void findChain(Context context) {
        GroupClosure source = GroupClosure.read(services, context);
        String requestText = context.queryParam("request_id");
        long id = requestText != null ? Parameters.parseRequestId(requestText) : findLastWriter(context, source);
        if (source.findCause(id) < 0) {
            throw ApiException.createNotFound("repair " + source.closure().repairId() + " does not undo "
                    + (requestText != null ? "request " + requestText : "any write of that field"));
        }
        List<String> ids = new ArrayList<>();
        for (; id > MemberBatch.MARKED && ids.size() < MAX_LINKS; id = source.findCause(id)) {
            ids.add(Ids.formatRequestId(id));
        }
        if (id < 0) {
            throw ApiException.createUnavailable("a cause of the plan has not reached this log group yet");
        }
        Json.respond(context, new Chain(ids, Json.formatRequestId(id)));
    }

    /** Returns the last member that wrote the call's field, or {@link Ids#NONE}. */
    private static long findLastWriter(Context context, GroupClosure source) {
        return new LastWriterSearch(
                        source,
                        Parameters.require(context, "service"),
                        Parameters.require(context, "key"),
                        Parameters.require(context, "field"))
                .findWriter();
    }
}
