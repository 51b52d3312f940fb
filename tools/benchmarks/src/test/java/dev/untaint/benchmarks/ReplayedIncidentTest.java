package dev.untaint.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.benchmarks.host.LocalLogHost;
import dev.untaint.benchmarks.host.LogHost;
import dev.untaint.benchmarks.host.LogHostServer;
import dev.untaint.benchmarks.host.ProcessUsage;
import dev.untaint.benchmarks.host.RemoteLogHosts;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.verification.SliceResult;
import dev.untaint.benchmarks.verification.SliceTask;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ReplayedIncidentTest {
    /** Runs the slices behind an agent, which loses its memory before the first slice finishes. */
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
        var logHost = new RestartingLogHost(cluster);

        try (var nodes = InProcessCluster.start(files, new Tamberlo());
                var agent = new LogHostServer(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), cluster, logHost);
                var logHosts = new RemoteLogHosts(cluster, agent.getAddress().getPort())) {
            BenchmarkResult result = Benchmark.runOn(profile, nodes.getClusterFile(), List.of(), logHosts, _ -> {});

            assertThat(result.violations()).isEmpty();
            JsonNode json = JsonMapper.shared().readTree(result.toJson());
            assertThat(json.requiredAt("/honest_requests/corrected").asLong()).isGreaterThan(200);
            assertThat(json.requiredAt("/honest_requests/lost_share").asDouble())
                    .isBetween(0.0, 0.1);
            assertThat(logHost.openCount)
                    .as("each of the 3 slices is opened twice")
                    .hasValue(6);
            assertThat(json.requiredAt("/seller_money/without_repair/error_cents")
                            .asLong())
                    .isPositive();
            assertThat(json.requiredAt("/seller_money/after_repair/error_cents").asLong())
                    .isZero();
            assertThat(json.requiredAt("/effects/bank_transfer/changed").asLong())
                    .isPositive();
        }
    }

    private static final class RestartingLogHost implements LogHost {
        final AtomicInteger openCount = new AtomicInteger();

        private final LogHost beforeRestart;
        private final LogHost afterRestart;
        private volatile boolean hasRestarted;

        RestartingLogHost(ClusterFile cluster) {
            beforeRestart = new LocalLogHost(cluster, _ -> Optional.of(ProcessHandle.current()), _ -> {});
            afterRestart = new LocalLogHost(cluster, _ -> Optional.of(ProcessHandle.current()), _ -> {});
        }

        @Override
        public long evictFiles(LogNodeConfig node) throws IOException, InterruptedException {
            return beforeRestart.evictFiles(node);
        }

        @Override
        public ProcessUsage readUsage(LogNodeConfig node) throws IOException, InterruptedException {
            return beforeRestart.readUsage(node);
        }

        @Override
        public SliceResult verifySlice(LogNodeConfig replica, SliceTask task) throws IOException, InterruptedException {
            if (task.stage() == SliceTask.Stage.OPEN_REPLAY) {
                openCount.incrementAndGet();
            } else if (task.stage() == SliceTask.Stage.FINISH_REPLAY) {
                hasRestarted = true;
            }
            return (hasRestarted ? afterRestart : beforeRestart).verifySlice(replica, task);
        }
    }
}
