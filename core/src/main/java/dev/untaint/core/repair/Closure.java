package dev.untaint.core.repair;

import dev.untaint.core.codec.Since;
import dev.untaint.core.record.Ids;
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
 */
public record Closure(
        long repairId,
        int epoch,
        Selector selector,
        List<MemberBatch> batches,
        long firstOffset,
        long endOffset,
        @Since(4) @Nullable FoldBases bases,
        @Since(5) long cutoverMillis) {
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
                cutoverMillis);
    }

    public FoldBases getBases() {
        return bases == null ? FoldBases.NONE : bases;
    }

    public Closure withBases(FoldBases otherBases) {
        return new Closure(repairId, epoch, selector, batches, firstOffset, endOffset, otherBases, cutoverMillis);
    }

    /** Returns the time of the oldest member, or the latest time that an id can have if there is no member. */
    public long findFirstMemberMillis() {
        return Ids.getTimeMillis(batches.stream()
                .filter(batch -> batch.size() > 0)
                .mapToLong(batch -> batch.getId(0))
                .min()
                .orElse(Long.MAX_VALUE));
    }

    public long countMarkedRequests() {
        return batches.stream().mapToLong(MemberBatch::countMarkedRequests).sum();
    }

    /** Searches every batch, so bulk users build a hash set instead. */
    public boolean contains(long requestId) {
        for (MemberBatch batch : batches) {
            if (batch.indexOf(requestId) >= 0) {
                return true;
            }
        }
        return false;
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
