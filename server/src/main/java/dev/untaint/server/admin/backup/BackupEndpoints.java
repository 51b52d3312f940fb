package dev.untaint.server.admin.backup;

import dev.untaint.control.backup.Cut;
import dev.untaint.control.backup.CutDriver;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The coordinator's calls for backups, and for the effects of a restored cluster. */
public final class BackupEndpoints {
    private static final String PATH = AccessControl.INTERNAL_PATH + "backup/";

    private record CutResponse(Cut cut, String clusterFile) {}

    /** With a {@code target}, the backup gets an entry in the audit log. */
    private record Completion(long cutMillis, @Nullable String target) {}

    private record ReleaseRequest(boolean withoutReapply) {}

    private final AdminServices services;
    private final LocalReplicas local;

    public BackupEndpoints(AdminServices services) {
        this.services = services;
        local = services.local();
    }

    public void register(RoutesConfig routes) {
        Routing routing = services.routing();
        routes.post(PATH + "cuts", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::takeCut));
        routes.post(PATH + "completions", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::recordBackup));
        routes.post("/v1/release-effects", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::releaseEffects));
        new DuplicateEndpoints(services).register(routes);
        new ExportEndpoints(services.replicas()).register(routes);
    }

    private void takeCut(Context context) throws InterruptedException, ExecutionException {
        CompletableFuture<CutDriver.Result> result = local.readCoordinator(coordinator -> {
            CompletableFuture<CutDriver.Result> outcome = new CompletableFuture<>();
            coordinator.takeCut(outcome::complete);
            return outcome.completeOnTimeout(
                    new CutDriver.Result.Failed("the coordinator has stopped"),
                    LeaderClient.LONG_TIMEOUT.toMillis(),
                    TimeUnit.MILLISECONDS);
        });
        switch (result.get()) {
            case CutDriver.Result.Failed(String reason) ->
                throw new ApiException(HttpStatus.CONFLICT, "cut_failed", reason);
            case CutDriver.Result.Taken(Cut cut) ->
                Json.respond(
                        context,
                        new CutResponse(
                                cut, services.replicas().getWrittenClusterFile().toJson()));
        }
    }

    private void recordBackup(Context context) {
        Completion completion = Json.MAPPER.readValue(context.bodyAsBytes(), Completion.class);
        var command = new MetadataCommand.RecordBackup(completion.cutMillis);
        if (completion.target == null) {
            local.submit(command);
        } else {
            local.submitAs(AccessControl.ROOT_NAME, "backup.create", "cluster", completion.target, command);
        }
        Json.respond(context, Map.of());
    }

    /** A queued repair may cancel effects, and may wait behind one whose compensators wait for this call. */
    private void releaseEffects(Context context) {
        boolean withoutReapply =
                context.bodyAsBytes().length > 0 && Json.readBody(context, ReleaseRequest.class).withoutReapply;
        List<String> queuedIds = local.readCoordinator(Coordinator::listStatuses).stream()
                .map(RepairStatus::repair)
                .filter(repair -> repair.state() instanceof Repair.Queued)
                .map(repair -> String.valueOf(repair.id()))
                .toList();
        local.submit(
                context,
                "effects.release",
                "cluster",
                queuedIds.isEmpty() ? (withoutReapply ? "without reapply" : "") : "only compensators",
                new MetadataCommand.ReleaseEffects(
                        local.getClusterTimeMillis(), !queuedIds.isEmpty(), !withoutReapply));
        boolean awaitsReapply = local.readCoordinator(Coordinator::getPolicy).awaitsReapplication();
        Json.respond(context, Map.of("awaited_repair_ids", queuedIds, "awaits_reapply", awaitsReapply));
    }
}
