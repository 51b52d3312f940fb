package dev.untaint.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.launcher.CertificateIssuer;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterLayout;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.server.LogNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Issuing certificates, and the checks with which a node starts. No test here opens a connection. */
class CertificatesTest {
    @TempDir
    Path directory;

    private ClusterFile cluster;
    private ClusterTls tls;

    @BeforeEach
    void createCluster() {
        cluster = ClusterDirectory.create(directory, Scripts.createSpec(1).build())
                .readClusterFile();
        tls = ClusterTls.find(cluster).orElseThrow();
    }

    @Test
    void makesEveryKeyReadableByItsOwnerOnly() throws IOException {
        try (Stream<Path> paths = Files.walk(tls.getDirectory())) {
            List<Path> files = paths.filter(Files::isRegularFile).toList();
            assertThat(files)
                    .hasSize(2 * Authority.values().length + cluster.nodes().size() + 2);
            assertThat(formatMode(tls.getCauseKeyFile())).isEqualTo("rw-------");
            for (Path file : files) {
                boolean hasKey = Files.readString(file).contains("PRIVATE KEY");
                assertThat(hasKey).isEqualTo(file.toString().endsWith(".pem"));
                if (hasKey) {
                    assertThat(formatMode(file) + formatMode(file.getParent())).isEqualTo("rw-------rwx------");
                }
            }
        }
    }

    /** A time at the end of the key makes the tokens with the public key valid until then. */
    @Test
    void causeKeyHasAStartTimeOnlyIfTheClusterMayHaveRunWithoutTls() throws IOException {
        ClusterDirectory files = ClusterDirectory.open(directory);
        Instant now = Instant.now();
        assertThat(tls.getCauseKeyFile()).content().doesNotContain(".");

        FileUtils.deleteDirectory(tls.getDirectory().toFile());
        files.issueCertificates(now);
        assertThat(tls.getCauseKeyFile()).content().doesNotContain(".");

        FileUtils.deleteDirectory(tls.getDirectory().toFile());
        ConfigJson.write(
                directory.resolve("spec.json"),
                ClusterSpec.builder("script").service("s0", 1).build());
        files.issueCertificates(now);
        assertThat(tls.getCauseKeyFile()).content().endsWith("." + now.toEpochMilli() + "\n");
    }

    /** A cause without a secret key is valid if it precedes the start time. */
    @Test
    @ExpectedFailure(message = "the second cause key")
    void causeKeyOfAnEmptiedDirectoryHasNoLaterStartTimeIfTlsWasTurnedOnLater() throws IOException {
        ClusterDirectory files = ClusterDirectory.open(directory);
        Instant tlsStart = Instant.now();
        FileUtils.deleteDirectory(tls.getDirectory().toFile());
        ConfigJson.write(
                directory.resolve("spec.json"),
                ClusterSpec.builder("script").service("s0", 1).build());
        files.issueCertificates(tlsStart);
        FileUtils.deleteDirectory(tls.getDirectory().toFile());
        Instant renewal = tlsStart.plusSeconds(60);

        files.issueCertificates(renewal);

        assertThat(Files.readString(tls.getCauseKeyFile()))
                .as("the second cause key")
                .doesNotEndWith("." + renewal.toEpochMilli() + "\n");
    }

    @Test
    void issuesOnlyWhatIsMissingOrNamesAnotherHost() throws IOException {
        assertThat(CertificateIssuer.issueCertificates(cluster, Instant.now())).isEmpty();
        ClusterFile larger = ClusterLayout.createClusterFile(
                Scripts.createSpec(2)
                        .hosts(List.of("127.0.0.1"), List.of("127.0.0.1", "127.0.0.1", "localhost"))
                        .build(),
                directory.toRealPath());

        assertThat(CertificateIssuer.issueCertificates(larger, Instant.now()))
                .containsExactly(tls.getNodeFile("log-0-2"), tls.getNodeFile("s0-1"));
    }

    @Test
    void renewsCertificatesBeforeTheyExpireAndKeepsTheAuthorities() {
        assertThat(CertificateIssuer.issueCertificates(cluster, Instant.now().plus(Duration.ofDays(320))))
                .hasSize(cluster.nodes().size() + 1)
                .doesNotContain(tls.getCertificateFile(Authority.LOG));
    }

    @Test
    void createsNoSecondAuthorityWhereItsKeyIsAbsent() throws IOException {
        Files.delete(tls.getAuthorityFile(Authority.SERVICE));
        Files.delete(tls.getNodeFile("s0-0"));

        assertInvalid(() -> CertificateIssuer.issueCertificates(cluster, Instant.now()), "service-ca.pem");
    }

    @Test
    void aNodeRefusesToStartWithAnUnsuitableCertificate() throws IOException {
        Path file = tls.getNodeFile("log-0-0");
        ThrowingCallable start = () -> LogNode.start(directory.resolve(ClusterFile.FILE_NAME), "log-0-0");

        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        assertInvalid(start, "readable by every user");
        Files.move(tls.getNodeFile("log-0-1"), file, StandardCopyOption.REPLACE_EXISTING);
        assertInvalid(start, "expected CN=log-0-0");
        Files.delete(file);
        assertInvalid(start, "untaint tls create");
        CertificateIssuer.issueCertificates(cluster, Instant.now().minus(Duration.ofDays(400)));
        assertInvalid(start, "expired");
    }

    @Test
    void refusesAndRenewsACertificateWithAnotherKeyOrAuthority(@TempDir Path otherDirectory) throws IOException {
        ClusterFile other = ClusterDirectory.create(
                        otherDirectory, Scripts.createSpec(1).build())
                .readClusterFile();
        String foreign = Files.readString(ClusterTls.find(other).orElseThrow().getNodeFile("s0-0"));
        Path file = tls.getNodeFile("s0-0");
        Pattern keyBlock = Pattern.compile("(?s)-----BEGIN PRIVATE KEY-----.*-----END PRIVATE KEY-----");
        String foreignKey =
                keyBlock.matcher(foreign).results().findFirst().orElseThrow().group();
        ThrowingCallable load = () -> tls.createNodeContext("s0-0", Authority.LOG);

        Files.writeString(file, keyBlock.matcher(Files.readString(file)).replaceFirst(foreignKey));
        assertInvalid(load, "does not match its certificate");
        assertThat(CertificateIssuer.issueCertificates(cluster, Instant.now())).containsExactly(file);
        Files.writeString(file, foreign);
        assertInvalid(load, "is not signed by an authority");
    }

    @Test
    void aHostBeyondLoopbackNeedsTlsOrTheExplicitSetting() {
        List<String> hosts = List.of("node.invalid");
        ClusterSpec.Builder spec = ClusterSpec.builder("test").service("s", 1).hosts(hosts, hosts);

        assertInvalid(() -> ClusterLayout.createClusterFile(spec.build(), directory), "tls_enabled or allow_insecure");
        assertThat(ClusterLayout.createClusterFile(
                                spec.settings(Map.of("tls_enabled", true)).build(), directory)
                        .nodes())
                .allMatch(node -> node.getBaseUrl().getScheme().equals("https"));
        assertInvalid(() -> spec.settings(Map.of("allow_insecure_network", true)), "exclude each other");
    }

    @Test
    void aClusterWithTlsHasNoPlainUrl() throws IOException {
        Path file = directory.resolve(ClusterFile.FILE_NAME);
        Files.writeString(file, Files.readString(file).replace("https:", "http:"));

        assertInvalid(() -> ClusterFile.read(file), "must have the scheme https");
    }

    private static String formatMode(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    private static void assertInvalid(ThrowingCallable call, String expectedText) {
        assertThatExceptionOfType(InvalidConfigException.class).isThrownBy(call).withMessageContaining(expectedText);
    }
}
