package dev.untaint.benchmarks.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.Phase;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends one slice of a benchmark's load for {@link RemoteGenerators}, which must know the cluster's admin token. It
 * serves one benchmark run. All state belongs to the HTTP server's single thread, and every call may be repeated.
 */
public final class GeneratorServer implements AutoCloseable {
    static final String START_PATH = "/start";
    static final String PROGRESS_PATH = "/progress";
    static final String CLOCK_PATH = "/clock";
    static final String SAMPLES_PATH = "/samples";

    private static final JsonMapper REQUEST_MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private final BiFunction<Profile, Slice, LoadGenerator> createGenerator;
    private final String adminToken;
    private final HttpServer server;
    private @Nullable LoadGenerator generator;
    private @Nullable Phase phase;
    private @Nullable LoadRun run;
    private volatile boolean paused;

    /** Starts a phase: closed-loop if {@code concurrency} is positive, else open-loop. */
    record Start(Profile profile, Slice slice, Phase phase, int concurrency, double totalRate, long seed) {}

    public GeneratorServer(
            InetSocketAddress address, String adminToken, BiFunction<Profile, Slice, LoadGenerator> createGenerator)
            throws IOException {
        this.createGenerator = createGenerator;
        this.adminToken = adminToken;
        server = HttpServer.create(address, 0);
        addRoute(START_PATH, exchange -> {
            startPhase(REQUEST_MAPPER.readValue(exchange.getRequestBody(), Start.class));
            sendJson(exchange, getRun().getProgress());
        });
        addRoute(PROGRESS_PATH, exchange -> {
            paused = REQUEST_MAPPER.readValue(exchange.getRequestBody(), Boolean.class);
            sendJson(exchange, getRun().getProgress());
        });
        addRoute(CLOCK_PATH, exchange -> sendJson(exchange, System.nanoTime()));
        addRoute(SAMPLES_PATH, exchange -> {
            SampleLog samples = getRun().stop();
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
            samples.writeTo(exchange.getResponseBody());
        });
        server.start();
    }

    public InetSocketAddress getAddress() {
        return server.getAddress();
    }

    @Override
    public void close() {
        server.stop(0);
        if (generator != null) {
            generator.close();
        }
    }

    private void addRoute(String path, HttpHandler handler) {
        server.createContext(path, AgentAccess.requireToken(adminToken, handler));
    }

    private void startPhase(Start start) {
        if (generator == null) {
            generator = createGenerator.apply(start.profile(), start.slice());
        }
        if (start.phase() != phase) {
            phase = start.phase();
            paused = false;
            run = start.concurrency() > 0
                    ? generator.startClosedLoop(start.phase(), start.concurrency(), () -> paused)
                    : generator.startOpenLoop(start.phase(), start.totalRate(), start.seed());
        }
    }

    private LoadRun getRun() {
        return Objects.requireNonNull(run, "no phase has been started");
    }

    private static void sendJson(HttpExchange exchange, Object value) throws IOException {
        byte[] body = JsonMapper.shared().writeValueAsBytes(value);
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
        exchange.getResponseBody().write(body);
    }
}
