package dev.untaint.client;

import static java.util.stream.Collectors.joining;

import dev.untaint.config.ClusterFile;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Calls handlers over HTTP, on the shard that owns the key. Thread-safe. Never retries: calls are not idempotent. */
public final class ServiceClient implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    private final HttpClient http;
    private final ClusterFile cluster;
    private final Topology topology;

    public ServiceClient(ClusterFile cluster) {
        this.http = HttpClients.createIngressBuilder(cluster).build();
        this.cluster = cluster;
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
        int shardId = (owner == null ? topology.getShards().getFirst() : owner).id();
        String path =
                Stream.of(service, key, handler).map(UrlPaths::encodeSegment).collect(joining("/", "/v1/", ""));
        URI url = cluster.getNode(shardId).getBaseUrl().resolve(path);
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
