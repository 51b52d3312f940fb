package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.Settings;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.Ports;
import dev.untaint.runtime.ShardServer;
import dev.untaint.server.LogNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The setting {@code bind_host}. */
class BindHostTest {
    private static final String ADVERTISED_HOST = "127.0.0.2";
    private static final String BIND_HOST = "127.0.0.1";

    @Test
    void everyRoleListensOnlyOnTheBindHost(@TempDir Path directory) throws Exception {
        ClusterDirectory cluster = ClusterDirectory.create(
                directory,
                ClusterSpec.builder(ScriptApplication.NAME)
                        .service("s0", 1)
                        .logSpareCount(1)
                        .hosts(List.of(ADVERTISED_HOST), List.of(ADVERTISED_HOST))
                        .settings(Map.of("bind_host", BIND_HOST))
                        .basePort(Ports.findFreeRange(30))
                        .build());
        ClusterFile file = cluster.readClusterFile();
        LogNodeConfig log = file.getLogNode("log-0-0");
        List<Integer> ports = new ArrayList<>(
                List.of(log.port(), log.adminUrl().getPort(), log.replicationPort(), log.metadataPort()));
        ports.addAll(file.getNode("s0-0").getPorts());
        ports.add(file.getNode("log-spare-0").getBaseUrl().getPort());

        try (var _ = LogNode.start(cluster.getClusterFilePath(), "log-0-0");
                var _ = LogNode.start(cluster.getClusterFilePath(), "log-spare-0");
                var _ = ShardServer.start(cluster.getClusterFilePath(), "s0-0", new ScriptApplication())) {
            for (int port : ports) {
                ProcessCluster.waitUntil("port " + port, () -> acceptsConnection(BIND_HOST, port));
                assertThat(acceptsConnection(ADVERTISED_HOST, port))
                        .as("port %d", port)
                        .isFalse();
            }
        }
    }

    private static boolean acceptsConnection(String host, int port) throws IOException {
        try (Socket _ = new Socket(host, port)) {
            return true;
        } catch (ConnectException _) {
            return false;
        }
    }

    @Test
    void aPlainTextClusterStaysOnLoopback() {
        assertThatThrownBy(() -> Settings.DEFAULTS.withOverrides(Map.of("bind_host", "0.0.0.0")))
                .hasMessageContaining("requires tls_enabled or allow_insecure_network");
    }
}
