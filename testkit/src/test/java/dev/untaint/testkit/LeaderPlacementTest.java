package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.Selector;
import dev.untaint.config.NodeConfig;
import dev.untaint.launcher.InProcessCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderPlacementTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Longer than the period for which a preferred replica must be ready before it gets leadership. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(7);

    @TempDir
    Path directory;

    @Test
    void returnsLeadershipAfterAFailoverOnceNoRunIsInProgress() throws InterruptedException {
        try (ScriptCluster script = ScriptCluster.start(directory, 1);
                HttpClient http = HttpClient.newHttpClient()) {
            InProcessCluster nodes = script.cluster().getNodes();
            NodeConfig preferred = nodes.getClusterFile().getLogNodes(0).getFirst();
            nodes.stopNode(preferred.name());
            script.runCommand("attacker", "k", Op.add("count", 1));
            String planId =
                    script.cluster().plan(Selector.ofPrincipal("attacker")).getId();
            nodes.up();
            await().during(OBSERVATION_PERIOD).atMost(TIMEOUT).until(() -> !isLeader(http, preferred));

            CounterLoad load = new CounterLoad(nodes.getClusterFile());
            try (load) {
                script.cluster().getAdminClient().cancelRepair(planId);
                await().atMost(TIMEOUT).until(() -> isLeader(http, preferred));
                long acknowledgedCount = load.getAcknowledgedCount(0);
                await().atMost(TIMEOUT).until(() -> load.getAcknowledgedCount(0) > acknowledgedCount + 3);
            }

            assertThat(load.getFailures()).isEmpty();
            for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
                assertThat(script.getFields("s0", CounterLoad.getKey(index)))
                        .containsEntry("count", (int) load.getAcknowledgedCount(index));
            }
        }
    }

    private static boolean isLeader(HttpClient http, NodeConfig node) throws IOException, InterruptedException {
        var request =
                HttpRequest.newBuilder(node.getBaseUrl().resolve("/metrics")).build();
        return http.send(request, HttpResponse.BodyHandlers.ofString())
                .body()
                .contains("untaint_log_leader{log=\"log-0\"} 1.0");
    }
}
