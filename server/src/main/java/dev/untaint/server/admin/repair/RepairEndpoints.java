package dev.untaint.server.admin.repair;

import dev.untaint.core.coordinator.Coordinator;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.coordinator.PolicyControl;
import dev.untaint.core.coordinator.Repair;
import dev.untaint.core.coordinator.RepairStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.repair.IdCounts;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.selection.Resolution;
import dev.untaint.core.selection.RetentionWindow;
import dev.untaint.core.selection.SelectorResolver;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RepairStatusJson;
import dev.untaint.server.admin.format.SelectorJson;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import dev.untaint.server.admin.search.Lookups;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** The calls that create, change and show repairs. The coordinator answers them. */
public final class RepairEndpoints {
    /** An id is in the metadata state, its snapshots, the directives and a tracer. */
    private static final int HEAP_BYTES_PER_OPEN_ID = 512;

    private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 1024;
    private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(1_500);
    private static final Duration RESOLUTION_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private record CreateRequest(
            @Nullable SelectorJson selector,
            boolean apply,
            @Nullable String idempotencyKey) {}

    /** With {@code onlyIfPlanned}, a repair that someone has applied meanwhile is not cancelled. */
    private record CancelRequest(boolean onlyIfPlanned) {}

    private record SelectionRequest(@Nullable SelectorJson selector) {}

    private record SelectionJson(
            long matchedRequests,
            long undoneRequests,
            long excludedRequests,
            List<String> unknownRequestIds,
            List<String> unknownTraceIds,
            List<String> warnings,
            boolean startsAtRetention) {}

    private final LeaderClient leaders;
    private final LocalReplicas local;
    private final Routing routing;
    private final AdminServices services;
    private final SelectorEnd selectorEnd;
    private final ProgressEstimator estimator = new ProgressEstimator();

    public RepairEndpoints(AdminServices services) {
        leaders = services.leaders();
        local = services.local();
        routing = services.routing();
        this.services = services;
        selectorEnd = new SelectorEnd(services);
    }

    public void register(RoutesConfig routes) {
        selectorEnd.register(routes);
        routes.post("/v1/repairs", this::routeCreation);
        routes.post(AccessControl.SELECTIONS_PATH, routing.onCoordinator(RESOLUTION_TIMEOUT, this::checkSelection));
        routes.post("/v1/repairs/{id}/apply", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::applyRepair));
        routes.post("/v1/repairs/{id}/cancel", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::cancelRepair));
        routes.get("/v1/repairs", routing.onCoordinator(LeaderClient.SHORT_TIMEOUT, this::listRepairs));
        routes.get("/v1/repairs/{id}/closure", routing.onCoordinator(LeaderClient.SHORT_TIMEOUT, this::requireClosure));
        routes.get("/v1/repairs/{id}/replica", this::getReplicaStatus);
        Handler getStatus = routing.onCoordinator(
                LeaderClient.SHORT_TIMEOUT, context -> respondWithStatus(context, findStatus(context)));
        routes.get("/v1/repairs/{id}", context -> getStatusOrBlocked(context, getStatus));
    }

    private static SelectorJson requireSelector(@Nullable SelectorJson selector) {
        if (selector == null) {
            throw ApiException.createInvalid("the body needs a selector");
        }
        return selector;
    }

    private void checkSelection(Context context) throws Exception {
        SelectorJson selector = requireSelector(Json.readBody(context, SelectionRequest.class).selector);
        long nowMillis = local.getClusterTimeMillis();
        Resolution result = createResolver(selector, findWindow(nowMillis)).resolve(selector.toSelection(nowMillis));
        Json.respond(
                context,
                new SelectionJson(
                        result.markedIds().length,
                        result.undoneCount(),
                        result.excludedCount(),
                        Arrays.stream(result.unknownRequestIds())
                                .mapToObj(Ids::formatRequestId)
                                .toList(),
                        result.unknownTraceIds().stream().map(TraceId::toString).toList(),
                        result.warnings(),
                        result.selector().hasDefaultStart()));
    }

    private RetentionWindow findWindow(long nowMillis) throws InterruptedException {
        return RetentionWindow.of(nowMillis, services.replicas().getContext().retentionMillis())
                .extendTo(local.readPolicy(PolicyControl::findContainedFromMillis), new Lookups(services.groups()));
    }

    private SelectorResolver createResolver(SelectorJson terms, RetentionWindow window) {
        services.checkService(terms.service());
        return new SelectorResolver(new Lookups(services.groups()), window);
    }

    private void routeCreation(Context context) throws Exception {
        CreateRequest request = Json.readBody(context, CreateRequest.class);
        Duration timeout =
                requireSelector(request.selector).toSelection(Long.MAX_VALUE).needsResolution()
                        ? RESOLUTION_TIMEOUT
                        : LeaderClient.LONG_TIMEOUT;
        routing.onCoordinator(timeout, _ -> createRepair(context, request)).handle(context);
    }

    private void createRepair(Context context, CreateRequest request) throws Exception {
        local.requireTracking();
        SelectorJson terms = requireSelector(request.selector);
        String key = Objects.requireNonNullElse(request.idempotencyKey, "");
        if (key.length() > MAX_IDEMPOTENCY_KEY_LENGTH) {
            throw ApiException.createInvalid(
                    "idempotency_key exceeds the limit of " + MAX_IDEMPOTENCY_KEY_LENGTH + " characters");
        }
        long nowMillis = selectorEnd.awaitEndMillis();
        long digest =
                UUID.nameUUIDFromBytes(Json.MAPPER.writeValueAsBytes(request)).getLeastSignificantBits();
        RetentionWindow window = findWindow(nowMillis);
        Selector selector = createResolver(terms, window).createSelector(terms.toSelection(nowMillis));
        String criteria = terms.describeCriteria();
        ObjectNode details = RepairStatusJson.describeSelector(selector, IdCounts.countIds(selector), criteria)
                .put("apply", request.apply);
        long id = local.submit(
                context,
                "repair.create",
                "",
                details.toString(),
                new MetadataCommand.Create(
                        selector,
                        criteria,
                        request.apply,
                        key,
                        digest,
                        nowMillis,
                        nowMillis - window.retainedFromMillis(),
                        Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_OPEN_ID));
        Json.respond(context, Map.of("id", Long.toString(id)));
    }

    private void applyRepair(Context context) {
        ApplyBound bound =
                context.bodyAsBytes().length == 0 ? ApplyBound.NONE : Json.readBody(context, ApplyBound.class);
        Repair repair = findStatus(context).repair();
        long maxTainted = bound.computeMaxTaintedRequests(repair);
        requireWithinBound(repair, maxTainted);
        local.submit(
                context,
                "repair.apply",
                "repair " + repair.id(),
                maxTainted == Long.MAX_VALUE ? "unbounded" : "at most " + maxTainted + " tainted requests",
                new MetadataCommand.Apply(repair.id(), maxTainted));
        RepairStatus status = findStatus(context);
        requireWithinBound(status.repair(), maxTainted);
        respondWithStatus(context, status);
    }

    /** Only the first apply sets the bound, so a later one with a lower bound must not look accepted. */
    private static void requireWithinBound(Repair repair, long maxTainted) {
        Repair.Committed commit = repair.findCommit();
        if (commit != null && commit.counts().taintedRequests() > maxTainted) {
            throw ApiException.createStaleReview("repair " + repair.id() + " has already committed, with "
                    + commit.counts().taintedRequests() + " requests");
        } else if (repair.state() instanceof Repair.Queued queued && queued.maxTaintedRequests() > maxTainted) {
            throw ApiException.createStaleReview("repair " + repair.id()
                    + " is already being applied, with a bound above " + maxTainted + " requests");
        }
    }

    private void cancelRepair(Context context) {
        long id = Parameters.getRepairId(context);
        boolean onlyIfPlanned =
                context.bodyAsBytes().length > 0 && Json.readBody(context, CancelRequest.class).onlyIfPlanned;
        String reason = "cancelled by " + AccessControl.getIdentity(context).name();
        local.submit(
                context, "repair.cancel", "repair " + id, "", new MetadataCommand.Cancel(id, reason, onlyIfPlanned));
        respondWithStatus(context, findStatus(context));
    }

    private void listRepairs(Context context) throws IOException {
        List<RepairStatus> statuses = local.readCoordinator(Coordinator::listStatuses);
        long nowMillis = local.getClusterTimeMillis();
        try (JsonGenerator json = Json.MAPPER.createGenerator(
                context.contentType(Json.LINES_TYPE).res().getOutputStream())) {
            statuses.forEach(
                    status -> json.writePOJO(createJson(status, nowMillis)).writeRaw('\n'));
        }
    }

    /** Answers with the status once the groups hold the repair's closure, which its lists are made from. */
    private void requireClosure(Context context) {
        RepairStatus status = findStatus(context);
        long id = status.repair().id();
        if (status.phase() == RepairStatus.Phase.CANCELLED) {
            throw ApiException.createConflict("repair " + id + " is cancelled");
        }
        if (status.repair().findCommit() == null
                && !local.readCoordinator(coordinator -> coordinator.requestClosure(id))) {
            throw ApiException.createUnavailable("the closure of repair " + id + " is being traced");
        }
        respondWithStatus(context, status);
    }

    private RepairStatus findStatus(Context context) {
        return local.getStatus(Parameters.getRepairId(context));
    }

    /** Waits for an election. After that, no repair can make progress, so it shows as blocked on the metadata group. */
    private void getStatusOrBlocked(Context context, Handler getStatus) throws Exception {
        long deadlineNanos = System.nanoTime() + ELECTION_TIMEOUT.toNanos();
        do {
            try {
                getStatus.handle(context);
                return;
            } catch (ApiException error) {
                if (!error.isUnavailable() || LeaderClient.isForwarded(context)) {
                    throw error;
                }
            }
            Thread.sleep(RETRY_INTERVAL);
        } while (System.nanoTime() < deadlineNanos);
        try {
            getReplicaStatus(context);
        } catch (ApiException _) {
            try (InputStream body =
                    leaders.get(LeaderClient.COORDINATOR, context.path() + "/replica", LeaderClient.SHORT_TIMEOUT)) {
                Json.respond(context, Json.MAPPER.readTree(body));
            } catch (ApiException _) {
                Json.respond(context, RepairStatusJson.createWithoutQuorum(Parameters.getRepairId(context)));
            }
        }
    }

    private void getReplicaStatus(Context context) {
        RepairStatus status = local.findFollowerStatus(Parameters.getRepairId(context))
                .orElseThrow(() -> ApiException.createUnavailable("this node does not know the repair"));
        Json.respond(
                context,
                RepairStatusJson.create(
                                status.withBlockedOn(List.of(Coordinator.METADATA_GROUP_NAME)),
                                local.getClusterTimeMillis(),
                                List.of("the metadata group did not answer, so this status may be outdated"))
                        .putPOJO(
                                "progress",
                                Json.createObject().putNull("fraction").putNull("remaining_seconds")));
    }

    private void respondWithStatus(Context context, RepairStatus status) {
        Json.respond(context, createJson(status, local.getClusterTimeMillis()));
    }

    private ObjectNode createJson(RepairStatus status, long nowMillis) {
        return RepairStatusJson.create(status, nowMillis, local.listActivityWarnings(status.repair()))
                .putPOJO("progress", estimator.estimate(status, nowMillis));
    }
}
