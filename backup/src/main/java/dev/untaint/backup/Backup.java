package dev.untaint.backup;

import dev.untaint.backup.format.Blob;
import dev.untaint.backup.format.Manifest;
import dev.untaint.backup.format.Repository;
import dev.untaint.config.ClusterFile;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.replication.LogPosition;
import dev.untaint.server.replica.LogRestorer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** One backup of a repository, with all batches that its logs need. Thread-safe. */
public final class Backup {
    private final Repository repository;
    private final String name;
    private final Manifest manifest;
    private final Map<Integer, Deque<Manifest.Batch>> batchesByLogId = new HashMap<>();

    /** Reads the manifest {@code name} and those before it that it needs, or throws if one is missing or corrupt. */
    public Backup(Repository repository, String name) throws IOException {
        this.repository = repository;
        this.name = name;
        manifest = repository.readManifest(name);
        manifest.logs().forEach(log -> batchesByLogId.put(log.logId(), new ArrayDeque<>()));
        for (Manifest current = manifest; !addBatches(current); ) {
            current = repository.readManifest(current.previous());
        }
    }

    /** Prepends the batches of {@code earlier}, and returns whether each log reaches back to its base. */
    private boolean addBatches(Manifest earlier) throws IOException {
        boolean isComplete = true;
        for (Manifest.Log log : manifest.logs()) {
            Manifest.Log part = earlier.findLog(log.logId());
            for (Manifest.Batch batch :
                    part == null ? List.<Manifest.Batch>of() : part.batches().reversed()) {
                if (getStart(log).equals(log.basePosition())) {
                    break;
                } else if (!batch.last().equals(getStart(log))) {
                    throw new IOException("the backup is corrupt: %s has a gap in %s before %s"
                            .formatted(repository.locateFile(name), LogIds.getName(log.logId()), getStart(log)));
                }
                getBatches(log).addFirst(batch);
            }
            isComplete &= getStart(log).equals(log.basePosition());
        }
        return isComplete;
    }

    private LogPosition getStart(Manifest.Log log) {
        return getBatches(log).isEmpty()
                ? log.end()
                : getBatches(log).getFirst().after();
    }

    private Deque<Manifest.Batch> getBatches(Manifest.Log log) {
        return Objects.requireNonNull(batchesByLogId.get(log.logId()));
    }

    /** Returns the name of the manifest. */
    public String getName() {
        return name;
    }

    public String getClusterId() {
        return manifest.clusterId();
    }

    public Instant getTime() {
        return Instant.ofEpochMilli(manifest.timeMillis());
    }

    /** Returns the original cluster's file. */
    ClusterFile readClusterFile() throws IOException {
        return ClusterFile.fromJson(
                new String(repository.readBlob(manifest.clusterFile()), StandardCharsets.UTF_8), Map.of());
    }

    /** Returns every blob that a restore reads. */
    Set<Blob> listBlobs() throws IOException {
        Set<Blob> blobs = new LinkedHashSet<>(List.of(manifest.clusterFile()));
        for (Manifest.Log log : manifest.logs()) {
            blobs.add(log.base());
            repository.readBase(log.base()).files().forEach(file -> blobs.addAll(file.chunks()));
            getBatches(log).forEach(batch -> blobs.add(batch.blob()));
        }
        return blobs;
    }

    LogRestorer.Source openLog(int logId) throws IOException {
        Manifest.Log log = manifest.findLog(logId);
        if (log == null) {
            throw new IOException(repository.locateFile(name) + " lacks " + LogIds.getName(logId));
        }
        return new LogSource(repository, log, List.copyOf(getBatches(log)));
    }
}
