package dev.untaint.runtime;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ServiceProcessConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.protocol.environment.PlacementFollower;
import dev.untaint.transport.JoinExchange;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers a running process again while its heartbeats get no response. The log nodes may know it only from entries
 * that the metadata group has lost. They then refuse its connections, so that it could not report the loss.
 */
final class MemberRegistration {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRegistration.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(2 * PlacementFollower.HEARTBEAT_MILLIS);

    private final ServiceProcessConfig node;
    private final Supplier<ClusterFile> cluster;
    private volatile long responseNanos = System.nanoTime();
    private volatile boolean wasMember;
    private String loggedRefusal = "";

    MemberRegistration(ServiceProcessConfig node, Supplier<ClusterFile> cluster) {
        this.node = node;
        this.cluster = cluster;
    }

    /** Any thread may call. */
    void onHeartbeatResponse() {
        responseNanos = System.nanoTime();
        wasMember = true;
    }

    /** Blocks until the thread is interrupted. */
    void maintainRegistration() {
        SSLContext tls = ClusterTls.find(cluster.get())
                .map(found -> found.createNodeContext(node.name(), Authority.LOG))
                .orElse(null);
        try {
            while (true) {
                Thread.sleep(POLL_INTERVAL);
                if (System.nanoTime() - responseNanos > RESPONSE_TIMEOUT.toNanos()) {
                    ClusterJoin.listAddresses(cluster.get()).forEach(address -> sendRequest(address, tls));
                }
            }
        } catch (InterruptedException _) {
            // The process stops.
        }
    }

    private void sendRequest(InetSocketAddress address, @Nullable SSLContext tls) {
        try {
            String refusal = JoinExchange.sendRequest(
                            address, tls, new JoinExchange.Request(cluster.get().createMember(node), true, wasMember))
                    .refusal();
            if (!refusal.isEmpty() && !refusal.equals(loggedRefusal)) {
                loggedRefusal = refusal;
                LOG.warn("The cluster refuses {}: {}", node.name(), refusal);
            }
        } catch (IOException error) {
            LOG.debug("No response from {}", address, error);
        }
    }
}
