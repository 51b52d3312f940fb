package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
class CorruptPageTest {
    @TempDir
    Path directory;

    @Test
    void repairIsExactIfItsPagesBecomeCorruptOnTheRunningLeader() throws Exception {
        try (ScriptCluster script = ScriptCluster.start(directory, 1)) {
            script.runCommand("user", "key", Op.set("note", "honest"));
            script.runCommand("attacker", "key", Op.set("note", "forged"));
            AdminClient admin = script.cluster().getAdminClient();
            // Only the leader writes a checkpoint, and so has files.
            admin.post("/v1/checkpoints", Map.of());
            int fileCount = 0;
            for (LogNodeConfig node : script.cluster().getClusterFile().getLogNodes()) {
                fileCount += invertFiles(node.dataDirectory().resolve("log-0/work"));
            }
            assertThat(fileCount).isGreaterThanOrEqualTo(2);
            String repairId = admin.createRepair(Selector.ofPrincipal("attacker"), true);
            assertThat(admin.awaitRepair(repairId, RepairStatus::isDone).isDone())
                    .isTrue();
            assertThat(script.getFields("s0", "key")).containsEntry("note", "honest");
        }
    }

    /** Inverts every byte of the data files and index runs, in place, and returns their number. */
    private static int invertFiles(Path workingDirectory) throws IOException {
        int fileCount = 0;
        try (var files = Files.newDirectoryStream(workingDirectory, "*.{data,index}")) {
            for (Path file : files) {
                byte[] content = Files.readAllBytes(file);
                for (int index = 0; index < content.length; index++) {
                    content[index] = (byte) ~content[index];
                }
                Files.write(file, content, StandardOpenOption.WRITE);
                fileCount++;
            }
        }
        return fileCount;
    }
}
