package dev.untaint.benchmarks.ordinary;

import com.sun.net.httpserver.HttpServer;
import dev.untaint.api.EffectType;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The bank, the card network and the mail server: a loopback server that keeps every effect. Thread-safe. */
final class EffectSink implements AutoCloseable {
    private static final int BACKLOG = 1_024;

    /** A repeated attempt is equal to the first. One with another payload counts as another effect. */
    private record Attempt(String effectId, String type, JsonNode payload) {}

    private final Set<Attempt> attempts = ConcurrentHashMap.newKeySet();
    private final HttpServer server;

    EffectSink() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), BACKLOG);
        server.createContext("/", exchange -> {
            try (exchange) {
                JsonNode body = JsonMapper.shared().readTree(exchange.getRequestBody());
                attempts.add(new Attempt(
                        body.required("effect_id").stringValue(),
                        body.required("type").stringValue(),
                        body.required("payload")));
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, -1);
            }
        });
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    <P> List<P> listPayloads(EffectType<P> type) {
        return attempts.stream()
                .filter(attempt -> attempt.type.equals(type.name()))
                .map(attempt -> JsonMapper.shared().treeToValue(attempt.payload, type.payloadType()))
                .toList();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
