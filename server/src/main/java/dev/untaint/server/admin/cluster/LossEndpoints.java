package dev.untaint.server.admin.cluster;

import dev.untaint.config.ClusterFile;
import dev.untaint.model.lineage.LossAcceptance;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.StaleCalls;
import dev.untaint.server.replica.NodeReplicas;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The call that resumes a log group which has stopped for a loss. Any node of that group runs it. */
public final class LossEndpoints {
    private final AdminServices services;
    private final Supplier<ClusterFile> cluster;

    public LossEndpoints(AdminServices services, Supplier<ClusterFile> cluster) {
        this.services = services;
        this.cluster = cluster;
    }

    public void register(RoutesConfig routes) {
        routes.post("/v1/groups/{group}/accept-loss", this::acceptLoss);
    }

    private void acceptLoss(Context context) throws IOException {
        long group = Parameters.parseCount("group", context.pathParam("group"));
        // The file's count, since the layout itself may be among what is lost.
        int groupCount = cluster.get().getLogGroupCount();
        if (group >= groupCount) {
            throw ApiException.createInvalid("group must be below " + groupCount + ", but is " + group);
        }
        NodeReplicas replicas = services.replicas();
        String callId = Objects.requireNonNullElseGet(
                context.header(LeaderClient.CALL_ID_HEADER),
                () -> UUID.randomUUID().toString());
        if (group != replicas.getContext().getGroup()) {
            Map<String, String> headers = Map.of(LeaderClient.CALL_ID_HEADER, callId);
            services.leaders().forward(context, (int) group, LeaderClient.LONG_TIMEOUT, headers);
            return;
        }
        String evidence = replicas.getLosses().getEvidence();
        String stopReason = replicas.getError();
        // Read last, since a replica stores an acceptance before it resumes.
        LossAcceptance acceptance = findAcceptance(callId);
        if (acceptance == null && evidence.isEmpty()) {
            String message = "log group " + group + " has not stopped for a loss";
            throw stopReason.isEmpty()
                    ? ApiException.createConflict(message)
                    : ApiException.createUnavailable(message + ": " + stopReason);
        }
        StaleCalls.requireConnectedClient(context);
        String suffix = formatReasonSuffix(callId);
        if (acceptance == null) {
            String actor = AccessControl.getIdentity(context).name();
            acceptance = new LossAcceptance(services.local().getClusterTimeMillis(), actor, evidence + suffix);
        }
        try {
            // A retry sends the same acceptance again, since the earlier attempt may have missed a log or a replica.
            replicas.getLosses().acceptLoss(acceptance);
        } catch (IOException error) {
            throw ApiException.createUnavailable("cannot resume log group " + group + ": " + error.getMessage());
        }
        Json.respond(
                context, Map.of("group", group, "reason", acceptance.reason().replace(suffix, "")));
    }

    /** Returns the acceptance that an earlier attempt of the call {@code callId} has stored on this node, or null. */
    private @Nullable LossAcceptance findAcceptance(String callId) {
        return services.replicas().getLosses().listAcceptances().stream()
                .filter(acceptance -> acceptance.reason().endsWith(formatReasonSuffix(callId)))
                .max(Comparator.comparingLong(LossAcceptance::timeMillis))
                .orElse(null);
    }

    /** The reason identifies the call, since the positional format of the lineage file has no component for it. */
    private static String formatReasonSuffix(String callId) {
        return " (call %016x)".formatted(ByteSlice.computeHash(0, callId));
    }
}
