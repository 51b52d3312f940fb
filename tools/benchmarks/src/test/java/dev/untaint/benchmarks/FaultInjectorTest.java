package dev.untaint.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.Placement;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultInjectorTest {
    @Test
    void choosesTheHostsOfThePresentOwners(@TempDir Path directory) {
        assertThat(chooseVictims(directory, List.of("127.0.0.1", "127.0.0.2", "127.0.0.3")))
                .containsExactlyInAnyOrder("config-1", "ledger-1", "config-2", "ledger-2");
    }

    @Test
    void choosesOnlyTheOwnersOnASingleHost(@TempDir Path directory) {
        assertThat(chooseVictims(directory, List.of("127.0.0.1"))).containsExactlyInAnyOrder("config-1", "ledger-2");
    }

    /** All shards of config have moved to config-1, and those of ledger to ledger-2. */
    private static Set<String> chooseVictims(Path directory, List<String> serviceHosts) {
        ClusterDirectory.create(
                directory,
                ClusterSpec.builder("script")
                        .service("config", 3)
                        .service("ledger", 3)
                        .settings(Map.of("allow_insecure_network", true))
                        .hosts(serviceHosts, List.of("127.0.0.1", "127.0.0.2", "127.0.0.3"))
                        .build());
        ClusterFile file = ClusterFile.read(directory.resolve("cluster.json"));
        return FaultInjector.chooseHotKeyProcesses(
                file,
                file.getServiceNodes().stream()
                        .map(node -> new Placement.Shard(
                                node.name(),
                                node.service(),
                                node.service().equals("config") ? "config-1" : "ledger-2",
                                true,
                                null,
                                false,
                                null,
                                0))
                        .toList());
    }
}
