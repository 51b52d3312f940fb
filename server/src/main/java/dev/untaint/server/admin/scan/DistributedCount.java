package dev.untaint.server.admin.scan;

import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts the distinct exposed queries on one node of each log group. A query reads in several groups, so their ids
 * together are many times the result, and too many for one node. The scans send each partition to its counter.
 *
 * @param replicas for each group, a digit: the replica that has its {@link ExposedCounters counter}
 */
public record DistributedCount(String id, String replicas) {
    private static final String ID_PARAMETER = "count";
    private static final String REPLICAS_PARAMETER = "counters";
    private static final Duration RENEWAL_INTERVAL = ExposedCounters.IDLE_TIMEOUT.dividedBy(6);
    private static final byte[] NO_BODY = {};

    /** Runs the scans of all groups to their end. */
    public interface Scans {
        /** {@code query} is the query string for their calls. */
        void run(String query) throws Exception;
    }

    /** Opens the counters, runs {@code scans}, and returns the total. */
    public static long countQueries(GroupCalls groups, LeaderClient leaders, Scans scans) throws Exception {
        String id = UUID.randomUUID().toString();
        String replicas = groups
                .callAll(group -> readNumber(leaders.call(
                        group, "PUT", ExposedCounters.PATH + id + "?group=" + group, null, LeaderClient.LONG_TIMEOUT)))
                .stream()
                .map(Object::toString)
                .collect(Collectors.joining());
        DistributedCount count = new DistributedCount(id, replicas);
        Thread renewal = Thread.startVirtualThread(() -> count.renewCounters(groups, leaders));
        try {
            scans.run(count.formatQuery());
        } catch (Exception error) {
            Thread.startVirtualThread(() -> count.tryCallCounters(groups, leaders, "DELETE"));
            throw error;
        } finally {
            renewal.interrupt();
        }
        return count.callCounters(groups, leaders, "DELETE");
    }

    /** Returns the count that the query string of a call names, if any. */
    static @Nullable DistributedCount parseQuery(Context context) {
        String id = context.queryParam(ID_PARAMETER);
        String replicas = context.queryParam(REPLICAS_PARAMETER);
        return id == null || replicas == null ? null : new DistributedCount(id, replicas);
    }

    String formatQuery() {
        return "?" + ID_PARAMETER + "=" + id + "&" + REPLICAS_PARAMETER + "=" + replicas;
    }

    /** Returns a sink that returns once a counter has the ids of a block, and passes other blocks to {@code sink}. */
    Consumer<ReportBlock> routeIds(LeaderClient leaders, Consumer<ReportBlock> sink) {
        return block -> {
            if (block instanceof ReportBlock.ExposedIds exposed && exposed.ids().length > 0) {
                try {
                    callCounter(leaders, exposed.partition() % replicas.length(), "POST", block.encode());
                } catch (IOException error) {
                    throw new UncheckedIOException(error);
                }
            } else {
                sink.accept(block);
            }
        };
    }

    private void renewCounters(GroupCalls groups, LeaderClient leaders) {
        try {
            while (true) {
                Thread.sleep(RENEWAL_INTERVAL);
                tryCallCounters(groups, leaders, "POST");
            }
        } catch (InterruptedException _) {
            // The scans have ended.
        }
    }

    private void tryCallCounters(GroupCalls groups, LeaderClient leaders, String method) {
        try {
            callCounters(groups, leaders, method);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (ApiException _) {
            // A counter that stays unreachable expires, which fails the count.
        }
    }

    /** Returns the sum of the responses. A group that was added after the start has no counter. */
    private long callCounters(GroupCalls groups, LeaderClient leaders, String method) throws InterruptedException {
        return groups
                .callAll(group -> group < replicas.length() ? callCounter(leaders, group, method, NO_BODY) : 0L)
                .stream()
                .reduce(0L, Long::sum);
    }

    private long callCounter(LeaderClient leaders, int group, String method, byte[] body) throws IOException {
        return readNumber(
                leaders.callReplica(group, replicas.charAt(group) - '0', method, ExposedCounters.PATH + id, body));
    }

    private static long readNumber(InputStream body) throws IOException {
        try (body) {
            return Json.MAPPER.readValue(body.readAllBytes(), Long.class);
        }
    }
}
