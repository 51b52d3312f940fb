package dev.untaint.replication;

import dev.untaint.replication.CheckpointManifest.StateFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.util.FileUtils;

/**
 * The receiving end of a checkpoint transfer. It reads one peer's manifest, downloads the files whose digests it lacks
 * from both peers, and stages a checkpoint of hard links. One fetch runs at a time.
 *
 * <p>Received files are kept by digest until the checkpoint is installed, so a failed transfer resumes, also after a
 * crash or from another peer.
 */
final class CheckpointTransfer {
    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final CheckpointStore store;
    private final Path directory;
    private final Path receivedDirectory;
    private final Path stagedDirectory;

    CheckpointTransfer(ReplicaOptions options, PeerNetwork network, CheckpointStore store) {
        this.options = options;
        this.network = network;
        this.store = store;
        directory = options.directory().resolve("transfer");
        receivedDirectory = directory.resolve("received");
        stagedDirectory = directory.resolve("staged");
    }

    /**
     * Stages the newest checkpoint of {@code sourceReplica} for {@link #installCheckpoint}.
     *
     * @param corruptFiles the files of the local checkpoint that must not be used again
     */
    CheckpointManifest fetchCheckpoint(int sourceReplica, Set<StateFile> corruptFiles) throws IOException {
        DurableFiles.createDirectories(receivedDirectory);
        linkLocalFiles(corruptFiles);
        CheckpointManifest manifest;
        try (CheckpointSource source = new CheckpointSource(network, sourceReplica)) {
            manifest = source.getManifest();
            deleteUnneededFiles(manifest);
            Map<Path, StateFile> missingFiles = new HashMap<>();
            manifest.files().forEach(file -> missingFiles.put(getReceivedPath(file), file));
            missingFiles.keySet().removeIf(Files::exists);
            new ParallelDownload(options, network, this::receiveFile, missingFiles.values()).run(source, sourceReplica);
        }
        Path stateDirectory = Files.createDirectory(
                CheckpointStore.getStateDirectory(DurableFiles.recreateDirectory(stagedDirectory)));
        for (StateFile file : manifest.files()) {
            Path link = stateDirectory.resolve(file.name());
            Files.createDirectories(DurableFiles.getParent(link));
            Files.createLink(link, getReceivedPath(file));
        }
        return manifest;
    }

    /** Replaces {@code target} with the file of {@code sourceReplica} that has the digest of {@code file}. */
    void fetchFile(int sourceReplica, StateFile file, Path target) throws IOException {
        DurableFiles.createDirectories(receivedDirectory);
        try (CheckpointSource source = new CheckpointSource(network, sourceReplica)) {
            receiveFile(source, file);
        }
        DurableFiles.publishPath(getReceivedPath(file), target);
    }

    /** Publishes the staged checkpoint if it is newer than the local one. No state machine may be running. */
    void installCheckpoint(CheckpointManifest manifest) throws IOException {
        if (manifest.lastEntry().getIndex() > store.getLastEntry().getIndex()) {
            store.publishCheckpoint(stagedDirectory, manifest);
        }
        deleteAll();
    }

    void deleteAll() throws IOException {
        FileUtils.deleteFully(directory);
    }

    private void linkLocalFiles(Set<StateFile> corruptFiles) throws IOException {
        try (CheckpointStore.Lease lease = store.leaseNewest()) {
            for (StateFile file : lease.getManifest().files()) {
                if (corruptFiles.contains(file)) {
                    Files.deleteIfExists(getReceivedPath(file));
                } else if (!Files.exists(getReceivedPath(file)) && Files.exists(lease.getPath(file))) {
                    Files.createLink(getReceivedPath(file), lease.getPath(file));
                }
            }
        }
    }

    private void deleteUnneededFiles(CheckpointManifest manifest) throws IOException {
        Set<Path> unneeded = new HashSet<>(DurableFiles.listChildren(receivedDirectory));
        manifest.files().forEach(file -> unneeded.remove(getReceivedPath(file)));
        for (Path path : unneeded) {
            FileUtils.deleteFully(path);
        }
    }

    private void receiveFile(CheckpointSource source, StateFile file) throws IOException {
        Path temporaryDirectory = Files.createDirectories(receivedDirectory.resolve(file.digest() + ".tmp"));
        Path partial = temporaryDirectory.resolve("partial");
        try (OutputStream output = new WritebackOutputStream(partial, options.newThreadBuilder("writeback"))) {
            String digest = store.getParity()
                    .copyAndDigest(
                            source.requestFile(file), output, file.sizeBytes(), temporaryDirectory.resolve("parity"));
            if (!digest.equals(file.digest())) {
                throw new IOException("digest mismatch in the received file " + file.name());
            }
        }
        DurableFiles.publishPath(partial, getReceivedPath(file));
        Files.delete(temporaryDirectory);
    }

    private Path getReceivedPath(StateFile file) {
        return receivedDirectory.resolve(file.digest());
    }
}
