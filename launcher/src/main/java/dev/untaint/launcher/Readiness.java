package dev.untaint.launcher;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Probes a node's {@code /health/ready} endpoint. */
final class Readiness {
    private static final int TIMEOUT_MILLIS = 1_000;

    private final @Nullable SSLSocketFactory sockets;

    Readiness(ClusterFile cluster) {
        sockets = ClusterTls.find(cluster)
                .map(tls -> tls.createContext(null, Authority.LOG, Authority.SERVICE)
                        .getSocketFactory())
                .orElse(null);
    }

    boolean isReady(NodeConfig node) {
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    node.getBaseUrl().resolve("/health/ready").toURL().openConnection(Proxy.NO_PROXY);
            if (connection instanceof HttpsURLConnection https) {
                https.setSSLSocketFactory(sockets);
            }
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return false;
        }
    }
}
