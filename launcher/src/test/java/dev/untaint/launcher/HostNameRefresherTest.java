package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HostNameRefresherTest {
    private final List<String> lookups = new ArrayList<>();
    private final HostNameRefresher refresher =
            new HostNameRefresher(host -> lookups.add(host) && !host.equals("unknown"));

    @Test
    void resolvesNewAndFailedHostsInTheNextRound() {
        refresher.runRound(Set.of("first", "unknown"));
        lookups.clear();
        refresher.runRound(Set.of("first", "unknown", "added"));
        assertThat(lookups).containsExactlyInAnyOrder("unknown", "added");
    }

    /** The timeout is below the interval of the periodic rounds. */
    @Test
    @Timeout(50)
    void resolvesAHostAfterTheChangeThatAddsIt(@TempDir Path directory) throws IOException, InterruptedException {
        Path clusterFile = ClusterDirectory.create(
                        directory,
                        ClusterSpec.builder("shop")
                                .service("ledger", 1)
                                .settings(Map.of("allow_insecure_network", true))
                                .hosts(List.of("first.test"), List.of("first.test"))
                                .build())
                .getClusterFilePath();
        BlockingQueue<String> resolvedHosts = new LinkedBlockingQueue<>();
        Thread thread =
                Thread.ofPlatform().start(() -> new HostNameRefresher(resolvedHosts::add).runRounds(clusterFile));
        try {
            assertThat(resolvedHosts.take()).isEqualTo("first.test");

            Files.writeString(clusterFile, Files.readString(clusterFile).replace("first.test", "second.test"));

            assertThat(resolvedHosts.take()).isEqualTo("second.test");
        } finally {
            thread.interrupt();
        }
    }

    @Test
    void refreshesAResolvedHostPeriodically() {
        for (int round = 0; round <= 2 * HostNameRefresher.ROUNDS_PER_REFRESH; round++) {
            refresher.runRound(Set.of("first"));
        }
        assertThat(lookups).hasSize(3);
    }
}
