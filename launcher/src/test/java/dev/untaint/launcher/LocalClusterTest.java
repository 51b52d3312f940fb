package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.config.NodeConfig;
import dev.untaint.control.lineage.LogIds;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalClusterTest {
    /** The node that is started is {@code log-0-0}. Its leader may be a peer on another host. */
    @ParameterizedTest
    @ValueSource(strings = {"log-0-0", "log-0-1"})
    void upWaitsForALogNodeThatReportsALossAfterItWasReady(String leaderName, @TempDir Path path) throws Exception {
        ClusterDirectory directory = ClusterDirectory.create(
                path, ClusterSpec.builder("script").service("s0", 1).build());
        NodeConfig node = directory.readClusterFile().getNode("log-0-0");
        Optional<String> lossError = Optional.of(LogIds.ACCEPT_LOSS_COMMAND);
        Optional<String> unchecked = Optional.of(Readiness.UNCHECKED_ERROR);
        Queue<Optional<String>> probeResults =
                new ArrayDeque<>(List.of(Optional.empty(), unchecked, unchecked, lossError, lossError));
        List<String> command = new ArrayList<>(List.of("sh", "-c", "echo; read line"));
        command.addAll(NodeCommand.getArguments(directory.getClusterFilePath(), node));
        Process process = new ProcessBuilder(command).start();
        try {
            // The first output proves that /proc has the command line.
            assertThat(process.getInputStream().read()).isEqualTo('\n');
            NodeProcess.writePidFile(node, process.pid());

            LocalCluster.open(path)
                    .up(
                            node::equals,
                            probed -> !probed.name().equals(leaderName) || probeResults.isEmpty()
                                    ? Optional.empty()
                                    : probeResults.remove());

            assertThat(probeResults).isEmpty();
        } finally {
            process.destroyForcibly();
        }
    }
}
