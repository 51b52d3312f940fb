package dev.untaint.core.coordinator;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.codec.Since;
import dev.untaint.core.codec.Tag;
import dev.untaint.core.repair.ChildFilter;
import dev.untaint.core.repair.IdCounts;
import dev.untaint.core.repair.Inclusion;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.repair.TraceCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable record of a repair.
 *
 * @param criteria describes the terms that were resolved to the selector's request ids; else empty
 * @param requestDigest identifies the request that used {@code idempotencyKey}
 * @param plan absent until a run has completed its first round
 * @param retentionMillis how far back from {@code createdMillis} the repair reaches; 0 if the log does not have it
 * @param droppedIds present if the repair has ended, and {@code selector} no longer has its long lists of ids
 */
public record Repair(
        long id,
        Selector selector,
        String criteria,
        String idempotencyKey,
        long requestDigest,
        long createdMillis,
        @Nullable Plan plan,
        State state,
        @Since(5) long retentionMillis,
        @Since(5) @Nullable IdCounts droppedIds) {

    private static final int MAX_RETAINED_IDS = 100;

    /**
     * @param counts those of the first complete closure
     * @param durationMillis from the creation of the repair to that closure
     * @param laterCounts those of the last recorded round, or null if no round has differed from the first
     */
    public record Plan(
            TraceCounts counts,
            long durationMillis,
            @Since(6) @Nullable TraceCounts laterCounts) {
        TraceCounts getLatestCounts() {
            return laterCounts == null ? counts : laterCounts;
        }

        Plan withLaterCounts(TraceCounts next) {
            return new Plan(counts, durationMillis, next);
        }
    }

    /**
     * The legal transitions:
     *
     * <pre>
     * Unapplied <-> Queued -> Committed -> Done
     *     +-----------+-> Cancelled
     * </pre>
     */
    public sealed interface State {}

    /** {@code reason} says why an earlier apply stopped before its commit; else it is empty. */
    @Tag(0)
    public record Unapplied(String reason) implements State {}

    /** Queued repairs run by ascending {@code order}. One with more than {@code maxTaintedRequests} does not commit. */
    @Tag(1)
    public record Queued(long order, long maxTaintedRequests) implements State {}

    /** If {@code isAdopted}, the commit was lost and taken over from a log group, and a count of 0 is unknown. */
    @Tag(2)
    public record Committed(
            int epoch,
            Stamp attempt,
            TraceCounts counts,
            @Since(7) boolean isAdopted) implements State {}

    @Tag(3)
    public record Done(Committed commit, long changedFields, long longestHoldMillis, long doneMillis)
            implements State {}

    @Tag(4)
    public record Cancelled(String reason) implements State {}

    Repair withState(State next) {
        return new Repair(
                id,
                selector,
                criteria,
                idempotencyKey,
                requestDigest,
                createdMillis,
                plan,
                next,
                retentionMillis,
                droppedIds);
    }

    Repair withPlan(Plan next) {
        return new Repair(
                id,
                selector,
                criteria,
                idempotencyKey,
                requestDigest,
                createdMillis,
                next,
                state,
                retentionMillis,
                droppedIds);
    }

    /** Only an open repair is traced by its selector. The log groups keep that of a committed one with its closure. */
    Repair dropIdsIfEnded() {
        IdCounts counts = getIdCounts();
        if (isOpen() || droppedIds != null || counts.getTotal() <= MAX_RETAINED_IDS) {
            return this;
        }
        Inclusion include = selector.include();
        // The status still warns of excluded handlers.
        ChildFilter filter = selector.childFilter();
        Selector description = new Selector(
                selector.principal(),
                selector.fromMillis(),
                selector.toMillis(),
                selector.requestIds() == null ? null : new long[0],
                selector.traceIds() == null ? null : List.of(),
                state instanceof Done ? selector.excludedIds() : null,
                include == null ? null : new Inclusion(new long[0], List.of(), include.toMillis()),
                selector.defaultFromMillis(),
                filter != null && filter.hasExcludedHandlers()
                        ? new ChildFilter(filter.rootCall(), List.of(), filter.excludedHandlers())
                        : null);
        return new Repair(
                id,
                description,
                criteria,
                idempotencyKey,
                requestDigest,
                createdMillis,
                plan,
                state,
                retentionMillis,
                counts);
    }

    /** Returns the counts of the selector with which the repair was created. */
    public IdCounts getIdCounts() {
        return droppedIds != null ? droppedIds : IdCounts.countIds(selector);
    }

    /** Returns the time from which the repair needs the history. A later change of the setting does not move it. */
    long getRetainedFromMillis(long configuredRetentionMillis) {
        return createdMillis - (retentionMillis > 0 ? retentionMillis : configuredRetentionMillis);
    }

    public @Nullable Committed findCommit() {
        return state instanceof Done done ? done.commit() : state instanceof Committed commit ? commit : null;
    }

    /** Returns whether the repair can still be cancelled. */
    boolean isUncommitted() {
        return state instanceof Unapplied || state instanceof Queued;
    }

    boolean isOpen() {
        return isUncommitted() || state instanceof Committed;
    }
}
