package dev.untaint.backup;

import dev.untaint.backup.format.Base;
import dev.untaint.backup.format.Blob;
import dev.untaint.backup.format.Manifest;
import dev.untaint.backup.format.Repository;
import dev.untaint.control.backup.Cut;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.replication.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows one log with batches of its commands. It replaces the base in the background, so that cuts go on meanwhile,
 * and a restore replays a bounded number of commands. One thread at a time may use it.
 */
final class LogWriter {
    private static final long MAX_TAIL_BYTES = 128 << 20;

    /** Also bounds the manifests that a restore reads. */
    private static final int MAX_TAIL_CUTS = 1_000;

    private record PendingBase(LogPosition position, Future<BaseUploader.StoredBase> upload) {}

    private final ClusterExport cluster;
    private final Repository repository;
    private final ExecutorService uploads;
    private final int logId;
    private final BaseUploader uploader;

    /** The log in the last manifest; null if the next one must start at a new base. */
    private Manifest.@Nullable Log written;

    /** The chunks of the base of {@link #written}. */
    private List<Blob> baseChunks = List.of();

    /** The batches after that base, in all manifests. */
    private List<Manifest.Batch> tailBatches = List.of();

    private @Nullable PendingBase pending;
    private long tailBytes;
    private int tailCutCount;

    LogWriter(
            ClusterExport cluster, Repository repository, ExecutorService uploads, int logId, @Nullable Base earlier) {
        this.cluster = cluster;
        this.repository = repository;
        this.uploads = uploads;
        this.logId = logId;
        uploader = new BaseUploader(cluster, repository, logId);
        if (earlier != null) {
            uploader.addEarlierBase(earlier);
        }
    }

    /** Call it before each cut. It waits for a base only if the log has none. */
    void prepareBase() throws IOException, InterruptedException {
        if (pending == null && (written == null || tailBytes >= MAX_TAIL_BYTES || tailCutCount >= MAX_TAIL_CUTS)) {
            ClusterExport.Lease lease = cluster.leaseCheckpoint(logId);
            if (written != null && lease.position().index() <= written.end().index()) {
                cluster.endLease(lease); // No batch would end there.
            } else {
                pending = new PendingBase(lease.position(), uploads.submit(() -> uploader.uploadBase(lease)));
            }
        }
        PendingBase base = pending;
        if (base != null && (written == null || base.upload.isDone())) {
            try {
                Tasks.awaitResult(base.upload);
            } catch (IOException | RuntimeException error) {
                pending = null;
                throw error;
            }
        }
    }

    /** Stores the commands up to {@code cutEnd}, and returns the log for that cut's manifest. */
    Manifest.Log writeCommands(Cut.LogEnd cutEnd) throws IOException, InterruptedException {
        PendingBase base = pending;
        List<Manifest.Batch> batches = new ArrayList<>();
        LogPosition end = written != null ? written.end() : Objects.requireNonNull(base).position;
        try {
            if (base != null && base.position.index() > end.index()) {
                end = writeBatches(end, base.position.index(), batches);
                requireContinuity(end.equals(base.position));
            }
            end = writeBatches(end, cutEnd.index(), batches);
            requireContinuity(end.index() == cutEnd.index() && end.term() == cutEnd.term());
        } catch (ClusterExport.DiscontinuityException error) {
            discardChain();
            throw error;
        }
        if (base != null && base.upload.state() == Future.State.SUCCESS) {
            return new Manifest.Log(logId, base.upload.resultNow().blob(), base.position, batches, end);
        }
        Manifest.Log previous = Objects.requireNonNull(written);
        return new Manifest.Log(logId, previous.base(), previous.basePosition(), batches, end);
    }

    /** Returns the blobs that a restore reads for {@code log}, which is the last result of {@link #writeCommands}. */
    List<Blob> listBlobs(Manifest.Log log) {
        List<Blob> blobs = new ArrayList<>(getChunks(log));
        blobs.add(log.base());
        listBatches(log).forEach(batch -> blobs.add(batch.blob()));
        return blobs;
    }

    private List<Blob> getChunks(Manifest.Log log) {
        return hasNewBase(log)
                ? Objects.requireNonNull(pending).upload.resultNow().chunks()
                : baseChunks;
    }

    private List<Manifest.Batch> listBatches(Manifest.Log log) {
        return Stream.concat(tailBatches.stream(), log.batches().stream())
                .filter(batch -> batch.last().index() > log.basePosition().index())
                .toList();
    }

    private boolean hasNewBase(Manifest.Log log) {
        return pending != null && pending.position.equals(log.basePosition());
    }

    /** Call it once a manifest has the result of {@link #writeCommands}. */
    void onWritten(Manifest.Log log) {
        baseChunks = getChunks(log);
        tailBatches = listBatches(log);
        if (hasNewBase(log)) {
            pending = null;
            tailBytes = 0;
            tailCutCount = 0;
        }
        tailBytes += log.batches().stream()
                .mapToLong(Manifest.Batch::uncompressedBytes)
                .sum();
        tailCutCount++;
        written = log;
    }

    private LogPosition writeBatches(LogPosition after, long lastIndex, List<Manifest.Batch> batches)
            throws IOException, InterruptedException {
        LogPosition end = after;
        while (end.index() < lastIndex) {
            batches.add(repository.writeBatch(end, cluster.readCommands(logId, end, lastIndex)));
            end = batches.getLast().last();
        }
        return end;
    }

    private void requireContinuity(boolean isContinuous) throws ClusterExport.DiscontinuityException {
        if (!isContinuous) {
            throw new ClusterExport.DiscontinuityException(LogIds.getName(logId) + " has another history than before");
        }
    }

    /** Waits for the upload, whose files the next base can reuse. */
    private void discardChain() throws IOException, InterruptedException {
        PendingBase base = pending;
        written = null;
        tailBatches = List.of();
        pending = null;
        if (base != null) {
            Tasks.awaitResult(base.upload);
        }
    }
}
