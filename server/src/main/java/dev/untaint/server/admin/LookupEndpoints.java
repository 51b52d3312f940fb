package dev.untaint.server.admin;

import dev.untaint.core.history.History;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.repair.Selector;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.SelectorJson;
import dev.untaint.server.admin.format.StepPage;
import dev.untaint.server.replica.ShardInspections;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The lookups of requests in one log group, which only nodes call. {@link Lookups} combines their results. */
final class LookupEndpoints {
    static final String MATCHES_PATH = AccessControl.INTERNAL_PATH + "matches";
    static final String STEPS_PATH = AccessControl.INTERNAL_PATH + "steps";
    static final String HAS_OLDER_PATH = AccessControl.INTERNAL_PATH + "has-older-records";
    static final String UNRECORDED_PATH = AccessControl.INTERNAL_PATH + "shards-with-unrecorded-commands";
    static final int MAX_REQUEST_STEPS = 1_000;

    private final AdminServices services;

    LookupEndpoints(AdminServices services) {
        this.services = services;
    }

    void register(RoutesConfig routes) {
        Routing routing = services.routing();
        routes.post(MATCHES_PATH, routing.onGroup(routing.asGroupList(this::prepareMatches)));
        routes.post(STEPS_PATH, routing.onGroup(routing.asGroupList(this::prepareSteps)));
        routes.get(HAS_OLDER_PATH, routing.onGroup(this::checkOlderRecords));
        routes.get(UNRECORDED_PATH, routing.onGroup(this::listUnrecordedShards));
    }

    /** Answers with the names of the shards that may still append the first record of a command up to a time. */
    private void listUnrecordedShards(Context context) {
        long timeMillis = Parameters.parseCount("time_millis", Parameters.require(context, "time_millis"));
        List<String> names = new ArrayList<>();
        services.replicas()
                .getInspections()
                .inspectGroup(true, ShardInspections.FLUSH_TIMEOUT)
                .forEach((shard, answer) -> {
                    // A silent shard can append until the group closes its stream.
                    if (answer.map(inspected -> inspected.recordedBeforeMillis() <= timeMillis)
                            .orElseGet(() -> !services.local().readGroup(group -> group.tryCloseStream(shard.id())))) {
                        names.add(shard.getName());
                    }
                });
        Json.respond(context, names);
    }

    /** Answers whether the group has, or had, records from before a time. */
    private void checkOlderRecords(Context context) {
        History history = GroupHistory.open(services).getHistory();
        long timeMillis = Parameters.parseCount("time_millis", Parameters.require(context, "time_millis"));
        Json.respond(context, history.getStartOffset() > 0 || history.findFirstOffset(timeMillis) > 0);
    }

    /** Lists the requests that match a selector, each at least once, and once with its root call if that is here. */
    private Routing.ListWriter prepareMatches(Context context) {
        Selector selector = readSelector(context);
        boolean withInput = Parameters.isTrue(context, "input");
        GroupHistory history = GroupHistory.open(services);
        return json -> {
            LongOpenHashSet listedIds = new LongOpenHashSet();
            visitCandidates(history, selector, (_, shard, step) -> {
                if (selector.matches(step.request())
                        && (listedIds.add(step.request().id()) || step.input() != null)) {
                    Json.writeLine(json, RequestRows.describeStep(shard, step, withInput));
                }
                for (Op op : step.ops()) {
                    if (op instanceof Op.Send send && selector.matches(RequestRows.getChild(step.request(), send))) {
                        Json.writeLine(json, RequestRows.describeChild(step.request(), send, withInput));
                    }
                }
            });
        };
    }

    private static void visitCandidates(GroupHistory history, Selector selector, GroupHistory.StepVisitor visitor) {
        long[] requestIds = selector.requestIds();
        List<TraceId> traceIds = selector.traceIds();
        long fromOffset = history.getHistory().findFirstOffset(selector.fromMillis());
        if (requestIds != null) {
            // A step that sent many of the requests is found through each of them, and visited once.
            LongOpenHashSet visitedOffsets = new LongOpenHashSet();
            for (long requestId : requestIds) {
                history.visitRequest(requestId, (stored, shard, step) -> {
                    if (visitedOffsets.add(stored.offset())) {
                        visitor.visit(stored, shard, step);
                    }
                });
            }
        } else if (traceIds != null) {
            traceIds.forEach(id -> history.visitSteps(Index.TRACE, Terms.ofTrace(id), fromOffset, visitor));
        } else {
            history.visitSteps(
                    Index.PRINCIPAL,
                    Terms.ofPrincipal(Objects.requireNonNull(selector.principal())),
                    fromOffset,
                    visitor);
        }
    }

    /** Lists the steps of requests, up to the size of a page for each. An empty row says that some are left out. */
    private Routing.ListWriter prepareSteps(Context context) {
        long[] requestIds = Objects.requireNonNullElse(readSelector(context).requestIds(), new long[0]);
        GroupHistory history = GroupHistory.open(services);
        return json -> {
            for (long requestId : requestIds) {
                StepPage page = new StepPage(services.getTopology(), MAX_REQUEST_STEPS);
                history.visitRequest(requestId, (stored, _, step) -> {
                    if (step.request().id() == requestId) {
                        page.offer(stored);
                    }
                });
                page.getRows().forEach(row -> Json.writeLine(json, row));
                if (page.findFirstRefused() != null) {
                    Json.writeLine(json, Json.createObject());
                }
            }
        };
    }

    private static Selector readSelector(Context context) {
        return Json.readBody(context, SelectorJson.class).toSelector(Long.MAX_VALUE);
    }
}
