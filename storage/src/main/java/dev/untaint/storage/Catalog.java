package dev.untaint.storage;

import dev.untaint.model.record.StoredStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state that the threads of a history share. Thread-safe. Readers take no lock: a file is unmapped only after the
 * {@link Version} without it is published, so a reader that fails on an unmapped file retries on the new version. The
 * monitor is never held during I/O, because the owner thread takes it.
 */
final class Catalog {
    private final AtomicLongArray endPositions;
    private final Set<HistoryFile> claimedFiles = new HashSet<>();

    /** Held while files are deleted or linked. */
    private final Object deletionLock = new Object();

    private volatile Version version;
    private volatile long startOffset;
    private volatile long endOffset;
    private long pinnedStartOffset = Long.MAX_VALUE;
    private long pinnedEndOffset = Long.MAX_VALUE;

    Catalog(Manifest manifest, List<HistoryFile> files, MemTable memTable) {
        version = new Version(files, List.of(memTable), manifest.deletedTick());
        startOffset = manifest.startOffset();
        endOffset = manifest.getEndOffset();
        endPositions = new AtomicLongArray(Arrays.copyOf(manifest.endPositions(), StoredStream.MAX_STREAM_IDS));
    }

    Version getVersion() {
        return version;
    }

    /** Rethrows {@code error} unless it may come from a file that was unmapped after {@code readVersion}. */
    void requireNewVersion(Version readVersion, IllegalStateException error) {
        if (version == readVersion) {
            throw error;
        }
        MappedFile.clearUnmapInterrupt();
    }

    long getStartOffset() {
        return startOffset;
    }

    long getEndOffset() {
        return endOffset;
    }

    long getEndPosition(int shardId) {
        return endPositions.get(shardId);
    }

    /** Returns the end positions by shard id, without trailing zeros. */
    long[] copyEndPositions() {
        int count = endPositions.length();
        while (count > 0 && endPositions.getPlain(count - 1) == 0) {
            count--;
        }
        return IntStream.range(0, count).mapToLong(endPositions::getPlain).toArray();
    }

    /** Makes an append visible. Owner thread only. */
    void publishAppend(int shardId, long endPosition, long newEndOffset) {
        endOffset = newEndOffset;
        endPositions.setRelease(shardId, endPosition);
    }

    /** Owner thread only. */
    void expire(long offset) {
        startOffset = Math.clamp(offset, startOffset, endOffset);
    }

    /** Freezes the last memtable, or drops it if it is empty. */
    synchronized void addMemTable(MemTable table) {
        List<MemTable> tables = new ArrayList<>(version.getMemTables());
        tables.removeIf(other -> other.getStartOffset() == table.getStartOffset());
        tables.add(table);
        version = new Version(version.getFiles(), tables, version.getDeletedTick());
    }

    /** Replaces the oldest memtable with its files. */
    synchronized void addSealedFiles(DataFile dataFile, IndexRun indexRun) {
        List<HistoryFile> files = new ArrayList<>(version.getFiles());
        files.add(dataFile);
        files.add(indexRun);
        List<MemTable> tables = version.getMemTables();
        version = new Version(files, tables.subList(1, tables.size()), version.getDeletedTick());
    }

    /** Keeps merges and expiry from reaching past the current offsets, until a checkpoint has linked its files. */
    synchronized void pinOffsets() {
        pinnedStartOffset = startOffset;
        pinnedEndOffset = endOffset;
    }

    synchronized void unpinOffsets() {
        pinnedStartOffset = Long.MAX_VALUE;
        pinnedEndOffset = Long.MAX_VALUE;
    }

    /** Returns the offset before which records may be folded and deleted. */
    synchronized long getExpirableOffset() {
        return Math.min(startOffset, pinnedStartOffset);
    }

    /** Returns whether a merge may read {@code file}. Merging expired records would only delay their deletion. */
    synchronized boolean isMergeable(HistoryFile file) {
        return file.getStartOffset() >= startOffset
                && file.getEndOffset() <= pinnedEndOffset
                && !claimedFiles.contains(file);
    }

    /** Reserves {@code files} for the caller, unless one of them is reserved or has been replaced. */
    synchronized boolean claimFiles(List<? extends HistoryFile> files) {
        boolean available =
                Collections.disjoint(claimedFiles, files) && version.getFiles().containsAll(files);
        return available && claimedFiles.addAll(files);
    }

    synchronized boolean hasClaimedFiles() {
        return !claimedFiles.isEmpty();
    }

    synchronized void releaseFiles(List<? extends HistoryFile> files) {
        files.forEach(claimedFiles::remove);
    }

    /** Replaces claimed files with their merged file, or with none if they have expired, and deletes them. */
    void replaceFiles(List<? extends HistoryFile> oldFiles, @Nullable HistoryFile merged) throws IOException {
        synchronized (deletionLock) {
            publishReplacement(oldFiles, merged);
            for (HistoryFile file : oldFiles) {
                FileDirectory.delete(file);
            }
        }
    }

    /** Hard-links the files up to {@code offset} into {@code directory}, and returns a version with just those. */
    Version linkFiles(Path directory, long offset) throws IOException {
        synchronized (deletionLock) {
            Version current = version;
            List<HistoryFile> files = current.getFiles().stream()
                    .filter(file -> file.getEndOffset() <= offset)
                    .toList();
            for (HistoryFile file : files) {
                Path path = file.getFile().getPath();
                Files.createLink(directory.resolve(path.getFileName()), path);
            }
            return new Version(files, List.of(), current.getDeletedTick());
        }
    }

    private synchronized void publishReplacement(List<? extends HistoryFile> oldFiles, @Nullable HistoryFile merged) {
        List<HistoryFile> files = new ArrayList<>(version.getFiles());
        files.removeAll(oldFiles);
        long deletedTick = version.getDeletedTick();
        if (merged != null) {
            files.add(merged);
        } else if (oldFiles.getLast() instanceof IndexRun run) {
            deletedTick = Math.max(deletedTick, run.getMaxTick());
        }
        version = new Version(files, version.getMemTables(), deletedTick);
    }
}
