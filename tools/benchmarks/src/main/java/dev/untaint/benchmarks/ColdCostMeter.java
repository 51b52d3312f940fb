package dev.untaint.benchmarks;

import dev.untaint.benchmarks.host.LogHost;
import dev.untaint.benchmarks.host.ProcessUsage;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Evicts the log nodes' files from the page cache, and measures what a repair then adds to their CPU time and their
 * reads from storage. The baseline is the live traffic just before it. A node whose agent fails is reported and left
 * out from then on, since the run can continue without it. Owned by one thread.
 */
final class ColdCostMeter {
    private interface Call<T> {
        T run(LogNodeConfig node) throws IOException, InterruptedException;
    }

    private final LogHost hosts;
    private final ClusterFile cluster;
    private final Consumer<String> progress;
    private List<LogNodeConfig> nodes;
    private long unevictedBytes;
    private Map<LogNodeConfig, ProcessUsage> baselineStart = Map.of();
    private Map<LogNodeConfig, ProcessUsage> repairStart = Map.of();

    ColdCostMeter(LogHost hosts, ClusterFile cluster, Consumer<String> progress) {
        this.hosts = hosts;
        this.cluster = cluster;
        this.progress = progress;
        nodes = cluster.getLogNodes();
    }

    void evictFiles() {
        // Replicas on one machine share their files, so all must have unmapped a page before any can evict it.
        callAll(node -> {
            try (AdminClient admin = AdminClient.createForNode(cluster, node)) {
                return admin.postUnsequenced("/v1/internal/drop-history-caches", Map.of());
            }
        });
        unevictedBytes = callAll(hosts::evictFiles).values().stream()
                .mapToLong(bytes -> bytes)
                .sum();
    }

    /** The repair must start when this returns, which is at {@code endTime} if the agents respond by then. */
    void measureBaseline(Instant endTime) throws InterruptedException {
        baselineStart = callAll(hosts::readUsage);
        Thread.sleep(Duration.between(Instant.now(), endTime));
        repairStart = callAll(hosts::readUsage);
    }

    /** Returns the names of the nodes that are left out, whose files may still be in the page cache. */
    List<String> listOmittedNodes() {
        return cluster.getLogNodes().stream()
                .filter(node -> !nodes.contains(node))
                .map(LogNodeConfig::name)
                .toList();
    }

    BenchmarkResult.ColdCost finish(long memberCount) {
        List<ProcessUsage> added = callAll(hosts::readUsage).entrySet().stream()
                .map(end -> {
                    ProcessUsage start = Objects.requireNonNull(repairStart.get(end.getKey()));
                    return end.getValue()
                            .minus(start)
                            .subtractRates(start.minus(Objects.requireNonNull(baselineStart.get(end.getKey()))));
                })
                .toList();
        double divisor = (double) Math.max(1, memberCount);
        return new BenchmarkResult.ColdCost(
                added.stream().mapToLong(ProcessUsage::storageReadBytes).sum() / divisor,
                added.stream().mapToLong(ProcessUsage::cpuNanos).sum() / 1e3 / divisor,
                unevictedBytes);
    }

    private <T> Map<LogNodeConfig, T> callAll(Call<T> call) {
        Map<LogNodeConfig, T> results = nodes.stream()
                .gather(Gatherers.mapConcurrent(nodes.size(), node -> callNode(call, node)))
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        if (results.isEmpty()) {
            throw new BenchmarkException("no agent of a log node responds");
        }
        nodes = List.copyOf(results.keySet());
        return results;
    }

    private <T> Optional<Map.Entry<LogNodeConfig, T>> callNode(Call<T> call, LogNodeConfig node) {
        try {
            return Optional.of(Map.entry(node, call.run(node)));
        } catch (IOException | InterruptedException | ApiException e) {
            progress.accept("  the eviction and the cold cost leave out node " + node.name() + ": " + e);
            return Optional.empty();
        }
    }
}
