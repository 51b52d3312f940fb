package dev.untaint.runtime;

import dev.untaint.core.shard.ShardMetrics;
import dev.untaint.core.shard.stream.Counter;
import dev.untaint.metrics.MetricsPage;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Names a shard's metrics. */
final class ShardMetricsPage {
    private ShardMetricsPage() {}

    /** {@code metrics} is null while the shard is starting. */
    static MetricsPage create(boolean ready, @Nullable ShardMetrics metrics) {
        MetricsPage page = new MetricsPage(ready);
        if (metrics != null) {
            for (Counter counter : Counter.values()) {
                page.addCounter(
                        counter.name().toLowerCase(Locale.ROOT),
                        metrics.counters().getOrDefault(counter, 0L));
            }
            page.addGauge("repair_epoch", metrics.epoch());
            page.addGauge("active_calls", metrics.activeCalls());
            page.addGauge("pending_sends", (double) metrics.pendingSends());
            page.addGauge("pending_effects", (double) metrics.pendingEffects());
            page.addGauge("blocked_sends", (double) metrics.blockedSends());
            page.addGauge("waiting_calls", (double) metrics.waitingCalls());
            page.addGauge("interrupted_children", (double) metrics.interruptedChildren());
            page.addGauge("held_effects", (double) metrics.heldEffects());
            page.addGauge("outbox_memory_bytes", (double) metrics.outboxMemoryBytes());
            page.addGauge("log_backlog_bytes", (double) metrics.logBacklogBytes());
            page.addGauge("cache_bytes", (double) metrics.cacheBytes());
        }
        return page;
    }
}
