package dev.untaint.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.benchmarks.host.LocalLogHost;
import dev.untaint.benchmarks.host.LogHostServer;
import dev.untaint.benchmarks.host.RemoteLogHosts;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class GeneratedIncidentTest {
    @TempDir
    Path directory;

    /** Half of the shards get their data separately, and the oracle runs behind an agent, as on many machines. */
    @Test
    void repairsAndVerifiesAGeneratedHistory() throws Exception {
        Profile profile = ProfileReader.readPackaged(
                "demo",
                Map.of(
                        "repair.mode",
                        "remove",
                        "history.commands",
                        "6000",
                        "cluster.shards.ledger",
                        "2",
                        "history.generated",
                        "true",
                        "history.later_commands",
                        "2000",
                        "traffic.requests_per_second",
                        "50",
                        "timing.baseline_seconds",
                        "1",
                        "timing.summary_timeout_seconds",
                        "120"));
        ClusterDirectory files = ClusterDirectory.create(
                directory,
                ManagedCluster.createSpec(profile, true)
                        .basePort(Ports.findFreeRange(50))
                        .build());
        ClusterFile cluster = files.readClusterFile();
        NodeDataGenerator.writeEndTime(cluster);
        Predicate<NodeConfig> isOnFirstHost =
                node -> !(node instanceof ServiceNodeConfig shard) || shard.shardId() % 2 == 0;
        NodeDataGenerator.generate(profile, cluster, isOnFirstHost, _ -> {});
        NodeDataGenerator.generate(profile, cluster, isOnFirstHost.negate(), _ -> {});
        var logHost = new LocalLogHost(cluster, _ -> Optional.of(ProcessHandle.current()), _ -> {});

        try (var nodes = InProcessCluster.start(files, new Tamberlo());
                var agent = new LogHostServer(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), cluster, logHost);
                var logHosts = new RemoteLogHosts(cluster, agent.getAddress().getPort())) {
            List<BenchmarkResult> unverified = new ArrayList<>();
            var listener = new RunListener() {
                @Override
                public void printProgress(String message) {}

                @Override
                public void saveUnverifiedResult(BenchmarkResult result) {
                    unverified.add(result);
                }
            };
            BenchmarkResult result = Benchmark.runOn(profile, nodes.getClusterFile(), List.of(), logHosts, listener);

            assertThat(result.violations()).isEmpty();
            JsonNode json = JsonMapper.shared().readTree(result.toJson());
            JsonNode early = JsonMapper.shared().readTree(unverified.getFirst().toJson());
            assertThat(early.required("verified").asBoolean()).isFalse();
            assertThat(early.required("repair_seconds")).isEqualTo(json.required("repair_seconds"));
            assertThat(json.required("marked_requests").asLong()).isEqualTo(60);
            assertThat(json.required("tainted_requests").asLong()).isGreaterThan(1_000);
            assertThat(json.required("history_steps").asLong()).isGreaterThan(70_000);
            assertThat(List.of(
                            "history_bytes_read_per_member",
                            "trace_cpu_micros_per_member",
                            "first_plan_seconds",
                            "summary_seconds",
                            "summary_with_exposed_seconds"))
                    .allMatch(member -> json.path(member).isNumber());
            assertThat(cluster.getServiceNodes())
                    .as("the shards have accepted their generated stores")
                    .noneMatch(node -> Files.exists(node.dataDirectory().resolve("set-aside")));
        }
    }
}
