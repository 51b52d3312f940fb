package dev.untaint.benchmarks.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.client.AdminClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Exports from fake replicas, whose pages are the queries that asked for them. */
class HistoryExportTest {
    private static final int PAGE_COUNT = 9;
    private static final long START_OFFSET = 5;
    private static final long END_OFFSET = PAGE_COUNT * HistoryExport.PAGE_OFFSETS;

    /** What a replica does with every page after its first few. */
    enum Fault {
        NONE,
        UNAVAILABLE,
        CLOSED_MIDWAY,
        STALLED_MIDWAY,
        STALLED_BEFORE_HEADERS,
        EXPIRED
    }

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<String> log = Collections.synchronizedList(new ArrayList<>());
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

    @AfterEach
    void stopServers() {
        finished.complete(true);
        servers.forEach(server -> server.stop(0));
    }

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "CLOSED_MIDWAY", "STALLED_MIDWAY", "STALLED_BEFORE_HEADERS"})
    void resumesOnAnotherReplicaAndDeliversEachPageOnceInOrder(Fault fault) throws Exception {
        List<String> pages = exportPages(Duration.ofMinutes(1), fault, Fault.NONE);

        assertThat(pages)
                .isEqualTo(LongStream.range(0, PAGE_COUNT)
                        .map(index -> START_OFFSET + index * HistoryExport.PAGE_OFFSETS)
                        .mapToObj(offset -> "from_offset=%d&to_offset=%d&group=3"
                                .formatted(offset, Math.min(offset + HistoryExport.PAGE_OFFSETS, END_OFFSET)))
                        .toList());
        assertThat(log).anyMatch(line -> line.contains("retrying GET /v1/history/page"));
    }

    @Test
    void failsAfterTheRetryTimeout() {
        assertThatThrownBy(() -> exportPages(Duration.ofMillis(200), Fault.UNAVAILABLE, Fault.CLOSED_MIDWAY))
                .isInstanceOf(BenchmarkException.class)
                .hasMessageContaining("failed in attempt");
    }

    @Test
    void doesNotRetryPermanentError() {
        assertThatThrownBy(() -> exportPages(Duration.ofMinutes(1), Fault.EXPIRED))
                .hasMessageContaining("HTTP 410");
    }

    private List<String> exportPages(Duration retryTimeout, Fault... faults) throws IOException, InterruptedException {
        var replicas = new ArrayList<AdminClient>();
        for (Fault fault : faults) {
            replicas.add(new AdminClient(List.of(startReplica(fault)), "test-token", Duration.ZERO));
        }
        var pages = new ArrayList<String>();
        try (var group = new GroupClient(3, replicas, new RetryPolicy(retryTimeout, Duration.ofSeconds(1), log::add))) {
            HistoryExport.readPages(group, page -> pages.add(new String(page, StandardCharsets.UTF_8)));
        }
        return pages;
    }

    private URI startReplica(Fault fault) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        var pageCount = new AtomicInteger();
        byte[] range = "{\"from_offset\": %d, \"to_offset\": %d}"
                .formatted(START_OFFSET, END_OFFSET)
                .getBytes(StandardCharsets.UTF_8);
        server.createContext("/v1/history/offsets", exchange -> respond(exchange, range, Fault.NONE));
        server.createContext(
                "/v1/history/page",
                exchange -> respond(
                        exchange,
                        Zstd.compress(exchange.getRequestURI().getQuery().getBytes(StandardCharsets.UTF_8)),
                        pageCount.incrementAndGet() > 2 ? fault : Fault.NONE));
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        servers.add(server);
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    private void respond(HttpExchange exchange, byte[] body, Fault fault) throws IOException {
        try (exchange) {
            switch (fault) {
                case UNAVAILABLE -> exchange.sendResponseHeaders(503, -1);
                case EXPIRED -> exchange.sendResponseHeaders(410, -1);
                case STALLED_BEFORE_HEADERS -> finished.join();
                case NONE, CLOSED_MIDWAY, STALLED_MIDWAY -> {
                    exchange.sendResponseHeaders(200, body.length);
                    exchange.getResponseBody().write(body, 0, fault == Fault.NONE ? body.length : body.length / 2);
                    exchange.getResponseBody().flush();
                    if (fault == Fault.STALLED_MIDWAY) {
                        finished.join();
                    }
                }
            }
        }
    }
}
