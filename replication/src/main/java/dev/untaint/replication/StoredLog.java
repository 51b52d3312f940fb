package dev.untaint.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** Reads the files of a stopped replica without changing any. The log may end with uncommitted commands. */
public final class StoredLog {
    private final LogFiles logFiles;
    private final @Nullable Path checkpointDirectory;

    public StoredLog(ReplicaOptions options) throws IOException {
        logFiles = new LogFiles(options);
        checkpointDirectory = DurableFiles.listChildren(options.directory().resolve("checkpoints")).stream()
                .filter(path -> String.valueOf(path.getFileName()).matches("\\d+"))
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    /** Returns the state machine's directory in the newest checkpoint, or null if there is none. */
    public @Nullable Path findStateDirectory() {
        return checkpointDirectory == null ? null : CheckpointStore.getStateDirectory(checkpointDirectory);
    }

    /** Visits the valid commands after the newest checkpoint. Returns false as soon as {@code visitor} does. */
    public boolean visitCommands(Predicate<byte[]> visitor) throws IOException {
        long checkpointIndex =
                checkpointDirectory == null ? -1 : Long.parseLong(String.valueOf(checkpointDirectory.getFileName()));
        EntryDecoder decoder = new EntryDecoder();
        long nextIndex = checkpointIndex + 1;
        long term = 0;
        for (LogFiles.Segment segment : logFiles.listSegments()) {
            if (segment.endIndex() < nextIndex || segment.startIndex() > nextIndex) {
                continue;
            }
            LogSegmentReader reader = new LogSegmentReader(Files.readAllBytes(segment.path()));
            for (long index = segment.startIndex(); ; index++) {
                LogEntryProto entry = reader.readProto(index);
                if (entry == null) {
                    break;
                } else if (index < nextIndex) {
                    continue;
                }
                nextIndex++;
                if (entry.getTerm() != term) {
                    term = entry.getTerm();
                    decoder.dropIncompleteCommand();
                }
                if (entry.hasStateMachineLogEntry()
                        && !decoder.decodeEntry(entry.getStateMachineLogEntry().getLogData()).stream()
                                .allMatch(visitor)) {
                    return false;
                }
            }
        }
        return true;
    }
}
