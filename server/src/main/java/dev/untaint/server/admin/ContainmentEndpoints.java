package dev.untaint.server.admin;

import dev.untaint.core.coordinator.ContainmentStatus;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.coordinator.PolicyControl;
import dev.untaint.core.coordinator.Repair;
import dev.untaint.core.repair.Containment;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.SelectorJson;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that contain principals. The coordinator answers them. */
final class ContainmentEndpoints {
    private static final String PATH = "/v1/containments";
    private static final int MAX_PRINCIPAL_LENGTH = 4_096;

    private record ContainRequest(
            @Nullable String principal, @Nullable String from) {}

    private record LiftRequest(@Nullable String principal) {}

    private record EntryJson(
            String principal,
            @Nullable String from,
            String createdAt,
            @Nullable Long taintedRequests,
            @Nullable String problem) {}

    private record StatusJson(
            boolean inForce, List<String> waitingFor, long heldEffects, List<EntryJson> containments) {}

    private final LocalReplicas local;
    private final Routing routing;

    ContainmentEndpoints(AdminServices services) {
        local = services.local();
        routing = services.routing();
    }

    void register(RoutesConfig routes) {
        routes.get(PATH, routing.onCoordinator(LeaderClient.SHORT_TIMEOUT, this::respondWithStatus));
        routes.post(PATH, routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::containPrincipal));
        routes.post(PATH + "/lift", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::liftContainment));
    }

    /** Returns what the status of {@code repair} must say about its principal's later commands. */
    static List<String> listWarnings(@Nullable PolicyControl policy, Repair repair) {
        String principal = repair.selector().principal();
        if (principal == null || policy == null || !policy.hasLaterCommands(repair.id())) {
            return List.of();
        }
        String commands =
                "commands after " + Json.formatTime(repair.selector().toMillis()) + ", which this repair does not mark";
        return List.of(
                policy.isContained(principal)
                        ? "the principal is contained now, but it sent " + commands
                        : "the principal is still active and not contained: it has sent " + commands);
    }

    private void containPrincipal(Context context) {
        local.requireTracking();
        ContainRequest request = Json.readBody(context, ContainRequest.class);
        String principal = requirePrincipal(request.principal);
        String from = request.from;
        long nowMillis = local.getClusterTimeMillis();
        long fromMillis = from == null ? 0 : Math.max(1, SelectorJson.parseTime("from", from));
        if (fromMillis > nowMillis) {
            throw ApiException.createInvalid("from " + from + " is in the future");
        }
        local.submit(
                context,
                "containment.create",
                "principal " + principal,
                from == null ? "" : "from " + Json.formatTime(fromMillis),
                new MetadataCommand.Contain(principal, fromMillis, nowMillis, true));
        respondWithStatus(context);
    }

    private void liftContainment(Context context) {
        String principal = requirePrincipal(Json.readBody(context, LiftRequest.class).principal);
        local.submit(context, "containment.lift", "principal " + principal, "", new MetadataCommand.Lift(principal));
        respondWithStatus(context);
    }

    /** The empty principal is that of every anonymous request, and more likely an unset variable than meant. */
    private static String requirePrincipal(@Nullable String principal) {
        if (principal == null || principal.isEmpty() || principal.length() > MAX_PRINCIPAL_LENGTH) {
            throw ApiException.createInvalid(
                    "the body needs a principal of 1 to " + MAX_PRINCIPAL_LENGTH + " characters");
        }
        return principal;
    }

    private void respondWithStatus(Context context) {
        ContainmentStatus status = local.readPolicy(PolicyControl::getContainmentStatus);
        Json.respond(
                context,
                new StatusJson(
                        status.waitingFor().isEmpty(),
                        status.waitingFor(),
                        status.heldEffects(),
                        status.entries().stream()
                                .map(ContainmentEndpoints::convertEntry)
                                .toList()));
    }

    private static EntryJson convertEntry(ContainmentStatus.Entry entry) {
        Containment containment = entry.containment();
        return new EntryJson(
                containment.principal(),
                containment.fromMillis() == 0 ? null : Json.formatTime(containment.fromMillis()),
                Json.formatTime(containment.createdMillis()),
                entry.taintedRequests(),
                containment.isTraced() ? null : containment.problem());
    }
}
