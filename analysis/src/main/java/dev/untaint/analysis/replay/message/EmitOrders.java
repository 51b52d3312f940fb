package dev.untaint.analysis.replay.message;

import dev.untaint.model.replay.StepOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The steps at which a call makes the emits with one id and delay. The orders have no tie paths.
 *
 * @param effectIds those of {@code original}; empty if another call of the request has an equal effect
 * @param base in the corrected history of the earlier repairs
 * @param wasRemoved an earlier repair has removed the request
 * @param isRemoved the corrected history lacks the request
 */
public record EmitOrders(
        long delayMillis,
        List<Long> effectIds,
        List<StepOrder> original,
        List<StepOrder> base,
        List<StepOrder> corrected,
        boolean wasRemoved,
        boolean isRemoved) {
    public static EmitOrders createEmpty(long delayMillis, boolean wasRemoved, boolean isRemoved) {
        return new EmitOrders(
                delayMillis,
                new ArrayList<>(1),
                new ArrayList<>(1),
                new ArrayList<>(1),
                new ArrayList<>(1),
                wasRemoved,
                isRemoved);
    }

    /** Combines the emits of two calls of one request. */
    public EmitOrders merge(EmitOrders other) {
        return new EmitOrders(
                delayMillis,
                Stream.concat(effectIds.stream(), other.effectIds.stream())
                        .sorted()
                        .toList(),
                mergeOrders(original, other.original),
                mergeOrders(base, other.base),
                mergeOrders(corrected, other.corrected),
                wasRemoved || other.wasRemoved,
                isRemoved || other.isRemoved);
    }

    private static List<StepOrder> mergeOrders(List<StepOrder> left, List<StepOrder> right) {
        return Stream.concat(left.stream(), right.stream()).sorted().toList();
    }

    /** {@code wasRevoked} if an earlier repair has revoked these emits. */
    public EmitChange computeChange(boolean wasRevoked) {
        if (isRemoved) {
            // The removal of the request covers its original's emits. A later restoration starts from those alone.
            return base.size() > original.size() ? EmitChange.LOST : EmitChange.NONE;
        }
        int timelyCount = countTimely(corrected);
        boolean isMissing = timelyCount < original.size();
        if (corrected.size() < base.size() || timelyCount < countTimely(base) || (isMissing && wasRemoved)) {
            return EmitChange.LOST;
        } else if (!wasRevoked) {
            return EmitChange.NONE;
        }
        return isMissing
                ? EmitChange.STILL_MISSING
                : timelyCount > countTimely(base) ? EmitChange.REGAINED : EmitChange.NONE;
    }

    /** Counts the original's emits that have one of their own in {@code orders}, which does not follow them. */
    private int countTimely(List<StepOrder> orders) {
        int count = 0;
        for (StepOrder order : original) {
            count += count < orders.size() && !order.isBefore(orders.get(count)) ? 1 : 0;
        }
        return original.isEmpty() ? orders.size() : count;
    }
}
