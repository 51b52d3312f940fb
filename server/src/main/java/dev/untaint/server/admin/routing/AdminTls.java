package dev.untaint.server.admin.routing;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.server.admin.format.ApiException;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** TLS on the admin API. An operator needs only a token, and a log node that passes a call on also its certificate. */
public final class AdminTls {
    private static final String CERTIFICATE_ATTRIBUTE = "jakarta.servlet.request.X509Certificate";

    private AdminTls() {}

    /** Returns the context of {@code nodeName} as a server and as a client, or empty for a cluster without TLS. */
    static Optional<SSLContext> createContext(ClusterFile cluster, String nodeName) {
        return ClusterTls.find(cluster).map(tls -> tls.createNodeContext(nodeName, Authority.LOG));
    }

    /** Replaces the plain connector, if the cluster has TLS. */
    public static void configureServer(JavalinConfig config, ClusterFile cluster, NodeConfig node) {
        createContext(cluster, node.name()).ifPresent(context -> {
            addConnector(config, context, node);
            config.routes.before(AdminTls::authenticateForwarder);
        });
    }

    private static void addConnector(JavalinConfig config, SSLContext context, NodeConfig node) {
        SslContextFactory.Server factory = new SslContextFactory.Server();
        factory.setSslContext(context);
        factory.setIncludeProtocols(ClusterTls.PROTOCOL);
        factory.setWantClientAuth(true);
        config.jetty.addConnector((server, defaults) -> {
            HttpConfiguration https = new HttpConfiguration(defaults);
            // The node has one certificate, and it is the client that must match it with the host.
            https.addCustomizer(new SecureRequestCustomizer(false));
            ServerConnector connector = new ServerConnector(server, factory, new HttpConnectionFactory(https));
            connector.setHost(node.host());
            connector.setPort(node.getBaseUrl().getPort());
            return connector;
        });
    }

    private static void authenticateForwarder(Context context) {
        boolean hasCertificate =
                context.req().getAttribute(CERTIFICATE_ATTRIBUTE) instanceof Object[] chain && chain.length > 0;
        if (LeaderClient.isForwarded(context) && !hasCertificate) {
            throw new ApiException(
                    HttpStatus.FORBIDDEN, "forbidden", "a forwarded call needs the client certificate of a log node");
        }
    }
}
