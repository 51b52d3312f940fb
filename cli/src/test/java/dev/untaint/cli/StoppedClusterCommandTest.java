package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code untaint cluster} on a cluster's files, without a node or a connection. */
class StoppedClusterCommandTest {
    @TempDir
    Path directory;

    @BeforeEach
    void createClusterFiles() {
        ClusterDirectory.create(
                directory, ClusterSpec.builder("script").service("s0", 1).build());
    }

    @ParameterizedTest
    @CsvSource({
        "node --config cluster.json s0-0, true",
        "node --config=./cluster.json s0-0, true",
        "node s0-0 --config link/cluster.json, true",
        "node --config copy/cluster.json s0-0, false",
        "node --config missing.json s0-0, false",
        "node --config cluster.json s0-1, false",
        "node s0-0 --config, false",
        "other --config cluster.json s0-0, false"
    })
    void downStopsAProcessOnlyIfItsArgumentsNameTheFileAndTheNode(String arguments, boolean isNode) throws Exception {
        Files.createSymbolicLink(directory.resolve("link"), directory);
        Files.createLink(
                Files.createDirectory(directory.resolve("copy")).resolve("cluster.json"),
                directory.resolve("cluster.json"));
        LocalCluster cluster = LocalCluster.open(directory);
        Path pidFile = cluster.getClusterFile().getNode("s0-0").pidFile();
        Files.createDirectories(pidFile.getParent());
        List<String> command = new ArrayList<>(List.of("sh", "-c", "echo; read line"));
        command.addAll(List.of(arguments.split(" ")));
        Process process =
                new ProcessBuilder(command).directory(directory.toFile()).start();
        try {
            // The first output proves that /proc has the command line.
            assertThat(process.getInputStream().read()).isEqualTo('\n');
            Files.writeString(pidFile, process.pid() + "\n");
            assertThat(cluster.findProcess("s0-0").isPresent()).isEqualTo(isNode);

            runCommand("cluster", "down", "--dir", directory).requireSuccess();

            // The shell exits with 143 after SIGTERM, and with 1 at the end of its input.
            process.getOutputStream().close();
            assertThat(process.waitFor()).isEqualTo(isNode ? 143 : 1);
        } finally {
            process.destroyForcibly();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "add-group",
                "add-shard s0",
                "add-service s1",
                "retire-service s0",
                "move-stream --group=0 s0-0",
                "layout",
                "cancel-change",
                "drain s0-0",
                "activate s0-0"
            })
    void readsTheNamedToken(String subcommand) {
        List<Object> arguments = new ArrayList<>(List.of(("cluster " + subcommand).split(" ")));
        arguments.addAll(List.of("--dir", directory, "--token-file", directory.resolve("missing.token")));

        assertThat(runCommand(arguments.toArray()).requireFailure()).contains("cannot read --token-file");
    }
}
