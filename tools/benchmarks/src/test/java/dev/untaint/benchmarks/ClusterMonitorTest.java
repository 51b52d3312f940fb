package dev.untaint.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterMonitorTest {
    private static final byte[] COUNTERS = "{\"cpu_nanos\": 1, \"calls\": 1}".getBytes(UTF_8);

    private final List<HttpServer> servers = new ArrayList<>();
    private final Set<String> failingNodes = ConcurrentHashMap.newKeySet();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void warnsExactlyIfAReadingHasStaleCounters(@TempDir Path path) throws IOException {
        ClusterSpec.Builder spec = ClusterSpec.builder("shop").service("ledger", 1);
        ClusterFile cluster = ClusterDirectory.create(
                        path, spec.basePort(Ports.findFreeRange(spec.build())).build())
                .readClusterFile();
        for (NodeConfig node : cluster.nodes()) {
            startServer(node);
        }
        try (var admin = new AdminClient(cluster);
                var monitor = new ClusterMonitor(cluster, admin)) {
            List<String> warnings = new ArrayList<>();
            monitor.readUsage(warnings::add);
            assertThat(warnings).isEmpty();

            failingNodes.add("ledger-0");
            monitor.readUsage(warnings::add);
            assertThat(warnings).singleElement().asString().contains("stale", "ledger-0");
        }
    }

    private void startServer(NodeConfig node) throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(node.host(), node.getBaseUrl().getPort()), 0);
        servers.add(server);
        server.createContext("/v1/counters", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(failingNodes.contains(node.name()) ? 500 : 200, COUNTERS.length);
                exchange.getResponseBody().write(COUNTERS);
            }
        });
        server.start();
    }
}
