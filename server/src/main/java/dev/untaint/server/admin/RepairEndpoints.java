package dev.untaint.server.admin;

import dev.untaint.core.coordinator.Coordinator;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.coordinator.RepairStatus;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The calls that create, change and show repairs. The coordinator answers them. */
final class RepairEndpoints {
    private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 1024;
    private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(1_500);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private record CreateRequest(
            @Nullable SelectorJson selector,
            boolean apply,
            @Nullable String idempotencyKey) {}

    private record ApplyRequest(@Nullable Long maxTaintedRequests) {}

    private final LeaderClient leaders;
    private final LocalReplicas local;
    private final Routing routing;

    RepairEndpoints(LocalReplicas local, Routing routing, LeaderClient leaders) {
        this.leaders = leaders;
        this.local = local;
        this.routing = routing;
    }

    void register(RoutesConfig routes) {
        routes.post("/v1/repairs", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::createRepair));
        routes.post("/v1/repairs/{id}/apply", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::applyRepair));
        routes.post("/v1/repairs/{id}/cancel", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::cancelRepair));
        routes.get("/v1/repairs", routing.onCoordinator(LeaderClient.SHORT_TIMEOUT, this::listRepairs));
        routes.get("/v1/repairs/{id}/closure", routing.onCoordinator(LeaderClient.SHORT_TIMEOUT, this::requireClosure));
        routes.get("/v1/repairs/{id}/replica", this::getReplicaStatus);
        Handler getStatus = routing.onCoordinator(
                LeaderClient.SHORT_TIMEOUT, context -> respondWithStatus(context, findStatus(context)));
        routes.get("/v1/repairs/{id}", context -> getStatusOrBlocked(context, getStatus));
    }

    static long getRepairId(Context context) {
        try {
            return Long.parseLong(context.pathParam("id"));
        } catch (NumberFormatException _) {
            throw ApiException.createNotFound("repair " + context.pathParam("id") + " does not exist");
        }
    }

    private void createRepair(Context context) {
        CreateRequest request = Json.MAPPER.readValue(context.bodyAsBytes(), CreateRequest.class);
        if (request == null || request.selector == null) {
            throw ApiException.createInvalid("the body needs a selector");
        }
        String key = Objects.requireNonNullElse(request.idempotencyKey, "");
        if (key.length() > MAX_IDEMPOTENCY_KEY_LENGTH) {
            throw ApiException.createInvalid(
                    "idempotency_key exceeds the limit of " + MAX_IDEMPOTENCY_KEY_LENGTH + " characters");
        }
        long nowMillis = local.getAgreedTimeMillis();
        long digest =
                UUID.nameUUIDFromBytes(Json.MAPPER.writeValueAsBytes(request)).getLeastSignificantBits();
        long id = local.submit(new MetadataCommand.Create(
                request.selector.toSelector(nowMillis), request.apply, key, digest, nowMillis));
        Json.respond(context, Map.of("id", Long.toString(id)));
    }

    private void applyRepair(Context context) {
        byte[] body = context.bodyAsBytes();
        ApplyRequest request = body.length == 0 ? null : Json.MAPPER.readValue(body, ApplyRequest.class);
        long maxTainted = request == null
                ? Long.MAX_VALUE
                : Objects.requireNonNullElse(request.maxTaintedRequests, Long.MAX_VALUE);
        local.submit(new MetadataCommand.Apply(getRepairId(context), maxTainted));
        respondWithStatus(context, findStatus(context));
    }

    private void cancelRepair(Context context) {
        local.submit(new MetadataCommand.Cancel(getRepairId(context), "cancelled by an administrator"));
        respondWithStatus(context, findStatus(context));
    }

    private void listRepairs(Context context) throws IOException {
        List<RepairStatus> statuses = local.readCoordinator(Coordinator::listStatuses);
        long nowMillis = local.getClusterTimeMillis();
        try (JsonGenerator json = Json.MAPPER.createGenerator(
                context.contentType(Json.LINES_TYPE).res().getOutputStream())) {
            statuses.forEach(status ->
                    json.writePOJO(RepairStatusJson.create(status, nowMillis)).writeRaw('\n'));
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
        long id = getRepairId(context);
        Supplier<Optional<RepairStatus>> read =
                () -> local.readCoordinator(coordinator -> Optional.ofNullable(coordinator.findStatus(id)));
        return read.get()
                .or(() -> {
                    local.submit(new MetadataCommand.Barrier()); // A deposed coordinator lacks the newest repairs.
                    return read.get();
                })
                .orElseThrow(() -> ApiException.createNotFound("repair " + id + " does not exist"));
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
            try (InputStream body = leaders.get(
                    context, LeaderClient.COORDINATOR, context.path() + "/replica", LeaderClient.SHORT_TIMEOUT)) {
                Json.respond(context, Json.MAPPER.readTree(body));
            } catch (ApiException _) {
                Json.respond(context, RepairStatusJson.createWithoutQuorum(getRepairId(context)));
            }
        }
    }

    private void getReplicaStatus(Context context) {
        RepairStatus status = local.findFollowerStatus(getRepairId(context))
                .orElseThrow(() -> ApiException.createUnavailable("this node does not know the repair"));
        respondWithStatus(context, status.withBlockedOn(List.of(Coordinator.METADATA_GROUP_NAME)));
    }

    private void respondWithStatus(Context context, RepairStatus status) {
        Json.respond(context, RepairStatusJson.create(status, local.getClusterTimeMillis()));
    }
}
