package dev.untaint.server.admin.repair;

import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.coordinator.PolicyControl;
import dev.untaint.core.coordinator.RepairStatus;
import dev.untaint.core.coordinator.ResubmissionStatus;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The calls that start and show the resubmission of a repair. */
public final class ResubmissionEndpoints {
    private static final String PATH = "/v1/repairs/{id}/resubmission";
    private static final String NOT_STARTED = "not_started";
    private static final String RUNNING = "running";
    private static final String DONE = "done";
    private static final List<String> STATES = List.of(NOT_STARTED, RUNNING, DONE);
    private static final int DEFAULT_RATE = 500;
    private static final int MAX_RATE = 100_000;
    private static final String LOSS_WARNING = "an accepted loss may have removed steps and results of this"
            + " resubmission, so a completed or skipped request may be partly applied, and the retry of a failed one"
            + " can repeat its child requests and effects";

    private record StartRequest(
            @Nullable Integer requestsPerSecond,
            boolean retryFailed,
            @Nullable String reviewedState) {}

    private record StatusJson(
            String state,
            long revision,
            @Nullable Integer requestsPerSecond,
            List<String> waitingFor,
            long undoneRequests,
            long running,
            long completed,
            long failed,
            long skipped,
            List<String> warnings) {}

    private final LocalReplicas local;
    private final Routing routing;
    private final FailedReruns failedReruns;

    public ResubmissionEndpoints(AdminServices services) {
        local = services.local();
        routing = services.routing();
        failedReruns = new FailedReruns(services);
    }

    public void register(RoutesConfig routes) {
        routes.post(PATH, routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::startResubmission));
        routes.get(PATH, routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::respondWithStatus));
        failedReruns.register(routes);
    }

    private void startResubmission(Context context) throws InterruptedException {
        StartRequest request = context.bodyAsBytes().length == 0
                ? new StartRequest(null, false, null)
                : Json.readBody(context, StartRequest.class);
        int rate = Objects.requireNonNullElse(request.requestsPerSecond, DEFAULT_RATE);
        if (rate < 0 || rate > MAX_RATE) {
            throw ApiException.createInvalid("requests_per_second must be in 0.." + MAX_RATE + ", but is " + rate);
        }
        long id = Parameters.getRepairId(context);
        String reviewedState = request.reviewedState;
        if (reviewedState != null) {
            requireState(id, reviewedState);
        }
        ResubmissionStatus current = findStatus(id);
        if (current != null && current.resubmission().result() == null) {
            if (request.retryFailed && !current.resubmission().retryFailed()) {
                throw ApiException.createConflict("the resubmission of repair " + id
                        + " was started without retry_failed; let it finish, and then repeat this call");
            }
        } else if (local.getStatus(id).phase() == RepairStatus.Phase.DONE) {
            failedReruns.requireUnexpiredRecords(id);
        }
        // The resubmission may end before the command commits, and a change of the rate must not start a retry.
        boolean repeatsIfDone = reviewedState == null || reviewedState.equals(DONE);
        String details =
                rate + " requests per second and shard" + (request.retryFailed ? ", retrying failed ones" : "");
        local.submit(
                context,
                "repair.resubmit",
                "repair " + id,
                details,
                new MetadataCommand.Resubmit(
                        id, rate, request.retryFailed, repeatsIfDone, local.getClusterTimeMillis()));
        respondWithStatus(context);
    }

    private void requireState(long repairId, String reviewedState) {
        if (!STATES.contains(reviewedState)) {
            throw ApiException.createInvalid("reviewed_state must be one of " + STATES + ", but is " + reviewedState);
        }
        String state = describeState(findStatus(repairId));
        if (!state.equals(reviewedState)) {
            throw ApiException.createStaleReview("nothing was changed: the resubmission was " + reviewedState
                    + " when it was reviewed, and is " + state + " now");
        }
    }

    private @Nullable ResubmissionStatus findStatus(long repairId) {
        return local.readPolicy(policy -> Optional.ofNullable(policy.findResubmissionStatus(repairId)))
                .orElse(null);
    }

    private static String describeState(@Nullable ResubmissionStatus status) {
        return status == null ? NOT_STARTED : status.resubmission().result() == null ? RUNNING : DONE;
    }

    private void respondWithStatus(Context context) throws InterruptedException {
        long id = Parameters.getRepairId(context);
        long undoneCount = local.getStatus(id).counts().taintedRequests();
        long revision = local.readPolicy(PolicyControl::getPolicyVersion);
        ResubmissionStatus status = findStatus(id);
        if (status == null) {
            Json.respond(
                    context,
                    new StatusJson(NOT_STARTED, revision, null, List.of(), undoneCount, 0, 0, 0, 0, List.of()));
            return;
        }
        boolean mayHaveLostRecords = local.readPolicy(policy -> policy.mayHaveLostRecords(status.resubmission()));
        ResubmissionProgress progress = status.resubmission().result() == null
                ? status.progress()
                : failedReruns.addLaterFailures(id, status.progress());
        Json.respond(
                context,
                new StatusJson(
                        describeState(status),
                        revision,
                        status.resubmission().requestsPerSecond(),
                        status.waitingFor(),
                        undoneCount,
                        progress.getRunningCount(),
                        progress.completed(),
                        progress.failed(),
                        progress.skipped(),
                        mayHaveLostRecords ? List.of(LOSS_WARNING) : List.of()));
    }
}
