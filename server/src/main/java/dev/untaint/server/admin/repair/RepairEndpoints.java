package dev.untaint.server.admin.repair;

import dev.untaint.analysis.report.scan.MemoryBudgetException;
import dev.untaint.analysis.report.scan.ReportException;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.server.admin.cache.Reports;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RepairStatusJson;
import dev.untaint.server.admin.input.ApplyBound;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** The calls that apply, cancel and show repairs. The coordinator answers them. */
public final class RepairEndpoints {
    private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(1_500);
    private static final Duration PREVIEW_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    /** With {@code onlyIfPlanned}, a repair that someone has applied meanwhile is not cancelled. */
    private record CancelRequest(boolean onlyIfPlanned) {}

    private final LeaderClient leaders;
    private final LocalReplicas local;
    private final Routing routing;
    private final Reports reports;
    private final ProgressEstimator estimator = new ProgressEstimator();

    public RepairEndpoints(AdminServices services, Reports reports) {
        this.reports = reports;
        leaders = services.leaders();
        local = services.local();
        routing = services.routing();
    }

    public void register(RoutesConfig routes) {
        routes.post("/v1/repairs/{id}/apply", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::applyRepair));
        routes.post("/v1/repairs/{id}/cancel", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::cancelRepair));
        routes.get("/v1/repairs", routing.onCoordinator(LeaderClient.SHORT_TIMEOUT, this::listRepairs));
        routes.get("/v1/repairs/{id}/closure", routing.onCoordinator(LeaderClient.SHORT_TIMEOUT, this::requireClosure));
        routes.get("/v1/repairs/{id}/replica", this::getReplicaStatus);
        Handler getStatus = routing.onCoordinator(
                LeaderClient.SHORT_TIMEOUT, context -> respondWithStatus(context, findStatus(context)));
        routes.get("/v1/repairs/{id}", context -> getStatusOrBlocked(context, getStatus));
    }

    private void applyRepair(Context context) throws InterruptedException {
        ApplyRequest request =
                context.bodyAsBytes().length == 0 ? ApplyRequest.EMPTY : Json.readBody(context, ApplyRequest.class);
        RepairStatus plan = findStatus(context);
        Repair repair = plan.repair();
        ApplyBound bound = request.computeBound(repair);
        bound.checkRepair(repair);
        requireSameRelease(repair, request);
        TraceCounts counts = addPlannedFindings(plan, request);
        List<Confirmation> missing = Confirmation.listMissing(counts, request.listConfirmations());
        if (repair.state() instanceof Repair.Unapplied && !missing.isEmpty()) {
            throw new ApiException(
                    HttpStatus.CONFLICT,
                    "confirmation_required",
                    missing.stream()
                            .map(confirmation -> RepairStatusJson.describeConfirmation(confirmation, counts))
                            .collect(Collectors.joining("; ")));
        }
        local.submit(
                context,
                "repair.apply",
                "repair " + repair.id(),
                request.describe(bound),
                new MetadataCommand.Apply(
                        repair.id(),
                        bound.maxTaintedRequests(),
                        bound.maxRerunRequests(),
                        request.listConfirmations(),
                        request.releaseHeld()));
        RepairStatus status = findStatus(context);
        bound.checkRepair(status.repair());
        requireSameRelease(status.repair(), request);
        respondWithStatus(context, status);
    }

    /** If the preview is slow or fails, only the cutover requires the confirmation of compensations. */
    private TraceCounts addPlannedFindings(RepairStatus plan, ApplyRequest request) throws InterruptedException {
        TraceCounts counts = plan.counts();
        boolean mayHoldWork = plan.repair().kind().replays()
                || Stream.of(Finding.Kind.HELD_EFFECTS, Finding.Kind.CHANGED_EFFECTS, Finding.Kind.HELD_CHILDREN)
                        .anyMatch(kind -> counts.countFindings(kind) > 0);
        if (plan.phase() != RepairStatus.Phase.PLANNED
                || !mayHoldWork
                || request.listConfirmations().contains(Confirmation.ALLOW_COMPENSATIONS)) {
            return counts;
        }
        try {
            return reports.getReport(plan.repair().id(), false).addPlannedFindings(counts, PREVIEW_TIMEOUT);
        } catch (ApiException | ReportException | MemoryBudgetException _) {
            return counts;
        }
    }

    private static void requireSameRelease(Repair repair, ApplyRequest request) {
        Repair.Committed commit = repair.findCommit();
        boolean releasesHeld = repair.state() instanceof Repair.Queued queued
                ? queued.releasesHeld()
                : commit == null ? request.releaseHeld() : commit.releasesHeld();
        if (releasesHeld != request.releaseHeld()) {
            throw ApiException.createConflict("repair " + repair.id()
                    + (commit == null ? " is already being applied" : " has already committed")
                    + ", with release_held " + releasesHeld);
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
