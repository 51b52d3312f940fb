package dev.untaint.server.admin.scan;

import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.exposed.ExposedCount;
import dev.untaint.core.report.scan.MemoryBudgetException;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This node's counters of the {@link DistributedCount}s that are running. A counter ends when it is deleted, or when no
 * call has used it for a while. Any later call for it gets 503, so no count lacks ids. Thread-safe.
 */
final class ExposedCounters {
    static final String PATH = AccessControl.INTERNAL_PATH + "exposed-counts/";
    static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    private final AdminServices services;
    private final Map<String, Counter> counters = new ConcurrentHashMap<>();

    ExposedCounters(AdminServices services) {
        this.services = services;
    }

    void register(RoutesConfig routes) {
        routes.put(PATH + "{id}", services.routing().onGroup(this::openCounter));
        routes.post(PATH + "{id}", this::addBlocks);
        routes.delete(
                PATH + "{id}",
                context -> Json.respond(context, getCounter(context).finish()));
    }

    /** Responds with this node's replica. */
    private void openCounter(Context context) {
        counters.computeIfAbsent(context.pathParam("id"), Counter::new).scheduleExpiry();
        Json.respond(
                context, NodeIds.getReplica(services.replicas().getContext().nodeId()));
    }

    /** Responds with the size of the body. An empty one only renews the counter. */
    private void addBlocks(Context context) throws IOException {
        byte[] body = context.bodyAsBytes();
        ReportBlock.readAll(new ByteArrayInputStream(body), getCounter(context)::addBlock);
        Json.respond(context, body.length);
    }

    private Counter getCounter(Context context) {
        Counter counter = counters.get(context.pathParam("id"));
        if (counter == null) {
            throw createLostError();
        }
        counter.usedNanos = System.nanoTime();
        return counter;
    }

    private ApiException createLostError() {
        return ApiException.createUnavailable(
                "node " + services.replicas().getNodeName() + " has lost its count of the exposed queries");
    }

    private final class Counter {
        volatile long usedNanos = System.nanoTime();

        private final String id;
        private final ReportMemory memory = services.createReportMemory();
        private @Nullable ExposedCount count = new ExposedCount(memory.createAllocation());
        private @Nullable MemoryBudgetException refusal;

        Counter(String id) {
            this.id = id;
        }

        /** A refusal waits for {@link #finish}, whose caller reports it. */
        synchronized void addBlock(ReportBlock block) {
            try {
                if (count != null) {
                    count.addBlock(block);
                }
            } catch (MemoryBudgetException error) {
                refusal = error;
                count = null;
                memory.close();
            }
        }

        synchronized long finish() {
            try {
                if (count == null) {
                    throw refusal != null ? refusal : createLostError();
                }
                return count.finish();
            } finally {
                close();
            }
        }

        void scheduleExpiry() {
            long remainingNanos = usedNanos + IDLE_TIMEOUT.toNanos() - System.nanoTime();
            if (remainingNanos > 0) {
                CompletableFuture.delayedExecutor(remainingNanos, TimeUnit.NANOSECONDS)
                        .execute(this::scheduleExpiry);
            } else {
                close();
            }
        }

        private synchronized void close() {
            counters.remove(id, this);
            count = null;
            memory.close();
        }
    }
}
