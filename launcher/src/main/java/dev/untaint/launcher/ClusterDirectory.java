package dev.untaint.launcher;

import static dev.untaint.config.InvalidConfigException.require;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.Settings;
import dev.untaint.server.replica.LogFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import tools.jackson.databind.node.ObjectNode;

/**
 * The files of a cluster: {@code cluster.json}, {@code admin.token}, the {@code spec.json} that they were derived from,
 * and per node {@code data/NAME}, {@code logs/NAME.log} and {@code run/NAME.pid}.
 *
 * <p>The cluster file is written last, so a directory without one holds no cluster, even after a crash.
 *
 * @param path the real path of the directory
 */
public record ClusterDirectory(Path path) {
    private static final String SPEC_FILE_NAME = "spec.json";
    private static final int TOKEN_BYTES = 32;

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(ClusterFile.FILE_NAME));
    }

    public static ClusterDirectory open(Path directory) {
        require(exists(directory), "%s holds no cluster: %s is missing", directory, ClusterFile.FILE_NAME);
        try {
            return new ClusterDirectory(directory.toRealPath());
        } catch (IOException e) {
            throw new LaunchException("cannot open " + directory, e);
        }
    }

    /**
     * Creates the files and the empty logs, or opens an existing cluster if it differs from {@code spec} in JVM options
     * at most. A copied or moved directory gets paths of its own.
     */
    public static ClusterDirectory create(Path directory, ClusterSpec spec) {
        return create(directory, spec, UnaryOperator.identity());
    }

    /** As {@link #create(Path, ClusterSpec)}. {@code adjustLayout} may change a new cluster's file. */
    public static ClusterDirectory create(Path directory, ClusterSpec spec, UnaryOperator<ClusterFile> adjustLayout) {
        try {
            ClusterDirectory created =
                    new ClusterDirectory(Files.createDirectories(directory).toRealPath());
            if (exists(directory)) {
                created.requireSameShape(spec);
                created.relocateFiles();
                ConfigJson.write(created.path.resolve(SPEC_FILE_NAME), spec);
            } else {
                ClusterFile clusterFile = adjustLayout.apply(ClusterLayout.createClusterFile(spec, created.path));
                created.writeSpecAndSecrets(spec, clusterFile);
                clusterFile.nodes().forEach(LogFormatter::formatNode);
                clusterFile.write(created.getClusterFilePath());
            }
            return created;
        } catch (IOException e) {
            throw new LaunchException("cannot create a cluster in " + directory, e);
        }
    }

    void writeSpecAndSecrets(ClusterSpec spec, ClusterFile clusterFile) throws IOException {
        ConfigJson.write(path.resolve(SPEC_FILE_NAME), spec);
        writeToken(clusterFile.adminTokenFile());
        if (spec.settings().tlsEnabled()) {
            CertificateIssuer.issueCertificates(clusterFile, Instant.now());
        }
    }

    /** Returns the files that it wrote. A cluster that was created or restored with TLS has never run without it. */
    public List<Path> issueCertificates(Instant now) {
        return CertificateIssuer.issueCertificates(
                readClusterFile(), now, !hasSpec() || !readSpec().settings().tlsEnabled());
    }

    public Path getClusterFilePath() {
        return path.resolve(ClusterFile.FILE_NAME);
    }

    public Path getLogFile(String nodeName) {
        return path.resolve("logs").resolve(nodeName + ".log");
    }

    /** Throws if the directory was copied or moved, and {@link #create} has not been called since. */
    public ClusterFile readClusterFile() {
        ClusterFile file = ClusterFile.read(getClusterFilePath());
        Relocation relocation = Relocation.find(this, file);
        if (relocation != null) {
            throw new InvalidConfigException(relocation.describeError());
        }
        return file;
    }

    /** Returns whether the cluster was created here, so that its nodes can be started here. */
    boolean hasSpec() {
        return Files.exists(path.resolve(SPEC_FILE_NAME));
    }

    public ClusterSpec readSpec() {
        ObjectNode spec = ConfigJson.readObject(path.resolve(SPEC_FILE_NAME));
        spec.putIfAbsent("log_spare_count", spec.numberNode(0));
        return ConfigJson.convert(Settings.addDefaults(spec), ClusterSpec.class);
    }

    private void relocateFiles() throws IOException {
        ClusterFile file = ClusterFile.read(getClusterFilePath());
        Relocation relocation = Relocation.find(this, file);
        if (relocation != null) {
            ClusterFile relocated = relocation.relocatePaths(file);
            if (relocation.isCopy()) {
                // Both have the same ports, so only the token keeps a command for one from changing the other.
                writeToken(relocated.adminTokenFile());
            }
            relocated.write(getClusterFilePath());
        }
    }

    private void requireSameShape(ClusterSpec spec) {
        ObjectNode existing = ConfigJson.toObject(readSpec());
        ObjectNode requested = ConfigJson.toObject(spec).remove(List.of("service_jvm_options", "log_jvm_options"));
        requested.forEachEntry((member, value) -> require(
                value.equals(existing.get(member)),
                "%s holds a cluster with %s %s, not %s; use the same options or another directory",
                path,
                member,
                existing.get(member),
                value));
    }

    private static void writeToken(Path file) throws IOException {
        byte[] token = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(token);
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, HexFormat.of().formatHex(token) + "\n", StandardOpenOption.SYNC);
    }
}
