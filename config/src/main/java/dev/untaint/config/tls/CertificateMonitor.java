package dev.untaint.config.tls;

import dev.untaint.config.ClusterFile;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells when a node loses the ability to connect: at the expiry of its certificate or an authority's. Thread-safe. */
public final class CertificateMonitor {
    private final @Nullable Supplier<Instant> expiry;

    /** Throws {@link dev.untaint.config.InvalidConfigException} if the node has no valid certificate. */
    public CertificateMonitor(ClusterFile cluster, String nodeName) {
        expiry = ClusterTls.find(cluster).map(tls -> tls.watchExpiry(nodeName)).orElse(null);
    }

    /** Returns empty for a cluster without TLS. */
    public Optional<Instant> findExpiry() {
        return Optional.ofNullable(expiry).map(Supplier::get);
    }

    /** Returns why the node is not ready, if that time has passed. */
    public Optional<String> findError() {
        return findExpiry()
                .filter(Instant.now()::isAfter)
                .map(time -> "the node's certificate or an authority's expired at " + time
                        + "; 'untaint tls create' renews a node's");
    }
}
