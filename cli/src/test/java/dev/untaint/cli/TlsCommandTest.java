package dev.untaint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterLayout;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code untaint tls create}, on a cluster file whose nodes are not started. */
class TlsCommandTest {
    @TempDir
    Path directory;

    @Test
    void createsTheCertificatesOnce() {
        writeClusterFile(Map.of("tls_enabled", true, "trusted_gateways", "edge"));

        assertThat(createCertificates().requireSuccess())
                .contains("tls/log-ca.crt", "tls/nodes/log-0-2.pem", "tls/nodes/s-0.pem", "tls/gateways/edge.pem");
        assertThat(createCertificates().requireSuccess()).contains("All certificates are current");
    }

    @Test
    void refusesAClusterWithoutTls() {
        writeClusterFile(Map.of());

        assertThat(createCertificates().requireFailure()).contains("tls_enabled");
    }

    private void writeClusterFile(Map<String, ?> settings) {
        ClusterSpec spec =
                ClusterSpec.builder("test").service("s", 1).settings(settings).build();
        ClusterLayout.createClusterFile(spec, directory).write(directory.resolve(ClusterFile.FILE_NAME));
    }

    private CommandResult createCertificates() {
        return CommandResult.runCommand("tls", "create", "--dir", directory);
    }
}
