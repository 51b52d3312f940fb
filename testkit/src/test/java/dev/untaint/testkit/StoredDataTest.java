package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories that released versions wrote. They are never written again: a release adds its own, with
 * {@code -Dtest=StoredDataTest -Duntaint.storedDataVersion=VERSION}.
 */
class StoredDataTest {
    private static final Path ARCHIVES =
            Path.of("src/test/resources/stored-data").toAbsolutePath();

    @TempDir
    Path directory;

    @Test
    void opensWhatThisVersionWrites() throws InterruptedException {
        writeData();
        String version = System.getProperty("untaint.storedDataVersion");
        if (version != null) {
            runJarTool("--create", "--no-manifest", "--file", getArchive(version), "-C", directory.toString(), "data");
        }
        verifyData();
    }

    @ParameterizedTest
    @ValueSource(strings = "0.1.0")
    void opensWhatAReleaseWrote(String version) throws InterruptedException {
        runJarTool("--extract", "--file", getArchive(version), "--dir", directory.toString());
        verifyData();
    }

    /** Leaves a finished repair and an attack in a checkpoint, and further commands in the replicated log only. */
    private void writeData() throws InterruptedException {
        try (ScriptCluster script = startCluster()) {
            script.runCommand(
                    "ada", "k", Op.set("rate", 80), Op.set("city", "Tromsø"), Op.send("k", Op.add("total", 1)));
            script.runCommand("mallory", "k", Op.set("rate", 500), Op.emit("email", 0));
            script.runCommand("bob", "k", Op.get("rate"), Op.call("k", Op.add("total", 10)));
            script.cluster().awaitQuiescence();
            script.cluster().repair(Selector.ofPrincipal("mallory"));
            script.runCommand("eve", "k", Op.set("rate", 900));
            script.cluster().getAdminClient().post("/v1/checkpoints", Map.of());
            script.runCommand("bob", "k", Op.get("rate"), Op.call("k", Op.add("total", 100)));
            script.runCommand("ada", "k", Op.call("k", Op.add("total", 1_000)));
        }
    }

    private void verifyData() throws InterruptedException {
        try (ScriptCluster script = startCluster()) {
            assertThat(script.getFields("s0", "k")).isEqualTo(Map.of("rate", 900, "city", "Tromsø"));
            assertThat(script.getFields("s1", "k")).isEqualTo(Map.of("total", 1_101));
            RepairStatus first = script.cluster().getAdminClient().getRepair("1");
            assertThat(script.getMemberIds(first)).hasSize(2);
            assertThat(script.getList(first, "effects")).hasSize(1);

            RepairStatus second = script.cluster().repair(Selector.ofPrincipal("eve"));

            assertThat(second.getEpoch()).isEqualTo(2);
            assertThat(script.getFields("s0", "k")).containsEntry("rate", 80);
            assertThat(script.getFields("s1", "k")).isEqualTo(Map.of("total", 1_001));
        }
    }

    /** The cluster file is new each time, because ports and paths differ. The history never expires. */
    private ScriptCluster startCluster() throws InterruptedException {
        ClusterSpec.Builder spec = ClusterSpec.builder(ScriptApplication.NAME)
                .service("s0", 1)
                .service("s1", 1)
                .settings(Map.of("retention_seconds", Duration.ofDays(50 * 365).toSeconds()));
        ClusterDirectory files = ClusterDirectory.exists(directory)
                ? ClusterDirectory.open(directory)
                : ClusterDirectory.create(
                        directory,
                        spec.basePort(Ports.findFreeRange(spec.build())).build());
        ClusterFile file = files.readClusterFile();
        new ClusterFile(
                        "stored-data",
                        file.application(),
                        file.applicationSettings(),
                        file.settings(),
                        file.adminTokenFile(),
                        file.nodes(),
                        file.addedNodes())
                .write(files.getClusterFilePath());
        return new ScriptCluster(new TestCluster(InProcessCluster.start(files, new ScriptApplication())));
    }

    private static String getArchive(String version) {
        return ARCHIVES.resolve(version + ".zip").toString();
    }

    private static void runJarTool(String... arguments) {
        assertThat(ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
