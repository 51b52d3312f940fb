package dev.untaint.replication;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.LogSegmentStartEnd;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks and repairs the files of Ratis while it is stopped. The supervisor thread uses it.
 *
 * <p>Ratis refuses to start on a torn or corrupt segment. Cutting the log at the first bad entry turns both into a
 * rollback, which {@link RejoinGuard} tolerates. A crash during a repair leaves a log that the next repair cuts again.
 */
final class LogFiles {
    private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);
    private static final int CHECKSUM_BYTES = 4;

    private final ReplicaOptions options;
    private final Path storageDirectory;
    private final Path groupDirectory;
    private final Path segmentDirectory;
    private final Path termFile;

    LogFiles(ReplicaOptions options) {
        this.options = options;
        storageDirectory = options.directory().resolve("log");
        groupDirectory = storageDirectory.resolve(options.getGroupUuid().toString());
        segmentDirectory = groupDirectory.resolve("current");
        termFile = segmentDirectory.resolve("raft-meta");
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
        if (!Files.exists(termFile)) {
            return 0;
        }
        try (InputStream input = Files.newInputStream(termFile)) {
            Properties properties = new Properties();
            properties.load(input);
            return Math.max(0, Long.parseLong(properties.getProperty("term", "")));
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
        List<LogSegmentPath> segments = listSegments();
        if (segments.isEmpty()) {
            return checkpointEntry;
        }
        LogScan scan = new LogScan(checkpointEntry, getStartIndex(segments.getFirst()));
        int keptCount = 0;
        boolean canContinue = true;
        while (canContinue && keptCount < segments.size() && getStartIndex(segments.get(keptCount)) == scan.nextIndex) {
            canContinue = repairSegment(segments.get(keptCount++), scan);
        }
        deleteSegments(scan.continuesCheckpoint ? segments.subList(keptCount, segments.size()) : listSegments());
        return scan.continuesCheckpoint ? scan.lastEntry : checkpointEntry;
    }

    void deleteLog() throws IOException {
        deleteSegments(listSegments());
    }

    /** Returns whether the segment is complete and closed, so that another one may follow. */
    private boolean repairSegment(LogSegmentPath segment, LogScan scan) throws IOException {
        Path path = segment.getPath();
        LogSegmentStartEnd range = segment.getStartEnd();
        long startIndex = getStartIndex(segment);
        scan.validBytes = SegmentedRaftLogFormat.getHeaderLength();
        // Opening first keeps an error such as a denied permission from being taken for corruption.
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            try {
                LogSegment.readSegmentFile(
                        path.toFile(), range, RatisSettings.MAX_ENTRY_SIZE, CorruptionPolicy.EXCEPTION, null, scan);
            } catch (IOException | RuntimeException e) {
                LOG.warn("{} is torn or corrupt at entry {}: {}", path, scan.nextIndex, e.toString());
            }
            channel.truncate(scan.validBytes);
            // Ratis counts whatever it loads as fsynced, but a killed process may have left it in the page cache.
            channel.force(true);
        }
        if (scan.nextIndex == startIndex) {
            Files.delete(path);
            return false;
        }
        if (path.endsWith("log_" + startIndex + "-" + (scan.nextIndex - 1))) {
            return true;
        }
        Files.move(path, path.resolveSibling("log_inprogress_" + startIndex), StandardCopyOption.ATOMIC_MOVE);
        return false;
    }

    private List<LogSegmentPath> listSegments() throws IOException {
        return DurableFiles.listChildren(segmentDirectory).stream()
                .map(LogSegmentPath::matchLogSegment)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(LogFiles::getStartIndex))
                .toList();
    }

    private void deleteSegments(List<LogSegmentPath> segments) throws IOException {
        for (LogSegmentPath segment : segments.reversed()) {
            Files.deleteIfExists(segment.getPath());
        }
        if (Files.isDirectory(segmentDirectory)) {
            DurableFiles.syncPath(segmentDirectory);
        }
    }

    /** Parses {@code log_START-END} or {@code log_inprogress_START}. */
    private static long getStartIndex(LogSegmentPath segment) {
        return Long.parseLong(String.valueOf(segment.getPath().getFileName()).replaceAll("^\\D+|-\\d+$", ""));
    }

    /** The position after the valid entries that have been read. */
    private static final class LogScan implements Consumer<LogEntryProto> {
        private final TermIndex checkpointEntry;
        private TermIndex lastEntry;
        private long nextIndex;
        private long validBytes;
        private boolean continuesCheckpoint;

        LogScan(TermIndex checkpointEntry, long firstIndex) {
            this.checkpointEntry = checkpointEntry;
            lastEntry = checkpointEntry;
            nextIndex = firstIndex;
            continuesCheckpoint = firstIndex == checkpointEntry.getIndex() + 1;
        }

        @Override
        public void accept(LogEntryProto entry) {
            if (entry.getIndex() != nextIndex) {
                throw new IllegalStateException("entry index is " + entry.getIndex() + ", expected " + nextIndex);
            }
            int sizeBytes = entry.getSerializedSize();
            validBytes += CodedOutputStream.computeUInt32SizeNoTag(sizeBytes) + sizeBytes + CHECKSUM_BYTES;
            lastEntry = TermIndex.valueOf(entry);
            continuesCheckpoint |= lastEntry.equals(checkpointEntry);
            nextIndex++;
        }
    }
}
