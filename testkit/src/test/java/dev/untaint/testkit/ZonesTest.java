package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Placement;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterGrowth;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import dev.untaint.runtime.ClusterJoin;
import dev.untaint.runtime.JoinOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster on loopback addresses, in which {@code s0-0} and {@code s0-1} share a zone. */
@Timeout(180)
class ZonesTest {
    private static final Map<String, String> HOST_ZONES =
            Map.of("127.0.0.1", "c", "127.0.0.2", "a", "127.0.0.3", "b", "127.0.0.4", "c");
    private static final String UNLISTED_HOST = "127.0.0.5";

    @TempDir
    Path directory;

    @Test
    void standbysLeadersAndNewNodesFollowTheZones() throws InterruptedException {
        ClusterSpec spec = ClusterSpec.builder(ScriptApplication.NAME)
                .service("s0", 3)
                .hosts(List.of("127.0.0.1", "127.0.0.4", "127.0.0.2"), List.of("127.0.0.1", "127.0.0.2", "127.0.0.3"))
                .basePort(Ports.findFreeRange(30))
                .build();
        ClusterDirectory clusterDirectory = ClusterDirectory.create(directory.resolve("cluster"), spec);
        ClusterFile file = clusterDirectory.readClusterFile().withDefaultZones(HOST_ZONES);
        file.write(clusterDirectory.getClusterFilePath());
        try (InProcessCluster _ = InProcessCluster.start(clusterDirectory, new ScriptApplication());
                AdminClient admin = new AdminClient(file);
                ClusterGrowth growth = new ClusterGrowth(clusterDirectory, null, _ -> {})) {
            await().ignoreExceptions().atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
                assertThat(admin.getPlacement().shards())
                        .extracting(Placement.Shard::standby)
                        .startsWith("s0-2", "s0-2");
                assertThat(admin.get("/v1/status").path("log_leaders").path(0).asString())
                        .isEqualTo("log-0-1");
            });

            assertThatThrownBy(() -> growth.writeGroup(List.of("127.0.0.1", "127.0.0.2", "127.0.0.4")))
                    .hasMessageContaining("log group 1 needs a zone for each");
            assertThat(clusterDirectory.readClusterFile()).isEqualTo(file);

            assertThatThrownBy(() -> joinProcess(file, UNLISTED_HOST, null)).hasMessageContaining("pass --zone");
            assertThatThrownBy(() -> joinProcess(file, "127.0.0.1", "a")).hasMessageContaining("in zone c, not a");
            ClusterFile copy = joinProcess(file, UNLISTED_HOST, "d");
            assertThat(copy.getZone(copy.getNode("extra"))).isEqualTo("d");
        }
    }

    private ClusterFile joinProcess(ClusterFile file, String host, @Nullable String zone) throws InterruptedException {
        int port = Ports.findFreeRange(2);
        return ClusterFile.read(ClusterJoin.registerProcess(new JoinOptions(
                List.of(file.getNode("log-0-0").getAddress()),
                "extra",
                "s0",
                host,
                port,
                port + 1,
                directory.resolve("extra"),
                null,
                zone)));
    }
}
