package dev.untaint.transport;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.Principal;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Mutual TLS for the connections of a {@link Transport}. Thread-safe. */
final class TransportSecurity {
    private final SSLContext context;

    private TransportSecurity(SSLContext context) {
        this.context = context;
    }

    /** Returns null for a cluster without TLS. */
    static @Nullable TransportSecurity create(ClusterFile cluster, int nodeId) {
        return ClusterTls.find(cluster)
                .map(tls -> tls.createNodeContext(cluster.getNode(nodeId).name(), Authority.LOG, Authority.SERVICE))
                .map(TransportSecurity::new)
                .orElse(null);
    }

    void addHandler(Channel channel, boolean isOutbound) {
        SSLEngine engine = ClusterTls.createEngine(context, isOutbound);
        engine.setNeedClientAuth(true);
        channel.pipeline().addLast(new SslHandler(engine));
    }

    /** Throws unless the certificate of the peer on {@code channel} is that of one of {@code nodeNames}. */
    void verifyIdentity(Channel channel, List<String> nodeNames) {
        String nodeName = nodeNames.getFirst();
        try {
            Principal subject = channel.pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerPrincipal();
            if (nodeNames.stream().map(ClusterTls::getSubject).noneMatch(subject::equals)) {
                throw new ProtocolViolationException(
                        "the handshake names node " + nodeName + ", but the certificate has the subject " + subject);
            }
        } catch (SSLPeerUnverifiedException _) {
            throw new ProtocolViolationException("the peer that names node " + nodeName + " has no certificate");
        }
    }
}
