package dev.untaint.model.repair;

import dev.untaint.model.codec.Since;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import dev.untaint.model.selector.Selector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The closure of a repair, as one log group knows it. It is immutable, and holds the members of all groups, once each.
 *
 * @param epoch the epoch that the repair has, or will have if it commits
 * @param firstOffset at most the offset of the first write of a member in this group's history
 * @param endOffset the end of the history that was traced. No step between this and the activation exists.
 * @param bases null if an earlier release saved the closure
 * @param cutoverMillis the cluster time at which the group prepared the commit; 0 if an earlier release saved the
 *     closure
 * @param pins all that are in force, including those of earlier repairs
 * @param engineRun null if the tracer computed the closure. Otherwise the batches may also have requests that the
 *     repair has {@link MemberBatch#RESTORED}, and {@link Ids#isEmitId emits} that are {@link MemberBatch#UNSENT} or
 *     restored.
 * @param cutoverTimestamp follows all steps before the commit, and precedes all after it; 0 in a plan, and if an
 *     earlier release saved the closure
 */
public record Closure(
        long repairId,
        int epoch,
        Selector selector,
        List<MemberBatch> batches,
        long firstOffset,
        long endOffset,
        @Since(4) @Nullable FoldBases bases,
        @Since(5) long cutoverMillis,
        @Since(9) List<Pin> pins,
        @Since(9) @Nullable EngineRun engineRun,
        @Since(9) long cutoverTimestamp,
        @Since(12) List<Cause.DeclaredType> declaredTypes)
        implements Revocations.Decisions {
    /** The result of {@link #findCause} for a request that no batch has. */
    public static final long NO_CAUSE = -1;

    /** Creates a tracer's closure without pins. */
    public Closure(
            long repairId,
            int epoch,
            Selector selector,
            List<MemberBatch> batches,
            long firstOffset,
            long endOffset,
            @Nullable FoldBases bases,
            long cutoverMillis) {
        this(
                repairId,
                epoch,
                selector,
                batches,
                firstOffset,
                endOffset,
                bases,
                cutoverMillis,
                List.of(),
                null,
                0,
                List.of());
    }

    /** Creates a closure without bases. */
    public Closure(
            long repairId, int epoch, Selector selector, List<MemberBatch> batches, long firstOffset, long endOffset) {
        this(repairId, epoch, selector, batches, firstOffset, endOffset, null, 0);
    }

    public Closure withContent(List<MemberBatch> otherBatches, long otherFirstOffset, long otherEndOffset) {
        return new Closure(
                repairId,
                epoch,
                selector,
                List.copyOf(otherBatches),
                otherFirstOffset,
                otherEndOffset,
                bases,
                cutoverMillis,
                pins,
                engineRun,
                cutoverTimestamp,
                declaredTypes);
    }

    public FoldBases getBases() {
        return bases == null ? FoldBases.NONE : bases;
    }

    public Closure withBases(FoldBases otherBases) {
        return new Closure(
                repairId,
                epoch,
                selector,
                batches,
                firstOffset,
                endOffset,
                otherBases,
                cutoverMillis,
                pins,
                engineRun,
                cutoverTimestamp,
                declaredTypes);
    }

    /** Returns this closure with nothing but its members in its batches. */
    public Closure withoutRestored() {
        return engineRun == null
                ? this
                : withContent(
                                batches.stream()
                                        .map(batch ->
                                                batch.filter(index -> batch.getCause(index) != MemberBatch.RESTORED))
                                        .filter(batch -> batch.size() > 0)
                                        .toList(),
                                firstOffset,
                                endOffset)
                        .withoutEmits();
    }

    /** Returns this closure with nothing but requests in its batches. */
    public Closure withoutEmits() {
        return engineRun == null
                ? this
                : withContent(
                        batches.stream()
                                .map(MemberBatch::withoutEmits)
                                .filter(batch -> batch.size() > 0)
                                .toList(),
                        firstOffset,
                        endOffset);
    }

    /** An earlier release has recorded no timestamp, so the time of this group's commit stands for it. */
    public long getCutoverTimestamp() {
        return cutoverTimestamp != 0 ? cutoverTimestamp : Timestamps.createFirst(cutoverMillis);
    }

    public boolean isReplay() {
        return engineRun != null && engineRun.kind().replays();
    }

    public Closure withEngineRun(@Nullable EngineRun otherRun) {
        return new Closure(
                repairId,
                epoch,
                selector,
                batches,
                firstOffset,
                endOffset,
                bases,
                cutoverMillis,
                pins,
                otherRun,
                cutoverTimestamp,
                declaredTypes);
    }

    /** Returns the time of the oldest member, or the latest time that an id can have if there is no member. */
    public long findFirstMemberMillis() {
        return Ids.getTimeMillis(batches.stream()
                .filter(batch -> batch.size() > 0)
                .mapToLong(batch -> batch.getId(0))
                .min()
                .orElse(Long.MAX_VALUE));
    }

    public boolean hasDerivedId() {
        return batches.stream().anyMatch(batch -> batch.size() > 0 && Ids.isDerived(batch.getId(batch.size() - 1)));
    }

    /** Returns whether a loss accepted at {@code lossMillis}, or 0 for none, may include work of this repair. */
    public boolean mayPrecedeLoss(long lossMillis) {
        return findFirstMemberMillis() < lossMillis
                || (lossMillis != 0
                        && engineRun != null
                        && !engineRun.recomputedEpochs().isEmpty());
    }

    public long countMarkedRequests() {
        return batches.stream().mapToLong(MemberBatch::countMarkedRequests).sum();
    }

    /** Searches every batch, so bulk users build a hash set instead. */
    public boolean contains(long requestId) {
        long cause = findCause(requestId);
        return cause != NO_CAUSE && cause != MemberBatch.RESTORED;
    }

    /** Returns the request's cause in its {@link MemberBatch}, or {@link #NO_CAUSE}. */
    @Override
    public long findCause(long requestId) {
        for (MemberBatch batch : batches) {
            int index = batch.indexOf(requestId);
            if (index >= 0) {
                return batch.getCause(index);
            }
        }
        return NO_CAUSE;
    }

    /** Returns the one of {@code closures}, which may have any order, by which a request is removed now, or null. */
    public static @Nullable Closure findRemoval(List<Closure> closures, long requestId) {
        Closure newest = null;
        for (Closure closure : closures.reversed()) {
            if ((newest == null || closure.epoch > newest.epoch) && closure.findCause(requestId) != NO_CAUSE) {
                newest = closure;
            }
        }
        return newest != null && !MemberBatch.isKept(newest.findCause(requestId)) ? newest : null;
    }

    /**
     * Returns the first offset that the fold of a write at {@code offset} or later may need.
     * Between a closure's firstOffset and endOffset, recorded values may include the writes of its members.
     *
     * @param closures in epoch order
     */
    public static long findRequiredOffset(List<Closure> closures, long offset) {
        long cleanOffset = offset;
        for (Closure closure : closures.reversed()) {
            if (!closure.getBases().complete()
                    && closure.firstOffset < cleanOffset
                    && cleanOffset < closure.endOffset) {
                cleanOffset = closure.firstOffset;
            }
        }
        return findFirstOverlap(closures, cleanOffset);
    }

    /** Returns the least firstOffset of the {@code closures} whose range contains {@code offset}, or else that. */
    public static long findFirstOverlap(List<Closure> closures, long offset) {
        long firstOffset = offset;
        for (Closure closure : closures) {
            firstOffset = offset < closure.endOffset ? Math.min(firstOffset, closure.firstOffset) : firstOffset;
        }
        return firstOffset;
    }
}
