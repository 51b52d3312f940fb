package dev.untaint.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.Settings;
import dev.untaint.model.id.NodeIds;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ServiceClientTest {
    private static final String HOST = "127.0.0.1";

    @Test
    void leavesAPausedHomeProcessAndAvoidsItInTheNextCall() throws Exception {
        HttpServer standby = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
        standby.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write("{}".getBytes(UTF_8));
            exchange.close();
        });
        standby.start();
        try (var paused = new ServerSocket(0, 50, InetAddress.ofLiteral(HOST))) {
            ClusterFile cluster =
                    createCluster(paused.getLocalPort(), standby.getAddress().getPort());
            String key = IntStream.range(0, 100)
                    .mapToObj(Integer::toString)
                    .filter(candidate ->
                            cluster.toTopology().findOwner("ledger", candidate).index() == 0)
                    .findFirst()
                    .orElseThrow();
            try (ServiceClient client = new ServiceClient(cluster)) {
                CallResponse response =
                        client.callIdempotently("ada", "ledger", key, "pay", "{}", "1", Duration.ofSeconds(50));

                assertThat(response.status()).isEqualTo(200);
                assertThat(client.callWithJson("ada", "ledger", key, "pay", "{}")
                                .status())
                        .isEqualTo(200);
            }
        } finally {
            standby.stop(0);
        }
    }

    @Test
    void callWithoutAnIdempotencyKeyEndsSoonOnAPausedProcess() throws Exception {
        try (var paused = new ServerSocket(0, 50, InetAddress.ofLiteral(HOST));
                var client = new ServiceClient(createCluster(paused.getLocalPort()))) {
            var call = new FutureTask<>(() -> client.callWithJson("ada", "ledger", "key", "pay", "{}"));

            assertThat(Thread.startVirtualThread(call).join(Duration.ofSeconds(30)))
                    .as("the call has ended")
                    .isTrue();
            assertThat(call.exceptionNow()).isInstanceOf(ApiException.class);
        }
    }

    @Test
    void callWithoutAnIdempotencyKeyEndsAfterOneHealthCheckOf12Seconds() {
        var http = new TimingOutHttpClient();
        try (var client = new ServiceClient(createCluster(7201, 7202), http)) {
            assertThatThrownBy(() -> client.callWithJson("ada", "ledger", "key", "pay", "{}"))
                    .isInstanceOf(ApiException.class);

            assertThat(http.getElapsedTimeouts()).containsExactly(Duration.ofSeconds(12));
        }
    }

    @Test
    void attemptWithAnIdempotencyKeyEndsAfterOneHealthCheckOf3Seconds() {
        var http = new TimingOutHttpClient();
        try (var client = new ServiceClient(createCluster(7201, 7202), http)) {
            assertThatThrownBy(() -> client.callIdempotently("ada", "ledger", "key", "pay", "{}", "1", Duration.ZERO))
                    .isInstanceOf(ApiException.class);

            assertThat(http.getElapsedTimeouts()).containsExactly(Duration.ofSeconds(3));
        }
    }

    @Test
    void callWithoutAnIdempotencyKeyOutlastsTheListenerOfItsProcess() throws Exception {
        var listener = new ServerSocket(0, 50, InetAddress.ofLiteral(HOST));
        try (var client = new ServiceClient(createCluster(listener.getLocalPort()))) {
            var call = new FutureTask<>(() -> client.callWithJson("ada", "ledger", "key", "pay", "{}"));
            Thread.startVirtualThread(call);
            try (var connection = listener.accept()) {
                listener.close();
                Thread.sleep(Duration.ofSeconds(3));
                connection.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}".getBytes(UTF_8));

                assertThat(call.get().status()).isEqualTo(200);
            }
        }
    }

    private static ClusterFile createCluster(int... httpPorts) {
        Path root = Path.of("/cluster");
        List<NodeConfig> nodes = new ArrayList<>();
        for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
            String name = "log-0-" + replica;
            int port = 7000 + 10 * replica;
            nodes.add(new LogNodeConfig(
                    name,
                    0,
                    replica,
                    HOST,
                    port,
                    createUrl(port + 1),
                    port + 2,
                    port + 4,
                    root.resolve(name),
                    root.resolve(name + ".pid")));
        }
        for (int shard = 0; shard < httpPorts.length; shard++) {
            String name = "ledger-" + shard;
            nodes.add(new ServiceNodeConfig(
                    name,
                    "ledger",
                    shard,
                    17 + shard,
                    0,
                    HOST,
                    7100 + shard,
                    createUrl(httpPorts[shard]),
                    root.resolve(name),
                    root.resolve(name + ".pid")));
        }
        return new ClusterFile(
                "id", "shop", Map.of(), Settings.DEFAULTS, root.resolve("admin.token"), nodes, List.of());
    }

    private static URI createUrl(int port) {
        return URI.create("http://" + HOST + ":" + port);
    }
}
