package dev.untaint.launcher;

import dev.untaint.config.NodeConfig;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;

/** Probes a node's {@code /health/ready} endpoint. */
final class Readiness {
    private static final int TIMEOUT_MILLIS = 1_000;

    private Readiness() {}

    static boolean isReady(NodeConfig node) {
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    node.getBaseUrl().resolve("/health/ready").toURL().openConnection(Proxy.NO_PROXY);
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
