package dev.untaint.server.admin.search;

import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.selection.AddedChild;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.selector.Selector;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.StepPage;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.Routing;
import dev.untaint.server.replica.ShardInspections;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import tools.jackson.databind.node.ObjectNode;

/** The lookups of requests in one log group, which only nodes call. {@link Lookups} combines their results. */
public final class LookupEndpoints {
    static final String MATCHES_PATH = AccessControl.INTERNAL_PATH + "matches";
    static final String STEPS_PATH = AccessControl.INTERNAL_PATH + "steps";
    static final String WRITERS_PATH = AccessControl.INTERNAL_PATH + "writers";
    static final String COVERED_FROM_PATH = AccessControl.INTERNAL_PATH + "covered-from";
    static final String UNRECORDED_PATH = AccessControl.INTERNAL_PATH + "shards-with-unrecorded-commands";
    static final String ANCESTRY_MEMBER = "ancestry";
    static final String HELD_ID_MEMBER = "held_id";
    static final int MAX_REQUEST_STEPS = 1_000;

    private final AdminServices services;

    public LookupEndpoints(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        Routing routing = services.routing();
        routes.post(MATCHES_PATH, routing.onGroup(routing.asGroupList(this::prepareMatches)));
        routes.post(STEPS_PATH, routing.onGroup(routing.asGroupList(this::prepareSteps)));
        routes.post(WRITERS_PATH, routing.onGroup(routing.asGroupList(this::prepareWriters)));
        routes.get(COVERED_FROM_PATH, routing.onGroup(this::getCoveredFrom));
        routes.get(UNRECORDED_PATH, routing.onGroup(this::listUnrecordedShards));
    }

    /** Answers with the names of the shards that may still append the first record of a command up to a time. */
    private void listUnrecordedShards(Context context) {
        long timeMillis = Parameters.parseCount("time_millis", Parameters.require(context, "time_millis"));
        List<String> names = new ArrayList<>();
        services.replicas()
                .getInspections()
                .inspectGroup(true, ShardInspections.FLUSH_TIMEOUT)
                .forEach((shard, response) -> {
                    // A silent shard can append until the group closes its stream.
                    if (response.map(inspected -> inspected.recordedBeforeMillis() <= timeMillis)
                            .orElseGet(() -> !services.local().readGroup(group -> group.tryCloseStream(shard.id())))) {
                        names.add(shard.getName());
                    }
                });
        Json.respond(context, names);
    }

    private void getCoveredFrom(Context context) {
        long timeMillis = Parameters.parseCount("time_millis", Parameters.require(context, "time_millis"));
        Json.respond(context, services.openHistory().findCoveredFromMillis(timeMillis));
    }

    private Routing.ListWriter prepareMatches(Context context) {
        Selector selector = readSelector(context);
        boolean withInput = Parameters.isTrue(context, "input");
        GroupHistory history = services.openHistory();
        boolean isResolution = Parameters.isTrue(context, "replacements");
        BiConsumer<Selector, GroupHistory.MatchVisitor> search =
                isResolution ? history::forEachMarked : history::forEachMatch;
        return json -> search.accept(selector, (found, repairId) -> {
            ObjectNode row = RequestRows.addUndoingRepair(RequestRows.createRow(found, withInput), repairId);
            Json.writeLine(
                    json,
                    isResolution
                            ? row.put(
                                            ANCESTRY_MEMBER,
                                            Codecs.get(Ancestry.class).encode(found.ancestry()))
                                    .put(HELD_ID_MEMBER, found.request().getHeldId())
                            : row);
        });
    }

    /** Lists the steps of requests, up to the size of a page for each. An empty row says that some are left out. */
    private Routing.ListWriter prepareSteps(Context context) {
        long[] requestIds = Objects.requireNonNullElse(readSelector(context).requestIds(), new long[0]);
        GroupHistory history = services.openHistory();
        return json -> {
            Map<Long, AddedChild> children = history.readStartedChildren();
            for (long requestId : requestIds) {
                StepPage page = new StepPage(services.getTopology(), MAX_REQUEST_STEPS);
                history.visitRequest(requestId, (stored, _, step) -> {
                    if (step.request().id() == requestId) {
                        page.offer(stored);
                    }
                });
                AddedChild child = children.get(requestId);
                if (child != null) {
                    page.addChild(child);
                }
                try (ReportMemory memory = services.createReportMemory()) {
                    page.addReplays(history, memory);
                }
                page.getRows().forEach(row -> Json.writeLine(json, row));
                if (page.findFirstRefused() != null) {
                    Json.writeLine(json, Json.createObject());
                }
            }
        };
    }

    private Routing.ListWriter prepareWriters(Context context) {
        long[] requestIds = Objects.requireNonNullElse(readSelector(context).requestIds(), new long[0]);
        GroupHistory history = services.openHistory();
        return json -> Arrays.stream(requestIds)
                .filter(history::hasWritten)
                .forEach(id -> Json.writeLine(json, Json.createObject().put("request_id", Ids.formatRequestId(id))));
    }

    private static Selector readSelector(Context context) {
        return Codecs.get(Selector.class).decode(Json.MAPPER.readValue(context.bodyAsBytes(), byte[].class));
    }
}
