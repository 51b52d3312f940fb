package dev.untaint.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.untaint.benchmarks.metrics.Interval;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.benchmarks.workload.RequestKind;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.examples.tamberlo.Gateway;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.oracle.RequestIds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
    private static final String TOKEN = "test-token";

    private final Profile profile = ProfileReader.readPackaged("small", Map.of());
    private final Workload workload = new Workload(profile);
    private final Topology topology = new Topology(1, List.of(new ShardInfo(0, Gateway.NAME, 0, 0)));
    private final AtomicLong receivedCount = new AtomicLong();
    private final Set<String> acceptedBodies = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> responsesAllowed = new CompletableFuture<>();
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_000);
    private volatile LongPredicate isOverloaded = ordinal -> false;

    LoadGeneratorTest() throws IOException {
        server.createContext("/v1/gateway/", this::respond);
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    @AfterEach
    void stopServer() {
        responsesAllowed.complete(true);
        server.stop(0);
    }

    @Test
    void openLoopKeepsSendingWhileTheServerStallsAndCountsTheStall() {
        try (LoadGenerator generator = createGenerator(Slice.ALL)) {
            LoadRun run = generator.startOpenLoop(Phase.BASELINE, 200, 1);
            await().until(() -> receivedCount.get() >= 100);
            long releaseNanos = System.nanoTime();
            responsesAllowed.complete(true);

            List<Sample> samples = run.stop().stream().toList();

            assertThat(samples).hasSize((int) receivedCount.get()).allMatch(Sample::isSuccessful);
            assertThat(samples).allMatch(sample -> sample.getCompletionNanos() - releaseNanos > -1_000);
            assertThat(samples).extracting(Sample::requestId).doesNotHaveDuplicates();
            assertThat(samples).extracting(Sample::epoch).containsOnly(1);
        }
    }

    @Test
    void slicesCoverAPhaseOnceDespiteOverload() {
        isOverloaded = ordinal -> ordinal % 3 == 0;
        responsesAllowed.complete(true);
        var samples = new SampleLog();

        for (int index = 0; index < 3; index++) {
            try (LoadGenerator generator = createGenerator(new Slice(index, 3))) {
                LoadRun run = generator.startClosedLoop(Phase.SETUP, 4, () -> false);
                await().until(() -> run.getProgress().finished());
                samples.merge(run.stop());
            }
        }

        int requestCount = (int) workload.countRequests(Phase.SETUP);
        assertThat(samples.stream()).hasSize(requestCount).allMatch(Sample::isSuccessful);
        assertThat(acceptedBodies).hasSize(requestCount);
    }

    @Test
    void remoteGeneratorsCoverAPhaseOnceOnTheCallersClock() throws IOException {
        responsesAllowed.complete(true);
        try (GeneratorServer first = createGeneratorServer();
                GeneratorServer second = createGeneratorServer();
                var generators = new RemoteGenerators(profile, List.of(getUrl(first), getUrl(second)), TOKEN)) {
            long startNanos = System.nanoTime();
            LoadRun run = generators.startClosedLoop(Phase.SETUP, 4, () -> false);
            await().until(() -> run.getProgress().finished());

            List<Sample> samples = run.stop().stream().toList();

            int requestCount = (int) workload.countRequests(Phase.SETUP);
            assertThat(samples).hasSize(requestCount).allMatch(Sample::isSuccessful);
            assertThat(acceptedBodies).hasSize(requestCount);
            long marginNanos = TimeUnit.SECONDS.toNanos(5);
            var interval = new Interval(startNanos - marginNanos, System.nanoTime());
            assertThat(samples).allMatch(sample -> interval.contains(sample.intendedNanos()));
        }
    }

    @Test
    void generatorServerRefusesAWrongToken() throws IOException {
        try (GeneratorServer agent = createGeneratorServer();
                var generators = new RemoteGenerators(profile, List.of(getUrl(agent)), "wrong-token")) {
            assertThatThrownBy(() -> generators.startClosedLoop(Phase.SETUP, 4, () -> false))
                    .isInstanceOf(ApiException.class)
                    .hasMessageContaining("401");
            assertThat(receivedCount).hasValue(0);
        }
    }

    @Test
    void generatorServerRefusesTheAdminTokenItself() throws IOException {
        try (GeneratorServer agent = createGeneratorServer();
                var client = new AdminClient(List.of(getUrl(agent)), TOKEN, Duration.ofSeconds(5))) {
            assertThatThrownBy(() -> client.get(GeneratorServer.CLOCK_PATH))
                    .isInstanceOf(ApiException.class)
                    .hasMessageContaining("401");
        }
    }

    @Test
    void recordsRefusedConnectionsAsFailures() {
        try (LoadGenerator generator = createGenerator(Slice.ALL)) {
            server.stop(0);
            LoadRun run = generator.startClosedLoop(Phase.SETUP, 4, () -> false);
            await().until(() -> run.getProgress().finished());

            assertThat(run.stop().stream())
                    .hasSize((int) workload.countRequests(Phase.SETUP))
                    .extracting(Sample::status)
                    .containsOnly(Sample.NO_RESPONSE);
        }
    }

    @Test
    void sampleLogKeepsEveryComponent() {
        var sample = new Sample(RequestKind.SAVE_CONFIG, -5, 30_000_000, 503, Long.MIN_VALUE + 1, 15, 4_095, 63);
        var samples = new SampleLog();

        Collections.nCopies(40_000, sample).forEach(samples::add);

        assertThat(samples.stream()).hasSize(40_000).containsOnly(sample);
    }

    private LoadGenerator createGenerator(Slice slice) {
        return new LoadGenerator(workload, slice, 2, topology, List.of(server.getAddress()), null);
    }

    private GeneratorServer createGeneratorServer() throws IOException {
        return new GeneratorServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                TOKEN,
                (received, slice) -> new LoadGenerator(
                        new Workload(received), slice, 2, topology, List.of(server.getAddress()), null));
    }

    private static URI getUrl(GeneratorServer agent) {
        return URI.create("http://127.0.0.1:" + agent.getAddress().getPort());
    }

    private void respond(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            long ordinal = receivedCount.incrementAndGet();
            responsesAllowed.join();
            if (isOverloaded.test(ordinal)) {
                exchange.sendResponseHeaders(429, -1);
                return;
            }
            acceptedBodies.add(body);
            exchange.getResponseHeaders().set("Untaint-Request-Id", RequestIds.format(ordinal));
            exchange.getResponseHeaders().set("Untaint-Repair-Epoch", "1");
            exchange.sendResponseHeaders(Sample.OK, -1);
        }
    }
}
