package dev.untaint.benchmarks.host;

import com.sun.net.httpserver.HttpServer;
import dev.untaint.benchmarks.load.AgentAccess;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.benchmarks.verification.SliceResult;
import dev.untaint.benchmarks.verification.SliceTask;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.model.codec.Codecs;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Makes a {@link LogHost} available to {@link RemoteLogHosts}, which must know the cluster's admin token. */
public final class LogHostServer implements AutoCloseable {
    /** The name of a log node follows each path. */
    static final String EVICT_PATH = "/evict/";

    static final String USAGE_PATH = "/usage/";
    static final String VERIFY_PATH = "/verify/";

    private interface Route<T> {
        T respond(LogNodeConfig node, byte[] body) throws IOException, InterruptedException;
    }

    private final ClusterFile cluster;
    private final HttpServer server;
    private final ExecutorService threads = Executors.newCachedThreadPool();

    public LogHostServer(InetSocketAddress address, ClusterFile cluster, LogHost host) throws IOException {
        this.cluster = cluster;
        server = HttpServer.create(address, 0);
        addRoute(EVICT_PATH, Long.class, (node, _) -> host.evictFiles(node));
        addRoute(USAGE_PATH, ProcessUsage.class, (node, _) -> host.readUsage(node));
        addRoute(VERIFY_PATH, SliceResult.class, (node, body) -> host.verifySlice(node, SliceTask.decode(body)));
        server.setExecutor(threads);
        server.start();
    }

    public InetSocketAddress getAddress() {
        return server.getAddress();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private <T> void addRoute(String path, Class<T> responseType, Route<T> route) {
        server.createContext(path, AgentAccess.requireToken(cluster.readAdminToken(), exchange -> {
            LogNodeConfig node =
                    cluster.getLogNode(exchange.getRequestURI().getPath().substring(path.length()));
            byte[] body;
            try {
                body = Codecs.get(responseType)
                        .encode(route.respond(node, exchange.getRequestBody().readAllBytes()));
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
            } catch (IOException | InterruptedException | BenchmarkException e) {
                body = e.toString().getBytes(StandardCharsets.UTF_8);
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_INTERNAL_ERROR, body.length);
            }
            exchange.getResponseBody().write(body);
        }));
    }
}
