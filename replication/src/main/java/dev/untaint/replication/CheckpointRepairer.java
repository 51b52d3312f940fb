package dev.untaint.replication;

import dev.untaint.replication.CheckpointManifest.StateFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.function.CheckedConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the newest checkpoint, whatever its files hold, and keeps the Raft log and the vote. So any number of
 * replicas may do it at once. It takes the first way that works:
 *
 * <ol>
 *   <li>Pages are restored from the file's parity.
 *   <li>The file is copied from a peer that has the same one.
 *   <li>A newer checkpoint is copied from a peer, except for the files that this replica has intact.
 * </ol>
 *
 * <p>Any thread may call {@link #repairRange}, and the supervisor thread the rest.
 */
final class CheckpointRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointRepairer.class);

    /** After this many restarts in one interval, corruption is no longer blamed on the working directory. */
    private static final int MAX_RESTART_COUNT = 3;

    private static final long RESTART_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final CheckpointStore store;
    private final CheckpointTransfer transfer;
    private long intervalStartNanos = System.nanoTime();
    private int restartCount;

    CheckpointRepairer(ReplicaContext context, CheckpointTransfer transfer) {
        this.transfer = transfer;
        options = context.options();
        network = context.network();
        store = context.checkpoints();
    }

    /** See {@link RaftReplica#repairRange}. */
    boolean repairRange(Path path, long position, int byteCount) {
        try (CheckpointStore.Lease lease = store.leaseNewest()) {
            for (StateFile file : lease.getManifest().files()) {
                if (path.endsWith(file.name()) && Files.isSameFile(path, lease.getPath(file))) {
                    return store.getParity().repairRange(lease.getPath(file), file, position, byteCount);
                }
            }
        } catch (IOException e) {
            LOG.warn("{}: cannot find {} in the checkpoint: {}", options.groupName(), path, e.toString());
        }
        return false;
    }

    /** Returns whether the replica can start again from its files. No state machine or fetch may be running. */
    boolean repairCheckpoint(CorruptStateException corruption) {
        try (CheckpointStore.Lease lease = store.leaseNewest()) {
            // Verifying everything takes as long as reading the disk, so the files that the error names come first.
            String description = describeError(corruption);
            List<StateFile> namedFiles = lease.getManifest().files().stream()
                    .filter(file -> description.contains(flattenPath(file.name())))
                    .toList();
            List<StateFile> corruptFiles = selectCorruptFiles(lease, namedFiles);
            if (corruptFiles.isEmpty()) {
                boolean isLocated = !namedFiles.isEmpty()
                        || description.contains(
                                flattenPath(options.getWorkingDirectory().toString()));
                if (isLocated && countRestart() <= MAX_RESTART_COUNT) {
                    return true; // A start replaces the working directory.
                }
                corruptFiles = selectCorruptFiles(lease, lease.getManifest().files());
            }
            Set<StateFile> lostFiles = new HashSet<>(corruptFiles);
            lostFiles.removeIf(file -> repairFile(lease.getPath(file), file));
            return !corruptFiles.isEmpty()
                    && (lostFiles.isEmpty() || tryPeers(replica -> replaceCheckpoint(replica, lostFiles)));
        }
    }

    private static String describeError(Throwable error) {
        StringBuilder description = new StringBuilder();
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            description.append(cause).append('\n');
        }
        return flattenPath(description.toString());
    }

    /** A state machine may link {@code a/b} into its checkpoints as {@code a-b}. */
    private static String flattenPath(String text) {
        return text.replace('/', '-');
    }

    private int countRestart() {
        if (System.nanoTime() - intervalStartNanos > RESTART_INTERVAL_NANOS) {
            intervalStartNanos = System.nanoTime();
            restartCount = 0;
        }
        return ++restartCount;
    }

    private static List<StateFile> selectCorruptFiles(CheckpointStore.Lease lease, List<StateFile> files) {
        return files.stream()
                .filter(file -> !isIntact(lease.getPath(file), file))
                .toList();
    }

    private static boolean isIntact(Path path, StateFile file) {
        try (InputStream input = Files.newInputStream(path)) {
            return CheckpointManifest.copyAndDigest(input, OutputStream.nullOutputStream(), Files.size(path))
                    .equals(file.digest());
        } catch (IOException _) {
            // Each way of repair writes only verified content, so it does no harm after a transient error.
            return false;
        }
    }

    private boolean repairFile(Path path, StateFile file) {
        return (store.getParity().repairRange(path, file, 0, file.sizeBytes()) && isIntact(path, file))
                || tryPeers(replica -> {
                    transfer.fetchFile(replica, file, path);
                    LOG.warn("{}: replaced {} with the file of replica {}", options.groupName(), path, replica);
                });
    }

    private void replaceCheckpoint(int replica, Set<StateFile> lostFiles) throws IOException {
        long index = store.getLastEntry().getIndex();
        try (PeerConnection connection = network.connect(replica)) {
            connection.beginRequest(PeerConnection.RequestType.CREATE_CHECKPOINT);
            connection.getOutput().writeLong(index);
            connection.awaitReply();
        }
        transfer.installCheckpoint(transfer.fetchCheckpoint(replica, lostFiles));
        LOG.warn(
                "{}: replaced the checkpoint at index {} with that of replica {}", options.groupName(), index, replica);
    }

    /** Returns whether {@code action} succeeded with one of the peers. */
    private boolean tryPeers(CheckedConsumer<Integer, IOException> action) {
        for (int replica = 0; replica < ReplicaOptions.REPLICA_COUNT; replica++) {
            try {
                if (replica != options.replica()) {
                    action.accept(replica);
                    return true;
                }
            } catch (IOException e) {
                LOG.info("{}: cannot repair from replica {}: {}", options.groupName(), replica, e.toString());
            }
        }
        return false;
    }
}
