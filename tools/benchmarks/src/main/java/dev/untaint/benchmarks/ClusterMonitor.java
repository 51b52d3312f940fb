package dev.untaint.benchmarks;

import dev.untaint.benchmarks.load.Sample;
import dev.untaint.benchmarks.metrics.Usage;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.client.AdminClient;
import dev.untaint.client.HttpClients;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.SpareNodeConfig;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the counters and the backlog of a running cluster. Thread-safe. */
public final class ClusterMonitor implements AutoCloseable {
    private static final Duration COUNTER_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Shards report their backlog periodically, so one zero may predate the last request. */
    private static final Duration IDLE_PERIOD = Duration.ofSeconds(1);

    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);

    private final HttpClient adminHttp;
    private final HttpClient ingressHttp;
    private final ClusterFile cluster;
    private final AdminClient admin;
    private final String adminToken;
    private final Map<String, Usage> usagesByNode = new ConcurrentHashMap<>();

    public ClusterMonitor(ClusterFile cluster, AdminClient admin) {
        this.adminHttp = HttpClients.createAdminBuilder(cluster).build();
        this.ingressHttp = HttpClients.createIngressBuilder(cluster).build();
        this.cluster = cluster;
        this.admin = admin;
        this.adminToken = cluster.readAdminToken();
    }

    /** Reads the counters of all nodes at once, and sums them. A node that fails counts with its previous ones. */
    Usage readUsage(Consumer<String> progress) {
        Map<String, Throwable> failures = new ConcurrentSkipListMap<>();
        CompletableFuture.allOf(cluster.nodes().stream()
                        .filter(node -> !(node instanceof SpareNodeConfig))
                        .map(node -> readUsage(node)
                                .thenAccept(usage -> usagesByNode.put(node.name(), usage))
                                .exceptionally(failure -> {
                                    failures.put(node.name(), failure);
                                    return null;
                                }))
                        .toArray(CompletableFuture[]::new))
                .join();
        failures.entrySet().stream()
                .findFirst()
                .ifPresent(first -> progress.accept("  the counters of %d nodes are stale, such as those of %s: %s"
                        .formatted(failures.size(), first.getKey(), first.getValue())));
        return usagesByNode.values().stream().reduce(Usage.ZERO, Usage::plus);
    }

    /** Returns whether a log node of {@code zone} is ready. */
    boolean isZoneUp(String zone) throws InterruptedException {
        return admin.get("/v1/health")
                .required("zones")
                .valueStream()
                .anyMatch(status -> status.required("name").stringValue().equals(zone)
                        && status.required("ready_log_nodes").intValue() > 0);
    }

    /** Seals the history, and returns its size on one replica of each group. */
    long sealHistory() throws InterruptedException {
        // Without a group, the call seals one after another, which outlasts its timeout in a large cluster.
        IntStream.range(0, cluster.getLogGroupCount())
                .boxed()
                .gather(Gatherers.mapConcurrent(cluster.getLogGroupCount(), this::sealGroup))
                .forEach(_ -> {});
        return admin.getClusterStatus().required("history_bytes").longValue();
    }

    /** Returns the number of child requests and effects that are pending or running. */
    long readBacklog() throws InterruptedException {
        JsonNode status = admin.getClusterStatus();
        return status.required("pending_sends").longValue()
                + status.required("pending_effects").longValue();
    }

    /** Waits until no child request or effect is pending. */
    public void waitUntilIdle() throws InterruptedException {
        long startNanos = System.nanoTime();
        long idleSinceNanos = startNanos;
        while (System.nanoTime() - idleSinceNanos < IDLE_PERIOD.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
            long backlog = readBacklog();
            if (backlog > 0) {
                idleSinceNanos = System.nanoTime();
                if (idleSinceNanos - startNanos > DRAIN_TIMEOUT.toNanos()) {
                    throw new BenchmarkException("%d child requests and effects are still pending after %d s"
                            .formatted(backlog, DRAIN_TIMEOUT.toSeconds()));
                }
            }
        }
    }

    @Override
    public void close() {
        adminHttp.shutdownNow();
        ingressHttp.shutdownNow();
    }

    private JsonNode sealGroup(int group) {
        try {
            return admin.postUnsequenced("/v1/internal/checkpoints?group=" + group, Map.of());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BenchmarkException("interrupted while sealing group " + group, e);
        }
    }

    private CompletableFuture<Usage> readUsage(NodeConfig node) {
        HttpRequest.Builder request = HttpRequest.newBuilder(node.getBaseUrl().resolve("/v1/counters"))
                .timeout(COUNTER_TIMEOUT);
        if (node instanceof LogNodeConfig) {
            request.header("Authorization", "Bearer " + adminToken);
        }
        HttpClient http = node instanceof LogNodeConfig ? adminHttp : ingressHttp;
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> {
                    if (response.statusCode() != Sample.OK) {
                        throw new BenchmarkException(
                                "node " + node.name() + " returned status " + response.statusCode());
                    }
                    JsonNode counters = JsonMapper.shared().readTree(response.body());
                    long cpuNanos = counters.required("cpu_nanos").longValue();
                    return node instanceof LogNodeConfig
                            ? new Usage(0, 0, cpuNanos)
                            : new Usage(counters.required("calls").longValue(), cpuNanos, 0);
                });
    }
}
