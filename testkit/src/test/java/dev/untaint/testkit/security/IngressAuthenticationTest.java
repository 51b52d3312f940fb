package dev.untaint.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.Application;
import dev.untaint.api.Authenticator;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.Service;
import dev.untaint.client.HttpClients;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.config.tls.Credential;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.testkit.TestCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may call a service of a cluster with TLS, and with which principal. */
@Timeout(120)
class IngressAuthenticationTest {
    private static final String PRINCIPAL = "Untaint-Principal";
    private static final String TOKEN = "Authorization";
    private static final String FORGED_ID = "r0000000000000001";
    private static final CompletableFuture<String> BLOCKED_PRINCIPAL = new CompletableFuture<>();

    private static TestCluster cluster;
    private static Path clusterFile;
    private static HttpClient gateway;
    private static HttpClient client;

    /** The service {@code open} has an authenticator, and {@code closed} has none. */
    private static final class TestApplication implements Application {
        @Override
        public String name() {
            return "test";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(
                    defineService("open")
                            .authenticator(IngressAuthenticationTest::authenticateToken)
                            .build(),
                    defineService("closed").build(),
                    new ScriptApplication().services(Map.of()).getFirst());
        }
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        ClusterSpec.Builder spec = ClusterSpec.builder("test")
                .settings(Map.of("tls_enabled", true, "trusted_gateways", List.of("edge", "retired")))
                .service("open", 2)
                .service("closed", 1)
                .service("s0", 1);
        cluster = TestCluster.start(directory, new TestApplication(), spec);
        clusterFile = directory.resolve(ClusterFile.FILE_NAME);
        gateway = HttpClients.createIngressBuilder(cluster.getClusterFile()).build();
        client = createClient(null);
    }

    @AfterAll
    static void stopCluster() {
        gateway.close();
        client.close();
        cluster.close();
    }

    @Test
    void takesThePrincipalOfAGateway() throws Exception {
        assertThat(getRecordedPrincipal(call(gateway, "closed/k/write", PRINCIPAL, "alice")))
                .isEqualTo("alice");
        assertThat(getRecordedPrincipal(call(gateway, "open/k/write", PRINCIPAL, "bob")))
                .isEqualTo("bob");
    }

    @Test
    void refusesThePrincipalHeaderOfAnyOtherClient() throws Exception {
        assertThat(call(client, "closed/k/write", PRINCIPAL, "alice").statusCode())
                .isEqualTo(401);
        assertThat(call(client, "open/k/write", PRINCIPAL, "alice", TOKEN, "user")
                        .statusCode())
                .isEqualTo(401);
        assertThat(call(client, "closed/k/write", PRINCIPAL, "alice", "Untaint-Client-Subject", "CN=edge")
                        .statusCode())
                .isEqualTo(401);
        try (HttpClient service = createClient(Credential.read(getTls().getNodeFile("open-0")))) {
            assertThat(call(service, "closed/k/write", PRINCIPAL, "alice").statusCode())
                    .isEqualTo(401);
        }
    }

    @Test
    void refusesAnAnonymousCallButNoHealthCheck() throws Exception {
        assertThat(call(client, "closed/k/write", TOKEN, "user").statusCode()).isEqualTo(401);

        URI url = cluster.getClusterFile().getNode("closed-0").getBaseUrl().resolve("/health/ready");
        assertThat(client.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString())
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void refusesAGatewayOnceItIsRemovedFromTheClusterFile() throws Exception {
        try (HttpClient retired = createClient(Credential.read(getTls().getGatewayFile("retired")))) {
            assertThat(call(retired, "closed/k/write", PRINCIPAL, "alice").statusCode())
                    .isEqualTo(200);
            Files.writeString(clusterFile, Files.readString(clusterFile).replace(", \"retired\"", ""));

            await().atMost(Duration.ofSeconds(60))
                    .until(() ->
                            call(retired, "closed/k/write", PRINCIPAL, "alice").statusCode() == 401);
        }
    }

    @Test
    void takesThePrincipalOfTheAuthenticatorOnEveryShard() throws Exception {
        for (int index = 0; index < 8; index++) {
            assertThat(getRecordedPrincipal(call(client, "open/k" + index + "/write", TOKEN, "user")))
                    .isEqualTo("zoë-ключ");
        }
    }

    @ParameterizedTest
    @CsvSource({"unknown, 401", "exception, 503", "newline, 503", "surrogate, 503", "timeout, 503"})
    void refusesACallThatTheAuthenticatorDoesNotAccept(String token, int expectedStatus) throws Exception {
        HttpResponse<String> response = call(client, "open/k/write", TOKEN, token);

        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        assertThat(response.body()).doesNotContain("internal detail");
        assertThat(response.headers().firstValue("Untaint-Request-Id")).isEmpty();
    }

    @Test
    void boundsTheRunningAuthentications() throws Exception {
        InetSocketAddress address = cluster.getClusterFile().getNode("open-1").getHttpAddress();
        byte[] request =
                "POST /v1/open/k/write HTTP/1.1\r\nHost: a\r\nAuthorization: blocked\r\nConnection: close\r\n\r\n"
                        .getBytes(StandardCharsets.US_ASCII);
        SSLContext tls = getTls().createContext(null, Authority.SERVICE);
        List<Socket> sockets = new CopyOnWriteArrayList<>();
        try {
            try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
                Callable<Boolean> send = () -> {
                    Socket socket = TestPeer.openSocket(tls, address.getHostString(), address.getPort());
                    socket.getOutputStream().write(request);
                    return sockets.add(socket);
                };
                threads.invokeAll(Collections.nCopies(1_025, send));
            }
            assertThat(sockets).hasSize(1_025);
            StringBuilder responses = new StringBuilder();
            for (Socket socket : sockets) {
                responses.append(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII));
            }

            assertThat(responses).containsOnlyOnce("HTTP/1.1 429");
        } finally {
            BLOCKED_PRINCIPAL.complete(null);
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void respondsAfterTheClientHasClosedItsOutput() throws IOException {
        InetSocketAddress address = cluster.getClusterFile().getNode("closed-0").getHttpAddress();
        String request = "POST /v1/closed/k/write HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n1";
        try (Socket socket = TestPeer.openSocket(
                getTls().createIngressClientContext(), address.getHostString(), address.getPort())) {
            socket.getOutputStream().write(request.repeat(3).getBytes(StandardCharsets.US_ASCII));
            socket.shutdownOutput();

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                    .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 200");
        }
    }

    @Test
    void theClientRefusesNamesThatItWouldSendChanged() {
        for (List<String> names : List.of(List.of("zoë", "k"), List.of("alice ", "k"), List.of("alice", "k\ud800"))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(
                            () -> cluster.getServiceClient().call(names.get(0), "closed", names.get(1), "write", 1));
        }
    }

    @Test
    void ignoresARequestIdAndAContext() throws Exception {
        HttpResponse<String> response = call(
                gateway,
                "closed/k/write",
                PRINCIPAL,
                "alice",
                "Untaint-Request-Id",
                FORGED_ID,
                "Untaint-Repair-Epoch",
                "7",
                "Untaint-Context",
                "0." + UUID.randomUUID());

        assertThat(getRecordedPrincipal(response)).isEqualTo("alice");
        assertThat(response.headers().firstValue("Untaint-Request-Id").orElseThrow())
                .isNotEqualTo(FORGED_ID);
        assertThat(response.headers().firstValue("Untaint-Repair-Epoch")).contains("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"closed/k/internal", "s0/k/command", "s0/k/query"})
    void refusesAHandlerThatIsNotPublic(String path) throws Exception {
        HttpResponse<String> response = call(gateway, path, PRINCIPAL, "alice");

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("has no public handler");
    }

    private static Service.Builder defineService(String name) {
        Field<Long> count = Field.int64("count");
        return Service.named(name)
                .voidCommand(
                        CommandRef.of(name, "write", Long.class),
                        (context, delta) -> context.add(count, delta),
                        HandlerOption.PUBLIC)
                .voidCommand(
                        CommandRef.of(name, "internal", Long.class), (context, delta) -> context.add(count, delta));
    }

    private static String authenticateToken(Authenticator.Headers headers) throws Exception {
        return switch (String.valueOf(headers.get("authorization"))) {
            case "user" -> "zoë-ключ";
            case "newline" -> "user\r\nadmin";
            case "surrogate" -> "user\ud800";
            case "exception" -> throw new IOException("internal detail");
            case "blocked" -> BLOCKED_PRINCIPAL.join();
            case "timeout" -> new CompletableFuture<String>().get();
            default -> null;
        };
    }

    private static ClusterTls getTls() {
        return ClusterTls.find(cluster.getClusterFile()).orElseThrow();
    }

    private static HttpClient createClient(Credential credential) {
        return HttpClient.newBuilder()
                .sslContext(getTls().createContext(credential, Authority.SERVICE))
                .build();
    }

    /** Calls the first shard of the service in {@code path}. */
    private static HttpResponse<String> call(HttpClient http, String path, String... headers) throws Exception {
        String shardName = path.substring(0, path.indexOf('/')) + "-0";
        URI url = cluster.getClusterFile().getNode(shardName).getBaseUrl().resolve("/v1/" + path);
        return http.send(
                HttpRequest.newBuilder(url)
                        .headers(headers)
                        .POST(HttpRequest.BodyPublishers.ofString("1"))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static String getRecordedPrincipal(HttpResponse<String> response) throws InterruptedException {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        String requestId = response.headers().firstValue("Untaint-Request-Id").orElseThrow();
        return cluster.getAdminClient().getList("/v1/history").stream()
                .filter(line -> line.path("request_id").asString().equals(requestId))
                .findFirst()
                .orElseThrow()
                .path("principal")
                .asString();
    }
}
