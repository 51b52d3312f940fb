package dev.untaint.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.Ports;
import dev.untaint.server.LogNode;
import dev.untaint.spring.SellersApplication.Statement;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.nio.file.Path;
import java.security.Principal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.http.MediaType;
import org.springframework.http.ResponseEntity;
import org.springframework.web.client.HttpClientErrorException;
import org.springframework.web.client.HttpServerErrorException;
import org.springframework.web.client.RestClient;

class SpringServicesTest {
    private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";
    private static final Deque<AutoCloseable> RESOURCES = new ArrayDeque<>();

    /** The context and traceparent headers that the services have received from each other. */
    private static final List<List<String>> SERVICE_HEADERS = new CopyOnWriteArrayList<>();

    private static final int SERVER_THREAD_COUNT = 4;

    /** Credits for the sellers {@code blocked-*} wait until this completes, and then get status 400. */
    private static final CompletableFuture<Boolean> OUTAGE_END = new CompletableFuture<>();

    private static final AtomicInteger BLOCKED_CREDIT_COUNT = new AtomicInteger();

    private static ClusterFile cluster;
    private static RestClient sellers;
    private static RestClient orders;

    @BeforeAll
    static void startServices(@TempDir Path directory) {
        ClusterSpec.Builder spec =
                ClusterSpec.builder("shop").service("sellers", 1).service("orders", 1);
        ClusterDirectory files = ClusterDirectory.create(
                directory, spec.basePort(Ports.findFreeRange(spec.build())).build());
        cluster = files.readClusterFile();
        cluster.getLogNodes().forEach(node -> RESOURCES.push(LogNode.start(files.getClusterFilePath(), node.name())));
        int port = Ports.findFreeRange(2);
        String[] urls = {"sellers.url=http://127.0.0.1:" + port, "orders.url=http://127.0.0.1:" + (port + 1)};
        sellers = startService(SellersApplication.class, files, "sellers-0", port, urls);
        orders = startService(OrdersApplication.class, files, "orders-0", port + 1, urls);
        await().atMost(Duration.ofMinutes(2))
                .ignoreExceptions()
                .until(() -> getStatement("nobody").saleCount() == 0);
    }

    @AfterAll
    static void stopServices() throws Exception {
        for (AutoCloseable resource : RESOURCES) {
            resource.close();
        }
    }

    @Test
    void undoesATaintedRequestInBothServices() throws InterruptedException {
        setRate("ada", "ada", 80);
        assertThat(sell("ada").getBody()).isEqualTo(800);
        setRate("mallory", "ada", 500);
        ResponseEntity<Long> tainted = sell("ada");
        assertThat(getStatement("ada")).isEqualTo(new Statement(5_800, 2));

        try (AdminClient admin = new AdminClient(cluster)) {
            String id = admin.createRepair(Selector.ofPrincipal("mallory"), true);
            assertThat(admin.awaitRepair(id, RepairStatus::isDone).getTaintedRequests())
                    .isEqualTo(2);
            assertThat(admin.getList(AdminClient.getRepairPath(id) + "/requests"))
                    .extracting(line -> line.path("request_id").asString())
                    .contains(tainted.getHeaders().getFirst("Untaint-Request-Id"));
        }

        assertThat(getStatement("ada")).isEqualTo(new Statement(800, 1));
        assertThat(sell("ada").getHeaders().getFirst("Untaint-Repair-Epoch")).isEqualTo("1");
    }

    @Test
    void respondsWhileSalesWaitForAnOutageOfSellers() {
        List<CompletableFuture<Integer>> responses = new ArrayList<>();
        try {
            for (int index = 0; index < SERVER_THREAD_COUNT; index++) {
                responses.add(sendAsync(orders.post()
                        .uri("/sellers/blocked-{index}/sales", index)
                        .header("Test-User", "buyer")
                        .header("Idempotency-Key", "sale-" + index)
                        .contentType(MediaType.APPLICATION_JSON)
                        .body(1_000)));
            }
            await().atMost(Duration.ofMinutes(2)).until(() -> BLOCKED_CREDIT_COUNT.get() == SERVER_THREAD_COUNT);

            responses.add(sendAsync(orders.get().uri("/sellers/nobody/sales")));

            assertThat(responses.getLast())
                    .as("response from orders during the outage")
                    .succeedsWithin(Duration.ofSeconds(2));
            await().until(() -> responses.stream()
                            .filter(response -> response.getNow(0) == 500)
                            .count()
                    >= SERVER_THREAD_COUNT / 2);
        } finally {
            OUTAGE_END.complete(true);
            responses.forEach(CompletableFuture::join);
        }
    }

    @Test
    void passesTheTraceOnAndRefusesAContextFromAClient() {
        setRate("bob", "bob", 50);
        sell("bob");
        List<String> headers = SERVICE_HEADERS.getLast();
        assertThat(headers.get(1)).startsWith("00-" + TRACE_ID + "-");

        for (String context : List.of(headers.getFirst(), "1." + UUID.randomUUID(), "text")) {
            assertRefused(sellers.post().uri("/sellers/bob/credits").header("Untaint-Context", context));
        }
        // A process that has just joined is not known yet either, and its child requests must not fail.
        assertRefused(
                sellers.post().uri("/sellers/bob/credits").header("Untaint-Context", "99." + UUID.randomUUID()),
                HttpServerErrorException.ServiceUnavailable.class);
        assertRefused(sellers.post().uri("/sellers/bob/credits"));
        assertRefused(RestClient.create()
                .post()
                .uri(cluster.getServiceNode("sellers-0").httpUrl() + "/v1/sellers/bob/set_rate"));
        assertThat(getStatement("bob")).isEqualTo(new Statement(500, 1));
    }

    private static void assertRefused(RestClient.RequestBodySpec request) {
        assertRefused(request, HttpClientErrorException.BadRequest.class);
    }

    private static void assertRefused(RestClient.RequestBodySpec request, Class<?> expectedType) {
        assertThatThrownBy(() -> request.contentType(MediaType.APPLICATION_JSON)
                        .body(1_000)
                        .retrieve()
                        .toBodilessEntity())
                .isInstanceOf(expectedType);
    }

    /** Returns the response's status. */
    private static CompletableFuture<Integer> sendAsync(RestClient.RequestHeadersSpec<?> request) {
        return CompletableFuture.supplyAsync(
                () -> request.exchangeForRequiredValue(
                        (_, response) -> response.getStatusCode().value()),
                Thread::startVirtualThread);
    }

    private static void setRate(String user, String sellerId, long percent) {
        sellers.put()
                .uri("/sellers/{id}/rate", sellerId)
                .header("Test-User", user)
                .contentType(MediaType.APPLICATION_JSON)
                .body(percent)
                .retrieve()
                .toBodilessEntity();
    }

    private static ResponseEntity<Long> sell(String sellerId) {
        return orders.post()
                .uri("/sellers/{id}/sales", sellerId)
                .header("Test-User", "buyer")
                .header("traceparent", "00-" + TRACE_ID + "-00f067aa0ba902b7-01")
                .contentType(MediaType.APPLICATION_JSON)
                .body(1_000)
                .retrieve()
                .toEntity(Long.class);
    }

    private static Statement getStatement(String sellerId) {
        return sellers.get().uri("/sellers/{id}/statement", sellerId).retrieve().requiredBody(Statement.class);
    }

    private static RestClient startService(
            Class<?> application, ClusterDirectory files, String node, int port, String[] urls) {
        RESOURCES.push(new SpringApplicationBuilder(application)
                .properties(urls)
                .properties(
                        "server.address=127.0.0.1",
                        "server.port=" + port,
                        "server.tomcat.threads.max=" + SERVER_THREAD_COUNT,
                        "server.tomcat.threads.min-spare=" + SERVER_THREAD_COUNT,
                        "spring.main.banner-mode=off",
                        "logging.level.root=warn",
                        "untaint.cluster-file=" + files.getClusterFilePath(),
                        "untaint.node=" + node)
                .initializers(
                        context -> context.getBeanFactory().registerSingleton("authentication", createAuthentication()))
                .run());
        return RestClient.create("http://127.0.0.1:" + port);
    }

    /** Stands in for the application's own security. */
    static Filter createAuthentication() {
        return (request, response, chain) -> {
            HttpServletRequest http = (HttpServletRequest) request;
            if (http.getHeader("Untaint-Context") != null) {
                SERVICE_HEADERS.add(
                        List.of(http.getHeader("Untaint-Context"), String.valueOf(http.getHeader("traceparent"))));
            }
            if (http.getRequestURI().matches("/sellers/blocked-.*/credits")) {
                BLOCKED_CREDIT_COUNT.incrementAndGet();
                OUTAGE_END.join();
                ((HttpServletResponse) response).setStatus(HttpServletResponse.SC_BAD_REQUEST);
                return;
            }
            String user = http.getHeader("Test-User");
            chain.doFilter(
                    new HttpServletRequestWrapper(http) {
                        @Override
                        public Principal getUserPrincipal() {
                            return user == null ? null : () -> user;
                        }
                    },
                    response);
        };
    }
}
