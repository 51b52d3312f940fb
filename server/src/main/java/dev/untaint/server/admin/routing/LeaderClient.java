package dev.untaint.server.admin.routing;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.http.ProbedCalls;
import dev.untaint.model.id.NodeIds;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowJson;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls the admin API of a group's leader. A node that does not lead answers a forwarded call with 503, so the client
 * tries the replicas in turn, starting with the one that answered last. Thread-safe.
 */
public final class LeaderClient implements AutoCloseable {
    /** Names the metadata group wherever a log group's number is expected. */
    public static final int COORDINATOR = -1;

    /** For a call that a leader answers from memory. It is short, so that a paused node delays little. */
    public static final Duration SHORT_TIMEOUT = Duration.ofMillis(800);

    /** Until the first byte of a list, or for a call that waits for the log. */
    public static final Duration LONG_TIMEOUT = Duration.ofSeconds(6);

    /** Identifies the polls and retries of one call. */
    public static final String CALL_ID_HEADER = "Untaint-Call-Id";

    /** Only the leader of the node's log group responds with 200. */
    public static final String LEADER_CHECK_PATH = AccessControl.INTERNAL_PATH + "is-leader";

    /** Only the coordinator responds with 200. */
    public static final String COORDINATOR_CHECK_PATH = AccessControl.INTERNAL_PATH + "is-coordinator";

    /** A leader with another layout version than this header's responds with 412. */
    static final String LAYOUT_VERSION_HEADER = "Untaint-Layout-Version";

    /** Marks the response to a change that has been proposed, so that even a 503 may have taken effect. */
    static final String SUBMITTED_HEADER = "Untaint-Submitted";

    /** Marks the response to a change that this node has attempted more than once. */
    private static final String RETRIED_HEADER = "Untaint-Retried";

    private static final Duration READY_TIMEOUT = Duration.ofSeconds(2);
    private static final String FORWARDED_HEADER = "Untaint-Forwarded";

    /** Runs before each attempt, and throws to end the call. */
    private interface AttemptGuard {
        /** {@code mayHaveSubmitted} is true if an earlier attempt may have proposed a change. */
        void checkAttempt(boolean mayHaveSubmitted);
    }

    private final HttpClient http;
    private final Supplier<ClusterFile> cluster;
    private volatile List<String> rootTokens;
    private final Map<Integer, Integer> leaderReplicas = new ConcurrentHashMap<>();

    LeaderClient(Supplier<ClusterFile> cluster, String nodeName) {
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(SHORT_TIMEOUT)
                .executor(Executors.newVirtualThreadPerTaskExecutor());
        AdminTls.createContext(cluster.get(), nodeName).ifPresent(builder::sslContext);
        http = builder.build();
        this.cluster = cluster;
        rootTokens = cluster.get().readAdminTokens();
    }

    /** Returns {@code text} without the root tokens and the secrets of named tokens. */
    public String redactSecrets(String text) {
        return TokenSecrets.redactSecrets(text, rootTokens);
    }

    /** Reads the token file at each call, so that a rotation needs no restart. An unusable file changes nothing. */
    List<String> readRootTokens() {
        try {
            List<String> tokens = cluster.get().readAdminTokens();
            rootTokens = tokens;
            return tokens;
        } catch (InvalidConfigException _) {
            return rootTokens;
        }
    }

    private String getRootAuthorization() {
        return AccessControl.SCHEME + readRootTokens().getFirst();
    }

    public static boolean isForwarded(Context context) {
        return context.header(FORWARDED_HEADER) != null;
    }

    /** Sends the call of {@code context} to the leader of {@code group}, and relays the response. */
    public void forward(Context context, int group, Duration timeout) throws IOException {
        forward(context, group, timeout, Map.of());
    }

    /** As above. Each attempt has {@code defaultHeaders}, unless the call has a relayed header of the same name. */
    public void forward(Context context, int group, Duration timeout, Map<String, String> defaultHeaders)
            throws IOException {
        String target = context.path() + (context.queryString() == null ? "" : "?" + context.queryString());
        Map<String, String> headers = new HashMap<>(defaultHeaders);
        headers.put(Header.AUTHORIZATION, Objects.requireNonNull(context.header(Header.AUTHORIZATION)));
        for (String name : List.of(StaleCalls.SEQUENCE_HEADER, CALL_ID_HEADER)) {
            String value = context.header(name);
            if (value != null) {
                headers.put(name, value);
            }
        }
        AtomicBoolean mayHaveRun = new AtomicBoolean(LocalReplicas.isAudited(context));
        // Without a sequence, the coordinator cannot tell a repetition from a new change that reverts a later one.
        boolean isRepeatable = group != COORDINATOR
                || headers.containsKey(StaleCalls.SEQUENCE_HEADER)
                || AccessControl.isReadOnly(context);
        AttemptGuard guard = mayHaveSubmitted -> {
            if (!isRepeatable && (mayHaveSubmitted || LocalReplicas.isAudited(context))) {
                throw ApiException.createUnavailable(
                        "the coordinator did not confirm the change, which may have taken effect;"
                                + " check that before you repeat it");
            }
            if (!context.method().equals(HandlerType.GET)) {
                StaleCalls.requireConnectedClient(context);
                if (mayHaveRun.getAndSet(true)) {
                    context.header(RETRIED_HEADER, "true");
                }
            }
        };
        HttpResponse<InputStream> response =
                send(headers, group, context.method().name(), target, context.bodyAsBytes(), timeout, guard);
        try (InputStream body = response.body()) {
            context.status(response.statusCode());
            response.headers().firstValue(Header.CONTENT_TYPE).ifPresent(context::contentType);
            for (String name : List.of(RowJson.INCOMPLETE_HEADER, RowJson.INCOMPLETE_REASONS_HEADER)) {
                response.headers().firstValue(name).ifPresent(value -> context.header(name, value));
            }
            body.transferTo(context.res().getOutputStream());
        }
    }

    /** Returns the body of a successful GET with this node's own token, or throws the error. */
    public InputStream get(int group, String target, Duration timeout) throws IOException {
        return call(group, "GET", target, null, timeout);
    }

    /** As {@link #get}, for any method. {@code request} is sent as JSON. */
    public InputStream call(int group, String method, String target, @Nullable Object request, Duration timeout)
            throws IOException {
        return callAs(getRootAuthorization(), group, method, target, request, timeout);
    }

    /** As {@link #call}, with the given value of the {@code Authorization} header. */
    InputStream callAs(
            String authorization, int group, String method, String target, @Nullable Object request, Duration timeout)
            throws IOException {
        return callWithHeaders(Map.of(Header.AUTHORIZATION, authorization), group, method, target, request, timeout);
    }

    /**
     * Makes a GET, or with a {@code request} a POST, on a log group.
     *
     * @throws LayoutMismatchException if the group's layout version is not {@code layoutVersion}
     */
    public InputStream callInLayout(
            int layoutVersion, int group, String target, @Nullable Object request, Duration timeout)
            throws IOException {
        return callWithHeaders(
                Map.of(
                        Header.AUTHORIZATION,
                        getRootAuthorization(),
                        LAYOUT_VERSION_HEADER,
                        Integer.toString(layoutVersion)),
                group,
                request == null ? "GET" : "POST",
                target,
                request,
                timeout);
    }

    private InputStream callWithHeaders(
            Map<String, String> headers,
            int group,
            String method,
            String target,
            @Nullable Object request,
            Duration timeout)
            throws IOException {
        byte[] encoded = request == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(request);
        HttpResponse<InputStream> response = send(headers, group, method, target, encoded, timeout, _ -> {});
        if (response.statusCode() == HttpStatus.OK.getCode()) {
            return response.body();
        }
        try (InputStream body = response.body()) {
            var error = Json.MAPPER.readTree(body);
            if (error.path("error").asString().equals(Routing.LAYOUT_MISMATCH)) {
                throw new LayoutMismatchException(error.path("message").asString());
            }
            throw new ApiException(
                    HttpStatus.forStatus(response.statusCode()),
                    error.path("error").asString(),
                    error.path("message").asString());
        }
    }

    private HttpResponse<InputStream> send(
            Map<String, String> headers,
            int group,
            String method,
            String target,
            byte[] body,
            Duration timeout,
            AttemptGuard guard) {
        List<LogNodeConfig> replicas = cluster.get().getLogNodes(group == COORDINATOR ? NodeIds.METADATA_GROUP : group);
        int first = leaderReplicas.getOrDefault(group, 0);
        List<String> failures = new ArrayList<>();
        boolean mayHaveSubmitted = false;
        for (int count = 0; count < replicas.size(); count++) {
            guard.checkAttempt(mayHaveSubmitted);
            LogNodeConfig node = replicas.get((first + count) % replicas.size());
            HttpRequest.Builder request = HttpRequest.newBuilder(node.adminUrl().resolve(target))
                    .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                    .header(FORWARDED_HEADER, "true")
                    .timeout(timeout);
            headers.forEach(request::header);
            try {
                HttpResponse<InputStream> response = ProbedCalls.sendRequestUnlessReplaced(
                        http,
                        request.build(),
                        LONG_TIMEOUT,
                        () -> replicas.stream()
                                .anyMatch(other -> other.replica() != node.replica() && isLeader(other, group)));
                if (response.statusCode() != HttpStatus.SERVICE_UNAVAILABLE.getCode()) {
                    leaderReplicas.put(group, node.replica());
                    return response;
                }
                mayHaveSubmitted |=
                        response.headers().firstValue(SUBMITTED_HEADER).isPresent();
                try (InputStream error = response.body()) {
                    failures.add(node.name() + ": "
                            + Json.MAPPER
                                    .readTree(error.readAllBytes())
                                    .path("message")
                                    .asString());
                }
            } catch (IOException error) {
                mayHaveSubmitted |=
                        !(error instanceof ConnectException || error instanceof HttpConnectTimeoutException);
                failures.add(node.name() + ": " + error.getClass().getSimpleName());
                // Also if the call did not start here: one that cannot be repeated would never get past this node.
                leaderReplicas.put(group, (node.replica() + 1) % replicas.size());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        String name = group == COORDINATOR ? "the metadata group" : "log group " + group;
        throw ApiException.createUnavailable(name + " did not answer (" + String.join("; ", failures) + ")");
    }

    private boolean isLeader(LogNodeConfig node, int group) {
        HttpRequest request = HttpRequest.newBuilder(
                        node.adminUrl().resolve(group == COORDINATOR ? COORDINATOR_CHECK_PATH : LEADER_CHECK_PATH))
                .header(Header.AUTHORIZATION, getRootAuthorization())
                .timeout(SHORT_TIMEOUT)
                .build();
        try {
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == HttpStatus.OK.getCode();
        } catch (IOException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Returns by name whether each log node says that it is ready, within {@link #READY_TIMEOUT}. */
    public Map<String, Boolean> probeLogNodes() {
        Map<String, CompletableFuture<Boolean>> probes = new TreeMap<>();
        for (LogNodeConfig node : cluster.get().getLogNodes()) {
            HttpRequest request = HttpRequest.newBuilder(node.adminUrl().resolve("/health/ready"))
                    .timeout(READY_TIMEOUT)
                    .build();
            probes.put(
                    node.name(),
                    http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                            .handle((response, error) ->
                                    error == null && response.statusCode() == HttpStatus.OK.getCode()));
        }
        Map<String, Boolean> results = new TreeMap<>();
        probes.forEach((name, probe) -> results.put(name, probe.join()));
        return results;
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
