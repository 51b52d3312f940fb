package dev.untaint.transport;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.model.placement.Member;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.Principal;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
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

    /**
     * Returns whether the certificate of the peer on {@code channel} has the name and the service of {@code member}.
     */
    boolean certifiesMember(Channel channel, Member member) {
        try {
            var certificate = (X509Certificate) channel.pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerCertificates()[0];
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return certificate.getSubjectX500Principal().getName().equals("CN=" + member.name())
                    && names != null
                    && names.stream()
                            .anyMatch(name -> ClusterTls.getServiceHostName(member.service())
                                    .equals(name.get(1)));
        } catch (SSLPeerUnverifiedException | CertificateParsingException _) {
            return false;
        }
    }
}
