package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every node as a process of its own. */
class ClusterCommandTest {
    private final int basePort = Ports.findFreeRange(30);

    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() throws InterruptedException {
        if (ClusterDirectory.exists(directory)) {
            LocalCluster.open(directory).down();
        }
    }

    @Test
    void losesNothingOverDownAndUpOrACrash() throws Exception {
        startCluster().requireSuccess();
        LocalCluster cluster = LocalCluster.open(directory);
        for (int index = 0; index < 20; index++) {
            assertThat(incrementCounter(cluster, "user")).isEqualTo(index + 1);
        }
        incrementCounter(cluster, "attacker");

        cluster.pause("s0-0");
        runCommand("cluster", "down", "--dir", directory).requireSuccess();
        assertThat(cluster.findProcesses()).isEmpty();
        runCommand("cluster", "up", "--dir", directory).requireSuccess();
        assertThat(incrementCounter(cluster, "user")).isEqualTo(22);

        assertThat(runCommand("cluster", "start-node", "--dir", directory, "s0-0")
                        .requireFailure())
                .contains("already running");
        cluster.kill("s0-0");
        assertThat(runCommand("cluster", "status", "--dir", directory).requireSuccess())
                .containsPattern("s0-0 +stopped");
        runCommand("cluster", "start-node", "--dir", directory, "s0-0").requireSuccess();
        cluster.up();
        assertThat(incrementCounter(cluster, "user")).isEqualTo(23);
        assertThat(runCommand("repair", "plan", "--dir", directory, "--principal", "attacker")
                        .requireSuccess())
                .containsPattern("Marked requests +1\n");
    }

    @Test
    void growsAndKeepsTheLayoutOverDownAndUp() throws Exception {
        startCluster().requireSuccess();
        incrementCounter(LocalCluster.open(directory), "user");

        runCommand("cluster", "add-group", "--dir", directory, "--base-port", Ports.findFreeRange(12))
                .requireSuccess();
        runCommand("cluster", "move-stream", "--dir", directory, "--group=1", "s0-0")
                .requireSuccess();
        assertThat(runCommand(
                                "cluster",
                                "add-shard",
                                "--dir",
                                directory,
                                "s0",
                                "--host=127.0.0.1",
                                "--base-port",
                                Ports.findFreeRange(2))
                        .requireSuccess())
                .contains("untaint node --config FILE s0-1");
        runCommand("cluster", "add-shard", "--dir", directory, "s0").requireSuccess();
        runCommand("cluster", "down", "--dir", directory).requireSuccess();
        runCommand("cluster", "up", "--dir", directory).requireSuccess();

        assertThat(incrementCounter(LocalCluster.open(directory), "user")).isEqualTo(2);
        assertThat(runCommand("cluster", "layout", "--dir", directory).requireSuccess())
                .containsPattern("s0-0 +1 +50.0%\\ns0-1 +0 +50.0%");
        assertThat(runCommand("cluster", "add-shard", "--dir", directory, "typo")
                        .requireFailure())
                .contains("no service named typo");
        assertThat(runCommand("cluster", "move-stream", "--dir", directory, "--group=5", "s0-0")
                        .requireFailure())
                .contains("log group 5 has not been added");
    }

    @Test
    void addsAServiceThatSurvivesAKilledProcess() throws Exception {
        startCluster().requireSuccess();
        assertThat(runCommand("cluster", "add-service", "--dir", directory, "s1")
                        .requireFailure())
                .contains("has no service 's1'");
        runCommand(
                        "cluster",
                        "add-service",
                        "--dir",
                        directory,
                        "s1",
                        "--app-setting=service_count=2",
                        "--base-port",
                        Ports.findFreeRange(4))
                .requireSuccess();
        LocalCluster cluster = LocalCluster.open(directory);
        assertThat(incrementCounter(cluster, "s1", "user")).isEqualTo(1);
        String home = cluster.getClusterFile().getServiceNodes().getLast().name();
        try (AdminClient admin = new AdminClient(cluster.getClusterFile())) {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> admin.getPlacement().shards().getLast().standbyCurrent());
            cluster.kill(home);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> "s1-0"
                            .equals(admin.getPlacement().shards().getLast().owner()));
        }

        assertThat(incrementCounter(cluster, "s1", "user")).isEqualTo(2);
        assertThat(runCommand("cluster", "status", "--dir", directory).requireSuccess())
                .containsPattern("s1-1 +serving +s1-0")
                .containsPattern("s1-1 +s1-1 +s1-0 +failover");
        runCommand("cluster", "drain", "--dir", directory, home).requireSuccess();
        assertThat(runCommand("cluster", "retire-service", "--dir", directory, "s1")
                        .requireSuccess())
                .containsPattern("s1-0 +0 +retired");
        await().untilAsserted(() -> assertThatThrownBy(() -> incrementCounter(cluster, "s1", "user"))
                .hasMessageContaining("service s1 is retired"));

        cluster.stop("s1-0");
        incrementCounter(cluster, "attacker");
        try (AdminClient admin = new AdminClient(cluster.getClusterFile())) {
            String id = admin.createRepair(Selector.ofPrincipal("attacker"), true);
            assertThat(admin.awaitRepair(id, RepairStatus::isDone).getTaintedRequests())
                    .isEqualTo(1);
            assertThat(admin.pollUntil(
                                    AdminClient.getRepairPath(id) + "/summary",
                                    summary -> summary.path("ready").asBoolean())
                            .toString())
                    .doesNotContain("did not answer");
            assertThat(admin.getClusterStatus().path("down_shards")).isEmpty();
        }
    }

    @Test
    void refusesAPortInUseAndWritesNothing() throws Exception {
        try (ServerSocket occupant = new ServerSocket(basePort + 5, 1, InetAddress.getLoopbackAddress())) {
            assertThat(startCluster().requireFailure()).contains("port " + occupant.getLocalPort());
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void reportsANodeThatExitsAndLeavesNoProcess() {
        assertThat(startCluster("--service-jvm-option=-XX:+NoSuchOption").requireFailure())
                .contains("s0-0 exited at start-up", "NoSuchOption");
        assertThat(LocalCluster.open(directory).findProcesses()).isEmpty();
    }

    @Test
    void refusesOtherOptionsForAnExistingDirectory() throws Exception {
        createStoppedCluster();
        String clusterFile = Files.readString(directory.resolve("cluster.json"));

        assertThat(runCommand("cluster", "up", "--dir", directory, "--shards", 3)
                        .requireFailure())
                .contains("shard_counts");
        assertThat(directory.resolve("cluster.json")).hasContent(clusterFile);
    }

    @Test
    void neverSignalsTheUnrelatedProcessOfAStalePidFile() throws Exception {
        Path pidFile = createStoppedCluster().getClusterFile().getNode("s0-0").pidFile();
        Process unrelated = new ProcessBuilder("sleep", "600").start();
        try {
            Files.createDirectories(pidFile.getParent());
            Files.writeString(pidFile, unrelated.pid() + "\n");

            runCommand("cluster", "down", "--dir", directory).requireSuccess();

            assertThat(unrelated.isAlive()).isTrue();
        } finally {
            unrelated.destroyForcibly();
        }
    }

    @Test
    void explainsInvalidOptions() {
        assertThat(runCommand("cluster", "up", "--dir", directory).requireFailure())
                .contains("--app");
        assertThat(runCommand("cluster", "up", "--dir", directory, "--app", "typo")
                        .requireFailure())
                .contains("typo", "script");
        assertThat(startCluster("--shards=0").requireFailure()).contains("at least one shard");
        assertThat(startCluster("--setting=retention=5").requireFailure()).contains("retention");
        assertThat(startCluster("--effect-url=nowhere").requireFailure()).contains("effect_url");
        assertThat(runCommand("cluster", "down", "--dir", directory).requireFailure())
                .contains("holds no cluster");
        assertThat(directory).isEmptyDirectory();
    }

    private CommandResult startCluster() {
        return startCluster("--shards=1");
    }

    private CommandResult startCluster(String option) {
        return runCommand(
                "cluster", "up", "--dir", directory, "--app=script", "--services=1", "--base-port", basePort, option);
    }

    private LocalCluster createStoppedCluster() {
        ClusterSpec spec = ClusterSpec.builder("script")
                .service("s0", 1)
                .service("s1", 1)
                .basePort(basePort)
                .build();
        return LocalCluster.create(directory, spec);
    }

    private static long incrementCounter(LocalCluster cluster, String principal) throws InterruptedException {
        return incrementCounter(cluster, "s0", principal);
    }

    private static long incrementCounter(LocalCluster cluster, String service, String principal)
            throws InterruptedException {
        List<?> ops = List.of(Map.of("op", "add", "field", "n", "delta", 1), Map.of("op", "get", "field", "n"));
        try (ServiceClient client = new ServiceClient(cluster.getClusterFile())) {
            return client.call(principal, service, "counter", "command", Map.of("ops", ops))
                    .requireSuccess()
                    .body()
                    .at("/results/1")
                    .asLong();
        }
    }
}
