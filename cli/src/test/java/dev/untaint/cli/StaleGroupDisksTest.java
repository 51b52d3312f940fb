package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterGrowth;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup from before {@code add-group} is restored, and the group is added again on its earlier disks. */
@Timeout(300)
class StaleGroupDisksTest {
    @TempDir
    Path root;

    @Test
    void staleDisksOfAnAddedGroupDisplaceNoLaterWrite() throws Exception {
        Path path = root.resolve("cluster");
        ClusterDirectory directory = ClusterDirectory.create(
                path,
                ClusterSpec.builder(ScriptApplication.NAME)
                        .service("s0", 1)
                        .basePort(Ports.findFreeRange(60))
                        .build());
        addToBalance(directory, 100);
        copyTree(path, root.resolve("backup"));
        writeGroup(directory);
        moveStreamToNewGroup(directory);
        assertThat(addToBalance(directory, 400)).isEqualTo(500);

        Files.move(path, root.resolve("abandoned"));
        Files.move(root.resolve("backup"), path);
        assertThat(addToBalance(directory, 600)).isEqualTo(700);
        writeGroup(directory);
        List<LogNodeConfig> nodes = directory.readClusterFile().getLogNodes(1);
        for (LogNodeConfig node : nodes) {
            Files.move(node.dataDirectory(), root.resolve(node.name()));
            Files.move(root.resolve("abandoned").resolve(path.relativize(node.dataDirectory())), node.dataDirectory());
            assertThat(runCommand("cluster", "format", "--config", directory.getClusterFilePath(), node.name())
                            .requireSuccess())
                    .contains("Formatted");
        }
        moveStreamToNewGroup(directory);

        assertThat(addToBalance(directory, 1)).isEqualTo(701);
        assertThat(nodes)
                .allSatisfy(node -> assertThat(node.dataDirectory().resolve("log-1/set-aside"))
                        .isNotEmptyDirectory());
    }

    private static void writeGroup(ClusterDirectory directory) {
        try (var growth = new ClusterGrowth(directory, null, _ -> {})) {
            growth.writeGroup(List.of("127.0.0.1"));
        }
    }

    private static void moveStreamToNewGroup(ClusterDirectory directory) throws InterruptedException {
        try (var cluster = InProcessCluster.start(directory, new ScriptApplication());
                var admin = new AdminClient(cluster.getClusterFile());
                var growth = new ClusterGrowth(directory, null, _ -> {})) {
            admin.addGroup(1);
            await().atMost(Duration.ofMinutes(1))
                    .until(admin::getLayout, layout -> layout.logGroups() == 2 && layout.change() == null);
            growth.moveStream("s0-0", 1);
        }
    }

    /** Runs the cluster for one command, and returns the new balance. */
    private static long addToBalance(ClusterDirectory directory, long amount) throws InterruptedException {
        try (var cluster = InProcessCluster.start(directory, new ScriptApplication());
                var services = new ServiceClient(cluster.getClusterFile())) {

            List<?> ops = List.of(
                    Map.of("op", "add", "field", "balance", "delta", amount), Map.of("op", "get", "field", "balance"));
            return services.call("user", "s0", "account", "command", Map.of("ops", ops))
                    .requireSuccess()
                    .body()
                    .at("/results/1")
                    .asLong();
        }
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }
}
