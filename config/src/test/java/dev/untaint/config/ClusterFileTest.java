package dev.untaint.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.topology.ShardInfo;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

class ClusterFileTest {
    private Path file;

    @BeforeEach
    void writeClusterFile(@TempDir Path directory) {
        file = directory.resolve(ClusterFile.FILE_NAME);
        createCluster("one", 7100).write(file);
    }

    @Test
    void readsWhatItWrote() {
        ClusterFile cluster = ClusterFile.read(file);

        assertThat(cluster).isEqualTo(createCluster("one", 7100));
        assertThat(cluster.toTopology().getShards()).containsExactly(new ShardInfo(17, "ledger", 0, 0));
        assertThat(cluster.getAddress(17).getPort()).isEqualTo(7100);
        assertThat(cluster.getAddress(NodeIds.ofLogNode(0, 2)).getPort()).isEqualTo(7020);
    }

    @Test
    void refusesADataDirectoryWithASupplementaryCharacter() throws IOException {
        // The paths of a zip file have such characters in every locale.
        try (var files = FileSystems.newFileSystem(file.resolveSibling("paths.zip"), Map.of("create", true))) {
            Path path = files.getPath("/data-" + Character.toString(0x20BB7));
            var node = new ServiceNodeConfig(
                    "ledger-0", "ledger", 0, 17, 0, "127.0.0.1", 7100, createUrl(7101), path, path);

            assertThatExceptionOfType(InvalidConfigException.class)
                    .isThrownBy(node::createDataDirectory)
                    .withMessageContaining("above U+FFFF");
        }
    }

    @Test
    void refusesARepeatedSetting() throws IOException {
        Files.writeString(file, Files.readString(file).replaceFirst("\"retention_seconds\"", "$0: 7776000, $0"));

        assertThatExceptionOfType(InvalidConfigException.class)
                .isThrownBy(() -> ClusterFile.read(file))
                .withMessageContainingAll("retention_seconds", "in line");
    }

    @Test
    void writesTheMembersThatClientsRead() {
        ObjectNode root = ConfigJson.readObject(file);

        assertThat(root.at("/admin_urls/0").asString()).isEqualTo("http://127.0.0.1:7001");
        assertThat(root.at("/admin_token_file").asString()).isEqualTo("/cluster/admin.token");
        assertThat(root.at("/nodes/3/role").asString()).isEqualTo("service");
        assertThat(root.at("/nodes/3/pid_file").asString()).isEqualTo("/cluster/ledger.pid");
    }

    @Test
    void addedNodesAreNotPartOfTheInitialLayout() {
        ClusterFile initial = ClusterFile.read(file);
        initial.withAddedNodes(List.of(createAddedShard("ledger", 1))).write(file);

        assertThat(ClusterFile.read(file).getAddress(18).getPort()).isEqualTo(7200);
        assertThat(ClusterFile.read(file).toTopology().getShards())
                .isEqualTo(initial.toTopology().getShards());
        assertThat(initial.withAddedNodes(List.of(createAddedShard("sellers", 0)))
                        .toTopology()
                        .hasService("sellers"))
                .isFalse();
    }

    private static NodeConfig createAddedShard(String service, int index) {
        return new ServiceNodeConfig(
                "added",
                service,
                index,
                18,
                0,
                "127.0.0.1",
                7200,
                createUrl(7201),
                Path.of("/added"),
                Path.of("/added.pid"));
    }

    @Test
    void fillsOmittedSettingsWithDefaults() {
        ObjectNode root = ConfigJson.readObject(file);
        root.putObject("settings").put("retention_seconds", 60);
        ConfigJson.write(file, root);

        assertThat(ClusterFile.read(file).settings())
                .isEqualTo(Settings.DEFAULTS.withOverrides(Map.of("retention_seconds", 60)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''        | format_version    | 2            | format_version must be 1
            /settings | retention_second  | 60           | retention_second
            /settings | max_call_depth    | 0            | max_call_depth must be positive
            /nodes/3  | role              | "gateway"    | gateway
            /nodes/3  | host              | null         | host
            /nodes/3  | host              | "192.0.2.1"  | allow_insecure_network
            /nodes/3  | name              | "../x"       | must match
            /nodes/3  | name              | "log-0-0"    | both have name
            /nodes/3  | port              | 7003         | both have port 7003
            /nodes/3  | port              | 70000        | port 70000 is not in
            /nodes/3  | shard             | 1            | shard 1 is not in 0..0
            /nodes/3  | log_group         | 1            | log_group 1 is not in 0..0
            /nodes/3  | data_directory    | "relative"   | absolute
            /nodes/2  | replica           | 1            | both have replica 1
            """)
    void namesTheInvalidMember(String parent, String member, String value, String expectedMessage) {
        ObjectNode root = ConfigJson.readObject(file);
        root.at(parent).asObject().set(member, ConfigJson.MAPPER.readTree(value));
        ConfigJson.write(file, root);

        assertThatExceptionOfType(InvalidConfigException.class)
                .isThrownBy(() -> ClusterFile.read(file))
                .withMessageContainingAll(file.toString(), expectedMessage);
    }

    @Test
    void watcherPassesOnValidChangesOnly() throws IOException, InterruptedException {
        List<ClusterFile> changes = new CopyOnWriteArrayList<>();
        try (ClusterFileWatcher watcher = ClusterFileWatcher.start(file, changes::add)) {
            Files.writeString(file, "{");
            Thread.sleep(1_200);
            createCluster("other", 7200).write(file);
            Thread.sleep(1_200);
            createCluster("one", 7400).write(file.resolveSibling("next.json"));
            Files.writeString(
                    file,
                    Files.readString(file.resolveSibling("next.json"))
                            .replaceAll("(\"tracking_enabled\" ?: ?)true", "$1false"));
            Thread.sleep(1_200);
            ClusterFile original = createCluster("one", 7500);
            original.withNodes(original.nodes(), List.of(original.getNode(17).name()))
                    .write(file);
            Thread.sleep(1_200);
            createCluster("one", 7300).write(file);

            await().until(() -> !changes.isEmpty());
            assertThat(changes).containsExactly(createCluster("one", 7300));
            assertThat(watcher.getCurrent().getAddress(17).getPort()).isEqualTo(7300);
        }
    }

    @Test
    void watcherRepeatsAFailedReload() {
        List<ClusterFile> changes = new CopyOnWriteArrayList<>();
        try (var _ = ClusterFileWatcher.start(file, next -> {
            changes.add(next);
            if (changes.size() == 1) {
                throw new IllegalStateException("the first reload fails");
            }
        })) {
            ClusterFile changed = createCluster("one", 7300);
            changed.write(file);

            await().untilAsserted(() -> assertThat(changes).containsExactly(changed, changed));
        }
    }

    private static ClusterFile createCluster(String clusterId, int shardPort) {
        Path root = Path.of("/cluster");
        List<NodeConfig> nodes = new ArrayList<>();
        for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
            String name = "log-0-" + replica;
            int port = 7000 + 10 * replica;
            nodes.add(new LogNodeConfig(
                    name,
                    0,
                    replica,
                    "127.0.0.1",
                    port,
                    createUrl(port + 1),
                    port + 2,
                    port + 4,
                    root.resolve(name),
                    root.resolve(name + ".pid")));
        }
        nodes.add(new ServiceNodeConfig(
                "ledger-0",
                "ledger",
                0,
                17,
                0,
                "127.0.0.1",
                shardPort,
                createUrl(shardPort + 1),
                root.resolve("ledger"),
                root.resolve("ledger.pid")));
        return new ClusterFile(
                clusterId, "shop", Map.of("a", "b"), Settings.DEFAULTS, root.resolve("admin.token"), nodes, List.of());
    }

    private static URI createUrl(int port) {
        return URI.create("http://127.0.0.1:" + port);
    }
}
