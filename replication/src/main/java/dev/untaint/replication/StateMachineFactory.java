package dev.untaint.replication;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Creates a replica's state machine: at the start, and again after a snapshot transfer or a corruption. */
@FunctionalInterface
public interface StateMachineFactory {
    /**
     * Runs off the owner thread, after the previous state machine was closed.
     *
     * @param workingDirectory an empty directory for the state machine's files
     * @param checkpointDirectory the newest checkpoint, or null; a later checkpoint deletes it, so hard-link the files
     *     that are needed after this call into {@code workingDirectory}
     * @throws IOException if the attempt has failed, and is to be repeated. Only if it is or has as a cause a {@link
     *     CorruptStateException} or a {@code CorruptHistoryException} does the replica fetch a peer's checkpoint.
     */
    CheckpointedStateMachine create(RaftReplica log, Path workingDirectory, @Nullable Path checkpointDirectory)
            throws IOException;
}
