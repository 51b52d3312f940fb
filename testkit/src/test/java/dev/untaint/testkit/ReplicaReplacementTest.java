package dev.untaint.testkit;

import static dev.untaint.testkit.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ClusterFileWatcher;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.launcher.ClusterGrowth;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
import dev.untaint.oracle.Value;
import dev.untaint.server.replica.ReplacementFile;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Spares replace all three nodes of group 0, and so of the metadata group, one after another, with TLS. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ReplicaReplacementTest {
    private static final String KEY = CounterLoad.getKey(0);

    @TempDir
    Path directory;

    @Test
    void clusterOutlivesAllItsFirstLogNodes() throws Exception {
        ClusterSpec.Builder spec = ProcessCluster.createRestartSpec()
                .logSpareCount(3)
                .settings(ClusterSpec.DEVELOPMENT_TLS_SETTINGS)
                .settings(Map.of("replica_replacement_seconds", 1));
        try (ProcessCluster cluster = new ProcessCluster(directory, spec)) {
            LocalCluster nodes = cluster.getNodes();
            // A spare starts only when it is needed, so that it replaces no node that is merely slow on a loaded
            // machine.
            nodes.up(node -> !node.name().startsWith("log-spare"));
            cluster.runCommand("user", KEY, Op.set("note", "honest"));
            cluster.runCommand("attacker", KEY, Op.set("note", "forged"));
            CounterLoad load = new CounterLoad(nodes.getClusterFile());
            try (load) {
                nodes.pause("log-0-0");
                awaitReplacement(nodes, "log-spare-0");
                nodes.resume("log-0-0");
                waitForPage(nodes, "log-0-0", "/health/ready", "replaced by log-spare-0");
                for (int index : List.of(1, 2)) {
                    nodes.kill("log-0-" + index);
                    awaitReplacement(nodes, "log-spare-" + index);
                }
            }
            cluster.awaitQuiescence();

            // Neither the wiped nodes nor the killed ones know of all replacements.
            cluster.killAllNodes();
            cluster.killAndWipeNode("s0-0");
            cluster.killAndWipeNode("log-spare-1");
            nodes.up(node -> !List.of("log-0-0", "log-0-1").contains(node.name()));
            waitForPage(nodes, "log-0-2", "/health/ready", "replaced by log-spare-2");
            waitForPage(nodes, "log-0-2", "/v1/status", "runs no replica");
            assertThat(cluster.getDataDirectory("log-0-2").resolve("log-0/log")).isNotEmptyDirectory();
            cluster.verifyCounters(load);
            cluster.applyRepair("attacker");
            assertThat(cluster.readFields("s0", KEY)).containsEntry("note", Value.of("honest"));
            cluster.verifyHistory();
        }
    }

    @Test
    void spareFromEarlierClusterReplacesNoNode() throws Exception {
        ClusterSpec.Builder spec =
                ProcessCluster.createRestartSpec().logSpareCount(1).settings(ClusterSpec.DEVELOPMENT_TLS_SETTINGS);
        try (ProcessCluster cluster = new ProcessCluster(directory, spec)) {
            LocalCluster nodes = cluster.getNodes();
            int nodeId = nodes.getClusterFile().getNode("log-0-0").getNodeId();
            ReplacementTable staleTable =
                    ReplacementTable.EMPTY.withReplacement(new Replacement(nodeId, 1, "log-spare-0"));
            var tableFile = new ReplacementFile(Files.createDirectories(cluster.getDataDirectory("log-spare-0")));
            tableFile.writeTable(staleTable);

            nodes.startNode("log-spare-0");
            waitForPage(nodes, "log-spare-0", "/health/ready", "earlier cluster");
            nodes.up(node -> !node.name().startsWith("log-spare"));
            cluster.runCommand("user", KEY, Op.set("note", "honest"));

            assertThat(cluster.readFields("s0", KEY)).containsEntry("note", Value.of("honest"));
            for (String nodeName : List.of("log-0-0", "log-0-1", "log-0-2")) {
                waitForPage(nodes, nodeName, "/health/ready", "\"ready\"");
                assertThat(cluster.getDataDirectory(nodeName).resolve("replacements"))
                        .doesNotExist();
            }
            waitForPage(nodes, "log-spare-0", "/health/ready", "earlier cluster");
            assertThat(tableFile.readTable()).isEqualTo(staleTable);
        }
    }

    @Test
    void replacementsOfAnEarlierClusterEvictNoRunningNode() throws Exception {
        ClusterSpec.Builder spec =
                ProcessCluster.createRestartSpec().logSpareCount(2).settings(ClusterSpec.DEVELOPMENT_TLS_SETTINGS);
        try (ProcessCluster cluster = new ProcessCluster(directory, spec)) {
            LocalCluster nodes = cluster.getNodes();
            ReplacementTable staleTable = ReplacementTable.EMPTY
                    .withReplacement(new Replacement(NodeIds.ofLogNode(0, 1), 1, "log-spare-0"))
                    .withReplacement(new Replacement(NodeIds.ofLogNode(0, 2), 1, "log-spare-1"));
            nodes.up(node -> !node.name().startsWith("log-spare"));
            cluster.runCommand("user", KEY, Op.set("note", "honest"));
            nodes.kill("log-0-0");

            for (String nodeName : List.of("log-0-0", "log-spare-0", "log-spare-1")) {
                new ReplacementFile(Files.createDirectories(cluster.getDataDirectory(nodeName))).writeTable(staleTable);
                nodes.startNode(nodeName);
            }

            waitForPage(nodes, "log-spare-1", "/health/ready", "earlier cluster");
            for (String nodeName : List.of("log-0-0", "log-0-1", "log-0-2")) {
                waitForPage(nodes, nodeName, "/health/ready", "\"ready\"");
                assertThat(new ReplacementFile(cluster.getDataDirectory(nodeName)).readTable())
                        .isEqualTo(ReplacementTable.EMPTY);
            }
            assertThat(cluster.readFields("s0", KEY)).containsEntry("note", Value.of("honest"));
        }
    }

    @Test
    void usableSpareReplacesANodeWhileAGroupIsOnlyInTheFile() throws Exception {
        ClusterSpec.Builder spec = ProcessCluster.createRestartSpec()
                .logSpareCount(2)
                .settings(ClusterSpec.DEVELOPMENT_TLS_SETTINGS)
                .settings(Map.of("replica_replacement_seconds", 1));
        try (ProcessCluster cluster = new ProcessCluster(directory, spec);
                ClusterGrowth growth = new ClusterGrowth(cluster.getNodes().getDirectory(), null, _ -> {})) {
            LocalCluster nodes = cluster.getNodes();
            nodes.startNode("log-spare-0");
            waitForPage(nodes, "log-spare-0", "/health/ready", "\"ready\"");
            // The spare cannot write its file while a directory has that name.
            Path temporaryFile = cluster.getDataDirectory("log-spare-0").resolve("replacements.tmp");
            waitUntil(
                    "a directory at " + temporaryFile,
                    () -> temporaryFile.toFile().mkdir());
            waitForPage(nodes, "log-spare-0", "/health/ready", "cannot write to data_directory");
            nodes.up(node -> !node.name().startsWith("log-spare"));
            growth.writeGroup(List.of(nodes.getClusterFile().nodes().getFirst().host()));
            Thread.sleep(ClusterFileWatcher.POLL_INTERVAL.multipliedBy(2));

            nodes.kill("log-0-2");

            awaitReplacement(nodes, "log-spare-1");
        }
    }

    private static void awaitReplacement(LocalCluster nodes, String spareName) {
        nodes.startNode(spareName);
        waitForPage(nodes, spareName, "/metrics", "untaint_history_bytes");
        waitForPage(nodes, spareName, "/health/ready", "\"ready\"");
    }

    private static void waitForPage(LocalCluster nodes, String nodeName, String path, String expectedText) {
        ClusterFile file = nodes.getClusterFile();
        HttpRequest request = HttpRequest.newBuilder(
                        file.getNode(nodeName).getBaseUrl().resolve(path))
                .timeout(Duration.ofSeconds(5))
                .build();
        try (HttpClient http = HttpClient.newBuilder()
                .sslContext(ClusterTls.find(file).orElseThrow().createAdminClientContext())
                .build()) {
            waitUntil(expectedText + " in " + request.uri(), () -> {
                try {
                    return http.send(request, HttpResponse.BodyHandlers.ofString())
                            .body()
                            .contains(expectedText);
                } catch (IOException _) {
                    return false;
                }
            });
        }
    }
}
