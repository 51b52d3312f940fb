package dev.untaint.launcher;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ClusterFileWatcher;
import dev.untaint.config.InvalidConfigException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every host name of the cluster file in the JVM's address cache, on its own thread.
 *
 * <p>With {@code sun.net.inetaddr.stale.ttl}, that cache outlasts a DNS outage. But a failover connects to nodes whose
 * names this process may not have resolved before.
 */
final class HostNameRefresher {
    static final int ROUNDS_PER_REFRESH = 60;

    private static final Logger LOG = LoggerFactory.getLogger(HostNameRefresher.class);
    private static final Duration ROUND_INTERVAL = Duration.ofMinutes(1);

    private final Predicate<String> tryResolve;
    private final Map<String, Long> dueRoundsByHost = new HashMap<>();
    private long round;

    HostNameRefresher(Predicate<String> tryResolve) {
        this.tryResolve = tryResolve;
    }

    static void start(Path clusterFile) {
        var refresher = new HostNameRefresher(ClusterResolverProvider::addHost);
        Thread.ofPlatform().daemon().name("host-name-refresher").start(() -> refresher.runRounds(clusterFile));
    }

    /** Resolves the hosts that are new, failed in the last round, or are due for a refresh. */
    void runRound(Set<String> hosts) {
        dueRoundsByHost.keySet().retainAll(hosts);
        for (String host : hosts) {
            if (dueRoundsByHost.getOrDefault(host, round) <= round && tryResolve.test(host)) {
                dueRoundsByHost.put(host, round + ROUNDS_PER_REFRESH);
            }
        }
        round++;
    }

    /** Runs a round each minute and after each change of {@code clusterFile}, until the thread is interrupted. */
    void runRounds(Path clusterFile) {
        try {
            while (true) {
                List<@Nullable Object> fileVersion = ClusterFileWatcher.readVersion(clusterFile);
                try {
                    Set<String> hosts = listHosts(ClusterFile.read(clusterFile));
                    ClusterResolverProvider.setHosts(hosts);
                    runRound(hosts);
                } catch (InvalidConfigException e) {
                    LOG.debug("Cannot list the hosts of {}", clusterFile, e);
                }
                long pollCount = ROUND_INTERVAL.dividedBy(ClusterFileWatcher.POLL_INTERVAL);
                do {
                    Thread.sleep(ClusterFileWatcher.POLL_INTERVAL);
                } while (--pollCount > 0 && fileVersion.equals(ClusterFileWatcher.readVersion(clusterFile)));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static Set<String> listHosts(ClusterFile cluster) {
        return cluster.nodes().stream()
                .flatMap(node -> Stream.of(node.host(), node.getBaseUrl().getHost()))
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }
}
