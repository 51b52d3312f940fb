package dev.untaint.control.coordinator;

import dev.untaint.model.codec.Since;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.ChildFilter;
import dev.untaint.model.selector.IdCounts;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.Selector;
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
 * @param targetRepairId the repair that this one resubmits or reverts, else 0
 * @param pins those that this repair adds. They are permanent once it commits.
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
        @Since(5) @Nullable IdCounts droppedIds,
        @Since(9) RepairKind kind,
        @Since(9) long targetRepairId,
        @Since(9) List<Pin> pins) {

    private static final int MAX_RETAINED_IDS = 100;

    /** Creates a removal without pins. */
    public Repair(
            long id,
            Selector selector,
            String criteria,
            String idempotencyKey,
            long requestDigest,
            long createdMillis,
            @Nullable Plan plan,
            State state,
            long retentionMillis,
            @Nullable IdCounts droppedIds) {
        this(
                id,
                selector,
                criteria,
                idempotencyKey,
                requestDigest,
                createdMillis,
                plan,
                state,
                retentionMillis,
                droppedIds,
                RepairKind.REMOVE,
                0,
                List.of());
    }

    /**
     * @param counts those of the first complete closure
     * @param durationMillis from the creation of the repair to that closure
     * @param laterCounts those of the last recorded round, or null if no round has differed from the first
     * @param oldestMemberMillis the time of the oldest request that it removes or restores; 0 if that is unknown
     */
    public record Plan(
            TraceCounts counts,
            long durationMillis,
            @Since(6) @Nullable TraceCounts laterCounts,
            @Since(9) long oldestMemberMillis) {
        public Plan(TraceCounts counts, long durationMillis, @Nullable TraceCounts laterCounts) {
            this(counts, durationMillis, laterCounts, 0);
        }

        TraceCounts getLatestCounts() {
            return laterCounts == null ? counts : laterCounts;
        }

        Plan withLaterCounts(TraceCounts next) {
            return new Plan(counts, durationMillis, next, oldestMemberMillis);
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

    /** Queued repairs run by ascending {@code order}. See {@link MetadataCommand.Apply} for the other components. */
    @Tag(1)
    public record Queued(
            long order,
            long maxTaintedRequests,
            @Since(9) long maxRerunRequests,
            @Since(9) List<Confirmation> confirmations,
            @Since(9) boolean releasesHeld)
            implements State {
        public Queued(long order, long maxTaintedRequests) {
            this(order, maxTaintedRequests, Long.MAX_VALUE, List.of(), false);
        }
    }

    /** An administrator sees the repair as done from {@code doneMillis} on, while the shards still sweep. */
    public record Settlement(long longestHoldMillis, long doneMillis) {}

    /** If {@code isAdopted}, the commit was lost and taken over from a log group, and a count of 0 is unknown. */
    @Tag(2)
    public record Committed(
            int epoch,
            Stamp attempt,
            TraceCounts counts,
            @Since(7) boolean isAdopted,
            @Since(9) boolean releasesHeld,
            @Since(10) @Nullable Settlement settlement)
            implements State {
        public Committed(int epoch, Stamp attempt, TraceCounts counts, boolean isAdopted, boolean releasesHeld) {
            this(epoch, attempt, counts, isAdopted, releasesHeld, null);
        }

        public Committed(int epoch, Stamp attempt, TraceCounts counts, boolean isAdopted) {
            this(epoch, attempt, counts, isAdopted, false);
        }

        Committed withSettlement(Settlement next) {
            return new Committed(epoch, attempt, counts, isAdopted, releasesHeld, next);
        }
    }

    /** Every shard has finished its sweep too. */
    @Tag(3)
    public record Done(Committed commit, long changedFields, long longestHoldMillis, long doneMillis)
            implements State {}

    @Tag(4)
    public record Cancelled(String reason) implements State {}

    Repair withState(State next) {
        return createCopy(selector, plan, next, droppedIds);
    }

    Repair withPlan(Plan next) {
        return createCopy(selector, next, state, droppedIds);
    }

    private Repair createCopy(
            Selector nextSelector, @Nullable Plan nextPlan, State nextState, @Nullable IdCounts nextDroppedIds) {
        return new Repair(
                id,
                nextSelector,
                criteria,
                idempotencyKey,
                requestDigest,
                createdMillis,
                nextPlan,
                nextState,
                retentionMillis,
                nextDroppedIds,
                kind,
                targetRepairId,
                pins);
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
        return createCopy(description, plan, state, counts);
    }

    /** Returns the counts of the selector with which the repair was created. */
    public IdCounts getIdCounts() {
        return droppedIds != null ? droppedIds : IdCounts.countIds(selector);
    }

    /** Returns the time from which the repair needs the history. A later change of the setting does not move it. */
    public long getRetainedFromMillis(long configuredRetentionMillis) {
        return createdMillis - (retentionMillis > 0 ? retentionMillis : configuredRetentionMillis);
    }

    public @Nullable Committed findCommit() {
        return state instanceof Done done ? done.commit() : state instanceof Committed commit ? commit : null;
    }

    /** Returns null unless the repair is done. The shards may still sweep. */
    public @Nullable Settlement findSettlement() {
        return state instanceof Done done
                ? new Settlement(done.longestHoldMillis(), done.doneMillis())
                : state instanceof Committed commit ? commit.settlement() : null;
    }

    /** Returns whether the repair is done, and some of its compensations are not recorded yet. */
    public boolean isSweeping() {
        return state instanceof Committed commit && commit.settlement() != null;
    }

    /** Returns whether the repair can still be cancelled. */
    boolean isUncommitted() {
        return state instanceof Unapplied || state instanceof Queued;
    }

    boolean isOpen() {
        return isUncommitted() || state instanceof Committed;
    }
}
