package dev.untaint.backup.format;

import dev.untaint.replication.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One backup: a cut of all logs. It is written after all that it refers to.
 *
 * @param clusterId includes the {@code copy_id} of a copy
 * @param timeMillis the cluster time of the cut
 * @param previous the name of the manifest whose batches precede these; empty if every log starts at its base
 * @param logs the metadata group, and then each log group
 */
public record Manifest(
        int formatVersion, String clusterId, long timeMillis, Blob clusterFile, String previous, List<Log> logs) {
    public static final int FORMAT_VERSION = 1;

    /**
     * One log up to {@code end}.
     *
     * @param base a {@link Base}, which ends at {@code basePosition}
     * @param batches the last ones before {@code end}. Earlier manifests have the others since the base.
     */
    public record Log(int logId, Blob base, LogPosition basePosition, List<Batch> batches, LogPosition end) {}

    /** A compressed {@code CommandBatch} with the entries that follow {@code after}, up to {@code last}. */
    public record Batch(LogPosition after, LogPosition last, Blob blob, int uncompressedBytes) {}

    public @Nullable Log findLog(int logId) {
        return logs.stream().filter(log -> log.logId == logId).findAny().orElse(null);
    }
}
