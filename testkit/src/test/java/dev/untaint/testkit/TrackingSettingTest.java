package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.runtime.ShardServer;
import dev.untaint.server.LogNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose cluster file has {@code tracking_enabled} toggled must never take part in the cluster. */
class TrackingSettingTest {
    @TempDir
    Path directory;

    @Test
    void refusesNodesWithTheOtherSetting() throws IOException, InterruptedException {
        try (ScriptCluster script = ScriptCluster.start(directory.resolve("cluster"), 1);
                HttpClient http = HttpClient.newHttpClient()) {
            script.runCommand("user", "k", Op.add("count", 1));
            InProcessCluster nodes = script.cluster().getNodes();
            Path toggledFile = writeToggledFile(nodes.getClusterFile());
            NodeConfig logNode = nodes.getClusterFile().getLogNodes().getLast();
            NodeConfig shard = nodes.getClusterFile().getServiceNodes().getFirst();
            nodes.stopNode(shard.name());
            nodes.stopNode(logNode.name());

            assertThatThrownBy(() -> LogNode.start(toggledFile, logNode.name()))
                    .hasMessageContaining("tracking_enabled is false, but")
                    .hasMessageContaining("was created with true");

            FileUtils.deleteFully(logNode.dataDirectory());
            try (LogNode _ = LogNode.start(toggledFile, logNode.name());
                    ShardServer _ = ShardServer.start(toggledFile, shard.name(), new ScriptApplication())) {
                await().during(Duration.ofSeconds(3))
                        .atMost(Duration.ofMinutes(1))
                        .until(() -> !isReady(http, logNode) && !isReady(http, shard));
            }

            FileUtils.deleteFully(logNode.dataDirectory());
            nodes.up();
            assertThat(script.getFields("s0", "k")).containsEntry("count", 1);
        }
    }

    private Path writeToggledFile(ClusterFile cluster) {
        Path file = directory.resolve("toggled.json");
        new ClusterFile(
                        cluster.clusterId(),
                        cluster.application(),
                        cluster.applicationSettings(),
                        cluster.settings().withOverrides(Map.of("tracking_enabled", false)),
                        cluster.adminTokenFile(),
                        cluster.nodes(),
                        cluster.addedNodes())
                .write(file);
        return file;
    }

    private static boolean isReady(HttpClient http, NodeConfig node) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(node.getBaseUrl().resolve("/health/ready"))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    }
}
