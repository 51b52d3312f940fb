package dev.untaint.server.admin.cluster;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.Ids;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.AbortCommand;
import dev.untaint.protocol.message.InspectionMessage.AbortResult;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Aborts an interrupted command with an idempotency key, so that its client cannot resume it. */
public final class AbortEndpoint {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final AdminServices services;

    public AbortEndpoint(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        routes.post(
                "/v1/requests/{id}/abort",
                services.routing().onCoordinator(LeaderClient.LONG_TIMEOUT, this::abortCommand));
    }

    private void abortCommand(Context context) {
        String idText = context.pathParam("id");
        long requestId = Ids.parseRequestId(idText);
        ShardInfo shard = services.getTopology().findShard(Ids.getShardId(requestId));
        if (requestId == Ids.NONE || shard == null) {
            throw ApiException.createInvalid(idText + " is not a request id of this cluster");
        }
        String target = "request " + idText;
        services.local().submit(context, "request.abort", target, "", new MetadataCommand.Barrier());
        AbortResult result = abortInService(shard.service(), requestId);
        if (!result.refusal().isEmpty()) {
            throw ApiException.createConflict(target + " was not aborted: " + result.refusal());
        }
        Json.respond(context, Map.of("request_id", idText, "state", "interrupted"));
    }

    /** After a split, the owner of the command's key is not the shard in its id. */
    private AbortResult abortInService(String service, long requestId) {
        List<CompletableFuture<Optional<AbortResult>>> responses = services.getTopology().getShards().stream()
                .filter(shard -> shard.service().equals(service))
                .map(shard -> services.replicas()
                        .getInspections()
                        .queryShard(shard.id(), id -> new AbortCommand(id, requestId), AbortResult.class, TIMEOUT))
                .toList();
        return responses.stream()
                .flatMap(response -> response.join().stream())
                .filter(AbortResult::isFound)
                .findFirst()
                .orElseThrow(() ->
                        responses.stream().anyMatch(response -> response.join().isEmpty())
                                ? ApiException.createUnavailable("a shard of service " + service
                                        + " does not answer, so the result of the abort is unknown; repeat the call")
                                : ApiException.createNotFound("service " + service + " has no command "
                                        + Ids.formatRequestId(requestId) + " with an idempotency key"));
    }
}
