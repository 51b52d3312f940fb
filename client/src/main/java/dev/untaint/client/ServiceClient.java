package dev.untaint.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls handlers over HTTP, on the home process of the key's shard, or on another one of the service if that refuses the
 * connection. It never repeats a call that may have arrived, since calls are not idempotent. Thread-safe.
 */
public final class ServiceClient implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    private final HttpClient http;
    private final ServiceNodeConfig firstNode;
    private final Map<String, List<ServiceNodeConfig>> nodesByService;
    private final Topology topology;

    public ServiceClient(ClusterFile cluster) {
        this.http = HttpClients.createIngressBuilder(cluster).build();
        this.firstNode = cluster.getServiceNodes().getFirst();
        this.nodesByService = cluster.getServiceNodes().stream()
                .sorted(Comparator.comparingInt(ServiceNodeConfig::shard))
                .collect(groupingBy(ServiceNodeConfig::service));
        this.topology = cluster.toTopology();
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
        if (!StandardCharsets.US_ASCII.newEncoder().canEncode(principal)) {
            // HttpClient would send another name, which no containment or selector of this one matches.
            throw new IllegalArgumentException("this client can send only an ASCII principal, but got " + principal);
        }
        if (!StandardCharsets.US_ASCII.newEncoder().canEncode(principal) || !principal.equals(principal.strip())) {
            // The JDK's client would replace or trim those characters, so two principals would become one.
            throw new IllegalArgumentException(
                    "principal must be ASCII without surrounding spaces, but is '" + principal + "'");
        }
        ShardInfo owner = topology.findOwner(service, key);
        List<ServiceNodeConfig> nodes = new ArrayList<>(nodesByService.getOrDefault(service, List.of(firstNode)));
        Collections.rotate(nodes, owner == null ? 0 : -owner.index());
        String path =
                Stream.of(service, key, handler).map(UrlPaths::encodeSegment).collect(joining("/", "/v1/", ""));
        for (int index = 0; ; index++) {
            try {
                return post(nodes.get(index).httpUrl().resolve(path), principal, body);
            } catch (ApiException e) {
                if (!(e.getCause() instanceof ConnectException) || index == nodes.size() - 1) {
                    throw e;
                }
            }
        }
    }

    private CallResponse post(URI url, String principal, String body) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(url)
                .timeout(CALL_TIMEOUT)
                .header("Content-Type", "application/json")
                .header("Untaint-Principal", principal)
                .POST(BodyPublishers.ofString(UrlPaths.requireUnicode(body)))
                .build();
        try {
            HttpResponse<byte[]> response = http.send(request, BodyHandlers.ofByteArray());
            return new CallResponse(response.statusCode(), response.headers(), Json.MAPPER.readTree(response.body()));
        } catch (IOException e) {
            throw new ApiException("no response from " + url, e);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
