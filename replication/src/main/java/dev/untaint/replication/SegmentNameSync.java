package dev.untaint.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Fsyncs the log's directory before the first entry of a new segment counts as flushed. Ratis fsyncs only the segment,
 * which does not make its name durable on every file system. The log worker of Ratis calls {@link #flush}.
 */
final class SegmentNameSync implements StateMachine.DataApi {
    private final LogFiles logFiles;
    private @Nullable Path syncedSegment;

    /** The segment that follows the last truncation. It may replace another file of the same name. */
    private volatile @Nullable Path recreatedSegment;

    SegmentNameSync(LogFiles logFiles) {
        this.logFiles = logFiles;
    }

    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            if (syncedSegment == null || syncedSegment.equals(recreatedSegment) || !Files.exists(syncedSegment)) {
                syncedSegment = logFiles.syncSegmentNames();
            }
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Void> truncate(long logIndex) {
        recreatedSegment = logFiles.getOpenSegmentPath(logIndex);
        return CompletableFuture.completedFuture(null);
    }
}
