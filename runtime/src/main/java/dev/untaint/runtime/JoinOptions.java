package dev.untaint.runtime;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a further process of a service needs to join a running cluster.
 *
 * @param seeds the {@code host} and {@code port} of one or more log nodes
 * @param name unique in the cluster, and the same at each start
 * @param host the address that the process binds, and that the other nodes connect to
 * @param tlsDirectory has the authorities' certificates and {@code nodes/NAME.pem}; null for a cluster without TLS
 * @param zone the zone of {@code host}; null to take it from {@code host_zones} of the cluster file
 */
public record JoinOptions(
        List<InetSocketAddress> seeds,
        String name,
        String service,
        String host,
        int port,
        int httpPort,
        Path dataDirectory,
        @Nullable Path tlsDirectory,
        @Nullable String zone) {
    /** Creates options without a zone. */
    public JoinOptions(
            List<InetSocketAddress> seeds,
            String name,
            String service,
            String host,
            int port,
            int httpPort,
            Path dataDirectory,
            @Nullable Path tlsDirectory) {
        this(seeds, name, service, host, port, httpPort, dataDirectory, tlsDirectory, null);
    }
}
