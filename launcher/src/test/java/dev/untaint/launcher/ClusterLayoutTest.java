package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.model.id.NodeIds;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterLayoutTest {
    private static final Path DIRECTORY = Path.of("/cluster");

    @Test
    void fitsTwoHundredNodesIntoAThousandPorts() {
        ClusterSpec spec = ClusterSpec.builder("shop")
                .service("ledger", 2)
                .logGroupCount(66)
                .basePort(9000)
                .build();

        ClusterFile cluster = ClusterLayout.createClusterFile(spec, DIRECTORY);

        assertThat(cluster.nodes())
                .hasSize(200)
                .flatMap(NodeConfig::getPorts)
                .allMatch(port -> port >= 9000 && port < 10_000);
    }

    @Test
    void putsTheReplicasOfAGroupOnDifferentHosts() {
        ClusterSpec spec = ClusterSpec.builder("shop")
                .service("ledger", 3)
                .service("sellers", 1)
                .logGroupCount(4)
                .hosts(List.of("a", "b"), List.of("c", "d", "e", "f"))
                .settings(Map.of("allow_insecure_network", true))
                .build();

        ClusterFile cluster = ClusterLayout.createClusterFile(spec, DIRECTORY);

        for (int group = 0; group < 4; group++) {
            assertThat(cluster.getLogNodes(group)).map(NodeConfig::host).doesNotHaveDuplicates();
        }
        assertThat(cluster.getServiceNodes())
                .map(node -> node.name() + " " + node.host() + " " + node.logGroup())
                .containsExactly("ledger-0 a 0", "ledger-1 b 1", "ledger-2 a 2", "sellers-0 b 3");
    }

    @Test
    void spreadsThePreferredLeadersEvenlyOverTheLogHosts() {
        for (int groupCount = 1; groupCount <= 8; groupCount++) {
            for (int hostCount = 3; hostCount <= 26; hostCount++) {
                ClusterSpec spec = ClusterSpec.builder("shop")
                        .service("ledger", 1)
                        .logGroupCount(groupCount)
                        .hosts(
                                List.of("a"),
                                IntStream.range(0, hostCount)
                                        .mapToObj(index -> "h" + index)
                                        .toList())
                        .settings(Map.of("allow_insecure_network", true))
                        .build();

                List<LogNodeConfig> nodes =
                        ClusterLayout.createClusterFile(spec, DIRECTORY).getLogNodes();

                Map<String, Long> leaderCounts = nodes.stream()
                        .filter(node -> node.replica() == NodeIds.getPreferredLeader(node.group()))
                        .collect(Collectors.groupingBy(NodeConfig::host, Collectors.counting()));
                assertThat(Collections.max(leaderCounts.values())).isEqualTo(Math.ceilDiv(groupCount, hostCount));
                assertThat(nodes.stream().map(NodeConfig::host).distinct()).hasSize(Math.min(hostCount, nodes.size()));
            }
        }
    }
}
