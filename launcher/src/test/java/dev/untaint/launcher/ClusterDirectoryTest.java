package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.server.LogNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    private static final ClusterSpec SPEC =
            ClusterSpec.builder("shop").service("ledger", 1).build();

    @TempDir
    Path root;

    private Path original;
    private Path copy;

    @BeforeEach
    void createOriginal() throws IOException {
        original = ClusterDirectory.create(root.resolve("original"), SPEC).path();
        copy = original.resolveSibling("copy");
        readFile(original).nodes().forEach(NodeConfig::createDataDirectory);
        try (Stream<Path> paths = Files.walk(original)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(original.relativize(path)));
            }
        }
    }

    @Test
    void copyIsRefusedUntilItHasItsOwnPathsAndToken() {
        ClusterFile originalFile = readFile(original);
        String originalToken = originalFile.readAdminToken();
        assertThatThrownBy(() -> readFile(copy)).hasMessageContaining("copied or moved from " + original);
        assertThatThrownBy(() -> NodeMain.run(copy.resolve(ClusterFile.FILE_NAME), "ledger-0"))
                .hasMessageContaining("copied or moved from " + original);

        ClusterFile file = ClusterDirectory.create(copy, SPEC).readClusterFile();

        assertThat(file.nodes())
                .allMatch(node ->
                        node.dataDirectory().startsWith(copy) && node.pidFile().startsWith(copy));
        assertThat(file.readAdminToken()).isNotEqualTo(originalToken);
        assertThat(readFile(original)).isEqualTo(originalFile).returns(originalToken, ClusterFile::readAdminToken);
    }

    @Test
    void copyFailsTheHandshakesOfItsOriginalAtAnyAddress() {
        ClusterFile originalFile = readFile(original);

        ClusterFile file = ClusterDirectory.create(copy, SPEC).readClusterFile();

        assertThat(file.describeIdentity()).isNotEqualTo(originalFile.describeIdentity());
        assertThat(file.describeFixedProperties()).isNotEqualTo(originalFile.describeFixedProperties());
        assertThat(ClusterFile.fromJson(file.toJson(), Map.of())).isEqualTo(file);
    }

    @Test
    void movedDirectoryKeepsItsDataAndToken() throws IOException {
        String token = readFile(original).readAdminToken();
        Path moved = Files.move(original, original.resolveSibling("moved"));

        ClusterFile file = ClusterDirectory.create(moved, SPEC).readClusterFile();

        assertThat(file.nodes()).allMatch(node -> node.dataDirectory().startsWith(moved));
        assertThat(file.readAdminToken()).isEqualTo(token);
        assertThat(file.copyId()).isEmpty();
    }

    @Test
    void copyThatLinksToTheOriginalsDataIsRefused() throws IOException {
        Files.delete(copy.resolve("data/ledger-0"));
        Files.createSymbolicLink(copy.resolve("data/ledger-0"), original.resolve("data/ledger-0"));
        assertThatThrownBy(() -> ClusterDirectory.create(copy, SPEC)).hasMessageContaining("shares the data_directory");
    }

    @Test
    void copyOfOnlyTheClusterFileNamesTheSameCluster() throws IOException {
        Path configuration = Files.createDirectory(root.resolve("configuration"));
        Files.copy(original.resolve(ClusterFile.FILE_NAME), configuration.resolve(ClusterFile.FILE_NAME));
        assertThat(readFile(configuration)).isEqualTo(readFile(original));
    }

    /** Root ignores file modes, so a file is in the way instead. Its exception also has only a path as its message. */
    @Test
    void logNodeNamesTheReasonWhyItCannotUseItsDirectory() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(
                root.resolve("unusable"),
                ClusterSpec.builder("shop")
                        .service("ledger", 1)
                        .basePort(Ports.findFreeRange(SPEC))
                        .build());
        Path dataDirectory = Files.createDirectories(directory.path().resolve("data/log-0-0"));
        Files.move(dataDirectory.resolve("log-0"), root.resolve("formatted"));
        Files.createFile(dataDirectory.resolve("log-0"));
        assertThatThrownBy(() -> LogNode.start(directory.getClusterFilePath(), "log-0-0"))
                .hasMessageContainingAll("cannot use data_directory " + dataDirectory, "Exception");
    }

    private static ClusterFile readFile(Path directory) {
        return ClusterDirectory.open(directory).readClusterFile();
    }
}
