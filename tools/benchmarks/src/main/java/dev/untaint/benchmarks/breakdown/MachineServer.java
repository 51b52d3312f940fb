package dev.untaint.benchmarks.breakdown;

import com.sun.net.httpserver.HttpServer;
import dev.untaint.benchmarks.load.AgentAccess;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import tools.jackson.databind.json.JsonMapper;

/** Makes one of {@link Machines} available to {@link RemoteMachines}, which must know the cluster's admin token. */
public final class MachineServer implements AutoCloseable {
    static final String DISK_PATH = "/disk";
    static final String START_PATH = "/start";

    /** Its query is the first time of interest, on the clock of {@link #CLOCK_PATH}. */
    static final String STOP_PATH = "/stop";

    static final String CLOCK_PATH = "/clock";

    private interface Route {
        Object respond(String query) throws IOException, InterruptedException;
    }

    private final HttpServer server;
    private final String adminToken;

    public MachineServer(String host, int port, String adminToken, Machines machines) throws IOException {
        this.adminToken = adminToken;
        server = HttpServer.create(new InetSocketAddress(host, port), 0);
        addRoute(DISK_PATH, _ -> machines.measureDisk(host));
        addRoute(START_PATH, _ -> {
            machines.startSampling(host);
            return true;
        });
        addRoute(STOP_PATH, query -> machines.stopSampling(host, Long.parseLong(query)));
        addRoute(CLOCK_PATH, _ -> System.nanoTime() / 1_000);
        server.start();
    }

    public InetSocketAddress getAddress() {
        return server.getAddress();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void addRoute(String path, Route route) {
        server.createContext(path, AgentAccess.requireToken(adminToken, exchange -> {
            byte[] body;
            try {
                body = JsonMapper.shared()
                        .writeValueAsBytes(route.respond(
                                String.valueOf(exchange.getRequestURI().getQuery())));
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
            } catch (IOException | InterruptedException e) {
                body = e.toString().getBytes(StandardCharsets.UTF_8);
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_INTERNAL_ERROR, body.length);
            }
            exchange.getResponseBody().write(body);
        }));
    }
}
