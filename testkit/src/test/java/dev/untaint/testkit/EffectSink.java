package dev.untaint.testkit;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Records the ids of the effects that the {@code script} application executes and compensates. Thread-safe. */
final class EffectSink implements AutoCloseable {
    final Set<String> executedIds = ConcurrentHashMap.newKeySet();
    final Set<String> compensatedIds = ConcurrentHashMap.newKeySet();

    /** By effect id. */
    final Map<String, String> causes = new ConcurrentHashMap<>();

    private final HttpServer server;
    private volatile CompletableFuture<Void> compensationGate = CompletableFuture.completedFuture(null);

    EffectSink() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handle);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    /** Delays the responses to compensators until {@link #releaseCompensations}. */
    void holdCompensations() {
        compensationGate = new CompletableFuture<>();
    }

    void releaseCompensations() {
        compensationGate.complete(null);
    }

    @Override
    public void close() {
        releaseCompensations();
        server.stop(0);
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode effect = JsonMapper.shared().readTree(exchange.getRequestBody());
            boolean isExecution = effect.path("action").asString().equals("execute");
            if (!isExecution) {
                compensationGate.join();
            } else {
                causes.put(
                        effect.path("effect_id").asString(),
                        effect.path("cause").asString());
            }
            (isExecution ? executedIds : compensatedIds)
                    .add(effect.path("effect_id").asString());
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, -1);
        }
    }
}
