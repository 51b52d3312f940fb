package dev.untaint.replication;

import dev.untaint.protocol.environment.CorruptHistoryException;
import java.io.IOException;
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
import java.util.regex.Pattern;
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
    private static final String MANIFEST_COPY_NAME = "manifest.copy";
    private static final String STATE_NAME = "state";
    private static final Pattern CHECKPOINT_NAME =
            Pattern.compile("\\d{19}(?:" + Pattern.quote(DurableFiles.RENAME_SUFFIX) + ")?");
    private static final long LOG_HOLD_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long MIN_LOG_HOLD_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Path directory;
    private final Path stagingDirectory;
    private final ParityStore parity;
    private final List<Path> leasedDirectories = new ArrayList<>();
    private volatile CheckpointManifest newest = CheckpointManifest.EMPTY;
    private volatile @Nullable LogHold logHold;
    private volatile @Nullable LogHold backupHold;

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
        parity = new ParityStore(replicaDirectory);
    }

    ParityStore getParity() {
        return parity;
    }

    /** Returns the size of the newest checkpoint's parity, without I/O. */
    long getParityBytes() {
        return newest.files().stream()
                .mapToLong(file -> new ParityLayout(file.sizeBytes()).getParityFileBytes())
                .sum();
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
        // A transfer's further connections may get a newer checkpoint than its first.
        LogHold hold = logHold;
        if (hold == null || System.nanoTime() - hold.startNanos() >= MIN_LOG_HOLD_NANOS) {
            logHold = new LogHold(checkpointEntry.getIndex(), System.nanoTime());
        }
    }

    /** Returns the first index that must not be purged, or {@link Long#MAX_VALUE}. */
    long getHeldIndex() {
        return getIndex(logHold);
    }

    /** Asks for the log from {@code index} on to be kept for 60 s, in place of the previous call's. */
    void holdLogForBackup(long index) {
        backupHold = new LogHold(index, System.nanoTime());
    }

    /** Returns the first index that a backup needs, or {@link Long#MAX_VALUE}. */
    long getBackupIndex() {
        return getIndex(backupHold);
    }

    private static long getIndex(@Nullable LogHold hold) {
        return hold != null && System.nanoTime() - hold.startNanos() < LOG_HOLD_NANOS ? hold.index() : Long.MAX_VALUE;
    }

    /**
     * Reads the newest manifest, and checks the sizes of its files. The state machine checks their content. If only
     * those files are corrupt, the checkpoint is the newest all the same, so that it can be repaired.
     */
    void loadNewest() throws IOException {
        newest = CheckpointManifest.EMPTY;
        Optional<Path> found = listCheckpoints().stream().max(Comparator.naturalOrder());
        if (found.isEmpty()) {
            return;
        }
        try {
            Path checkpointDirectory = DurableFiles.rewriteName(found.get());
            CheckpointManifest manifest = readManifest(checkpointDirectory);
            Path stateDirectory = Files.createDirectories(getStateDirectory(checkpointDirectory));
            // Its publication may have failed at or before the fsync, and the log is about to be cut to match it.
            DurableFiles.syncPath(directory);
            newest = manifest;
            for (CheckpointManifest.StateFile file : manifest.files()) {
                long sizeBytes = Files.size(stateDirectory.resolve(file.name()));
                if (sizeBytes != file.sizeBytes()) {
                    throw new CorruptStateException(
                            file.name() + " has " + sizeBytes + " bytes, expected " + file.sizeBytes());
                }
            }
        } catch (NoSuchFileException | CorruptStateException e) {
            throw new CorruptStateException("cannot load " + found.get(), e);
        }
    }

    private static CheckpointManifest readManifest(Path checkpointDirectory) throws IOException {
        try {
            return CheckpointManifest.decode(Files.readAllBytes(checkpointDirectory.resolve(MANIFEST_NAME)));
        } catch (NoSuchFileException | CorruptStateException _) {
            return CheckpointManifest.decode(Files.readAllBytes(checkpointDirectory.resolve(MANIFEST_COPY_NAME)));
        }
    }

    void writeCheckpoint(Checkpoint checkpoint, TermIndex lastEntry) throws IOException {
        Path stateDirectory =
                Files.createDirectory(getStateDirectory(DurableFiles.recreateDirectory(stagingDirectory)));
        try {
            checkpoint.writeTo(stateDirectory);
            publishCheckpoint(
                    stagingDirectory,
                    new CheckpointManifest(lastEntry, syncAndDigestFiles(checkpoint, stateDirectory)));
            parity.retainFiles(newest, getStateDirectory(getDirectory(newest)));
        } finally {
            FileUtils.deleteFully(stagingDirectory);
        }
    }

    /** Makes {@code staged}, whose regular files are fsynced, the newest checkpoint. */
    void publishCheckpoint(Path staged, CheckpointManifest manifest) throws IOException {
        Files.write(staged.resolve(MANIFEST_COPY_NAME), manifest.encode());
        DurableFiles.syncPath(Files.write(staged.resolve(MANIFEST_NAME), manifest.encode()));
        for (Path subdirectory : DurableFiles.findPaths(getStateDirectory(staged), BasicFileAttributes::isDirectory)) {
            DurableFiles.syncPath(subdirectory);
        }
        DurableFiles.createDirectories(directory);
        DurableFiles.publishPath(staged, getDirectory(manifest));
        List<Path> obsolete = new ArrayList<>(listCheckpoints());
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
        if (!listCheckpoints().isEmpty()) {
            quarantine.moveDirectory(directory);
        }
    }

    /** Omits the entries that another program has created. They are neither loaded nor deleted. */
    private List<Path> listCheckpoints() throws IOException {
        return DurableFiles.listChildren(directory).stream()
                .filter(path -> CHECKPOINT_NAME
                        .matcher(String.valueOf(path.getFileName()))
                        .matches())
                .toList();
    }

    /** The padding makes the names sort by index. */
    private Path getDirectory(CheckpointManifest manifest) {
        return directory.resolve(
                String.format(Locale.ROOT, "%019d", manifest.lastEntry().getIndex()));
    }

    /** Skips the hard links to files of the previous checkpoint, which are already fsynced and hashed. */
    private List<CheckpointManifest.StateFile> syncAndDigestFiles(Checkpoint checkpoint, Path stateDirectory)
            throws IOException {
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
                file = new CheckpointManifest.StateFile(name, Files.size(path), parity.addFile(path));
                verifyFile(checkpoint, path);
            }
            files.add(file);
        }
        return files;
    }

    private static void verifyFile(Checkpoint checkpoint, Path file) throws IOException {
        try {
            checkpoint.verifyFile(file);
        } catch (CorruptStateException | CorruptHistoryException corruption) {
            // Without the cause, which would start a repair of the previous checkpoint. A restart writes the file
            // again.
            throw new IOException("a new file is corrupt: " + corruption.getMessage());
        }
    }
}
