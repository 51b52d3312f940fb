package dev.untaint.benchmarks.verification;

import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Finds the replicas from which the whole history of an idle group can be read. */
final class ReplicaProbe {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private ReplicaProbe() {}

    /** Returns at least one replica. It leaves out those that do not respond, or do not catch up with the leader. */
    static List<LogNodeConfig> listCurrentReplicas(ClusterFile cluster, GroupClient group, RetryPolicy retries)
            throws InterruptedException {
        long endOffset = HistoryExport.readEndOffset(group, HistoryExport.LEADER_ROUTE);
        List<LogNodeConfig> replicas = cluster.getLogNodes(group.getGroup());
        return retries.run("finding a current replica of group " + group.getGroup(), _ -> {
            try (var tasks = new Tasks()) {
                List<Boolean> results = Tasks.getResults(tasks.startAll(
                        replicas,
                        replica -> waitForOffset(cluster, group.getGroup(), replica, endOffset, retries.log())));
                if (!results.contains(true)) {
                    throw new IOException("no replica has offset " + endOffset);
                }
                return IntStream.range(0, replicas.size())
                        .filter(results::get)
                        .mapToObj(replicas::get)
                        .toList();
            }
        });
    }

    /** Returns whether the history of {@code replica} reaches {@code endOffset}. */
    private static boolean waitForOffset(
            ClusterFile cluster, int group, LogNodeConfig replica, long endOffset, Consumer<String> progress)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
        var singleAttempt = new RetryPolicy(Duration.ZERO, RESPONSE_TIMEOUT, _ -> {});
        try (var client = new GroupClient(group, List.of(AdminClient.createForNode(cluster, replica)), singleAttempt)) {
            while (HistoryExport.readEndOffset(client, HistoryExport.REPLICA_ROUTE) < endOffset) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    progress.accept("  not reading from " + replica.name() + ", which is behind offset " + endOffset);
                    return false;
                }
                Thread.sleep(POLL_INTERVAL);
            }
            return true;
        } catch (BenchmarkException e) {
            progress.accept("  not reading from " + replica.name() + ": " + e.getMessage());
            return false;
        }
    }
}
