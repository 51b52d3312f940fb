package dev.untaint.testkit;

import dev.untaint.api.Application;
import dev.untaint.backup.Backup;
import dev.untaint.backup.BackupWriter;
import dev.untaint.backup.ClusterRestorer;
import dev.untaint.backup.format.Repository;
import dev.untaint.backup.store.BackupStore;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Backs up and restores clusters inside this JVM. */
record Backups(Repository repository) {
    static Backups open(Path directory) {
        return new Backups(new Repository(BackupStore.open(directory.toString())));
    }

    Instant createBackup(TestCluster cluster) throws IOException, InterruptedException {
        try (BackupWriter writer = new BackupWriter(cluster.getClusterFile(), repository)) {
            return writer.createBackup();
        }
    }

    /** Writes the newest backup up to {@code time} to {@code target}, and starts no node. */
    ClusterDirectory restoreFiles(@Nullable Instant time, Path target) throws IOException, InterruptedException {
        ClusterRestorer.restoreCluster(
                new Backup(repository, repository.getManifestName(time)), target, Ports.findFreeRange(50));
        return ClusterDirectory.open(target);
    }

    static TestCluster startCluster(ClusterDirectory directory, Application application) throws InterruptedException {
        return new TestCluster(InProcessCluster.start(directory, application));
    }
}
