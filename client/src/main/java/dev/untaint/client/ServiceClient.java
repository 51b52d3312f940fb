package dev.untaint.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.http.ProbedCalls;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls handlers over HTTP, on the home process of the key's shard, or on another one of the service if that refuses
 * the connection or has recently not responded. Only {@link #callIdempotently} repeats a call that may have arrived.
 * Thread-safe.
 *
 * <p>It calls the service nodes of the cluster file, and the joined processes that {@link #addProcess} has named.
 */
public final class ServiceClient implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    /** A large step can stall a process for less than this without a failover, so its calls may still succeed. */
    private static final Duration UNREPEATABLE_PROBE_TIMEOUT = Duration.ofSeconds(12);

    /** For this long after a timeout, a process is the last one to be tried. */
    private static final Duration UNRESPONSIVE_PERIOD = Duration.ofSeconds(10);

    private static final long MIN_BACKOFF_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 1_000;
    private static final int TOO_MANY_REQUESTS = 429;

    private final HttpClient http;
    private final ServiceNodeConfig firstNode;
    private final Map<String, List<ServiceNodeConfig>> nodesByService;
    private final Topology topology;
    private final Map<String, Set<URI>> addedUrlsByService = new ConcurrentHashMap<>();
    private final Map<String, Long> timeoutNanosByAddress = new ConcurrentHashMap<>();

    public ServiceClient(ClusterFile cluster) {
        this(
                cluster,
                HttpClients.createIngressBuilder(cluster)
                        .connectTimeout(CONNECT_TIMEOUT)
                        .build());
    }

    ServiceClient(ClusterFile cluster, HttpClient http) {
        this.http = http;
        this.firstNode = cluster.getServiceNodes().getFirst();
        this.nodesByService = cluster.getServiceNodes().stream()
                .sorted(Comparator.comparingInt(ServiceNodeConfig::shard))
                .collect(groupingBy(ServiceNodeConfig::service));
        this.topology = cluster.toTopology();
    }

    /** Adds a process that the cluster file lacks. It is tried after the nodes of the file. */
    public void addProcess(String service, URI httpUrl) {
        addedUrlsByService
                .computeIfAbsent(service, _ -> new CopyOnWriteArraySet<>())
                .add(httpUrl);
    }

    /** Calls a handler with {@code input} serialized as JSON. */
    public CallResponse call(String principal, String service, String key, String handler, @Nullable Object input)
            throws InterruptedException {
        return callWithJson(
                principal, service, key, handler, JsonMapper.shared().writeValueAsString(input));
    }

    /** Calls a handler with {@code body} as it is. The first shard answers for a service that does not exist. */
    public CallResponse callWithJson(String principal, String service, String key, String handler, String body)
            throws InterruptedException {
        checkHeaderValue("principal", principal);
        List<URI> urls = listUrls(service, key, handler);
        for (int index = 0; ; index++) {
            try {
                return post(createRequest(urls.get(index), principal, body).build(), false);
            } catch (ApiException e) {
                boolean unsent =
                        e.getCause() instanceof ConnectException || e.getCause() instanceof HttpConnectTimeoutException;
                if (!unsent || index == urls.size() - 1) {
                    throw e;
                }
            }
        }
    }

    /**
     * Calls a command with an {@code Idempotency-Key}, so that it runs at most once. After a status of 429, 500 or 503,
     * or without a response, the call is repeated on the service's next process, until {@code retryTimeout} has passed.
     * An attempt ends early if its process does not answer a health check within 3 s.
     * It may be repeated with the same key and {@code body} for 24 hours.
     *
     * @throws ApiException if no attempt had another result; the command may have run, whatever its status is
     */
    public CallResponse callIdempotently(
            String principal,
            String service,
            String key,
            String handler,
            String body,
            String idempotencyKey,
            Duration retryTimeout)
            throws InterruptedException {
        checkHeaderValue("principal", principal);
        checkHeaderValue("idempotencyKey", idempotencyKey);
        List<URI> urls = listUrls(service, key, handler);
        long startNanos = System.nanoTime();
        long backoffMillis = MIN_BACKOFF_MILLIS;
        for (int attempt = 0; ; attempt++) {
            try {
                CallResponse response = post(
                        createRequest(urls.get(attempt % urls.size()), principal, body)
                                .header("Idempotency-Key", idempotencyKey)
                                .build(),
                        true);
                boolean repeatable = response.status() == TOO_MANY_REQUESTS
                        || response.status() >= HttpURLConnection.HTTP_INTERNAL_ERROR;
                return repeatable ? response.requireSuccess() : response;
            } catch (ApiException e) {
                if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(retryTimeout) >= 0) {
                    throw e;
                }
            }
            Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
            backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        }
    }

    /** The JDK's client would replace or trim other characters, so two values would become one. */
    private static void checkHeaderValue(String name, String value) {
        if (!StandardCharsets.US_ASCII.newEncoder().canEncode(value) || !value.equals(value.strip())) {
            throw new IllegalArgumentException(
                    name + " must be ASCII without surrounding spaces, but is '" + value + "'");
        }
    }

    /** The home process of the key's shard is first, unless it has recently timed out. */
    private List<URI> listUrls(String service, String key, String handler) {
        ShardInfo owner = topology.findOwner(service, key);
        Set<URI> addedUrls = addedUrlsByService.getOrDefault(service, Set.of());
        List<ServiceNodeConfig> nodes = new ArrayList<>(
                nodesByService.getOrDefault(service, addedUrls.isEmpty() ? List.of(firstNode) : List.of()));
        Collections.rotate(nodes, owner == null ? 0 : -owner.index());
        String path =
                Stream.of(service, key, handler).map(UrlPaths::encodeSegment).collect(joining("/", "/v1/", ""));
        Map<Boolean, List<URI>> urls = Stream.concat(nodes.stream().map(ServiceNodeConfig::httpUrl), addedUrls.stream())
                .map(url -> url.resolve(path))
                .collect(partitioningBy(this::isUnresponsive));
        return Stream.of(false, true)
                .flatMap(unresponsive -> urls.getOrDefault(unresponsive, List.of()).stream())
                .toList();
    }

    private boolean isUnresponsive(URI url) {
        Long timeoutNanos = timeoutNanosByAddress.get(url.getAuthority());
        return timeoutNanos != null && System.nanoTime() - timeoutNanos < UNRESPONSIVE_PERIOD.toNanos();
    }

    private static HttpRequest.Builder createRequest(URI url, String principal, String body) {
        return HttpRequest.newBuilder(url)
                .timeout(CALL_TIMEOUT)
                .header("Content-Type", "application/json")
                .header("Untaint-Principal", principal)
                .POST(BodyPublishers.ofString(UrlPaths.requireUnicode(body)));
    }

    private CallResponse post(HttpRequest request, boolean repeatable) throws InterruptedException {
        try {
            HttpResponse<InputStream> response = repeatable
                    ? ProbedCalls.sendRequest(http, request, PROBE_TIMEOUT)
                    : ProbedCalls.sendUnrepeatableRequest(http, request, UNREPEATABLE_PROBE_TIMEOUT);
            try (InputStream body = response.body()) {
                return new CallResponse(
                        response.statusCode(), response.headers(), Json.MAPPER.readTree(body.readAllBytes()));
            }
        } catch (IOException e) {
            if (e instanceof HttpTimeoutException) {
                timeoutNanosByAddress.put(request.uri().getAuthority(), System.nanoTime());
            }
            throw new ApiException("no response from " + request.uri(), e);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
