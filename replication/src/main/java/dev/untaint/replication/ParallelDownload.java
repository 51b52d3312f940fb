package dev.untaint.replication;

import dev.untaint.replication.CheckpointManifest.StateFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads files on two connections to each peer. The primary connection has every file, and starts with the smallest,
 * which are recent and differ between replicas. The others take the largest that their peer has too.
 */
final class ParallelDownload {
    /** Downloads one file. Several threads call it at once, for different files. */
    interface Receiver {
        void receiveFile(CheckpointSource source, StateFile file) throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(ParallelDownload.class);

    /** One connection transfers while the other waits for an fsync. */
    private static final int CONNECTIONS_PER_PEER = 2;

    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final Receiver receiver;
    private final List<StateFile> remainingFiles;
    private final AtomicLongArray bytesByReplica = new AtomicLongArray(ReplicaOptions.REPLICA_COUNT);

    ParallelDownload(ReplicaOptions options, PeerNetwork network, Receiver receiver, Collection<StateFile> files) {
        this.options = options;
        this.network = network;
        this.receiver = receiver;
        remainingFiles = new ArrayList<>(files);
        remainingFiles.sort(Comparator.comparingLong(StateFile::sizeBytes));
    }

    /** Returns once all files are received. Unless {@code primary} fails, a call that throws has received one. */
    void run(CheckpointSource primary, int primaryReplica) throws IOException {
        long startNanos = System.nanoTime();
        StateFile firstFile = takeFile(primary, true);
        try (ExecutorService threads = Executors.newThreadPerTaskExecutor(
                options.newThreadBuilder("download").factory())) {
            for (int index = 0; index < CONNECTIONS_PER_PEER * ReplicaOptions.REPLICA_COUNT; index++) {
                int replica = index % ReplicaOptions.REPLICA_COUNT;
                if (replica != options.replica() && index != primaryReplica) {
                    threads.execute(() -> downloadSharedFiles(replica));
                }
            }
            try {
                for (StateFile file = firstFile; file != null; file = takeFile(primary, true)) {
                    receiveFile(primary, primaryReplica, file);
                }
            } catch (IOException | RuntimeException e) {
                threads.shutdownNow();
                throw e;
            }
        }
        if (takeFile(primary, true) != null) {
            throw new IOException("a further connection has failed");
        }
        LOG.info(
                "{}: downloaded {} bytes from replicas 0, 1 and 2 in {} ms",
                options.groupName(),
                bytesByReplica,
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    private void downloadSharedFiles(int replica) {
        try (CheckpointSource source = new CheckpointSource(network, replica)) {
            for (StateFile file = takeFile(source, false); file != null; file = takeFile(source, false)) {
                receiveFile(source, replica, file);
            }
        } catch (IOException | RuntimeException e) {
            LOG.info("{}: cannot download from replica {}: {}", options.groupName(), replica, e.toString());
        }
    }

    private void receiveFile(CheckpointSource source, int replica, StateFile file) throws IOException {
        try {
            receiver.receiveFile(source, file);
            bytesByReplica.addAndGet(replica, file.sizeBytes());
        } catch (IOException | RuntimeException e) {
            returnFile(file);
            throw e;
        }
    }

    private synchronized void returnFile(StateFile file) {
        remainingFiles.addFirst(file);
    }

    private synchronized @Nullable StateFile takeFile(CheckpointSource source, boolean isSmallestFirst) {
        Iterator<StateFile> files = (isSmallestFirst ? remainingFiles : remainingFiles.reversed()).iterator();
        while (files.hasNext()) {
            StateFile file = files.next();
            if (source.hasFile(file)) {
                files.remove();
                return file;
            }
        }
        return null;
    }
}
