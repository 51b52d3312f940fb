package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.CallResponse;
import dev.untaint.config.NodeConfig;
import dev.untaint.launcher.InProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingRestartTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    @Test
    void failsNoRequest() throws InterruptedException {
        try (ScriptCluster script = ScriptCluster.start(directory, 1)) {
            InProcessCluster nodes = script.cluster().getNodes();
            CounterLoad load = new CounterLoad(nodes.getClusterFile());
            try (load) {
                for (NodeConfig node : nodes.getClusterFile().nodes()) {
                    long before = countAcknowledged(load);
                    await().atMost(TIMEOUT).until(() -> countAcknowledged(load) > before + 100);
                    nodes.stopNode(node.name());
                    nodes.up();
                }
            }
            script.cluster().awaitQuiescence();

            assertThat(load.getFailures()).isEmpty();
            for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
                int count = Math.toIntExact(load.getAcknowledgedCount(index));
                assertThat(script.getFields("s0", CounterLoad.getKey(index))).isEqualTo(Map.of("count", count));
                assertThat(script.getFields("s1", CounterLoad.getKey(index)))
                        .isEqualTo(Map.of("called", count, "sent", count));
            }
        }
    }

    @Test
    void drainsAShardBeforeItStops() throws Exception {
        try (ScriptCluster script = ScriptCluster.start(directory, 1);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<CallResponse> running = executor.submit(
                    () -> script.tryCommand("user", "k", Op.add("first", 1), Op.sleep(1_500), Op.add("second", 1)));
            await().atMost(TIMEOUT)
                    .pollInterval(Duration.ofMillis(10))
                    .until(() -> script.getFields("s0", "k").containsKey("first"));

            InProcessCluster nodes = script.cluster().getNodes();
            nodes.stopNode(
                    Objects.requireNonNull(nodes.getClusterFile().toTopology().findOwner("s0", "k"))
                            .getName());

            running.get().requireSuccess();
            nodes.up();
            assertThat(script.getFields("s0", "k")).containsEntry("second", 1);
        }
    }

    private static long countAcknowledged(CounterLoad load) {
        return IntStream.range(0, CounterLoad.KEY_COUNT)
                .mapToLong(load::getAcknowledgedCount)
                .sum();
    }
}
