package dev.untaint.replication;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks and repairs the files of Ratis while it is stopped. The supervisor thread changes them.
 *
 * <p>Ratis refuses to start on a torn or corrupt segment. Cutting the log at the first bad entry turns both into a
 * rollback, which {@link RejoinGuard} tolerates. A crash during a repair leaves a log that the next repair cuts again.
 * Only invalid content causes a cut, never an I/O error, and what is cut off stays in the {@link Quarantine}.
 */
final class LogFiles {
    private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile(
            "log_(?:inprogress_)?(\\d+)(?:-(\\d+))?(?:" + Pattern.quote(DurableFiles.RENAME_SUFFIX) + ")?");

    private final ReplicaOptions options;
    private final Path storageDirectory;
    private final Path groupDirectory;
    private final Path segmentDirectory;
    private final Path termFile;
    private final Quarantine quarantine;

    LogFiles(ReplicaOptions options) {
        this.options = options;
        storageDirectory = options.directory().resolve("log");
        groupDirectory = storageDirectory.resolve(options.getGroupUuid().toString());
        segmentDirectory = groupDirectory.resolve("current");
        termFile = segmentDirectory.resolve("raft-meta");
        quarantine = new Quarantine(options);
    }

    Quarantine getQuarantine() {
        return quarantine;
    }

    Path getStorageDirectory() {
        return storageDirectory;
    }

    /** Throws if the directory holds the log of another cluster or group. */
    void checkGroup() throws IOException {
        for (Path child : DurableFiles.listChildren(storageDirectory)) {
            if (Files.isDirectory(child) && !child.equals(groupDirectory)) {
                throw new IOException(child + " does not belong to group " + options.groupName() + " of cluster "
                        + options.clusterId());
            }
        }
    }

    /** Returns the stored term, or 0 if it is unreadable. The peers' terms make up for a wrong value. */
    long readTerm() throws IOException {

        try (InputStream input = Files.newInputStream(termFile)) {
            Properties properties = new Properties();
            properties.load(input);
            return Math.max(0, Long.parseLong(properties.getProperty("term", "")));
        } catch (NoSuchFileException _) {
            return 0;
        } catch (IllegalArgumentException e) {
            LOG.warn("{} is corrupt: {}", termFile, e.toString());
            return 0;
        }
    }

    /** Stores {@code term} with a vote for this replica, so that it cannot vote in that term a second time. */
    void writeTermWithSpentVote(long term) throws IOException {
        DurableFiles.createDirectories(segmentDirectory);
        // The stored configuration has no checksum, and is the same as the one that Ratis gets at each start.
        Files.deleteIfExists(segmentDirectory.resolve("raft-meta.conf"));
        Path staged = segmentDirectory.resolve("raft-meta.tmp");
        Files.writeString(staged, "term=" + term + "\nvotedFor=" + options.replica() + "\n");
        DurableFiles.publishPath(staged, termFile);
    }

    /** Keeps the longest valid log that continues {@code checkpointEntry}, and returns the replica's last entry. */
    TermIndex repairLog(TermIndex checkpointEntry) throws IOException {
        for (Segment segment : listSegments()) {
            DurableFiles.rewriteName(segment.path());
        }
        List<Segment> segments = listSegments();
        if (segments.isEmpty()) {
            return checkpointEntry;
        }
        LogScan scan = new LogScan(checkpointEntry, segments.getFirst().startIndex());
        int obsoleteCount = 0;
        for (int index = 0; ; index++) {
            Segment segment = segments.get(index);
            List<Segment> later = segments.subList(index + 1, segments.size());
            LogSegmentReader reader = scan.readSegment(segment);
            if (!later.isEmpty() && scan.hasPassed(segment) && later.getFirst().startIndex() == scan.nextIndex) {
                continue;
            }
            if (later.isEmpty() || later.getFirst().startIndex() > checkpointEntry.getIndex()) {
                cutLog(segment, reader, later, scan);
                break;
            }
            // The checkpoint covers the damage, so the log restarts after it.
            obsoleteCount = index + 1;
            scan = new LogScan(checkpointEntry, later.getFirst().startIndex());
        }
        // What remains of a log without the checkpoint's entry ends before it, or conflicts with it.
        deleteSegments(scan.continuesCheckpoint ? segments.subList(0, obsoleteCount) : listSegments());
        return scan.continuesCheckpoint ? scan.lastEntry : checkpointEntry;
    }

    /** Moves the whole log to the quarantine. */
    void setLogAside() throws IOException {
        setSegmentsAside(listSegments());
    }

    /** Makes the names of the segments durable while Ratis runs, and returns the path of the last one. */
    Path syncSegmentNames() throws IOException {
        DurableFiles.syncPath(segmentDirectory);
        return listSegments().getLast().path();
    }

    Path getOpenSegmentPath(long startIndex) {
        return segmentDirectory.resolve("log_inprogress_" + startIndex);
    }

    /** Ends the log after the entries that {@code reader} has read from {@code segment}, and makes them durable. */
    private void cutLog(Segment segment, LogSegmentReader reader, List<Segment> later, LogScan scan)
            throws IOException {
        if (scan.firstIndex > scan.checkpointEntry.getIndex() + 1) {
            LOG.warn(
                    "{} starts at {}, but the checkpoint is at {}",
                    segmentDirectory,
                    scan.firstIndex,
                    scan.checkpointEntry);
            setLogAside();
            return;
        }
        setSegmentsAside(later);
        if (scan.hasPassed(segment)) {
            return;
        }
        Path path = segment.path();
        boolean isCorrupted = !segment.isOpen() || reader.hasRemainder();
        if (isCorrupted) {
            LOG.warn("{} is torn or corrupt at entry {}", path, scan.nextIndex);
            quarantine.addFile(path, segment.isOpen() && reader.isTorn());
        }
        if (scan.nextIndex == segment.startIndex()) {
            Files.delete(path);
        } else if (isCorrupted) {
            DurableFiles.publishPath(
                    Files.write(segmentDirectory.resolve("segment.tmp"), reader.copyValidBytes()), path);
            Files.move(path, getOpenSegmentPath(segment.startIndex()), StandardCopyOption.ATOMIC_MOVE);
        } else {
            // Ratis counts whatever it loads as fsynced. After a failed fsync, also in an earlier process, Linux keeps
            // the unwritten pages in its cache as clean ones. Only another write makes the next fsync store them.
            DurableFiles.syncPath(Files.write(path, reader.copyValidBytes(), StandardOpenOption.WRITE));
        }
    }

    private void setSegmentsAside(List<Segment> segments) throws IOException {
        for (Segment segment : segments) {
            quarantine.addFile(segment.path(), false);
        }
        deleteSegments(segments);
    }

    List<Segment> listSegments() throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (Path path : DurableFiles.listChildren(segmentDirectory)) {
            Matcher name = SEGMENT_NAME.matcher(String.valueOf(path.getFileName()));
            if (name.matches()) {
                long endIndex = name.group(2) == null ? Long.MAX_VALUE : Long.parseLong(name.group(2));
                segments.add(new Segment(path, Long.parseLong(name.group(1)), endIndex));
            }
        }
        segments.sort(Comparator.comparingLong(Segment::startIndex));
        return segments;
    }

    private void deleteSegments(List<Segment> segments) throws IOException {
        for (Segment segment : segments.reversed()) {
            Files.delete(segment.path());
        }
        if (!segments.isEmpty()) {
            DurableFiles.syncPath(segmentDirectory);
        }
    }

    /** A file with the inclusive range of indexes in its name. An open segment ends at {@link Long#MAX_VALUE}. */
    record Segment(Path path, long startIndex, long endIndex) {
        boolean isOpen() {
            return endIndex == Long.MAX_VALUE;
        }
    }

    /** The position after the valid entries that have been read. */
    private static final class LogScan {
        private final TermIndex checkpointEntry;
        private final long firstIndex;
        private TermIndex lastEntry;
        private long nextIndex;
        private boolean continuesCheckpoint;

        LogScan(TermIndex checkpointEntry, long firstIndex) {
            this.checkpointEntry = checkpointEntry;
            this.firstIndex = firstIndex;
            lastEntry = checkpointEntry;
            nextIndex = firstIndex;
            continuesCheckpoint = firstIndex == checkpointEntry.getIndex() + 1;
        }

        LogSegmentReader readSegment(Segment segment) throws IOException {
            LogSegmentReader reader = new LogSegmentReader(Files.readAllBytes(segment.path()));
            while (!hasPassed(segment)) {
                TermIndex entry = reader.readEntry(nextIndex);
                if (entry == null) {
                    break;
                }
                lastEntry = entry;
                continuesCheckpoint |= entry.equals(checkpointEntry);
                nextIndex++;
            }
            return reader;
        }

        /** Returns whether {@code segment} is closed, and all its entries are valid. */
        boolean hasPassed(Segment segment) {
            return nextIndex > segment.endIndex();
        }
    }
}
