package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The arguments and messages of {@code untaint backup}. */
@Timeout(120)
class BackupCommandTest {
    @TempDir
    Path directory;

    @Test
    void createsAndVerifiesABackupAndWritesTheConfigurationOfItsRestore() throws InterruptedException {
        Path url = directory.resolve("backup");
        try (MarketplaceCluster cluster = new MarketplaceCluster(directory.resolve("original"), Map.of())) {
            assertThat(cluster.run("backup create", "--to", url).requireSuccess())
                    .contains("is complete");
            assertThat(cluster.run("audit").requireSuccess()).contains("backup.create");
            assertThat(cluster.run("backup release-effects").requireSuccess()).contains("untaint backup duplicates");
            assertThat(cluster.run("backup duplicates").requireSuccess()).isEmpty();
            assertThat(cluster.run("backup duplicates", "--discard", "e0000000000000001")
                            .requireFailure())
                    .contains("are not listed", "e0000000000000001");
            assertThat(cluster.run("backup duplicates", "--execute", "r1").requireFailure())
                    .contains("not an effect id");
            assertThat(cluster.run("backup run", "--to", url, "--interval-seconds", 0)
                            .requireFailure())
                    .contains("--interval-seconds must be positive");
        }
        Path target = directory.resolve("restored");

        assertThat(runCommand("backup", "verify", "--from", url).requireSuccess())
                .contains("Intact backups: 1");
        assertThat(runCommand(
                                "backup",
                                "restore",
                                "--dir",
                                target,
                                "--from",
                                url,
                                "--time",
                                "2020-01-01T01:00:00+01:00")
                        .requireFailure())
                .contains("has no complete backup from 2020-01-01T00:00:00Z or earlier");
        assertThat(target).doesNotExist();
        runCommand("backup", "restore", "--dir", target, "--from", url, "--config-only")
                .requireSuccess();
        runCommand("backup", "restore-nodes", "--dir", target, "--from", url, "log-1-2")
                .requireSuccess();
        assertThat(target.resolve("data")).isDirectoryContaining("glob:**/log-1-2");
    }

    @Test
    void refusesAUrlWithoutABackup() {
        assertThat(runCommand("backup", "verify", "--from", directory).requireFailure())
                .contains(directory + "/cuts has no complete backup");
    }
}
