package dev.untaint.cli.cluster;

import dev.untaint.launcher.CertificateIssuer;
import dev.untaint.launcher.ClusterDirectory;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code untaint tls}. */
@Command(name = "tls", description = "Manages the certificates of a cluster.")
public final class TlsCommand {
    @Spec
    CommandSpec command;

    @Command(
            name = "create",
            description = "Creates the authorities, and each certificate that is missing, outdated or expires soon.")
    void createCertificates(@Mixin DirectoryOption directory) {
        List<Path> files = CertificateIssuer.issueCertificates(
                ClusterDirectory.open(directory.path).readClusterFile(), Instant.now());
        PrintWriter out = command.commandLine().getOut();
        files.forEach(file -> out.println("Wrote " + file));
        out.println(
                files.isEmpty()
                        ? "All certificates are current."
                        : "A running node uses its new file for each new connection.");
    }
}
