package dev.untaint.server.admin.search;

import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.analysis.selection.KeyHistorySearch;
import dev.untaint.analysis.selection.RequestSearch;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.SelectorJson;
import dev.untaint.server.admin.format.StepPage;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LayoutMismatchException;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.Routing;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The calls that find requests, and show a request's call tree and a key's history. */
public final class SearchEndpoints {
    private static final String REQUESTS_PATH = "/v1/requests";
    private static final String KEY_HISTORY_PATH = "/v1/key-history";
    private static final List<String> REQUEST_FILTERS =
            List.of("principal", "trace_id", "service", "handler", "from", "to");
    private static final List<String> KEY_FILTERS = List.of("service", "key", "field", "writes", "from", "to");
    private static final List<String> REQUEST_COLUMNS = Stream.concat(
                    RequestRows.COLUMNS.stream(), Stream.of(RequestRows.UNDOING_REPAIR_COLUMN))
            .toList();
    private static final List<String> STEP_COLUMNS = List.of(
            "position",
            "type",
            "time",
            "request_id",
            "principal",
            "handler",
            "ops",
            "epoch",
            "changes",
            RequestRows.UNDOING_REPAIR_COLUMN,
            "request_time",
            "repair_id");

    /** In a cursor, which has one offset for each group: the group has no more matches. */
    private static final String END = "end";

    private static final Pattern CURSOR = Pattern.compile("(\\d{1,9})-(.+)");

    /** Orders the steps of a request by call, so that a call follows its caller, and then as they ran. */
    private static final Comparator<JsonNode> CALL_ORDER = Comparator.<JsonNode, int[]>comparing(
                    SearchEndpoints::parseCallPath, Arrays::compare)
            .thenComparingLong(step -> step.path("position").asLong());

    /** {@code offset} is that of the request's record. */
    private record Match(long offset, ObjectNode request) {}

    /** {@code nextOffset} is null at the end of the search. */
    private record GroupPage(List<Match> matches, @Nullable Long nextOffset) {}

    private interface LayoutPageSource {
        Lists.Page readPage(Topology topology, @Nullable String cursor, int limit)
                throws IOException, InterruptedException;
    }

    private final AdminServices services;
    private final GroupCalls groups;

    public SearchEndpoints(AdminServices services) {
        this.services = services;
        groups = services.groups();
    }

    public void register(RoutesConfig routes) {
        Routing routing = services.routing();
        routes.get(
                REQUESTS_PATH,
                routing.byClusterPart(LeaderClient.LONG_TIMEOUT, this::searchGroup, this::listRequests),
                QueryCheck.acceptList(REQUEST_FILTERS).add("group"));
        routes.get(REQUESTS_PATH + "/{id}", this::showRequest);
        routes.get(
                KEY_HISTORY_PATH,
                routing.byClusterPart(LeaderClient.LONG_TIMEOUT, this::readKeyHistory, this::listKeyHistory),
                QueryCheck.acceptList(KEY_FILTERS).add("group"));
    }

    private void searchGroup(Context context) {
        long offset = Parameters.parseSearchCursor(Parameters.require(context, "cursor"));
        int limit = Lists.getLimit(context);
        RequestSearch search = new RequestSearch(
                parseSelector(context),
                new RootCallFilter(context.queryParam("service"), context.queryParam("handler")));
        GroupHistory history = services.openHistory();
        List<Match> matches = new ArrayList<>();
        BooleanSupplier isTimedOut = Lists.startPageTimer();
        OptionalLong nextOffset = search.searchPage(
                history,
                offset,
                (found, foundOffset) -> matches.add(
                        new Match(foundOffset, addUndoingRepair(history, RequestRows.createRow(found, false)))),
                () -> matches.size() == limit || isTimedOut.getAsBoolean());
        Json.respond(context, new GroupPage(matches, nextOffset.isPresent() ? nextOffset.getAsLong() : null));
    }

    private static Selector parseSelector(Context context) {
        String traceText = context.queryParam("trace_id");
        String from = context.queryParam("from");
        String to = context.queryParam("to");
        Selector selector = new Selector(
                context.queryParam("principal"),
                from == null ? 0 : SelectorJson.parseTime("from", from),
                to == null ? Long.MAX_VALUE : SelectorJson.parseTime("to", to),
                null,
                traceText == null ? null : List.of(SelectorJson.parseTraceId("trace_id", traceText)));
        SelectorJson.checkOrder(selector.fromMillis(), selector.toMillis());
        return selector;
    }

    private static ObjectNode addUndoingRepair(GroupHistory history, ObjectNode row) {
        return RequestRows.addUndoingRepair(row, history.findUndoingRepairId(Json.getRequestId(row, "request_id")));
    }

    private static void addKeyHistoryDetails(GroupHistory history, ObjectNode row) {
        if (row.has("request_id")) {
            addUndoingRepair(history, row).remove(StepPage.SENT_INPUT_MEMBER);
            return;
        }
        Optional<Closure> closure = history.findClosure(row.path("epoch").asInt());
        row.put(
                        "repair_id",
                        closure.map(found -> Long.toString(found.repairId())).orElse(null))
                .put(
                        "time",
                        closure.map(Closure::cutoverMillis)
                                .filter(millis -> millis != 0)
                                .map(Json::formatTime)
                                .orElse(null));
    }

    private void listRequests(Context context) throws Exception {
        services.checkService(context.queryParam("service"));
        String target = REQUESTS_PATH + "?" + Parameters.copy(context, REQUEST_FILTERS);
        IntPredicate isSelected = services.routing().selectGroups(context);
        respondWithPages(
                context,
                REQUEST_COLUMNS,
                (topology, cursor, limit) -> searchCluster(topology, isSelected, target, cursor, limit));
    }

    /** Prefixes each cursor of {@code source} with the layout version, since a move gives records new offsets. */
    private void respondWithPages(Context context, List<String> columns, LayoutPageSource source) throws Exception {
        Lists.respond(context, columns, (cursor, limit) -> {
            Routing.LayoutCall<Lists.Page> readPage = topology -> {
                Lists.Page page =
                        source.readPage(topology, cursor == null ? null : removeLayoutVersion(cursor, topology), limit);
                return new Lists.Page(
                        page.items(),
                        page.nextCursor() == null ? null : topology.getVersion() + "-" + page.nextCursor(),
                        null);
            };
            return services.routing().callInCommonLayout(Routing.addRetriesIfCommitted(context, readPage));
        });
    }

    private static String removeLayoutVersion(String cursor, Topology topology) {
        Matcher parts = CURSOR.matcher(cursor);
        if (!parts.matches()) {
            throw ApiException.createInvalid("cursor is invalid: " + cursor);
        }
        int version = Integer.parseInt(parts.group(1));
        if (version > topology.getVersion()) {
            throw new LayoutMismatchException(
                    "this node has layout version " + topology.getVersion() + ", and the cursor has " + version);
        }
        if (version < topology.getVersion()) {
            throw new ApiException(
                    HttpStatus.CONFLICT, "stale_cursor", "the layout has changed; start at the first page");
        }
        return parts.group(2);
    }

    private Lists.Page searchCluster(
            Topology topology, IntPredicate isSelected, String target, @Nullable String cursor, int limit)
            throws InterruptedException {
        List<String> offsets = new ArrayList<>(
                cursor == null ? Collections.nCopies(topology.getGroupCount(), "0") : List.of(cursor.split("\\.")));
        if (offsets.size() != topology.getGroupCount()
                || !offsets.stream().allMatch(offset -> offset.matches("\\d+|" + END))) {
            throw ApiException.createInvalid("cursor is invalid: " + cursor);
        }
        List<GroupPage> results = GroupCalls.callAll(
                topology,
                group -> !isSelected.test(group) || offsets.get(group).equals(END)
                        ? new GroupPage(List.of(), null)
                        : groups.get(
                                topology,
                                group,
                                target + "&limit=" + limit + "&cursor=" + offsets.get(group),
                                GroupPage.class,
                                LeaderClient.LONG_TIMEOUT));
        List<ObjectNode> rows = takeOldest(results, limit);
        for (int group = 0; group < results.size(); group++) {
            GroupPage result = results.get(group);
            offsets.set(
                    group,
                    result.matches().isEmpty()
                            ? Objects.toString(result.nextOffset(), END)
                            : Long.toString(result.matches().getFirst().offset()));
        }
        return new Lists.Page(rows, offsets.stream().allMatch(END::equals) ? null : String.join(".", offsets), null);
    }

    /** Merges the groups' matches, and removes from them those that it returns. */
    private static List<ObjectNode> takeOldest(List<GroupPage> results, int limit) {
        List<ObjectNode> rows = new ArrayList<>();
        while (rows.size() < limit) {
            Optional<GroupPage> oldest = results.stream()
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
        for (ObjectNode row : rows) {
            JsonNode input = row.remove(StepPage.SENT_INPUT_MEMBER);
            if (input != null && !input.equals(request.get("input"))) {
                request.set("original_input", request.replace("input", input));
            }
        }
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
        String service = Parameters.require(context, "service");
        String key = Parameters.require(context, "key");
        String target = KEY_HISTORY_PATH + "?" + Parameters.copy(context, KEY_FILTERS) + "&limit=";
        respondWithPages(context, STEP_COLUMNS, (topology, cursor, limit) -> {
            ShardInfo owner = AdminServices.getOwner(topology, service, key);
            if (!services.routing().selectGroups(context).test(owner.group())) {
                return new Lists.Page(List.of(), null, null);
            }
            String position = cursor == null ? "" : "&cursor=" + Parameters.parseCount("cursor", cursor);
            return groups.get(
                    topology, owner.group(), target + limit + position, Lists.Page.class, LeaderClient.LONG_TIMEOUT);
        });
    }

    private void readKeyHistory(Context context) {
        Selector range = parseSelector(context);
        KeyHistorySearch search = new KeyHistorySearch(
                Parameters.require(context, "service"),
                Parameters.require(context, "key"),
                context.queryParam("field"),
                Parameters.isTrue(context, "writes"),
                range.fromMillis(),
                range.toMillis());
        String cursor = context.queryParam("cursor");
        GroupHistory history = services.openHistory();
        StepPage page = new StepPage(services.getTopology(), Lists.getLimit(context));
        long toOffset = cursor == null ? Long.MAX_VALUE : Parameters.parseCount("cursor", cursor);
        OptionalLong next = search.searchPage(history, toOffset, page::offer, Lists.startPageTimer());
        try (ReportMemory memory = services.createReportMemory()) {
            page.addReplays(history, memory);
        }
        page.getRows().forEach(row -> addKeyHistoryDetails(history, row));
        Json.respond(
                context,
                new Lists.Page(page.getRows(), next.isPresent() ? Long.toString(next.getAsLong()) : null, null));
    }
}
