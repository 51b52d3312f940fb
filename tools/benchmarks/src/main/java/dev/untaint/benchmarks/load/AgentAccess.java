package dev.untaint.benchmarks.load;

import com.sun.net.httpserver.HttpHandler;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates the calls to a benchmark's agents on other machines. */
public final class AgentAccess {
    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final Logger LOG = LoggerFactory.getLogger(AgentAccess.class);

    private AgentAccess() {}

    /** Returns the agents' own token. It travels over plain HTTP, so it must not grant access to the cluster. */
    public static String deriveToken(String adminToken) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(adminToken.getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
            return HexFormat.of().formatHex(mac.doFinal("load generator".getBytes(StandardCharsets.UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks " + MAC_ALGORITHM, e);
        }
    }

    /**
     * Returns a handler that answers 401 without the agents' token, 500 after an exception, and closes the exchange.
     */
    public static HttpHandler requireToken(String adminToken, HttpHandler handler) {
        byte[] authorization = ("Bearer " + deriveToken(adminToken)).getBytes(StandardCharsets.UTF_8);
        return exchange -> {
            try {
                String header = exchange.getRequestHeaders().getFirst("Authorization");
                if (header != null && MessageDigest.isEqual(authorization, header.getBytes(StandardCharsets.UTF_8))) {
                    handler.handle(exchange);
                } else {
                    exchange.sendResponseHeaders(HttpURLConnection.HTTP_UNAUTHORIZED, -1);
                }
            } catch (RuntimeException e) {
                LOG.error("The request to {} failed", exchange.getHttpContext().getPath(), e);
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_INTERNAL_ERROR, -1);
            } finally {
                exchange.close();
            }
        };
    }
}
