package dev.untaint.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.Selector;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.config.tls.Credential;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.CertificateIssuer;
import dev.untaint.launcher.CertificateIssuer.RotationStep;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.testkit.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The certificates and health checks of running nodes. */
@Timeout(300)
class CertificateRenewalTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int DNS_NAME_TYPE = 2;

    private static TestCluster cluster;
    private static ClusterFile file;
    private static ClusterTls tls;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        cluster = TestCluster.start(
                directory,
                new ScriptApplication(),
                ClusterSpec.builder(ScriptApplication.NAME)
                        .settings(ClusterSpec.DEVELOPMENT_TLS_SETTINGS)
                        .service("s0", 2));
        file = cluster.getClusterFile();
        tls = ClusterTls.find(file).orElseThrow();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void nodesAreNotReadyFromTheExpiryUntilTheRenewal() throws Exception {
        // The client's connections outlive the certificates.
        try (HttpClient http = createClient()) {
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> replaceCertificates(http, Duration.ofSeconds(4)));
            await().atMost(TIMEOUT).untilAsserted(() -> assertReadiness(http, 503, "expired at", 0));

            replaceCertificates(http, Duration.ofDays(365));
            await().atMost(TIMEOUT).untilAsserted(() -> assertReadiness(http, 200, "ready", 1));
        }

        // Each restarted node needs new connections of every kind, with nodes that have not restarted.
        for (String name : List.of("log-0-2", "s0-0", "s0-1")) {
            cluster.getNodes().stopNode(name);
            cluster.getNodes().up();
        }
        Scripts.setValue(cluster.getServiceClient(), "attacker", "k", "forged");
        cluster.repair(Selector.ofPrincipal("attacker"));
        assertThat(Scripts.getValue(cluster.getServiceClient(), "k")).isEmpty();
    }

    @Test
    void restartedNodesConnectAfterEachStepOfARotationOfTheAuthorities() throws Exception {
        Path peerFile = tls.getNodeFile("log-0-0");
        Credential oldCredential = Credential.read(peerFile);
        String oldContent = Files.readString(peerFile);
        assertThatThrownBy(() -> rotateAuthorities(RotationStep.ISSUE))
                .hasMessageContaining("run the step trust first");
        rotateAuthorities(RotationStep.TRUST);
        assertThatThrownBy(() -> rotateAuthorities(RotationStep.RETIRE))
                .hasMessageContaining("run the step issue first");
        rotateAuthorities(RotationStep.TRUST);

        rotateAuthorities(RotationStep.ISSUE);
        // One machine gets its new file late.
        String newContent = Files.readString(peerFile);
        Files.writeString(peerFile, oldContent);
        restartAndWrite("log-0-0");
        assertThatThrownBy(() -> rotateAuthorities(RotationStep.TRUST))
                .hasMessageContaining("run the step retire first");
        Files.writeString(peerFile, newContent);

        rotateAuthorities(RotationStep.RETIRE);
        restartAndWrite("s0-0");
        assertThat(Credential.readCertificates(tls.getCertificateFile(Authority.LOG)))
                .singleElement()
                .matches(Credential.read(peerFile)::isSignedBy)
                .matches(authority -> !oldCredential.isSignedBy(authority));
    }

    private static void rotateAuthorities(RotationStep step) {
        CertificateIssuer.rotateAuthorities(file, step, Instant.now());
    }

    private static void restartAndWrite(String nodeName) throws InterruptedException {
        cluster.getNodes().stopNode(nodeName);
        cluster.getNodes().up();
        Scripts.setValue(cluster.getServiceClient(), "user", "rotation", nodeName);
    }

    @Test
    void aNodeKeepsItsCertificateWhileItsFileIsIncomplete() throws Exception {
        Path path = tls.getNodeFile("s0-0");
        String content = Files.readString(path);
        Files.writeString(path, content.substring(0, content.length() - 50));
        try (HttpClient http = createClient()) {
            await().atMost(TIMEOUT).untilAsserted(() -> assertReadiness(http, 200, "ready", 1));
        } finally {
            Files.writeString(path, content);
        }
    }

    @Test
    void theNodesOfAPoolShareAName() throws Exception {
        for (NodeConfig node : file.nodes()) {
            String expected = node.name().startsWith("s0") ? "s0.service.untaint.internal" : "admin.untaint.internal";
            assertThat(Credential.readCertificate(tls.getNodeFile(node.name())).getSubjectAlternativeNames())
                    .contains(List.of(DNS_NAME_TYPE, expected));
        }
    }

    private static void replaceCertificates(HttpClient http, Duration remaining) throws Exception {
        Instant expiry = Instant.now().plus(remaining);
        Files.deleteIfExists(tls.getGatewayFile("gateway"));
        for (NodeConfig node : file.nodes()) {
            Files.deleteIfExists(tls.getNodeFile(node.name()));
        }
        CertificateIssuer.issueCertificates(file, expiry.minus(Duration.ofDays(365)));
        try (HttpClient newClient = createClient()) {
            for (NodeConfig node : file.nodes()) {
                assertThat(sendRequest(http, node, "GET", "/metrics").body().lines())
                        .contains("untaint_certificate_expiry_timestamp_seconds " + (double) expiry.getEpochSecond());
                assertThat(sendRequest(newClient, node, "GET", "/health/live")
                                .sslSession()
                                .orElseThrow()
                                .getPeerCertificates())
                        .containsExactly(Credential.readCertificate(tls.getNodeFile(node.name())));
                try (SSLSocket peer = (SSLSocket)
                        TestPeer.openSocket(TestPeer.createContext(file, "log-0-0"), node.host(), node.port())) {
                    assertThat(peer.getSession().getPeerCertificates())
                            .containsExactly(Credential.readCertificate(tls.getNodeFile(node.name())));
                }
            }
        }
    }

    private static void assertReadiness(HttpClient http, int status, String text, double metric) throws Exception {
        for (NodeConfig node : file.nodes()) {
            HttpResponse<String> response = sendRequest(http, node, "GET", "/health/ready");
            assertThat(response.statusCode()).isEqualTo(status);
            assertThat(response.body()).contains(text);
            assertThat(sendRequest(http, node, "HEAD", "/health/ready").statusCode())
                    .isEqualTo(status);
            assertThat(sendRequest(http, node, "GET", "/metrics").body().lines())
                    .contains("untaint_ready " + metric);
        }
    }

    private static HttpClient createClient() {
        return HttpClient.newBuilder()
                .sslContext(tls.createContext(null, Authority.LOG, Authority.SERVICE))
                .build();
    }

    private static HttpResponse<String> sendRequest(HttpClient http, NodeConfig node, String method, String path)
            throws IOException, InterruptedException {
        return http.send(
                HttpRequest.newBuilder(node.getBaseUrl().resolve(path))
                        .method(method, HttpRequest.BodyPublishers.noBody())
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
