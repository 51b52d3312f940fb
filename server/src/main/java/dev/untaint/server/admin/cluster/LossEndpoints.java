package dev.untaint.server.admin.cluster;

import dev.untaint.config.ClusterFile;
import dev.untaint.core.lineage.LossAcceptance;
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
import java.util.Map;
import java.util.function.Supplier;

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
        if (group != replicas.getContext().getGroup()) {
            services.leaders().forward(context, (int) group, LeaderClient.LONG_TIMEOUT);
            return;
        }
        String evidence = replicas.getLosses().getEvidence();
        if (evidence.isEmpty()) {
            String message = "log group " + group + " has not stopped for a loss";
            String problem = replicas.getProblem();
            throw problem.isEmpty()
                    ? ApiException.createConflict(message)
                    : ApiException.createUnavailable(message + ": " + problem);
        }
        StaleCalls.requireConnectedClient(context);
        String actor = AccessControl.getIdentity(context).name();
        try {
            replicas.getLosses()
                    .acceptLoss(new LossAcceptance(services.local().getClusterTimeMillis(), actor, evidence));
        } catch (IOException error) {
            throw ApiException.createUnavailable("cannot resume log group " + group + ": " + error.getMessage());
        }
        Json.respond(context, Map.of("group", group, "reason", evidence));
    }
}
