package dev.untaint.cli.cluster;

import dev.untaint.cli.connection.DirectoryOption;
import dev.untaint.cli.terminal.UsageException;
import dev.untaint.launcher.CertificateIssuer;
import dev.untaint.launcher.ClusterDirectory;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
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
        printFiles(ClusterDirectory.open(directory.path).issueCertificates(Instant.now()));
    }

    @Command(name = "issue", description = "Creates or renews the certificate of a process that joins a service.")
    void issueCertificate(
            @Mixin DirectoryOption directory,
            @Option(names = "--service", required = true, paramLabel = "SERVICE") String service,
            @Option(names = "--host", required = true, paramLabel = "HOST") String host,
            @Parameters(paramLabel = "NAME") String name) {
        printFiles(CertificateIssuer.issueJoinCertificate(
                ClusterDirectory.open(directory.path).readClusterFile(), name, service, host, Instant.now()));
    }

    @Command(name = "rotate", description = "Replaces the authorities in three steps, without an outage.")
    void rotateAuthorities(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "STEP", description = "trust, then issue, then retire.") String stepName) {
        CertificateIssuer.RotationStep step = Stream.of(CertificateIssuer.RotationStep.values())
                .filter(candidate -> candidate.name().equalsIgnoreCase(stepName))
                .findAny()
                .orElseThrow(() -> new UsageException("STEP must be trust, issue or retire, but is " + stepName));
        printFiles(CertificateIssuer.rotateAuthorities(
                ClusterDirectory.open(directory.path).readClusterFile(), step, Instant.now()));
    }

    private void printFiles(List<Path> files) {
        PrintWriter out = command.commandLine().getOut();
        files.forEach(file -> out.println("Wrote " + file));
        out.println(
                files.isEmpty()
                        ? "All certificates are current."
                        : "A running node uses its new file for each new connection.");
    }
}
