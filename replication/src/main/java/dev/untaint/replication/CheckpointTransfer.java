package dev.untaint.replication;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.ratis.util.FileUtils;

/**
 * Both ends of a checkpoint transfer. The receiver reads the manifest, asks for the files whose digests it lacks, and
 * stages a checkpoint of hard links. One fetch runs at a time.
 *
 * <p>Received files are kept by digest until the checkpoint is installed, so a failed transfer resumes, also after a
 * crash or from another peer.
 */
final class CheckpointTransfer {
    private final PeerNetwork network;
    private final CheckpointStore store;
    private final Path directory;
    private final Path receivedDirectory;
    private final Path stagedDirectory;

    CheckpointTransfer(Path replicaDirectory, PeerNetwork network, CheckpointStore store) {
        this.network = network;
        this.store = store;
        directory = replicaDirectory.resolve("transfer");
        receivedDirectory = directory.resolve("received");
        stagedDirectory = directory.resolve("staged");
    }

    /** Calls {@code corruptionListener} and throws if a file on this replica's disk does not match its digest. */
    void sendCheckpoint(PeerConnection connection, Consumer<String> corruptionListener) throws IOException {
        try (CheckpointStore.Lease lease = store.leaseNewest()) {
            store.holdLogAfter(lease.getManifest().lastEntry());
            connection.beginReply();
            connection.writeBytes(lease.getManifest().encode());
            connection.getOutput().flush();
            for (int fileIndex : BitSet.valueOf(connection.readBytes()).stream().toArray()) {
                sendFile(connection, lease, lease.getManifest().files().get(fileIndex));
            }
        } catch (CorruptStateException e) {
            corruptionListener.accept(String.valueOf(e.getMessage()));
            throw e;
        }
    }

    /** Stages the newest checkpoint of {@code sourceReplica} for {@link #installCheckpoint}. */
    CheckpointManifest fetchCheckpoint(int sourceReplica) throws IOException {
        DurableFiles.createDirectories(receivedDirectory);
        linkLocalFiles();
        CheckpointManifest manifest;
        try (PeerConnection connection = network.connect(sourceReplica)) {
            connection.beginRequest(PeerConnection.RequestType.FETCH_CHECKPOINT);
            connection.awaitReply();
            manifest = CheckpointManifest.decode(connection.readBytes());
            deleteUnneededFiles(manifest);
            BitSet missing = new BitSet();
            for (int fileIndex = 0; fileIndex < manifest.files().size(); fileIndex++) {
                missing.set(
                        fileIndex,
                        !Files.exists(getReceivedPath(manifest.files().get(fileIndex))));
            }
            connection.writeBytes(missing.toByteArray());
            connection.getOutput().flush();
            for (int fileIndex : missing.stream().toArray()) {
                receiveFile(connection, manifest.files().get(fileIndex));
            }
        }
        Path stateDirectory = Files.createDirectory(
                CheckpointStore.getStateDirectory(DurableFiles.recreateDirectory(stagedDirectory)));
        for (CheckpointManifest.StateFile file : manifest.files()) {
            Path link = stateDirectory.resolve(file.name());
            Files.createDirectories(DurableFiles.getParent(link));
            Files.createLink(link, getReceivedPath(file));
        }
        return manifest;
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

    private static void sendFile(
            PeerConnection connection, CheckpointStore.Lease lease, CheckpointManifest.StateFile file)
            throws IOException {
        try (InputStream input = Files.newInputStream(lease.getPath(file))) {
            String digest = CheckpointManifest.copyAndDigest(input, connection.getOutput(), file.sizeBytes());
            if (!digest.equals(file.digest())) {
                throw new CorruptStateException("digest mismatch in " + lease.getPath(file));
            }
        } catch (NoSuchFileException | EOFException e) {
            throw new CorruptStateException("cannot read " + lease.getPath(file), e);
        }
    }

    private void linkLocalFiles() throws IOException {
        try (CheckpointStore.Lease lease = store.leaseNewest()) {
            for (CheckpointManifest.StateFile file : lease.getManifest().files()) {
                if (!Files.exists(getReceivedPath(file)) && Files.exists(lease.getPath(file))) {
                    Files.createLink(getReceivedPath(file), lease.getPath(file));
                }
            }
        }
    }

    private void deleteUnneededFiles(CheckpointManifest manifest) throws IOException {
        Set<Path> unneeded = new HashSet<>(DurableFiles.listChildren(receivedDirectory));
        manifest.files().forEach(file -> unneeded.remove(getReceivedPath(file)));
        for (Path path : unneeded) {
            Files.delete(path);
        }
    }

    private void receiveFile(PeerConnection connection, CheckpointManifest.StateFile file) throws IOException {
        Path partial = directory.resolve("partial");
        try (OutputStream output = Files.newOutputStream(partial)) {
            String digest = CheckpointManifest.copyAndDigest(connection.getInput(), output, file.sizeBytes());
            if (!digest.equals(file.digest())) {
                throw new IOException("digest mismatch in the received file " + file.name());
            }
        }
        DurableFiles.publishPath(partial, getReceivedPath(file));
    }

    private Path getReceivedPath(CheckpointManifest.StateFile file) {
        return receivedDirectory.resolve(file.digest());
    }
}
