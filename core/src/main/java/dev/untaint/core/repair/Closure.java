package dev.untaint.core.repair;

import dev.untaint.core.record.Ids;
import java.util.List;

/**
 * The closure of a repair, as one log group knows it. It is immutable, and holds the members of all groups, once each.
 *
 * @param epoch the epoch that the repair has, or will have if it commits
 * @param firstOffset at most the offset of the first write of a member in this group's history
 * @param endOffset the end of the history that was traced. No step between this and the activation exists.
 */
public record Closure(
        long repairId, int epoch, Selector selector, List<MemberBatch> batches, long firstOffset, long endOffset) {

    public Closure withContent(List<MemberBatch> otherBatches, long otherFirstOffset, long otherEndOffset) {
        return new Closure(repairId, epoch, selector, List.copyOf(otherBatches), otherFirstOffset, otherEndOffset);
    }

    /** Returns the time of the oldest member, or the latest time that an id can have if there is no member. */
    public long findFirstMemberMillis() {
        return Ids.getTimeMillis(batches.stream()
                .filter(batch -> batch.size() > 0)
                .mapToLong(batch -> batch.getId(0))
                .min()
                .orElse(Long.MAX_VALUE));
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
     * Returns the greatest offset up to {@code offset} at which the recorded values reflect all of {@code closures}.
     * Between a closure's firstOffset and endOffset, recorded values may include the writes of its members.
     *
     * @param closures in epoch order
     */
    public static long findCleanOffset(List<Closure> closures, long offset) {
        long cleanOffset = offset;
        for (Closure closure : closures.reversed()) {
            if (closure.firstOffset < cleanOffset && cleanOffset < closure.endOffset) {
                cleanOffset = closure.firstOffset;
            }
        }
        return cleanOffset;
    }
}
