package dev.untaint.backup;

import dev.untaint.backup.format.Base;
import dev.untaint.backup.format.Blob;
import dev.untaint.backup.format.Repository;
import dev.untaint.replication.LogExport.ExportedFile;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Copies the checkpoints of one log into a repository, one at a time, without the files that it already has. */
final class BaseUploader {
    private static final int CHUNK_BYTES = 16 << 20;

    /** {@code blob} is the {@link Base}, and {@code chunks} are those of its files. */
    record StoredBase(Blob blob, List<Blob> chunks) {}

    private final ClusterExport cluster;
    private final Repository repository;
    private final int logId;

    /** The chunks of the files of recent bases, by the files' digests. */
    private final Map<String, List<Blob>> chunksByDigest = new ConcurrentHashMap<>();

    /** The keys of {@link #chunksByDigest} whose chunks this process has written or found. */
    private final Set<String> presentDigests = ConcurrentHashMap.newKeySet();

    BaseUploader(ClusterExport cluster, Repository repository, int logId) {
        this.cluster = cluster;
        this.repository = repository;
        this.logId = logId;
    }

    /** Makes the files of an earlier backup's base available for reuse. */
    void addEarlierBase(Base base) {
        base.files().forEach(file -> chunksByDigest.put(file.digest(), file.chunks()));
    }

    /** Ends {@code lease}. */
    synchronized StoredBase uploadBase(ClusterExport.Lease lease) throws IOException, InterruptedException {
        List<Base.BaseFile> files = new ArrayList<>();
        try {
            for (ExportedFile file : lease.files()) {
                if (!isPresent(file.digest())) {
                    chunksByDigest.put(file.digest(), uploadFile(lease, file));
                }
                presentDigests.add(file.digest());
                files.add(new Base.BaseFile(
                        file.name(), file.digest(), Objects.requireNonNull(chunksByDigest.get(file.digest()))));
            }
        } finally {
            cluster.endLease(lease);
        }
        presentDigests.retainAll(files.stream().map(Base.BaseFile::digest).collect(Collectors.toSet()));
        chunksByDigest.keySet().retainAll(presentDigests);
        return new StoredBase(
                repository.writeBase(new Base(lease.position(), files)),
                files.stream().flatMap(file -> file.chunks().stream()).toList());
    }

    private boolean isPresent(String digest) throws IOException {
        List<Blob> chunks = chunksByDigest.get(digest);
        if (chunks == null || presentDigests.contains(digest)) {
            return chunks != null;
        }
        for (Blob chunk : chunks) {
            if (!repository.hasBlob(chunk)) {
                return false;
            }
        }
        return true;
    }

    private List<Blob> uploadFile(ClusterExport.Lease lease, ExportedFile file)
            throws IOException, InterruptedException {
        MessageDigest digest = Blob.createDigest();
        List<Blob> chunks = new ArrayList<>();
        for (long offset = 0; offset < file.sizeBytes(); offset += CHUNK_BYTES) {
            byte[] chunk = cluster.readRange(
                    lease, file.name(), offset, (int) Math.min(CHUNK_BYTES, file.sizeBytes() - offset));
            digest.update(chunk);
            chunks.add(repository.writeBlob(chunk));
        }
        if (!HexFormat.of().formatHex(digest.digest()).equals(file.digest())) {
            cluster.avoidSource(logId, lease);
            throw new ClusterExport.UnavailableException(
                    file.name() + " is corrupt on the log node " + lease.url().getAuthority());
        }
        return chunks;
    }
}
