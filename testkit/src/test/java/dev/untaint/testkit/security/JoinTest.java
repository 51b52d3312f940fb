package dev.untaint.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Placement;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.JoinedNodeConfig;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.CertificateIssuer;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import dev.untaint.model.placement.Member;
import dev.untaint.runtime.ClusterJoin;
import dev.untaint.runtime.EmbeddedShard;
import dev.untaint.runtime.JoinOptions;
import dev.untaint.server.replica.LogFormatter;
import dev.untaint.testkit.TestCluster;
import dev.untaint.transport.JoinExchange;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** A process joins with a seed and a certificate, and takes all shards of its service. */
@Timeout(180)
class JoinTest {
    private static final String NAME = "extra";

    @TempDir
    Path directory;

    @Test
    void takesTheShardOfADrainedProcessAndGivesItBack() throws InterruptedException {
        try (TestCluster cluster =
                TestCluster.start(directory.resolve("cluster"), new ScriptApplication(), Scripts.createSpec(1))) {
            ClusterFile file = cluster.getClusterFile();
            AdminClient admin = cluster.getAdminClient();
            ServiceClient services = cluster.getServiceClient();
            Scripts.setValue(services, "user", "k", "before");
            CertificateIssuer.issueJoinCertificate(file, NAME, "s0", "127.0.0.1", Instant.now());
            assertThatThrownBy(() -> ClusterJoin.registerProcess(createOptions(file, NAME, "s1")))
                    .hasMessageContaining("certificate is not one of node extra of service s1");
            assertThatThrownBy(() -> ClusterJoin.registerProcess(createOptions(file, "s0-0", "s0")))
                    .hasMessageContaining("name s0-0");
            assertThatThrownBy(() -> admin.setProcessState("typo", "draining"))
                    .hasMessageContaining("no service process named typo");

            Path joinedFile = ClusterJoin.registerProcess(createOptions(file, NAME, "s0"));
            try (EmbeddedShard joined = EmbeddedShard.start(joinedFile, NAME, new ScriptApplication())) {
                waitForShard(admin, shard -> NAME.equals(shard.standby()) && shard.standbyCurrent());
                assertThat(joined.isReady()).isTrue();
                admin.setProcessState("s0-0", "draining");
                waitForShard(admin, shard -> NAME.equals(shard.owner()) && shard.standby() == null);
                assertThatThrownBy(() -> admin.setProcessState(NAME, "removed"))
                        .hasMessageContaining("last active process");

                Scripts.setValue(services, "attacker", "k", "forged");
                assertThat(cluster.repair(Selector.ofPrincipal("attacker")).isDone())
                        .isTrue();
                assertThat(Scripts.getValue(services, "k")).isEqualTo("before");
                Scripts.setValue(services, "user", "k", "after");
                for (LogNodeConfig node : file.getLogNodes()) {
                    try (AdminClient ofNode = AdminClient.createForNode(file, node)) {
                        await().ignoreExceptions()
                                .atMost(Duration.ofSeconds(30))
                                .until(() -> ofNode.getList("/v1/children"), List::isEmpty);
                    }
                }
                admin.setProcessState("s0-0", "active");
                waitForShard(admin, Placement.Shard::standbyCurrent);
            }
            assertThat(Scripts.getValue(services, "k")).isEqualTo("after");
            waitForShard(admin, shard -> "s0-0".equals(shard.owner()));
            assertThat(admin.getPlacement().moves())
                    .extracting(Placement.Move::cause)
                    .containsExactly("handover", "handover");

            admin.setProcessState(NAME, "removed");
            assertThatThrownBy(() -> ClusterJoin.registerProcess(createOptions(file, NAME, "s0")))
                    .hasMessageContaining("has been removed");
            Member member = ((JoinedNodeConfig) ClusterFile.read(joinedFile).getNode(NAME)).toMember();
            var fetch = new JoinExchange.Request(member.withNodeId(Member.NONE), false, false);
            SSLContext tls = ClusterTls.find(file).orElseThrow().createNodeContext(NAME, Authority.LOG);
            for (LogNodeConfig node : file.getLogNodes()) {
                var address = new InetSocketAddress(node.host(), node.port());
                await().atMost(Duration.ofSeconds(30))
                        .until(
                                () -> JoinExchange.sendRequest(address, tls, fetch)
                                        .clusterFile(),
                                String::isEmpty);
            }
        }
    }

    @Test
    void runningProcessWitnessesTheLossOfItsOwnRegistration() throws Exception {
        ClusterDirectory clusterDirectory = ClusterDirectory.create(
                directory.resolve("cluster"),
                Scripts.createSpec(1).basePort(Ports.findFreeRange(30)).build());
        try (InProcessCluster cluster = InProcessCluster.start(clusterDirectory, new ScriptApplication());
                AdminClient admin = new AdminClient(cluster.getClusterFile());
                ServiceClient services = new ServiceClient(cluster.getClusterFile())) {
            ClusterFile file = cluster.getClusterFile();
            Scripts.setValue(services, "user", "k", "acknowledged");
            CertificateIssuer.issueJoinCertificate(file, NAME, "s0", "127.0.0.1", Instant.now());
            Path joinedFile = ClusterJoin.registerProcess(createOptions(file, NAME, "s0"));
            try (EmbeddedShard _ = EmbeddedShard.start(joinedFile, NAME, new ScriptApplication())) {
                waitForShard(admin, shard -> NAME.equals(shard.standby()) && shard.standbyCurrent());
                cluster.close();

                for (LogNodeConfig node : file.getLogNodes()) {
                    Files.move(node.dataDirectory(), directory.resolve(node.name()));
                    LogFormatter.formatNode(node);
                    cluster.startNode(node.name());
                }
                await().atMost(Duration.ofMinutes(1))
                        .untilAsserted(() -> assertThatThrownBy(admin::getClusterStatus)
                                .hasMessageContaining("s0-0 has acknowledgements that this log lacks"));
            }
        }
    }

    @Test
    void learnsOfARemovedGatewayWithinSeconds() throws InterruptedException {
        try (TestCluster cluster =
                TestCluster.start(directory.resolve("cluster"), new ScriptApplication(), Scripts.createSpec(1))) {
            ClusterFile file = cluster.getClusterFile();
            CertificateIssuer.issueJoinCertificate(file, NAME, "s0", "127.0.0.1", Instant.now());
            Path joinedFile = ClusterJoin.registerProcess(createOptions(file, NAME, "s0"));
            try (EmbeddedShard _ = EmbeddedShard.start(joinedFile, NAME, new ScriptApplication())) {
                Path clusterFile = directory.resolve("cluster").resolve(ClusterFile.FILE_NAME);
                ObjectNode root = ConfigJson.readObject(clusterFile);
                root.withObjectProperty("settings").putArray("trusted_gateways").add("other");
                ConfigJson.write(clusterFile, root);

                await().atMost(Duration.ofSeconds(20))
                        .until(
                                () -> ClusterFile.read(joinedFile).settings().trustedGateways(),
                                List.of("other")::equals);
            }
        }
    }

    private JoinOptions createOptions(ClusterFile file, String name, String service) {
        int port = Ports.findFreeRange(2);
        return new JoinOptions(
                List.of(file.getNode("log-0-2").getAddress()),
                name,
                service,
                "127.0.0.1",
                port,
                port + 1,
                directory.resolve(name),
                ClusterTls.find(file).orElseThrow().getDirectory());
    }

    private static void waitForShard(AdminClient admin, Predicate<Placement.Shard> condition) {
        await().atMost(Duration.ofMinutes(1))
                .until(() -> admin.getPlacement().shards().getFirst(), condition);
    }
}
