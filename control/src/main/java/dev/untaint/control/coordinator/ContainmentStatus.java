package dev.untaint.control.coordinator;

import dev.untaint.model.repair.Containment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an administrator sees of the containments.
 *
 * @param waitingFor the groups and shards that may not follow the last change yet
 * @param uncounted the groups and shards that are missing from {@code heldEffects} and {@code heldChildren}
 * @param holdingAll a trace is incomplete, so that no effect can be proved clean
 * @param blockingRequestIds the oldest unfinished requests, if untainted effects or children wait for one
 * @param pinnedMillis the time of the oldest tainted request, if that is past the retention
 * @param lossMillis the time of an accepted loss, if no earlier request can be proved clean
 */
public record ContainmentStatus(
        List<Entry> entries,
        List<String> waitingFor,
        long heldEffects,
        long heldChildren,
        List<String> uncounted,
        boolean holdingAll,
        List<Long> blockingRequestIds,
        @Nullable Long pinnedMillis,
        @Nullable Long lossMillis) {
    /**
     * One containment.
     *
     * @param taintedRequests absent while the closure is not traced
     * @param problem why the closure cannot be traced at present; else empty
     */
    public record Entry(Containment containment, @Nullable Long taintedRequests, String problem) {}

    public @Nullable Containment findContainment(String principal) {
        return entries.stream()
                .map(Entry::containment)
                .filter(containment -> containment.principal().equals(principal))
                .findFirst()
                .orElse(null);
    }
}
