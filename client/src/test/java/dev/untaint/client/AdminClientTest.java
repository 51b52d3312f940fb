package dev.untaint.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminClientTest {
    private final List<HttpServer> servers = new ArrayList<>();
    private final List<String> requestBodies = new CopyOnWriteArrayList<>();
    private final AtomicInteger auditSequence = new AtomicInteger();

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
    void sendsOneCallIdWithAllPollsOfACall() throws Exception {
        String path = "/v1/repairs/1/worklist";
        URI url = startServer(200, "{}", 0);
        AtomicInteger pollCount = new AtomicInteger();
        List<String> callIds = new CopyOnWriteArrayList<>();
        servers.getFirst().createContext(path, exchange -> {
            callIds.addAll(exchange.getRequestHeaders().getOrDefault("Untaint-Call-Id", List.of()));
            byte[] body = "{}\n".getBytes(UTF_8);
            exchange.sendResponseHeaders(List.of(202, 503, 200).get(pollCount.getAndIncrement() % 3), body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        try (AdminClient admin = createClient(url)) {
            admin.get(path);
            admin.getList(path);
        }
        assertThat(callIds).hasSize(6);
        assertThat(callIds.subList(0, 3)).containsOnly(callIds.getFirst());
        assertThat(callIds.subList(3, 6)).containsOnly(callIds.getLast()).doesNotContain(callIds.getFirst());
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

    @Test
    void repeatsAChangeWithTheNewSequenceAfter412() throws Exception {
        URI url = startServer(200, "{}", 0);
        List<String> sequences = new CopyOnWriteArrayList<>();
        servers.getFirst().createContext("/v1/containments/lift", exchange -> {
            sequences.add(exchange.getRequestHeaders().getFirst("Untaint-Audit-Sequence"));
            exchange.sendResponseHeaders(sequences.size() == 1 ? 412 : 200, -1);
            exchange.close();
        });
        try (AdminClient admin = createClient(url)) {
            admin.post("/v1/containments/lift", Map.of("principal", "mallory"));
        }
        assertThat(sequences).containsExactly("1", "2");
    }

    @ParameterizedTest
    @CsvSource({"mallory, 2", "eve, 3"})
    void repeatsAnUnansweredChangeUnlessItsTargetHasChangedAgain(String laterTarget, int expectedAttemptCount)
            throws Exception {
        URI url = startServer(200, """
                {"items": [{"sequence": 3, "action": "containment.create", "target": "%s", "outcome": "accepted"},
                           {"sequence": 2, "action": "containment.lift", "target": "mallory", "outcome": "accepted"}]}
                """.formatted(laterTarget), 0);
        AtomicInteger attemptCount = new AtomicInteger();
        servers.getFirst().createContext("/v1/containments/lift", exchange -> {
            exchange.sendResponseHeaders(List.of(503, 412, 200).get(attemptCount.getAndIncrement()), -1);
            exchange.close();
        });
        try (AdminClient admin = createClient(url)) {
            Throwable failure = catchThrowable(() -> admin.post("/v1/containments/lift", Map.of()));

            assertThat(attemptCount).hasValue(expectedAttemptCount);
            assertThat(failure instanceof ApiException).isEqualTo(expectedAttemptCount == 2);
        }
    }

    @Test
    @Timeout(60)
    void leavesAPausedNodeAlsoAfterTheRetryTimeout() throws Exception {
        try (var paused = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
                var admin = new AdminClient(
                        List.of(URI.create("http://127.0.0.1:" + paused.getLocalPort()), startServer(200, "{}\n", 0)),
                        "token",
                        Duration.ofSeconds(1))) {
            assertThat(admin.getList("/v1/repairs")).hasSize(1);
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
        server.createContext("/v1/audit-sequence", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody()
                    .write(("{\"sequence\": " + auditSequence.incrementAndGet() + "}").getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        servers.add(server);
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }
}
