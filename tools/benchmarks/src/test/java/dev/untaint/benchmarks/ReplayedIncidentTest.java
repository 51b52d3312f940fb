package dev.untaint.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ReplayedIncidentTest {
    @Test
    void replayOfAGeneratedHistoryRestoresSellersMoney(@TempDir Path directory) throws Exception {
        Profile profile = ProfileReader.readPackaged("demo", Map.of("history.generated", "true"));
        ClusterDirectory files = ClusterDirectory.create(
                directory,
                ManagedCluster.createSpec(profile, true)
                        .basePort(Ports.findFreeRange(50))
                        .build());
        ClusterFile cluster = files.readClusterFile();
        NodeDataGenerator.writeEndTime(cluster);
        NodeDataGenerator.generate(profile, cluster, _ -> true, _ -> {});
        try (var nodes = InProcessCluster.start(files, new Tamberlo())) {
            BenchmarkResult result = Benchmark.runOn(profile, nodes.getClusterFile(), List.of(), null, _ -> {});

            assertThat(result.violations()).isEmpty();
            JsonNode json = JsonMapper.shared().readTree(result.toJson());
            assertThat(json.requiredAt("/honest_requests/corrected").asLong()).isGreaterThan(200);
            assertThat(json.requiredAt("/seller_money/without_repair/error_cents")
                            .asLong())
                    .isPositive();
            assertThat(json.requiredAt("/seller_money/after_repair/error_cents").asLong())
                    .isZero();
            assertThat(json.requiredAt("/effects/bank_transfer/changed").asLong())
                    .isPositive();
        }
    }
}
