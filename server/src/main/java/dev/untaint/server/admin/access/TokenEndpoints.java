package dev.untaint.server.admin.access;

import dev.untaint.control.coordinator.AdminToken;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import dev.untaint.server.admin.routing.TokenSecrets;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls that create, list and revoke named tokens. */
public final class TokenEndpoints {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}");
    private static final List<String> COLUMNS = List.of("name", "role", "created_at", "created_by");

    private record CreateRequest(
            @Nullable String name, @Nullable String role) {}

    private final LocalReplicas local;
    private final Routing routing;
    private final LeaderClient leaders;

    public TokenEndpoints(AdminServices services) {
        local = services.local();
        routing = services.routing();
        leaders = services.leaders();
    }

    public void register(RoutesConfig routes) {
        routes.get("/v1/tokens", routing.onCoordinator(LeaderClient.SHORT_TIMEOUT, this::listTokens));
        routes.post("/v1/tokens", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::createToken));
        routes.delete("/v1/tokens/{name}", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::revokeToken));
    }

    private void listTokens(Context context) throws Exception {
        AccessControl.requireOperator(context);
        List<AdminToken> tokens = local.readCoordinator(
                coordinator -> coordinator.getAdminRecords().listTokens());
        Lists.stream(
                context,
                COLUMNS,
                sink -> tokens.forEach(token -> sink.accept(Json.createObject()
                        .put("name", token.name())
                        .put("role", Json.formatConstant(token.role()))
                        .put("created_at", Json.formatTime(token.createdMillis()))
                        .put("created_by", token.createdBy()))));
    }

    private void createToken(Context context) {
        CreateRequest request = Json.readBody(context, CreateRequest.class);
        String name = request.name;
        if (name == null || !NAME.matcher(name).matches() || name.equalsIgnoreCase(AccessControl.ROOT_NAME)) {
            throw ApiException.createInvalid("name must match " + NAME + " and not be root, but is " + name);
        }
        AdminToken.Role role = Stream.of(AdminToken.Role.values())
                .filter(candidate -> Json.formatConstant(candidate).equals(request.role))
                .findAny()
                .orElseThrow(
                        () -> ApiException.createInvalid("role must be viewer or operator, but is " + request.role));
        String secret = TokenSecrets.createSecret();
        AdminToken token = new AdminToken(
                name,
                role,
                TokenSecrets.hashSecret(secret),
                AccessControl.getIdentity(context).name(),
                local.getClusterTimeMillis());
        local.submit(
                context,
                "token.create",
                "token " + name,
                Json.formatConstant(role),
                new MetadataCommand.AddToken(token));
        Json.respond(context, Map.of("name", name, "role", Json.formatConstant(role), "token", secret));
    }

    private void revokeToken(Context context) {
        String name = context.pathParam("name");
        // The audit entry of the command would store the secret. RefusalAudit redacts it.
        if (!leaders.redactSecrets(name).equals(name)
                && local.readCoordinator(coordinator -> coordinator.getAdminRecords().listTokens().stream()
                        .noneMatch(token -> token.name().equals(name)))) {
            throw ApiException.createNotFound("the token does not exist; expected a token's name, not its secret");
        }
        local.submit(context, "token.revoke", "token " + name, "", new MetadataCommand.RevokeToken(name));
        Json.respond(context, Map.of());
    }
}
