package dev.untaint.launcher;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.server.LogNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Probes a node's {@code /health/ready} endpoint. */
final class Readiness {
    /** The node is ready, but its log group may yet stop for a loss. */
    static final String UNCHECKED_ERROR = "the metadata group has yet to check the log";

    static final String STOPPED = "stopped";

    private static final int TIMEOUT_MILLIS = 1_000;

    private final @Nullable SSLSocketFactory sockets;

    Readiness(ClusterFile cluster) {
        sockets = ClusterTls.find(cluster)
                .map(tls -> tls.createContext(null, Authority.LOG, Authority.SERVICE)
                        .getSocketFactory())
                .orElse(null);
    }

    /** Returns {@code running}, {@code stopped} if the connection is refused, or else {@code unreachable}. */
    static String probePort(NodeConfig node) {
        URI url = node.getBaseUrl();
        try (var socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), TIMEOUT_MILLIS);
            return "running";
        } catch (ConnectException _) {
            return STOPPED;
        } catch (IOException _) {
            return "unreachable";
        }
    }

    boolean isReady(NodeConfig node) {
        return findError(node).filter(error -> !error.equals(UNCHECKED_ERROR)).isEmpty();
    }

    /** Returns why the node is not ready. One that has been replaced never will be, so it has no error to wait for. */
    Optional<String> findError(NodeConfig node) {
        return requestError(node).filter(error -> !error.startsWith(LogNode.REPLACED_MESSAGE));
    }

    private Optional<String> requestError(NodeConfig node) {
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    node.getBaseUrl().resolve("/health/ready").toURL().openConnection(Proxy.NO_PROXY);
            if (connection instanceof HttpsURLConnection https) {
                https.setSSLSocketFactory(sockets);
            }
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try {
                int status = connection.getResponseCode();
                if (status == HttpURLConnection.HTTP_OK) {
                    return Optional.ofNullable(connection.getHeaderField(LogIds.UNCHECKED_HEADER))
                            .map(_ -> UNCHECKED_ERROR);
                }
                try (InputStream body = connection.getErrorStream()) {
                    return Optional.of(
                            body == null
                                    ? "HTTP " + status
                                    : JsonMapper.shared()
                                            .readTree(body)
                                            .path("message")
                                            .asString());
                }
            } finally {
                connection.disconnect();
            }
        } catch (IOException | JacksonException e) {
            return Optional.of(e.toString());
        }
    }
}
