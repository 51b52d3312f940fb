package dev.untaint.server.admin;

import dev.untaint.core.cluster.LogNodeContext;
import dev.untaint.core.group.LogGroup;
import dev.untaint.core.repair.Closure;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;

/** The lists of a repair. The groups' leaders make them from its closure and from the records that the shards wrote. */
final class ReportEndpoints {
    private final LogNodeContext node;
    private final LocalReplicas local;
    private final Routing routing;
    private final LeaderClient leaders;

    ReportEndpoints(LogNodeContext node, LocalReplicas local, Routing routing, LeaderClient leaders) {
        this.node = node;
        this.local = local;
        this.routing = routing;
        this.leaders = leaders;
    }

    void register(RoutesConfig routes) {
        registerList(routes, "requests", RepairLists::writeRequests);
        registerList(routes, "changes", RepairLists::writeChanges);
        registerList(routes, "effects", RepairLists::writeEffects);
        registerList(routes, "timed-out", RepairLists::writeTimedOut);
    }

    private void registerList(RoutesConfig routes, String name, BiConsumer<RepairLists, JsonGenerator> writeLines) {
        Handler list = routing.asGroupList(context -> {
            RepairLists lists = local.readGroup(group -> createLists(group, RepairEndpoints.getRepairId(context)));
            return json -> writeLines.accept(lists, json);
        });
        routes.get("/v1/repairs/{id}/" + name, context -> {
            if (!LeaderClient.isForwarded(context)) {
                requireClosure(context);
            }
            list.handle(context);
        });
    }

    private void requireClosure(Context context) throws IOException {
        String target = "/v1/repairs/" + RepairEndpoints.getRepairId(context) + "/closure";
        leaders.get(context, LeaderClient.COORDINATOR, target, LeaderClient.SHORT_TIMEOUT)
                .close();
    }

    private RepairLists createLists(LogGroup group, long repairId) {
        Closure closure = group.findClosure(repairId);
        boolean committed = group.hasCommitted(repairId);
        if (committed
                && (closure == null || closure.endOffset() < group.getHistory().getStartOffset())) {
            throw new ApiException(HttpStatus.GONE, "expired", "the records of repair " + repairId + " have expired");
        }
        if (closure == null) {
            throw ApiException.createUnavailable("the closure of repair " + repairId + " is being traced");
        }
        return new RepairLists(node, group.getHistory(), closure, group.getClosuresBefore(closure.epoch()), committed);
    }
}
