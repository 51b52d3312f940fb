package dev.untaint.server.admin.access;

import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Audits the actions that a node refuses before it submits their command, which would carry the audit entry. */
public final class RefusalAudit {
    /** The prefix of an error message that continues with the JSON parser's, which may quote the body. */
    public static final String MALFORMED_BODY = "malformed JSON body";

    private static final Logger LOG = LoggerFactory.getLogger(RefusalAudit.class);
    private static final String PATH = AccessControl.INTERNAL_PATH + "refusals";
    private static final String PRINCIPAL_TARGET = "principal";
    private static final String TOKEN_TARGET = "token";

    /** {@code target} may refer to the groups of {@code call}, which matches the method and the path. */
    private record ActionRoute(Pattern call, String action, String target) {
        ActionRoute(String method, String path, String action, String target) {
            this(Pattern.compile(method + " /v1/" + path + "/?"), action, target);
        }
    }

    private static final List<ActionRoute> ROUTES = List.of(
            new ActionRoute("POST", "repairs", "repair.create", "cluster"),
            new ActionRoute("POST", "repairs/([^/]+)/apply", "repair.apply", "repair $1"),
            new ActionRoute("POST", "repairs/([^/]+)/resubmit", "repair.resubmit", "repair $1"),
            new ActionRoute("POST", "repairs/([^/]+)/revert", "repair.revert", "repair $1"),
            new ActionRoute("POST", "repairs/([^/]+)/cancel", "repair.cancel", "repair $1"),
            new ActionRoute("POST", "repairs/([^/]+)/worklist/sign-offs", "worklist.sign_off", "repair $1"),
            new ActionRoute("POST", "repairs/([^/]+)/worklist/releases", "worklist.release", "repair $1"),
            new ActionRoute("POST", "containments", "containment.create", PRINCIPAL_TARGET),
            new ActionRoute("POST", "containments/lift", "containment.lift", PRINCIPAL_TARGET),
            new ActionRoute("POST", "requests/([^/]+)/abort", "request.abort", "request $1"),
            new ActionRoute("POST", "tokens", "token.create", TOKEN_TARGET),
            new ActionRoute("DELETE", "tokens/([^/]+)", "token.revoke", "token $1"),
            new ActionRoute("POST", "services/([^/]+)/state", AuditEntry.IMPORT, "service $1"),
            new ActionRoute("POST", "release-effects", "effects.release", "cluster"),
            new ActionRoute("POST", "duplicate-effects/resolutions", "effects.resolve", "cluster"),
            new ActionRoute("POST", "checkpoints", "checkpoint.create", "cluster"),
            new ActionRoute("POST", "children/dismissals", "children.dismiss", "cluster"),
            new ActionRoute("POST", "groups/([^/]+)/accept-loss", "loss.accept", "log group $1"),
            new ActionRoute("POST", "layout/[^/]+", "layout.change", "cluster"),
            new ActionRoute("POST", "placement/processes/([^/]+)", "process.state", "$1"));

    /** Stands for each call without a route, so that none escapes the audit log. */
    private static final String OTHER_ACTION = "call";

    /** {@code admitted} is the action of the call's accepted entry, if it has one. */
    private record Refusal(
            String actor,
            String action,
            String target,
            String details,
            String reason,
            AuditEntry.@Nullable Action admitted) {}

    private final AdminServices services;

    public RefusalAudit(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        routes.post(PATH, services.routing().onCoordinator(LeaderClient.LONG_TIMEOUT, this::appendRefusal));
    }

    /** Audits that {@code error} refuses an authenticated caller's change, or is for the lack of a role. */
    public void recordRefusal(Context context, ApiException error) {
        HttpStatus status = error.getStatus();
        AuditEntry.Action admitted = LocalReplicas.findPendingAction(context);
        if (!status.isClientError()
                || status == HttpStatus.UNAUTHORIZED
                || status == HttpStatus.PRECONDITION_FAILED
                || !AccessControl.isAuthenticated(context)
                || (LocalReplicas.isAudited(context) && admitted == null)) {
            return;
        }
        String actor = AccessControl.getIdentity(context).name();
        String details = sanitizeText(context.path());
        String reason = status == HttpStatus.FORBIDDEN ? AuditEntry.FORBIDDEN : describeReason(error);
        for (ActionRoute route : ROUTES) {
            Matcher call = route.call.matcher(context.method().name() + " " + context.path());
            if (call.matches()) {
                String target = sanitizeText(describeTarget(context, call.replaceFirst(route.target)));
                sendRefusal(new Refusal(actor, route.action, target, details, reason, admitted));
                return;
            }
        }
        boolean isChange =
                !AccessControl.isReadOnly(context) && !context.path().startsWith(AccessControl.INTERNAL_PATH);
        if (isChange || status == HttpStatus.FORBIDDEN) {
            sendRefusal(new Refusal(
                    actor, OTHER_ACTION, "cluster", context.method().name() + " " + details, reason, admitted));
        }
    }

    private String describeReason(ApiException error) {
        String message = String.valueOf(error.getMessage());
        return message.startsWith(MALFORMED_BODY) ? MALFORMED_BODY : sanitizeText(message);
    }

    private String sanitizeText(String text) {
        return LocalReplicas.truncate(services.leaders().redactSecrets(text));
    }

    /** The rest of the body is not recorded, because that of a new service may have secrets. */
    private static String describeTarget(Context context, String target) {
        return switch (target) {
            case PRINCIPAL_TARGET -> target + " " + readBodyMember(context, "principal");
            case TOKEN_TARGET -> target + " " + readBodyMember(context, "name");
            default -> target;
        };
    }

    /** Returns an empty string if the body is malformed or too large, which may be the reason for the refusal. */
    private static String readBodyMember(Context context, String name) {
        try {
            return Json.readTextMember(context.bodyAsBytes(), name);
        } catch (JacksonException | HttpResponseException _) {
            return "";
        }
    }

    /** The caller gets the refusal even if the metadata group is unavailable. */
    private void sendRefusal(Refusal refusal) {
        try {
            services.leaders()
                    .call(LeaderClient.COORDINATOR, "POST", PATH, refusal, LeaderClient.LONG_TIMEOUT)
                    .close();
        } catch (IOException | ApiException error) {
            LOG.warn(
                    "The audit log may lack {}: {}",
                    refusal.toString().replaceAll("\\p{Cntrl}", " "),
                    error.getMessage());
        }
    }

    private void appendRefusal(Context context) {
        Refusal refusal = Json.MAPPER.readValue(context.bodyAsBytes(), Refusal.class);
        if (refusal.admitted != null) {
            services.local().submit(new MetadataCommand.RefuseAudited(refusal.admitted, refusal.reason));
            Json.respond(context, Map.of());
            return;
        }
        var command = new MetadataCommand.Refuse(refusal.reason);
        try {
            services.local().submitAs(refusal.actor, refusal.action, refusal.target, refusal.details, command);
        } catch (ApiException error) {
            if (error.getStatus() != HttpStatus.CONFLICT) { // A conflict is the result of the committed command.
                throw error;
            }
        }
        Json.respond(context, Map.of());
    }
}
