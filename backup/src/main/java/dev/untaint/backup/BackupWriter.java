package dev.untaint.backup;

import dev.untaint.backup.format.Base;
import dev.untaint.backup.format.Manifest;
import dev.untaint.backup.format.Repository;
import dev.untaint.config.ClusterFile;
import dev.untaint.control.backup.Cut;
import dev.untaint.control.lineage.LogIds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Adds backups of a running cluster to a repository. The first one starts at a new base for each log, and reuses the
 * files of the repository's newest backup. So does the next one after the store has lost a file. It may be killed at
 * any time. One thread may use it.
 */
public final class BackupWriter implements AutoCloseable {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** Bounds the time in which attempts fail, not that of their uploads. */
    private static final int MAX_ATTEMPTS = 60;

    private final String clusterId;
    private final ClusterExport cluster;
    private final Repository repository;
    private final ExecutorService uploads = Executors.newFixedThreadPool(Tasks.MAX_TRANSFERS);

    /** The metadata group's, and then each log group's. */
    private final List<LogWriter> logs = new ArrayList<>();

    /** By name, the last manifests: from the oldest whose batches the next backup needs, or else only the last. */
    private final LinkedHashMap<String, ChainEntry> chain = new LinkedHashMap<>();

    private final FileAudit audit;

    /** Null until the store is claimed. */
    private @Nullable String claimName;

    private boolean isAudited;

    private record ChainEntry(Manifest manifest, long sizeBytes) {}

    /** {@code clusterFile} gives the addresses, the root token and the certificates. */
    public BackupWriter(ClusterFile clusterFile, Repository repository) {
        this.repository = repository;
        clusterId = formatClusterId(clusterFile);
        cluster = new ClusterExport(clusterFile);
        audit = new FileAudit(repository);
    }

    /** A copy has its original's {@code cluster_id}, but other data. Claims and manifests store the result. */
    private static String formatClusterId(ClusterFile file) {
        return file.copyId().isEmpty() ? file.clusterId() : file.clusterId() + " (copy_id " + file.copyId() + ")";
    }

    /**
     * Returns the time of a new backup, which has all that was acknowledged before this call. It outlasts an election
     * or the restart of a node.
     */
    public Instant createBackup() throws IOException, InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return attemptBackup();
            } catch (ClusterExport.UnavailableException error) {
                if (attemptCount == MAX_ATTEMPTS) {
                    throw error;
                }
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    /** As {@link #createBackup}, without retries. The next call continues what a failed one has uploaded. */
    Instant attemptBackup() throws IOException, InterruptedException {
        requireClaim();
        ClusterExport.TakenCut taken = takeCutAfterBases();
        List<Cut.LogEnd> ends = taken.cut().ends();
        List<Manifest.Log> written = Tasks.runAll(
                ends, Tasks.MAX_TRANSFERS, end -> getLog(end.logId()).writeCommands(end));
        long timeMillis = taken.cut().timeMillis();
        var manifest = new Manifest(
                Manifest.FORMAT_VERSION,
                clusterId,
                timeMillis,
                repository.writeBlob(taken.clusterFile().getBytes(StandardCharsets.UTF_8)),
                chain.isEmpty() ? "" : chain.lastEntry().getKey(),
                written);
        requireFiles(manifest);
        String name = repository.writeManifest(manifest);
        requireClaim(); // The volume may have gone since the audit.
        chain.put(name, new ChainEntry(manifest, Repository.computeSizeBytes(manifest)));
        long neededCount = chain.sequencedValues().reversed().stream()
                .takeWhile(earlier -> !precedesBases(earlier.manifest, manifest))
                .count();
        while (chain.size() > Math.max(1, neededCount)) {
            chain.pollFirstEntry();
        }
        written.forEach(log -> getLog(log.logId()).onWritten(log));
        cluster.recordBackup(timeMillis, isAudited ? null : repository.locateFile(""));
        isAudited = true;
        return Instant.ofEpochMilli(timeMillis);
    }

    /** An absent volume leaves an empty mount point, which must not receive backups. */
    private void requireClaim() throws IOException {
        if (claimName != null && repository.hasFile(claimName)) {
            return;
        } else if (claimName != null && repository.findManifestName(null) == null) {
            throw new IOException(repository.locateFile("")
                    + " has lost all of its backups; mount its volume again, or restart this command to start anew");
        }
        claimName = repository.claimStore(clusterId);
    }

    /** Throws if the store has lost a file that a restore of {@code manifest} would read, and starts a new chain. */
    private void requireFiles(Manifest manifest) throws IOException, InterruptedException {
        Map<String, Long> sizesByName = new HashMap<>();
        chain.forEach((name, entry) -> sizesByName.put(name, entry.sizeBytes));
        sizesByName.put(
                manifest.clusterFile().getName(), (long) manifest.clusterFile().sizeBytes());
        manifest.logs()
                .forEach(log -> getLog(log.logId())
                        .listBlobs(log)
                        .forEach(blob -> sizesByName.put(blob.getName(), (long) blob.sizeBytes())));
        String missingName = audit.findMissingFile(sizesByName);
        if (missingName != null) {
            logs.clear();
            chain.clear();
            throw new IOException(repository.locateFile(missingName)
                    + " is missing, so earlier backups are incomplete; the next one starts at new checkpoints");
        }
    }

    private static boolean precedesBases(Manifest earlier, Manifest newest) {
        return newest.logs().stream().allMatch(log -> {
            Manifest.Log part = earlier.findLog(log.logId());
            return part == null || part.end().index() <= log.basePosition().index();
        });
    }

    /** Only a cut tells which logs exist. */
    private ClusterExport.TakenCut takeCutAfterBases() throws IOException, InterruptedException {
        while (true) {
            Tasks.runAll(logs, Tasks.MAX_TRANSFERS, log -> {
                log.prepareBase();
                return log;
            });
            ClusterExport.TakenCut taken = cluster.takeCut();
            int logCount = taken.cut().ends().size();
            ClusterFile coordinatorFile = ClusterFile.fromJson(taken.clusterFile(), Map.of());
            if (!formatClusterId(coordinatorFile).equals(clusterId)) {
                throw new IllegalArgumentException("the coordinator belongs to cluster %s, but the cluster file has %s"
                        .formatted(formatClusterId(coordinatorFile), clusterId));
            } else if (coordinatorFile.getLogGroupCount() + 1 != logCount) {
                throw new ClusterExport.UnavailableException(
                        "the coordinator's cluster file lacks a log group or has a new one");
            } else if (logCount <= logs.size()) {
                logs.subList(logCount, logs.size()).clear();
                return taken;
            }
            addLogs(logCount);
        }
    }

    private void addLogs(int logCount) throws IOException {
        String name = repository.findManifestName(null);
        Manifest newest = name == null ? null : repository.readManifest(name);
        for (int logId = logs.size() + LogIds.METADATA; logs.size() < logCount; logId++) {
            Manifest.Log earlier = newest == null ? null : newest.findLog(logId);
            Base base =
                    earlier != null && repository.hasBlob(earlier.base()) ? repository.readBase(earlier.base()) : null;
            logs.add(new LogWriter(cluster, repository, uploads, logId, base));
        }
    }

    private LogWriter getLog(int logId) {
        return logs.get(logId - LogIds.METADATA);
    }

    @Override
    public void close() {
        uploads.shutdownNow();
        uploads.close();
        cluster.close();
    }
}
