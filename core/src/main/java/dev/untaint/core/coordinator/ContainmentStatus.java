package dev.untaint.core.coordinator;

import dev.untaint.core.repair.Containment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an administrator sees of the containments.
 *
 * @param waitingFor the groups and shards that may not follow the last change yet
 */
public record ContainmentStatus(List<Entry> entries, List<String> waitingFor, long heldEffects) {
    /** {@code taintedRequests} is absent until the closure is traced. */
    public record Entry(Containment containment, @Nullable Long taintedRequests) {}
}
