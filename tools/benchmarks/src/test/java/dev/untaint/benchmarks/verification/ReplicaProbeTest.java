package dev.untaint.benchmarks.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.benchmarks.ManagedCluster;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaProbeTest {
    @Test
    void leavesOutAStoppedReplica(@TempDir Path directory) throws Exception {
        ClusterDirectory files = ClusterDirectory.create(
                directory,
                ManagedCluster.createSpec(ProfileReader.readPackaged("demo", Map.of()), true)
                        .basePort(Ports.findFreeRange(50))
                        .build());
        ClusterFile cluster = files.readClusterFile();
        List<LogNodeConfig> replicas = cluster.getLogNodes(0);
        RetryPolicy retries = RetryPolicy.createDefault(_ -> {});

        try (var nodes = InProcessCluster.start(files, new Tamberlo());
                var group = new GroupClient(
                        0,
                        replicas.stream()
                                .map(replica -> AdminClient.createForNode(cluster, replica))
                                .toList(),
                        retries)) {
            nodes.stopNode(replicas.getFirst().name());

            assertThat(ReplicaProbe.listCurrentReplicas(cluster, group, retries))
                    .isEqualTo(replicas.subList(1, 3));
        }
    }
}
