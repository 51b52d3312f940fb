package dev.untaint.replication;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints on disk: {@code checkpoints/INDEX/manifest}, with the state machine's files in {@code state} beside
 * it. Thread-safe, with one writer at a time.
 *
 * <p>A checkpoint is staged, fsynced and renamed, so a crash leaves either the old or the new one. Older checkpoints
 * are deleted at the next publication, unless a transfer still reads them.
 */
final class CheckpointStore {
    private static final String MANIFEST_NAME = "manifest";
    private static final String STATE_NAME = "state";
    private static final long LOG_HOLD_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final Path directory;
    private final Path stagingDirectory;
    private final List<Path> leasedDirectories = new ArrayList<>();
    private volatile CheckpointManifest newest = CheckpointManifest.EMPTY;
    private volatile @Nullable LogHold logHold;

    private record LogHold(long index, long startNanos) {}

    /** Keeps a checkpoint from being deleted. */
    final class Lease implements AutoCloseable {
        private final CheckpointManifest manifest;

        private Lease(CheckpointManifest manifest) {
            this.manifest = manifest;
        }

        CheckpointManifest getManifest() {
            return manifest;
        }

        Path getPath(CheckpointManifest.StateFile file) {
            return getStateDirectory(getDirectory(manifest)).resolve(file.name());
        }

        @Override
        public void close() {
            synchronized (leasedDirectories) {
                leasedDirectories.remove(getDirectory(manifest));
            }
        }
    }

    CheckpointStore(Path replicaDirectory) {
        directory = replicaDirectory.resolve("checkpoints");
        stagingDirectory = replicaDirectory.resolve("staging");
    }

    static Path getStateDirectory(Path checkpointDirectory) {
        return checkpointDirectory.resolve(STATE_NAME);
    }

    /** Returns the last entry of the newest checkpoint, with index -1 if there is none. */
    TermIndex getLastEntry() {
        return newest.lastEntry();
    }

    @Nullable Path getNewestStateDirectory() {
        CheckpointManifest manifest = newest;
        return manifest.lastEntry().getIndex() < 0 ? null : getStateDirectory(getDirectory(manifest));
    }

    Lease leaseNewest() {
        synchronized (leasedDirectories) {
            leasedDirectories.add(getDirectory(newest));
            return new Lease(newest);
        }
    }

    /**
     * Keeps the log after a checkpoint that is being sent, for 60 s, so that the receiver can continue from it. A
     * longer transfer is followed by another, which copies only the files added meanwhile.
     */
    void holdLogAfter(TermIndex checkpointEntry) {
        logHold = new LogHold(checkpointEntry.getIndex(), System.nanoTime());
    }

    /** Returns the first index that must not be purged, or {@link Long#MAX_VALUE}. */
    long getHeldIndex() {
        LogHold hold = logHold;
        return hold != null && System.nanoTime() - hold.startNanos() < LOG_HOLD_NANOS ? hold.index() : Long.MAX_VALUE;
    }

    /** Reads the newest manifest, and checks the sizes of its files. The state machine checks their content. */
    void loadNewest() throws IOException {
        newest = CheckpointManifest.EMPTY;
        Optional<Path> found = DurableFiles.listChildren(directory).stream().max(Comparator.naturalOrder());
        if (found.isEmpty()) {
            return;
        }
        try {
            CheckpointManifest manifest =
                    CheckpointManifest.decode(Files.readAllBytes(found.get().resolve(MANIFEST_NAME)));
            for (CheckpointManifest.StateFile file : manifest.files()) {
                long sizeBytes = Files.size(getStateDirectory(found.get()).resolve(file.name()));
                if (sizeBytes != file.sizeBytes()) {
                    throw new CorruptStateException(
                            file.name() + " has " + sizeBytes + " bytes, expected " + file.sizeBytes());
                }
            }
            Files.createDirectories(getStateDirectory(found.get()));
            // Its publication may have stopped before the fsync, and the log is about to be cut to match it.
            DurableFiles.syncPath(directory);
            newest = manifest;
        } catch (NoSuchFileException | CorruptStateException e) {
            throw new CorruptStateException("cannot load " + found.get(), e);
        }
    }

    void writeCheckpoint(Checkpoint checkpoint, TermIndex lastEntry) throws IOException {
        Path stateDirectory =
                Files.createDirectory(getStateDirectory(DurableFiles.recreateDirectory(stagingDirectory)));
        try {
            checkpoint.writeTo(stateDirectory);
            publishCheckpoint(stagingDirectory, new CheckpointManifest(lastEntry, syncAndDigestFiles(stateDirectory)));
        } finally {
            FileUtils.deleteFully(stagingDirectory);
        }
    }

    /** Makes {@code staged}, whose regular files are fsynced, the newest checkpoint. */
    void publishCheckpoint(Path staged, CheckpointManifest manifest) throws IOException {
        DurableFiles.syncPath(Files.write(staged.resolve(MANIFEST_NAME), manifest.encode()));
        for (Path subdirectory : DurableFiles.findPaths(getStateDirectory(staged), BasicFileAttributes::isDirectory)) {
            DurableFiles.syncPath(subdirectory);
        }
        DurableFiles.syncPath(DurableFiles.getParent(Files.createDirectories(directory)));
        DurableFiles.publishPath(staged, getDirectory(manifest));
        List<Path> obsolete = new ArrayList<>(DurableFiles.listChildren(directory));
        obsolete.remove(getDirectory(manifest));
        synchronized (leasedDirectories) {
            newest = manifest;
            obsolete.removeAll(leasedDirectories);
        }
        for (Path path : obsolete) {
            FileUtils.deleteFully(path);
        }
    }

    void setAside(Quarantine quarantine) throws IOException {
        newest = CheckpointManifest.EMPTY;
        if (!DurableFiles.listChildren(directory).isEmpty()) {
            quarantine.moveDirectory(directory);
        }
    }

    /** The padding makes the names sort by index. */
    private Path getDirectory(CheckpointManifest manifest) {
        return directory.resolve(
                String.format(Locale.ROOT, "%019d", manifest.lastEntry().getIndex()));
    }

    /** Skips the hard links to files of the previous checkpoint, which are already fsynced and hashed. */
    private List<CheckpointManifest.StateFile> syncAndDigestFiles(Path stateDirectory) throws IOException {
        Path previousDirectory = getStateDirectory(getDirectory(newest));
        Map<String, CheckpointManifest.StateFile> previousFiles = new HashMap<>();
        newest.files().forEach(file -> previousFiles.put(file.name(), file));
        List<CheckpointManifest.StateFile> files = new ArrayList<>();
        for (Path path : DurableFiles.findPaths(stateDirectory, BasicFileAttributes::isRegularFile)) {
            String name = stateDirectory.relativize(path).toString();
            Path previousPath = previousDirectory.resolve(name);
            CheckpointManifest.StateFile file = previousFiles.get(name);
            if (file == null || !Files.exists(previousPath) || !Files.isSameFile(path, previousPath)) {
                DurableFiles.syncPath(path);
                long sizeBytes = Files.size(path);
                try (InputStream input = Files.newInputStream(path)) {
                    String digest = CheckpointManifest.copyAndDigest(input, OutputStream.nullOutputStream(), sizeBytes);
                    file = new CheckpointManifest.StateFile(name, sizeBytes, digest);
                }
            }
            files.add(file);
        }
        return files;
    }
}
