package dev.untaint.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AdminClientTest {
    private final List<HttpServer> servers = new ArrayList<>();
    private final List<String> requestBodies = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void retriesOnTheNextUrlWithTheSameIdempotencyKey() throws Exception {
        try (AdminClient admin = createClient(startServer(503, "{}", 0), startServer(200, "{\"id\": \"7\"}", 0))) {
            assertThat(admin.createRepair(Selector.ofPrincipal("op"), true)).isEqualTo("7");
        }
        assertThat(requestBodies).hasSize(2).containsOnly(requestBodies.getFirst());
        assertThat(requestBodies.getFirst()).contains("idempotency_key", "\"selector\":{\"principal\":\"op\"}");
    }

    @Test
    void doesNotRetryARefusal() throws Exception {
        try (AdminClient admin = createClient(startServer(409, "{\"message\": \"already committed\"}", 0))) {
            assertThatExceptionOfType(ApiException.class)
                    .isThrownBy(() -> admin.cancelRepair("7"))
                    .withMessage("already committed (HTTP 409)");
        }
        assertThat(requestBodies).hasSize(1);
    }

    @Test
    void neverReturnsATruncatedListAsComplete() throws Exception {
        try (AdminClient admin = createClient(startServer(200, "{}\n", 3))) {
            assertThatExceptionOfType(ApiException.class).isThrownBy(admin::listRepairs);
        }
    }

    @Test
    void keepsEveryDigitOfANumber() throws Exception {
        String body = "{\"cents\":1234567890.123456789012,\"rate\":0.0" + "1".repeat(1_000) + "}";
        try (AdminClient admin = createClient(startServer(200, body, 0))) {
            assertThat(admin.get("/v1/requests/r1")).hasToString(body);
        }
    }

    private static AdminClient createClient(URI... urls) {
        return new AdminClient(List.of(urls), "token", Duration.ofSeconds(10));
    }

    private URI startServer(int status, String body, int missingBytes) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            requestBodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            exchange.sendResponseHeaders(status, (long) body.length() + missingBytes);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
            exchange.getResponseBody().flush();
            exchange.getResponseBody().close();
        });
        server.start();
        servers.add(server);
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }
}
