package dev.untaint.server.admin;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.StepPage;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The calls that find requests, and show a request's call tree and a key's history. */
final class SearchEndpoints {
    private static final String REQUESTS_PATH = "/v1/requests";
    private static final String KEY_HISTORY_PATH = "/v1/key-history";
    private static final List<String> STEP_COLUMNS =
            List.of("position", "type", "time", "request_id", "principal", "handler", "ops", "epoch", "changes");

    /** In a cursor, which has one offset for each group: the group has no more matches. */
    private static final String END = "end";

    /** Orders the steps of a request by call, so that a call follows its caller, and then as they ran. */
    private static final Comparator<JsonNode> CALL_ORDER = Comparator.<JsonNode, int[]>comparing(
                    SearchEndpoints::parseCallPath, Arrays::compare)
            .thenComparingLong(step -> step.path("position").asLong());

    private final AdminServices services;
    private final GroupCalls groups;

    SearchEndpoints(AdminServices services) {
        this.services = services;
        groups = services.groups();
    }

    void register(RoutesConfig routes) {
        Routing routing = services.routing();
        routes.get(REQUESTS_PATH, routing.byGroup(LeaderClient.LONG_TIMEOUT, this::searchGroup, this::listRequests));
        routes.get(REQUESTS_PATH + "/{id}", this::showRequest);
        routes.get(
                KEY_HISTORY_PATH,
                routing.byGroup(LeaderClient.LONG_TIMEOUT, this::readKeyHistory, this::listKeyHistory));
    }

    private void searchGroup(Context context) {
        long offset = Parameters.parseCount("cursor", Parameters.require(context, "cursor"));
        Json.respond(
                context,
                new RequestSearch(context).search(GroupHistory.open(services), offset, Lists.getLimit(context)));
    }

    private void listRequests(Context context) throws Exception {
        services.checkService(context.queryParam("service"));
        String target = REQUESTS_PATH + "?" + Parameters.copy(context, RequestSearch.FILTERS);
        Lists.respond(context, RequestRows.COLUMNS, (cursor, limit) -> searchCluster(target, cursor, limit));
    }

    private Lists.Page searchCluster(String target, @Nullable String cursor, int limit) throws InterruptedException {
        List<String> offsets = new ArrayList<>(
                cursor == null ? Collections.nCopies(groups.getGroupCount(), "0") : List.of(cursor.split("\\.")));
        if (offsets.size() != groups.getGroupCount()
                || !offsets.stream().allMatch(offset -> offset.matches("\\d+|" + END))) {
            throw ApiException.createInvalid("cursor is invalid: " + cursor);
        }
        List<RequestSearch.Result> results =
                groups.callAll(group -> offsets.get(group).equals(END)
                        ? new RequestSearch.Result(List.of(), null)
                        : groups.get(
                                group,
                                target + "&limit=" + limit + "&cursor=" + offsets.get(group),
                                RequestSearch.Result.class,
                                LeaderClient.LONG_TIMEOUT));
        List<ObjectNode> rows = takeOldest(results, limit);
        for (int group = 0; group < results.size(); group++) {
            RequestSearch.Result result = results.get(group);
            offsets.set(
                    group,
                    result.matches().isEmpty()
                            ? Objects.toString(result.nextOffset(), END)
                            : Long.toString(result.matches().getFirst().offset()));
        }
        return new Lists.Page(rows, offsets.stream().allMatch(END::equals) ? null : String.join(".", offsets), null);
    }

    /** Merges the groups' matches, and removes from them those that it returns. */
    private static List<ObjectNode> takeOldest(List<RequestSearch.Result> results, int limit) {
        List<ObjectNode> rows = new ArrayList<>();
        while (rows.size() < limit) {
            Optional<RequestSearch.Result> oldest = results.stream()
                    .filter(result -> !result.matches().isEmpty())
                    .min(Comparator.comparing(
                            result -> Json.getText(result.matches().getFirst().request(), "request_id")));
            if (oldest.isEmpty()) {
                break;
            }
            rows.add(oldest.orElseThrow().matches().removeFirst().request());
        }
        return rows;
    }

    private void showRequest(Context context) throws InterruptedException {
        long requestId = Parameters.parseRequestId(context.pathParam("id"));
        String id = Ids.formatRequestId(requestId);
        if (Ids.isQuery(requestId)) {
            throw ApiException.createInvalid(id + " is a query, and only commands have a call tree");
        }
        Lookups lookups = new Lookups(groups);
        ObjectNode request = lookups.describeRequests(List.of(id), true).get(id);
        if (request == null) {
            throw ApiException.createNotFound("request " + id + " is unknown, or has expired");
        }
        List<ObjectNode> rows = new ArrayList<>();
        lookups.forEachStep(List.of(id), rows::add);
        List<ObjectNode> steps = rows.stream()
                .filter(row -> !row.isEmpty())
                .sorted(CALL_ORDER)
                .limit(LookupEndpoints.MAX_REQUEST_STEPS)
                .toList();
        request.put(
                "outcome",
                rows.stream()
                        .filter(row -> row.has("outcome"))
                        .map(row -> Json.getText(row, "outcome"))
                        .findAny()
                        .orElse(null));
        Json.respond(
                context, request.put("truncated", steps.size() < rows.size()).putPOJO("steps", steps));
    }

    private static int[] parseCallPath(JsonNode step) {
        String path = Json.getText(step, "call_path");
        return path.isEmpty()
                ? new int[0]
                : Stream.of(path.split("\\.")).mapToInt(Integer::parseInt).toArray();
    }

    private void listKeyHistory(Context context) throws Exception {
        ShardInfo owner = services.getOwner(Parameters.require(context, "service"), Parameters.require(context, "key"));
        String target =
                KEY_HISTORY_PATH + "?" + Parameters.copy(context, List.of("service", "key", "field")) + "&limit=";
        Lists.respond(context, STEP_COLUMNS, (cursor, limit) -> {
            String position = cursor == null ? "" : "&cursor=" + Parameters.parseCount("cursor", cursor);
            return groups.get(owner.group(), target + limit + position, Lists.Page.class, LeaderClient.LONG_TIMEOUT);
        });
    }

    private void readKeyHistory(Context context) {
        String service = Parameters.require(context, "service");
        String key = Parameters.require(context, "key");
        String field = context.queryParam("field");
        String cursor = context.queryParam("cursor");
        GroupHistory history = GroupHistory.open(services);
        StepPage page = new StepPage(services.getTopology(), Lists.getLimit(context));
        long term = field == null ? Terms.ofKey(service, key) : Terms.ofField(service, key, field);
        long toOffset = cursor == null ? Long.MAX_VALUE : Parameters.parseCount("cursor", cursor);
        history.visitBackward(field == null ? Index.KEY : Index.FIELD, term, false, 0, toOffset, stored -> {
            if (history.getShard(stored).service().equals(service) && key.equals(findKey(stored.record()))) {
                page.offer(stored);
            }
            return page.findFirstRefused() == null;
        });
        StoredRecord next = page.findFirstRefused();
        Json.respond(
                context, new Lists.Page(page.getRows(), next == null ? null : Long.toString(next.offset() + 1), null));
    }

    private static @Nullable String findKey(StreamRecord record) {
        return switch (record) {
            case StreamRecord.Step step -> step.key();
            case StreamRecord.Compensated compensated -> compensated.key();
            default -> null;
        };
    }
}
