package dev.untaint.runtime;

import dev.untaint.metrics.MetricsPage;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.shard.ShardMetrics;
import dev.untaint.shard.host.ShardHost;
import dev.untaint.shard.stream.Counter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Names the metrics of a service's process. They are sums over its shards. */
final class ShardMetricsPage {
    private static final Map<String, ToLongFunction<ShardMetrics>> GAUGES = Map.ofEntries(
            Map.entry("active_calls", ShardMetrics::activeCalls),
            Map.entry("pending_sends", ShardMetrics::pendingSends),
            Map.entry("pending_effects", ShardMetrics::pendingEffects),
            Map.entry("blocked_sends", ShardMetrics::blockedSends),
            Map.entry("waiting_calls", ShardMetrics::waitingCalls),
            Map.entry("interrupted_children", ShardMetrics::interruptedChildren),
            Map.entry("held_effects", ShardMetrics::heldEffects),
            Map.entry("outbox_memory_bytes", ShardMetrics::outboxMemoryBytes),
            Map.entry("log_backlog_bytes", ShardMetrics::logBacklogBytes),
            Map.entry("cache_bytes", ShardMetrics::cacheBytes));

    private ShardMetricsPage() {}

    /** {@code host} is null while the process is starting. */
    static MetricsPage create(boolean ready, @Nullable ShardHost host) {
        MetricsPage page = new MetricsPage(ready);
        if (host != null) {
            Map<Counter, Long> counts = host.getCounts();
            for (Counter counter : Counter.values()) {
                page.addCounter(counter.name().toLowerCase(Locale.ROOT), counts.getOrDefault(counter, 0L));
            }
            List<ShardMetrics> shards = host.listShardMetrics();
            page.addGauge(
                    "repair_epoch",
                    shards.stream().mapToInt(ShardMetrics::epoch).max().orElse(0));
            GAUGES.forEach((name, getValue) -> page.addGauge(
                    name, (double) shards.stream().mapToLong(getValue).sum()));
            for (ShardReport.Role role : ShardReport.Role.values()) {
                page.addGauge(
                        "shards",
                        (double) host.countShards(role),
                        "role",
                        role.name().toLowerCase(Locale.ROOT));
            }
        }
        return page;
    }
}
