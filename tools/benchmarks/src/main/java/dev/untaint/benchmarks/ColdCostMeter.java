package dev.untaint.benchmarks;

import dev.untaint.benchmarks.host.LogHost;
import dev.untaint.benchmarks.host.ProcessUsage;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Evicts the log nodes' files from the page cache, and measures what a repair then adds to their CPU time and their
 * reads from storage. The baseline is the live traffic just before it. Owned by one thread.
 */
final class ColdCostMeter {
    private interface Call<T> {
        T run(LogNodeConfig node) throws IOException, InterruptedException;
    }

    private final LogHost hosts;
    private final ClusterFile cluster;
    private final List<LogNodeConfig> nodes;
    private long unevictedBytes;
    private List<ProcessUsage> baselineStart = List.of();
    private List<ProcessUsage> repairStart = List.of();

    ColdCostMeter(LogHost hosts, ClusterFile cluster) {
        this.hosts = hosts;
        this.cluster = cluster;
        nodes = cluster.getLogNodes();
    }

    void evictFiles() {
        // Replicas on one machine share their files, so all must have unmapped a page before any can evict it.
        callAll(node -> {
            try (AdminClient admin = AdminClient.createForNode(cluster, node)) {
                return admin.postUnsequenced("/v1/internal/drop-history-caches", Map.of());
            }
        });
        unevictedBytes =
                callAll(hosts::evictFiles).stream().mapToLong(bytes -> bytes).sum();
    }

    /** The repair must start when this returns. */
    void measureBaseline(Duration duration) throws InterruptedException {
        baselineStart = callAll(hosts::readUsage);
        Thread.sleep(duration);
        repairStart = callAll(hosts::readUsage);
    }

    BenchmarkResult.ColdCost finish(long memberCount) {
        List<ProcessUsage> end = callAll(hosts::readUsage);
        List<ProcessUsage> added = IntStream.range(0, nodes.size())
                .mapToObj(index -> end.get(index)
                        .minus(repairStart.get(index))
                        .subtractRates(repairStart.get(index).minus(baselineStart.get(index))))
                .toList();
        double divisor = (double) Math.max(1, memberCount);
        return new BenchmarkResult.ColdCost(
                added.stream().mapToLong(ProcessUsage::storageReadBytes).sum() / divisor,
                added.stream().mapToLong(ProcessUsage::cpuNanos).sum() / 1e3 / divisor,
                unevictedBytes);
    }

    private <T> List<T> callAll(Call<T> call) {
        return nodes.stream()
                .gather(Gatherers.mapConcurrent(nodes.size(), node -> {
                    try {
                        return call.run(node);
                    } catch (IOException | InterruptedException e) {
                        throw new BenchmarkException("cannot measure node " + node.name() + ": " + e, e);
                    }
                }))
                .toList();
    }
}
