package dev.untaint.server.admin.routing;

import dev.untaint.control.coordinator.CommandResult;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Proves that this node's metadata state has all that was acknowledged before a call, by committing a barrier that is
 * proposed after the call. One barrier is in the log at a time, and the calls that arrive meanwhile share the next, so
 * their number does not burden the log. Owner thread only.
 */
final class LeadershipBarrier {
    private final Coordinator coordinator;
    private @Nullable CompletableFuture<Boolean> nextResult;
    private boolean proposing;

    LeadershipBarrier(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** A replica that is restored from its log has a new coordinator, and the old one never calls back. */
    boolean belongsTo(Coordinator other) {
        return coordinator.equals(other);
    }

    /** The result is false if the node does not lead, or stops leading before the barrier commits. */
    CompletableFuture<Boolean> confirmLeadership() {
        CompletableFuture<Boolean> result = nextResult == null ? new CompletableFuture<>() : nextResult;
        nextResult = result;
        proposeNextBarrier();
        return result;
    }

    private void proposeNextBarrier() {
        CompletableFuture<Boolean> result = nextResult;
        if (result != null && !proposing) {
            nextResult = null;
            proposing = true;
            coordinator.submit(new MetadataCommand.Barrier(), outcome -> {
                proposing = false;
                result.complete(outcome instanceof CommandResult.Accepted);
                proposeNextBarrier();
            });
        }
    }
}
