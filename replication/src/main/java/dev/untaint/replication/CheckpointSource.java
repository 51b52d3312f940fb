package dev.untaint.replication;

import dev.untaint.replication.CheckpointManifest.StateFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A connection on which a peer offers the files of its newest checkpoint, and keeps them until it is closed. After the
 * manifest, each request is a file's index, and its reply the file's bytes. One thread uses it, and any may close it.
 */
final class CheckpointSource implements Closeable {
    private final PeerConnection connection;
    private final CheckpointManifest manifest;
    private final Map<String, Integer> fileIndexes = new HashMap<>();

    CheckpointSource(PeerNetwork network, int replica) throws IOException {
        connection = network.connect(replica);
        try {
            connection.beginRequest(PeerConnection.RequestType.FETCH_CHECKPOINT);
            connection.awaitReply();
            manifest = CheckpointManifest.decode(connection.readBytes());
        } catch (IOException e) {
            connection.close();
            throw e;
        }
        for (int index = 0; index < manifest.files().size(); index++) {
            fileIndexes.put(manifest.files().get(index).digest(), index);
        }
    }

    /**
     * Is the peer's end, until the connection fails or is closed. It calls {@code corruptionListener} first if a file
     * on this replica's disk does not match its digest.
     */
    static void serveCheckpoint(PeerConnection connection, CheckpointStore store, Consumer<String> corruptionListener)
            throws IOException {
        try (CheckpointStore.Lease lease = store.leaseNewest()) {
            store.holdLogAfter(lease.getManifest().lastEntry());
            connection.beginReply();
            connection.writeBytes(lease.getManifest().encode());
            while (!connection.isClosed()) {
                connection.getOutput().flush();
                sendFile(
                        connection,
                        lease,
                        lease.getManifest().files().get(connection.getInput().readInt()));
            }
        } catch (CorruptStateException e) {
            corruptionListener.accept(String.valueOf(e.getMessage()));
            throw e;
        }
    }

    CheckpointManifest getManifest() {
        return manifest;
    }

    boolean hasFile(StateFile file) {
        return fileIndexes.containsKey(file.digest());
    }

    /** Returns a stream whose next bytes are those of {@code file}. The caller must not close it. */
    InputStream requestFile(StateFile file) throws IOException {
        Integer index = fileIndexes.get(file.digest());
        if (index == null) {
            throw new IOException("the peer has no file with the content of " + file.name());
        }
        connection.getOutput().writeInt(index);
        connection.getOutput().flush();
        return connection.getInput();
    }

    @Override
    public void close() {
        connection.close();
    }

    private static void sendFile(PeerConnection connection, CheckpointStore.Lease lease, StateFile file)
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
}
