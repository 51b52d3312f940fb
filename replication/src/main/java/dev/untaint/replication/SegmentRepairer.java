package dev.untaint.replication;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores corrupt entries of the Raft log from the peers' files, before {@link LogFiles} would cut the log at them.
 * The peers need no session, so all three replicas can repair different entries at once.
 *
 * <p>A peer's entries are laid over the corrupt bytes until one has the checksum or the content that the segment has at
 * that position. By Raft's log matching, the entries before it are then this log's too.
 */
final class SegmentRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRepairer.class);
    /** Ratis does not export its header. */
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

    private static final int MAX_REPLY_BYTES = 4 << 20;

    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final LogFiles logFiles;

    SegmentRepairer(ReplicaContext context) {
        options = context.options();
        network = context.network();
        logFiles = context.logFiles();
    }

    /**
     * Repairs the segments that the checkpoint at {@code checkpointIndex} does not cover, while Ratis is stopped.
     * Throws if an entry stays corrupt and a peer that may have it does not respond.
     */
    void repairSegments(long checkpointIndex) throws IOException {
        for (LogFiles.Segment segment : logFiles.listSegments()) {
            if (segment.endIndex() >= checkpointIndex) {
                byte[] content = Files.readAllBytes(segment.path());
                while (repairNextEntries(segment, content)) {
                    DurableFiles.syncPath(Files.write(segment.path(), content, StandardOpenOption.WRITE));
                }
            }
        }
    }

    /**
     * Answers {@code FETCH_ENTRIES} with the valid entries from the requested index on, and then an empty one. While
     * {@code isLoading}, it refuses if an earlier entry is corrupt, since the repair of that one makes them readable.
     */
    void handleFetch(PeerConnection connection, boolean isLoading) throws IOException {
        long firstIndex = connection.getInput().readLong();
        List<byte[]> entries = new ArrayList<>();
        int remainingBytes = MAX_REPLY_BYTES;
        for (LogFiles.Segment segment : logFiles.listSegments()) {
            long nextIndex = firstIndex + entries.size();
            if (remainingBytes <= 0 || nextIndex < segment.startIndex() || nextIndex > segment.endIndex()) {
                continue;
            }
            LogSegmentReader reader = new LogSegmentReader(Files.readAllBytes(segment.path()));
            long index = segment.startIndex();
            for (; remainingBytes > 0 && reader.readEntry(index) != null; index++) {
                if (index >= nextIndex) {
                    entries.add(reader.copyLastEntry());
                    remainingBytes -= entries.getLast().length;
                }
            }
            if (isLoading && index < firstIndex && reader.hasRemainder()) {
                throw new IOException("entry " + index + " of this replica is corrupt too");
            }
        }
        connection.beginReply();
        for (byte[] entry : entries) {
            connection.writeBytes(entry);
        }
        connection.writeBytes(new byte[0]);
    }

    /** Returns whether {@code content} had a corrupt entry, and the first one is restored now. */
    private boolean repairNextEntries(LogFiles.Segment segment, byte[] content) throws IOException {
        LogSegmentReader reader = new LogSegmentReader(content);
        long index = segment.startIndex();
        while (reader.readEntry(index) != null) {
            index++;
        }
        if (!reader.hasRemainder()) {
            return false;
        }
        int position = Math.max(HEADER.length, reader.getValidBytes());
        StringBuilder failures = new StringBuilder();
        for (int replica = 0; replica < ReplicaOptions.REPLICA_COUNT; replica++) {
            try {
                if (replica != options.replica() && overlayEntries(content, position, fetchEntries(replica, index))) {
                    LOG.warn("restored entry {} of {} from replica {}", index, segment.path(), replica);
                    return true;
                }
            } catch (IOException e) {
                failures.append("; replica ").append(replica).append(": ").append(e.getMessage());
            }
        }
        if (!failures.isEmpty()) {
            throw new IOException(
                    "waiting for both other replicas, since entry " + index + " is torn or corrupt" + failures);
        }
        return false;
    }

    private List<byte[]> fetchEntries(int replica, long firstIndex) throws IOException {
        try (PeerConnection connection = network.connect(replica)) {
            connection.beginRequest(PeerConnection.RequestType.FETCH_ENTRIES);
            connection.getOutput().writeLong(firstIndex);
            connection.awaitReply();
            List<byte[]> entries = new ArrayList<>();
            for (int remainingBytes = MAX_REPLY_BYTES; remainingBytes > 0; ) {
                byte[] entry = connection.readBytes();
                if (entry.length <= Integer.BYTES) {
                    break;
                }
                entries.add(entry);
                remainingBytes -= entry.length;
            }
            return entries;
        }
    }

    /** Returns whether {@code entries} provably continue {@code content} at {@code position}, and have changed it. */
    private static boolean overlayEntries(byte[] content, int position, List<byte[]> entries) {
        byte[] repaired = content.clone();
        int start = position;
        for (byte[] entry : entries) {
            int end = start + entry.length;
            if (end > content.length) {
                return false;
            }
            System.arraycopy(entry, 0, repaired, start, entry.length);
            int checksumStart = end - Integer.BYTES;
            if (Arrays.equals(content, checksumStart, end, repaired, checksumStart, end)
                    || Arrays.equals(content, start, checksumStart, repaired, start, checksumStart)) {
                System.arraycopy(HEADER, 0, repaired, 0, HEADER.length);
                boolean isChanged = !Arrays.equals(content, repaired);
                System.arraycopy(repaired, 0, content, 0, end);
                return isChanged;
            }
            start = end;
        }
        return false;
    }
}
