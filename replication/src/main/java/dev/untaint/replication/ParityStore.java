package dev.untaint.replication;

import dev.untaint.replication.CheckpointManifest.StateFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parity of the newest checkpoint's files, in {@code parity-1/DIGEST}; the number is the version of the {@link
 * ParityLayout}. Parity files are not fsynced: one that a crash has cut short is computed again. Thread-safe.
 */
final class ParityStore {
    private static final Logger LOG = LoggerFactory.getLogger(ParityStore.class);

    /** A checkpoint stops computing the missing parity of older files once it has read this much. */
    private static final long MAX_BACKFILL_BYTES = 1L << 30;

    private final Path directory;

    ParityStore(Path replicaDirectory) {
        directory = replicaDirectory.resolve("parity-1");
    }

    /** Does {@link CheckpointManifest#copyAndDigest}, and stores the parity of the bytes by way of a temporary file. */
    String copyAndDigest(InputStream input, OutputStream output, long sizeBytes, Path temporaryFile)
            throws IOException {
        String digest;
        try (OutputStream parity = new ParityOutputStream(output, temporaryFile, new ParityLayout(sizeBytes))) {
            digest = CheckpointManifest.copyAndDigest(input, parity, sizeBytes);
        }
        Files.move(temporaryFile, Files.createDirectories(directory).resolve(digest), StandardCopyOption.ATOMIC_MOVE);
        return digest;
    }

    /** Stores the parity of a local file, and returns its digest. One thread at a time may call it. */
    String addFile(Path path) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            return copyAndDigest(
                    input, OutputStream.nullOutputStream(), Files.size(path), directory.resolveSibling("parity.tmp"));
        }
    }

    /** Deletes the parity of all other files than those of {@code manifest}, and computes some that is missing. */
    void retainFiles(CheckpointManifest manifest, Path stateDirectory) throws IOException {
        Set<Path> unneeded = new HashSet<>(DurableFiles.listChildren(directory));
        long remainingBytes = MAX_BACKFILL_BYTES;
        for (StateFile file : manifest.files()) {
            Path parityFile = directory.resolve(file.digest());
            unneeded.remove(parityFile);
            long expectedBytes = new ParityLayout(file.sizeBytes()).getParityFileBytes();
            if (remainingBytes > 0 && (!Files.exists(parityFile) || Files.size(parityFile) != expectedBytes)) {
                // The parity of a file that is corrupt already gets another name, so nothing uses it.
                var _ = addFile(stateDirectory.resolve(file.name()));
                remainingBytes -= file.sizeBytes();
            }
        }
        for (Path path : unneeded) {
            Files.delete(path);
        }
    }

    /** Restores the corrupt pages of a range of {@code path}, and returns whether all its pages are intact now. */
    synchronized boolean repairRange(Path path, StateFile file, long position, long byteCount) {
        try (FileChannel parityFile = FileChannel.open(directory.resolve(file.digest()));
                FileChannel channel = FileChannel.open(
                        path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            int pageCount = new PageRepairer(channel, parityFile, new ParityLayout(file.sizeBytes()))
                    .repairRange(position, byteCount);
            if (pageCount > 0) {
                LOG.warn("restored {} corrupt pages of {} from their parity", pageCount, path);
            }
            return true;
        } catch (IOException e) {
            LOG.warn("cannot restore {} from its parity: {}", path, e.toString());
            return false;
        }
    }
}
