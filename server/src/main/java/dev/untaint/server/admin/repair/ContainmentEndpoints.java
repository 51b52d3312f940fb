package dev.untaint.server.admin.repair;

import dev.untaint.control.coordinator.ContainmentStatus;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.PolicyControl;
import dev.untaint.model.repair.Containment;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.ContainmentStatusJson;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.SelectorJson;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import dev.untaint.server.admin.search.KnownPrincipals;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** The calls that contain principals. The coordinator answers them. */
public final class ContainmentEndpoints {
    private static final String PATH = "/v1/containments";
    private static final int MAX_PRINCIPAL_LENGTH = 4_096;

    private record ContainRequest(
            @Nullable String principal,
            @Nullable String from,
            @Nullable Boolean allowUnknown,
            @Nullable Boolean allowNarrowing,
            @Nullable Long maxHeld) {}

    private record LiftRequest(
            @Nullable String principal,
            @Nullable Long maxHeld,
            @Nullable Boolean allowForgedBookings) {}

    private final LocalReplicas local;
    private final Routing routing;
    private final KnownPrincipals principals;
    private final ForgedBookings forgedBookings;
    private final long retentionMillis;

    public ContainmentEndpoints(AdminServices services) {
        local = services.local();
        routing = services.routing();
        principals = new KnownPrincipals(services);
        forgedBookings = new ForgedBookings(services);
        retentionMillis = services.replicas().getContext().retentionMillis();
    }

    public void register(RoutesConfig routes) {
        principals.register(routes);
        forgedBookings.register(routes);
        routes.get(PATH, routing.onCoordinator(LeaderClient.SHORT_TIMEOUT, this::respondWithStatus));
        routes.post(PATH, routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::containPrincipal));
        routes.post(PATH + "/lift", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::liftContainment));
    }

    private void containPrincipal(Context context) throws InterruptedException {
        local.requireTracking();
        ContainRequest request = Json.readBody(context, ContainRequest.class);
        String principal = requirePrincipal(request.principal);
        String from = request.from;
        long nowMillis = local.getClusterTimeMillis();
        long fromMillis = from == null ? 0 : Math.max(1, SelectorJson.parseTime("from", from));
        if (fromMillis > nowMillis) {
            throw ApiException.createInvalid("from " + from + " is in the future");
        }
        boolean allowsNarrowing = Boolean.TRUE.equals(request.allowNarrowing);
        ContainmentStatus status = local.readPolicy(PolicyControl::getContainmentStatus);
        Containment current = status.findContainment(principal);
        boolean narrows = current != null && fromMillis > current.fromMillis();
        if (current == null && !Boolean.TRUE.equals(request.allowUnknown)) {
            principals.findError(principal).ifPresent(error -> {
                throw createUnconfirmedError("unknown", error);
            });
        } else if (narrows && !allowsNarrowing) {
            throw createUnconfirmedError(
                    "narrowing",
                    "the principal is already contained from an earlier time, and " + describeHeld(status)
                            + "; those that only its requests before " + Json.formatTime(fromMillis)
                            + " have tainted would be executed");
        } else if (narrows) {
            checkMaxHeld(status, request.maxHeld);
        }
        local.submit(
                context,
                "containment.create",
                "principal " + principal,
                from == null ? "" : (narrows ? "narrowed to " : "") + "from " + Json.formatTime(fromMillis),
                new MetadataCommand.Contain(principal, fromMillis, nowMillis, !allowsNarrowing, retentionMillis));
        respondWithStatus(context);
    }

    private void liftContainment(Context context) throws InterruptedException {
        LiftRequest request = Json.readBody(context, LiftRequest.class);
        String principal = requirePrincipal(request.principal);
        Containment current =
                local.readPolicy(PolicyControl::getContainmentStatus).findContainment(principal);
        boolean allowsForgedBookings = Boolean.TRUE.equals(request.allowForgedBookings);
        if (current != null && !allowsForgedBookings) {
            forgedBookings.findError(current, retentionMillis).ifPresent(error -> {
                throw createUnconfirmedError("forged_bookings", error);
            });
        }
        ContainmentStatus status = local.readPolicy(PolicyControl::getContainmentStatus);
        boolean isContained = status.findContainment(principal) != null;
        if (isContained) {
            checkMaxHeld(status, request.maxHeld);
        }
        local.submit(
                context,
                "containment.lift",
                "principal " + principal,
                isContained
                        ? "by all containments together, " + describeHeld(status)
                                + (allowsForgedBookings ? "; allow_forged_bookings" : "")
                        : "the principal was not contained, so nothing changed",
                new MetadataCommand.Lift(principal));
        respondWithStatus(context);
    }

    /** Throws 409 if more may be held than the {@code maxHeld} effects and child requests that a person confirmed. */
    private static void checkMaxHeld(ContainmentStatus status, @Nullable Long maxHeld) {
        if (maxHeld == null) {
            return;
        }
        if (maxHeld < 0) {
            throw ApiException.createInvalid("max_held must not be negative, but is " + maxHeld);
        }
        if (status.heldEffects() + status.heldChildren() > maxHeld
                || !status.uncounted().isEmpty()) {
            throw ApiException.createConflict(
                    "nothing was released: at most " + maxHeld + " were confirmed, but " + describeHeld(status)
                            + (status.uncounted().isEmpty()
                                    ? ""
                                    : ". Try again when they respond, or give no maximum to release any number"));
        }
    }

    private static String describeHeld(ContainmentStatus status) {
        return status.heldEffects() + " effects and " + status.heldChildren() + " child requests are held"
                + (status.uncounted().isEmpty() ? "" : ", not counting " + String.join(", ", status.uncounted()));
    }

    private static ApiException createUnconfirmedError(String kind, String reason) {
        return new ApiException(
                HttpStatus.CONFLICT,
                "unconfirmed_" + kind,
                reason + "; nothing was changed. To confirm, set allow_" + kind + " (--allow-" + kind.replace('_', '-')
                        + ")");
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
        Json.respond(context, ContainmentStatusJson.of(local.readPolicy(PolicyControl::getContainmentStatus)));
    }
}
