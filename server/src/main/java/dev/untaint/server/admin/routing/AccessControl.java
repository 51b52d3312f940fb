package dev.untaint.server.admin.routing;

import dev.untaint.control.coordinator.AdminToken;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.http.GuardedResponse;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates every call under {@code /v1/}, and lets only operators change anything. Every node knows the root
 * token. The coordinator checks a named token at each call, after it has confirmed that it still leads, so a
 * revocation holds on every node once it is acknowledged. A response that only reads has its token checked again each
 * second.
 */
public final class AccessControl {
    static final String SCHEME = "Bearer ";
    public static final String ROOT_NAME = "root";

    public static final String ID_FILES_PATH = "/v1/id-files";
    public static final String SELECTIONS_PATH = "/v1/selections";

    /** Only nodes, which have the root token, make the calls under this path. */
    public static final String INTERNAL_PATH = "/v1/internal/";

    /** A POST to these changes nothing. */
    private static final List<String> READ_ONLY_PATHS = List.of(ID_FILES_PATH, SELECTIONS_PATH);

    private static final Pattern PUBLIC_GROUP_PATH =
            Pattern.compile("/v1/(history(/replica)?(/offsets|/page)?|groups/\\d+/accept-loss|status|throughput"
                    + "|requests|key-history|checkpoints|repairs/[^/]+/[a-z-]+)/?");

    /** RFC 9110, 11.4. */
    private static final Pattern SCHEME_FORMAT = Pattern.compile("^(?i)bearer +");

    private static final String IDENTITY_PATH = "/v1/identity";
    private static final String IDENTITY_ATTRIBUTE = "identity";
    private static final String TOKEN_ATTRIBUTE = "token";
    private static final String OPERATOR = Json.formatConstant(AdminToken.Role.OPERATOR);

    /** Covers two commits of the metadata group on slow disks. */
    private static final Duration IDENTITY_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RECHECK_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RECHECK_RETRY_INTERVAL = Duration.ofMillis(100);

    /** The owner of a call's token. */
    public record Identity(String name, String role) {}

    private final LocalReplicas local;
    private final LeaderClient leaders;

    public AccessControl(AdminServices services) {
        local = services.local();
        leaders = services.leaders();
    }

    public void register(RoutesConfig routes) {
        routes.before("/v1/*", this::checkCall);
        routes.get(IDENTITY_PATH, context -> Json.respond(context, getIdentity(context)));
    }

    /** Authenticates each change again once its body has arrived, which a client can delay past a revocation. */
    public void registerAfterUpload(RoutesConfig routes) {
        routes.before("/v1/*", context -> {
            if (!context.method().equals(HandlerType.GET)) {
                LocalReplicas.discardConfirmation(context);
                checkCall(context);
            }
        });
    }

    public static Identity getIdentity(Context context) {
        return Objects.requireNonNull(context.attribute(IDENTITY_ATTRIBUTE));
    }

    public static boolean isAuthenticated(Context context) {
        return context.attribute(IDENTITY_ATTRIBUTE) != null;
    }

    public static void requireOperator(Context context) {
        Identity identity = getIdentity(context);
        if (!identity.role.equals(OPERATOR)) {
            throw new ApiException(
                    HttpStatus.FORBIDDEN,
                    "forbidden",
                    "the call needs an operator's token, and " + identity.name + " is a " + identity.role);
        }
    }

    static @Nullable String findTokenHash(Context context) {
        return context.attribute(TOKEN_ATTRIBUTE);
    }

    static void requireUnrevoked(String tokenHash, List<AdminToken> tokens) {
        if (findOwner(tokens, tokenHash) == null) {
            throw createRevoked();
        }
    }

    private static ApiException createRevoked() {
        return new ApiException(HttpStatus.UNAUTHORIZED, "unauthorized", "the bearer token has been revoked");
    }

    private static ApiException createUnauthorized(Context context) {
        return new ApiException(
                HttpStatus.UNAUTHORIZED,
                "unauthorized",
                context.header(Header.AUTHORIZATION) == null
                        ? "the call needs the header Authorization: Bearer TOKEN"
                        : "the bearer token is unknown or revoked; use the content of the cluster's admin_token_file,"
                                + " or a token from `untaint token create`");
    }

    private static @Nullable Identity findOwner(List<AdminToken> tokens, String secretHash) {
        return tokens.stream()
                .filter(token -> token.secretHash().equals(secretHash))
                .map(token -> new Identity(token.name(), Json.formatConstant(token.role())))
                .findAny()
                .orElse(null);
    }

    private void checkCall(Context context) throws IOException {
        Identity identity = findIdentity(context);
        context.attribute(IDENTITY_ATTRIBUTE, identity);
        if (identity == null) {
            throw createUnauthorized(context);
        }
        boolean isInternal = context.path().startsWith(INTERNAL_PATH)
                || (Routing.isGroupCall(context) && !isPublicGroupCall(context));
        if (isInternal && !identity.name.equals(ROOT_NAME)) {
            throw new ApiException(HttpStatus.FORBIDDEN, "forbidden", "the call needs the root token");
        }
        if (!isReadOnly(context)) {
            requireOperator(context);
        } else {
            String authorization = getAuthorization(context);
            GuardedResponse.setGuard(context, () -> requireValidToken(authorization, identity));
        }
    }

    private void requireValidToken(String authorization, Identity identity) throws IOException, InterruptedException {
        boolean isValid =
                identity.name.equals(ROOT_NAME) ? isRootToken(authorization) : awaitIdentity(authorization) != null;
        if (!isValid) {
            throw createRevoked();
        }
    }

    /** Waits out an election, since the client cannot repeat a response from where it is. */
    private @Nullable Identity awaitIdentity(String authorization) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + RECHECK_TIMEOUT.toNanos();
        while (true) {
            try {
                return queryCoordinator(authorization);
            } catch (ApiException error) {
                if (!error.isUnavailable() || System.nanoTime() - deadlineNanos > 0) {
                    throw error;
                }
                Thread.sleep(RECHECK_RETRY_INTERVAL);
            }
        }
    }

    private static String getAuthorization(Context context) {
        return SCHEME_FORMAT
                .matcher(Objects.requireNonNullElse(context.header(Header.AUTHORIZATION), ""))
                .replaceFirst(SCHEME);
    }

    private boolean isRootToken(String authorization) {
        return leaders.readRootTokens().stream()
                .anyMatch(token -> MessageDigest.isEqual(
                        authorization.getBytes(StandardCharsets.UTF_8),
                        (SCHEME + token).getBytes(StandardCharsets.UTF_8)));
    }

    public static boolean isReadOnly(Context context) {
        return context.method().equals(HandlerType.GET) || READ_ONLY_PATHS.contains(context.path());
    }

    /** Returns whether a client may make the call on one log group, whose nodes need not know the named tokens. */
    private static boolean isPublicGroupCall(Context context) {
        return PUBLIC_GROUP_PATH.matcher(context.path()).matches();
    }

    private @Nullable Identity findIdentity(Context context) throws IOException {
        String authorization = getAuthorization(context);
        if (isRootToken(authorization)) {
            return new Identity(ROOT_NAME, OPERATOR);
        }
        if (!authorization.startsWith(SCHEME) || !TokenSecrets.isWellFormed(authorization.substring(SCHEME.length()))) {
            return null;
        }
        String hash = TokenSecrets.hashSecret(authorization.substring(SCHEME.length()));
        context.attribute(TOKEN_ATTRIBUTE, hash);
        try {
            local.confirmLeadership(context);
            return findOwner(local.listTokens(), hash);
        } catch (ApiException error) {
            if (LeaderClient.isForwarded(context) && !isPublicGroupCall(context)) {
                throw error;
            }
            return queryCoordinator(authorization);
        }
    }

    private @Nullable Identity queryCoordinator(String authorization) throws IOException {
        try (InputStream body =
                leaders.callAs(authorization, LeaderClient.COORDINATOR, "GET", IDENTITY_PATH, null, IDENTITY_TIMEOUT)) {
            return Json.MAPPER.readValue(body, Identity.class);
        } catch (ApiException error) {
            if (error.getStatus() == HttpStatus.UNAUTHORIZED) {
                return null;
            }
            throw error;
        }
    }
}
