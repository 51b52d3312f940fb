package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterGrowthTest {
    @Test
    void refusesANewNodeWithStaleData(@TempDir Path path) throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(
                path, ClusterSpec.builder("script").service("s0", 1).build());
        Path staleData = Files.createDirectories(path.resolve("data/log-1-2/log-1"));

        try (ClusterGrowth growth = new ClusterGrowth(directory, null, _ -> {})) {
            assertThatThrownBy(() -> growth.writeGroup(List.of("127.0.0.1")))
                    .hasMessageContainingAll("data/log-1-2", "is not empty");
        }

        assertThat(directory.readClusterFile().getLogGroupCount()).isOne();
        assertThat(staleData).exists();
    }

    @Test
    void urlOfANewNodeHasItsIpv6AddressInBrackets(@TempDir Path path) throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(
                path, ClusterSpec.builder("script").service("s0", 1).build());

        try (ClusterGrowth growth = new ClusterGrowth(directory, null, _ -> {})) {
            growth.writeGroup(List.of("::1"));
        }

        assertThat(directory.readClusterFile().getLogNodes(1)).hasSize(3).allSatisfy(node -> {
            assertThat(node.getBaseUrl()).hasHost("[::1]");
            assertThat(node.getPorts()).contains(node.getBaseUrl().getPort());
        });
    }
}
