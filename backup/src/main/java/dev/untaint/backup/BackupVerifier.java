package dev.untaint.backup;

import dev.untaint.backup.format.Blob;
import dev.untaint.backup.format.Manifest;
import dev.untaint.backup.format.Repository;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks, without a cluster, that backups have every file that a restore reads, with the right content. */
public final class BackupVerifier {
    /** What was verified. */
    public record Summary(int backupCount, Instant oldestTime, Instant newestTime, int fileCount, long byteCount) {}

    private BackupVerifier() {}

    /** Verifies the backup that a restore to {@code time} would use, or throws with the name of a bad file. */
    public static Summary verifyBackup(Repository repository, Instant time) throws IOException, InterruptedException {
        Backup backup = new Backup(repository, repository.getManifestName(time));
        return readBlobs(repository, 1, backup.getTime(), backup.getTime(), backup.listBlobs());
    }

    /** Verifies every backup, or throws with the name of a bad file. */
    public static Summary verifyAll(Repository repository) throws IOException, InterruptedException {
        Backup newest = new Backup(repository, repository.getManifestName(null));
        Set<Blob> newestBlobs = newest.listBlobs();
        Summary newestSummary = readBlobs(repository, 1, newest.getTime(), newest.getTime(), newestBlobs);
        try {
            Summary rest = verifyOtherFiles(repository, newest, newestBlobs);
            return new Summary(
                    rest.backupCount,
                    rest.oldestTime,
                    rest.newestTime,
                    newestSummary.fileCount + rest.fileCount,
                    newestSummary.byteCount + rest.byteCount);
        } catch (IOException error) {
            throw new IOException(
                    error.getMessage() + "; the newest backup, of " + newest.getTime() + ", is intact", error);
        }
    }

    private static Summary verifyOtherFiles(Repository repository, Backup newest, Set<Blob> verifiedBlobs)
            throws IOException, InterruptedException {
        List<String> _ = repository.readClaims();
        List<String> names = repository.listManifestNames();
        Set<String> knownNames = Set.copyOf(names);
        Set<Blob> blobs = new HashSet<>();
        for (String name : names) {
            Manifest manifest = repository.readManifest(name);
            if (!manifest.clusterId().equals(newest.getClusterId())) {
                throw new IOException("%s is a backup of cluster %s, but the newest one is of cluster %s"
                        .formatted(repository.locateFile(name), manifest.clusterId(), newest.getClusterId()));
            } else if (!manifest.previous().isEmpty() && !knownNames.contains(manifest.previous())) {
                repository.readManifest(manifest.previous()); // It throws, unless the file has just appeared.
            }
            blobs.add(manifest.clusterFile());
            for (Manifest.Log log : manifest.logs()) {
                log.batches().forEach(batch -> blobs.add(batch.blob()));
                if (blobs.add(log.base())) {
                    repository.readBase(log.base()).files().forEach(file -> blobs.addAll(file.chunks()));
                }
            }
        }
        blobs.removeAll(verifiedBlobs);
        Instant oldestTime =
                Instant.ofEpochMilli(repository.readManifest(names.getFirst()).timeMillis());
        return readBlobs(repository, names.size(), oldestTime, newest.getTime(), blobs);
    }

    private static Summary readBlobs(
            Repository repository, int backupCount, Instant oldest, Instant newest, Set<Blob> blobs)
            throws IOException, InterruptedException {
        List<Integer> sizes = Tasks.runAll(blobs, Tasks.MAX_TRANSFERS, blob -> repository.readBlob(blob).length);
        return new Summary(
                backupCount,
                oldest,
                newest,
                sizes.size(),
                sizes.stream().mapToLong(size -> size).sum());
    }
}
