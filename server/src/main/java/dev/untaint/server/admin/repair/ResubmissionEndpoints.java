package dev.untaint.server.admin.repair;

import dev.untaint.core.coordinator.MetadataCommand;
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
    private static final int DEFAULT_RATE = 500;
    private static final int MAX_RATE = 100_000;

    private record StartRequest(@Nullable Integer requestsPerSecond, boolean retryFailed) {}

    private record StatusJson(
            String state,
            @Nullable Integer requestsPerSecond,
            List<String> waitingFor,
            long undoneRequests,
            long running,
            long completed,
            long failed,
            long skipped) {}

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
                ? new StartRequest(null, false)
                : Json.readBody(context, StartRequest.class);
        int rate = Objects.requireNonNullElse(request.requestsPerSecond, DEFAULT_RATE);
        if (rate < 0 || rate > MAX_RATE) {
            throw ApiException.createInvalid("requests_per_second must be in 0.." + MAX_RATE + ", but is " + rate);
        }
        long id = Parameters.getRepairId(context);
        String details =
                rate + " requests per second and shard" + (request.retryFailed ? ", retrying failed ones" : "");
        local.submit(
                context,
                "repair.resubmit",
                "repair " + id,
                details,
                new MetadataCommand.Resubmit(id, rate, request.retryFailed, true));
        respondWithStatus(context);
    }

    private void respondWithStatus(Context context) throws InterruptedException {
        long id = Parameters.getRepairId(context);
        long undoneCount = local.getStatus(id).counts().taintedRequests();
        ResubmissionStatus status = local.readPolicy(policy -> Optional.ofNullable(policy.findResubmissionStatus(id)))
                .orElse(null);
        if (status == null) {
            Json.respond(context, new StatusJson("not_started", null, List.of(), undoneCount, 0, 0, 0, 0));
            return;
        }
        ResubmissionProgress progress = status.resubmission().result() == null
                ? status.progress()
                : failedReruns.addLaterFailures(id, status.progress());
        Json.respond(
                context,
                new StatusJson(
                        status.resubmission().result() == null ? "running" : "done",
                        status.resubmission().requestsPerSecond(),
                        status.waitingFor(),
                        undoneCount,
                        progress.getRunningCount(),
                        progress.completed(),
                        progress.failed(),
                        progress.skipped()));
    }
}
