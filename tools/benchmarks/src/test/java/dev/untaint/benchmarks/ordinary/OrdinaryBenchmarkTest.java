package dev.untaint.benchmarks.ordinary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.benchmarks.profile.OrdinaryProfile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.examples.ordinary.OrdinaryTamberlo;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrdinaryBenchmarkTest {
    @Test
    void replayKeepsEveryOrderAndCorrectsAllMoney(@TempDir Path directory) throws Exception {
        OrdinaryProfile profile = ProfileReader.readOrdinary(
                Path.of("../../profiles/ordinary.yaml"),
                Map.of(
                        "log_groups",
                        "1",
                        "shards_per_service",
                        "1",
                        "sellers",
                        "4",
                        "listings_per_seller",
                        "2",
                        "history_orders",
                        "200",
                        "orders_per_night",
                        "25",
                        "forged_requests",
                        "12",
                        "concurrency",
                        "16",
                        "orders_per_second",
                        "20",
                        "margin_seconds",
                        "1"));
        try (var benchmark = new OrdinaryBenchmark(profile, _ -> {});
                var nodes = InProcessCluster.start(
                        ClusterDirectory.create(
                                directory,
                                benchmark
                                        .createSpec()
                                        .basePort(Ports.findFreeRange(50))
                                        .build()),
                        new OrdinaryTamberlo())) {
            OrdinaryResult result = benchmark.runOn(nodes.getClusterFile(), null);

            assertThat(result.violations()).isEmpty();
            assertThat(result.markedRequests()).isEqualTo(12);
            assertThat(result.orders()).isGreaterThan(200);
            assertThat(result.honestRequests().corrected()).isGreaterThan(100);
        }
    }
}
