package dev.untaint.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the damaged files that a replica no longer uses, because their intact parts may be the last copy of an entry.
 * The supervisor thread changes it, and any thread may call {@link #hasLostData}.
 *
 * <p>They are deleted once this replica has caught up and both peers are <em>intact</em>: caught up, and without lost
 * data of their own. A committed entry is on two replicas, so an intact peer then has it. If two replicas have lost
 * data, both keep their files until an operator removes them.
 */
final class Quarantine {
    static final String DIRECTORY_NAME = "quarantine";

    private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
    private static final String TORN_SUFFIX = ".torn";
    private static final long QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ReplicaOptions options;
    private final Path directory;
    private long nextQueryNanos = System.nanoTime();

    Quarantine(ReplicaOptions options) {
        this.options = options;
        directory = options.directory().resolve(DIRECTORY_NAME);
    }

    /**
     * Hard-links {@code file}, which the caller may then delete or replace, but not modify. Idempotent.
     *
     * @param isTorn whether a crash during the last write explains the damage, so that nothing acknowledged is lost
     */
    void addFile(Path file, boolean isTorn) throws IOException {
        Path target = createTarget(file, isTorn ? TORN_SUFFIX : "");
        Files.deleteIfExists(target); // The fsync of an earlier attempt may have failed.
        Files.createLink(target, file);
        DurableFiles.syncPath(directory);
    }

    void moveDirectory(Path source) throws IOException {
        DurableFiles.publishPath(source, createTarget(source, ""));
        DurableFiles.syncPath(DurableFiles.getParent(source));
    }

    /** Returns whether the files may hold an acknowledged entry that the replica itself no longer has. */
    boolean hasLostData() throws IOException {
        return DurableFiles.listChildren(directory).stream()
                .anyMatch(path -> !path.toString().endsWith(TORN_SUFFIX));
    }

    /** Deletes the files if both peers are intact. This replica has caught up. */
    void deleteIfReplaced(PeerNetwork network) throws IOException {
        if (System.nanoTime() - nextQueryNanos >= 0) {
            if (!DurableFiles.listChildren(directory).isEmpty()) {
                deleteIfPeersAreIntact(network);
            }
            nextQueryNanos = System.nanoTime() + QUERY_INTERVAL_NANOS;
        }
    }

    /** Deletes the files before their replacement if that exceeds {@code spareBytes}, and both peers are intact. */
    void deleteIfLargerThan(long spareBytes, PeerNetwork network) throws IOException {
        if (DurableFiles.listChildren(directory).isEmpty()) {
            return;
        }
        long sizeBytes = 0;
        for (Path file : DurableFiles.findPaths(directory, BasicFileAttributes::isRegularFile)) {
            sizeBytes += Files.size(file);
        }
        if (sizeBytes > spareBytes) {
            deleteIfPeersAreIntact(network);
        }
    }

    /** Answers {@code CHECK_INTEGRITY}, or throws if this replica is not intact. */
    void handleIntegrityCheck(RatisSession session, PeerConnection connection) throws IOException {
        if (!session.isCaughtUp() || hasLostData()) {
            throw new IOException("the replica is catching up, or has files in " + directory);
        }
        connection.beginReply();
    }

    private void deleteIfPeersAreIntact(PeerNetwork network) throws IOException {
        if (IntStream.range(0, ReplicaOptions.REPLICA_COUNT)
                .allMatch(replica -> replica == options.replica() || isIntact(network, replica))) {
            LOG.info("{}: deleting {}, since both other replicas are intact", options.groupName(), directory);
            FileUtils.deleteFully(directory);
        }
    }

    private static boolean isIntact(PeerNetwork network, int replica) {
        try (PeerConnection connection = network.connect(replica)) {
            connection.beginRequest(PeerConnection.RequestType.CHECK_INTEGRITY);
            connection.awaitReply();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** The inode number makes the name unique for as long as the entry exists. */
    private Path createTarget(Path source, String suffix) throws IOException {
        DurableFiles.createDirectories(directory);
        Path target = directory.resolve(source.getFileName() + "." + Files.getAttribute(source, "unix:ino") + suffix);
        LOG.warn("{}: setting {} aside as {}", options.groupName(), source, target);
        return target;
    }
}
