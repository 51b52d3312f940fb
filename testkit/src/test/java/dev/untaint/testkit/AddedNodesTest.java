package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Placement;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterGrowth;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import dev.untaint.runtime.ClusterJoin;
import dev.untaint.runtime.JoinOptions;
import dev.untaint.runtime.ShardServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes are added with an operator's copy of the cluster file, which no running node reads. */
@Timeout(180)
class AddedNodesTest {
    private static final String HOST = "127.0.0.1";

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private AdminClient admin;
    private ClusterGrowth growth;

    @BeforeEach
    void startCluster() throws InterruptedException, IOException {
        ClusterSpec spec = ClusterSpec.builder(ScriptApplication.NAME)
                .service("s0", 1)
                .basePort(Ports.findFreeRange(30))
                .build();
        cluster = InProcessCluster.start(
                ClusterDirectory.create(directory.resolve("cluster"), spec), new ScriptApplication());
        admin = new AdminClient(cluster.getClusterFile());
        Path copy = Files.createDirectory(directory.resolve("copy"));
        cluster.getClusterFile().write(copy.resolve(ClusterFile.FILE_NAME));
        growth = new ClusterGrowth(new ClusterDirectory(copy), null, _ -> {});
    }

    @AfterEach
    void stopCluster() {
        growth.close();
        admin.close();
        cluster.close();
    }

    @Test
    void addedServiceKeepsItsSettingsItsNameAndItsId() throws InterruptedException {
        ClusterFile original = cluster.getClusterFile();
        Map<String, String> settings = Map.of("service_count", "2");
        var added = (ServiceNodeConfig)
                growth.writeService("s1", 1, List.of(HOST), settings).getFirst();
        admin.addService(List.of(added), settings);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> admin.getLayout().findShard("s1-0").isPresent());
        original.write(directory.resolve("copy").resolve(ClusterFile.FILE_NAME));

        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(joinProcess("extra", "s1").applicationSettings())
                        .containsAllEntriesOf(settings));
        assertThat(admin.moveStream("s1-0", 0).change()).isNull();
        assertThat(growth.writeShard("s0", null, HOST).shardId()).isEqualTo(added.shardId() + 1);
    }

    @Test
    void newShardAvoidsTheNameOfAJoinedProcess() throws InterruptedException {
        joinProcess("s0-1", "s0");

        assertThat(growth.writeShard("s0", null, HOST).name()).isEqualTo("s0-1-home");
    }

    @Test
    void newNodesAvoidTheNamesOfRemovedProcesses() throws InterruptedException {
        waitForShard(Placement.Shard::serving);
        for (String name : List.of("s0-1", "s0-1-home", "s1-0")) {
            joinProcess(name, "s0");
            admin.setProcessState(name, "removed");
        }

        assertThat(admin.isProcessNameUsed("s0-1-home")).isTrue();
        assertThat(growth.writeShard("s0", null, HOST).name()).isEqualTo("s0-1-home-2");
        assertThat(growth.writeService("s1", 1, List.of(HOST), Map.of())
                        .getFirst()
                        .name())
                .isEqualTo("s1-0-home");
    }

    @Test
    void layoutHasTheNodeNameThatAnAddedServiceRegistered() throws InterruptedException {
        waitForShard(Placement.Shard::serving);
        joinProcess("s1-0", "s0");
        admin.setProcessState("s1-0", "removed");
        var added = (ServiceNodeConfig)
                growth.writeService("s1", 1, List.of(HOST), Map.of()).getFirst();
        admin.addService(List.of(added), Map.of());
        await().atMost(Duration.ofMinutes(1))
                .until(() -> admin.getLayout().shards().size() == 2);

        assertThat(admin.moveStream("s1-0-home", 0).findShard("s1-0-home")).isPresent();
    }

    @Test
    void removedProcessCannotBeActivatedOrDrained() throws InterruptedException {
        waitForShard(Placement.Shard::serving);
        joinProcess("extra", "s0");
        admin.setProcessState("extra", "removed");

        for (String state : List.of("active", "draining")) {
            assertThatThrownBy(() -> admin.setProcessState("extra", state))
                    .hasMessageContaining("extra has been removed");
        }
        assertThatThrownBy(() -> admin.setProcessState("s0-0", "draining")).hasMessageContaining("last active process");
        assertThat(admin.getPlacement().processes())
                .extracting(Placement.ServiceProcess::name)
                .containsExactly("s0-0");
        admin.setProcessState("extra", "removed");
    }

    @Test
    void callOnAGroupThatIsNotYetInTheLayoutIsRetryable() {
        var clusterDirectory = new ClusterDirectory(directory.resolve("cluster"));
        try (var client = new AdminClient(
                cluster.getClusterFile(), cluster.getClusterFile().readAdminToken(), Duration.ofSeconds(1))) {
            cluster.getClusterFile()
                    .withAddedNodes(growth.writeGroup(List.of(HOST)))
                    .write(clusterDirectory.getClusterFilePath());

            await().atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThatThrownBy(() -> client.getList("/v1/history?group=1"))
                            .hasMessageContainingAll(
                                    "log group 1 is not yet in this node's layout",
                                    "cluster file",
                                    "cluster add-group"));
        }
        assertThatThrownBy(() -> admin.getList("/v1/history?group=2")).hasMessageContaining("group must be below 1");
    }

    @Test
    void serviceClientReachesAServiceThatOnlyAJoinedProcessServes() throws InterruptedException {
        try (ShardServer _ = ShardServer.start(registerProcess("extra", "s0"), "extra", new ScriptApplication());
                var client = new ServiceClient(cluster.getClusterFile())) {
            waitForShard(shard -> "extra".equals(shard.standby()) && shard.standbyCurrent());
            admin.setProcessState("s0-0", "draining");
            waitForShard(shard -> "extra".equals(shard.owner()));
            admin.getPlacement()
                    .processes()
                    .forEach(process -> client.addProcess(process.service(), process.httpUrl()));
            cluster.stopNode("s0-0");

            assertThat(client.callIdempotently(
                                    "ada", "s0", "key", "command", "{\"ops\":[]}", "1", Duration.ofSeconds(2))
                            .status())
                    .isEqualTo(200);
        }
    }

    private void waitForShard(Predicate<Placement.Shard> condition) {
        await().ignoreExceptions()
                .atMost(Duration.ofMinutes(1))
                .until(() -> admin.getPlacement().shards().getFirst(), condition);
    }

    private ClusterFile joinProcess(String name, String service) throws InterruptedException {
        return ClusterFile.read(registerProcess(name, service));
    }

    private Path registerProcess(String name, String service) throws InterruptedException {
        int port = Ports.findFreeRange(2);
        return ClusterJoin.registerProcess(new JoinOptions(
                List.of(cluster.getClusterFile().getNode("log-0-0").getAddress()),
                name,
                service,
                HOST,
                port,
                port + 1,
                directory.resolve(name),
                null));
    }
}
