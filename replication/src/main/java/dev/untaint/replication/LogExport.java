package dev.untaint.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Reads a running replica's checkpoint and committed commands, for a backup. It reads the log's files, and so leaves
 * the cache of Ratis alone. Thread-safe.
 */
public final class LogExport {
    private static final long MAX_BATCH_BYTES = 16 << 20;

    /** The log does not continue the requested position: it has been purged, or has another history. */
    public static final class UnknownPositionException extends IOException {
        private static final long serialVersionUID = 1;

        UnknownPositionException(LogPosition position) {
            super("the log no longer has " + position);
        }
    }

    /** A file below the checkpoint's state directory, with the hexadecimal SHA-256 of its content. */
    public record ExportedFile(String name, long sizeBytes, String digest) {}

    /** A checkpoint that is not deleted before {@code release} has run, which must happen once. */
    public record LeasedCheckpoint(LogPosition position, Map<ExportedFile, Path> files, Runnable release) {}

    private final ReplicaContext context;
    private final LongSupplier appliedIndex;

    LogExport(ReplicaContext context, LongSupplier appliedIndex) {
        this.context = context;
        this.appliedIndex = appliedIndex;
    }

    /** Leases the newest checkpoint, and keeps the log after it for a while. */
    public LeasedCheckpoint leaseCheckpoint() {
        CheckpointStore.Lease lease = context.checkpoints().leaseNewest();
        Map<ExportedFile, Path> files = new LinkedHashMap<>();
        for (CheckpointManifest.StateFile file : lease.getManifest().files()) {
            files.put(new ExportedFile(file.name(), file.sizeBytes(), file.digest()), lease.getPath(file));
        }
        TermIndex lastEntry = lease.getManifest().lastEntry();
        context.checkpoints().holdLogForBackup(lastEntry.getIndex());
        return new LeasedCheckpoint(toPosition(lastEntry), files, lease::close);
    }

    /** Returns whether the entry at {@code index} is known to be committed, and is on this disk. */
    public boolean hasApplied(long index) {
        return appliedIndex.getAsLong() >= index;
    }

    /**
     * Returns the commands after {@code after}, up to {@code lastIndex} or about 16 MiB. No command may continue beyond
     * either entry. A later call may succeed after an exception other than {@link UnknownPositionException}.
     */
    public CommandBatch readCommands(LogPosition after, long lastIndex) throws IOException {
        if (lastIndex < after.index()) {
            throw new UnknownPositionException(after);
        } else if (!hasApplied(lastIndex)) {
            throw new IOException("this replica has yet to apply entry " + lastIndex);
        }
        context.checkpoints().holdLogForBackup(after.index());
        boolean isAfterVerified =
                toPosition(context.checkpoints().getLastEntry()).equals(after);
        List<LogFiles.Segment> segments = context.logFiles().listSegments();
        long firstIndex = isAfterVerified ? after.index() + 1 : after.index();
        if (isAfterVerified && lastIndex == after.index()) {
            return new CommandBatch(after, List.of());
        } else if (segments.isEmpty() || segments.getFirst().startIndex() > firstIndex) {
            throw new UnknownPositionException(after);
        }
        CommittedEntries entries = new CommittedEntries(segments, firstIndex);
        if (!isAfterVerified
                && !toPosition(TermIndex.valueOf(entries.readEntry())).equals(after)) {
            throw new UnknownPositionException(after);
        }
        return readBatch(entries, after, lastIndex);
    }

    private CommandBatch readBatch(CommittedEntries entries, LogPosition after, long lastIndex) throws IOException {
        EntryDecoder decoder = new EntryDecoder();
        List<byte[]> commands = new ArrayList<>();
        TermIndex last = TermIndex.valueOf(after.term(), after.index());
        long byteCount = 0;
        while (last.getIndex() < lastIndex && (byteCount < MAX_BATCH_BYTES || !decoder.isAtCommandBoundary())) {
            LogEntryProto entry = entries.readEntry();
            last = TermIndex.valueOf(entry);
            if (entry.hasStateMachineLogEntry()) {
                for (byte[] command :
                        decoder.decodeEntry(entry.getStateMachineLogEntry().getLogData())) {
                    commands.add(command);
                    byteCount += command.length;
                }
            } else {
                decoder.dropIncompleteCommand();
            }
        }
        return new CommandBatch(toPosition(last), commands);
    }

    private LogPosition toPosition(TermIndex entry) {
        long termId = context.lineage().getFile().get().terms().stream()
                .filter(term -> term.number() == entry.getTerm())
                .mapToLong(LogLineage.Term::id)
                .findAny()
                .orElse(0);
        return new LogPosition(entry.getIndex(), entry.getTerm(), termId);
    }

    /** A cursor over entries that were on the disk before {@code segments} was listed. */
    private static final class CommittedEntries {
        private final Iterator<LogFiles.Segment> segments;
        private @Nullable LogSegmentReader reader;
        private long segmentEndIndex = -1;
        private long nextIndex;

        CommittedEntries(List<LogFiles.Segment> segments, long firstIndex) {
            this.segments = segments.stream()
                    .filter(segment -> segment.endIndex() >= firstIndex)
                    .iterator();
            nextIndex = firstIndex;
        }

        LogEntryProto readEntry() throws IOException {
            if (nextIndex > segmentEndIndex && segments.hasNext()) {
                LogFiles.Segment segment = segments.next();
                reader = new LogSegmentReader(Files.readAllBytes(segment.path()));
                segmentEndIndex = segment.endIndex();
                for (long index = segment.startIndex(); index < nextIndex; index++) {
                    var _ = reader.readProto(index);
                }
            }
            LogEntryProto entry = reader == null ? null : reader.readProto(nextIndex);
            if (entry == null) {
                throw new IOException("cannot read entry " + nextIndex + " from the log's files");
            }
            nextIndex++;
            return entry;
        }
    }
}
