package dev.untaint.oracle.replay;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;

/**
 * A committed repair: what the administrator asked for, and what the system claims about R.
 *
 * @param undoneEpoch the epoch of the repair that a resubmit or revert names
 * @param cutoverTimestamp a new child runs in the past if it is due before that
 * @param isMarked the selector
 * @param isPinned gets a service and a field, and covers the pins of earlier repairs too
 * @param removedIds R after the repair, with the members of earlier ones. It may hold children that are not sent.
 * @param unsentIds those of {@code removedIds} that are children and not sent, as far as that is reported. A stop in
 *     an earlier pass does not add them to R.
 * @param stops the requests that this repair's passes stopped, as far as they are reported
 * @param retainedFromMillis the replacement of an aborted child that was sent earlier starts at that child's first step
 * @param pinStartTimestamp gets a service and a pinned field. The pin does not apply to earlier steps, which are past
 *     the retention, and whose writes a repair may have changed before the pin was accepted.
 */
public record RepairClaim(
        Kind kind,
        int undoneEpoch,
        long cutoverTimestamp,
        Predicate<Request> isMarked,
        BiPredicate<String, String> isPinned,
        Application application,
        LongSet removedIds,
        LongSet unsentIds,
        Map<Long, Stop> stops,
        long retainedFromMillis,
        ToLongBiFunction<String, String> pinStartTimestamp) {
    /** Creates the claim of a repair whose retention covers the whole history. */
    public RepairClaim(
            Kind kind,
            int undoneEpoch,
            long cutoverTimestamp,
            Predicate<Request> isMarked,
            BiPredicate<String, String> isPinned,
            Application application,
            LongSet removedIds,
            Map<Long, Stop> stops) {
        this(
                kind,
                undoneEpoch,
                cutoverTimestamp,
                isMarked,
                isPinned,
                application,
                removedIds,
                LongSet.of(),
                stops,
                0,
                (_, _) -> 0);
    }

    boolean isPinned(Key key, String field, Order order) {
        return isPinned.test(key.service(), field)
                && order.timestamp() >= pinStartTimestamp.applyAsLong(key.service(), field);
    }

    public enum Kind {
        REMOVE,
        REPLAY,
        RESUBMIT,
        REVERT
    }

    /** Passes need only be numbered in order. One of {@code causes} must be true. */
    public record Stop(long pass, Set<StopCause> causes) {}
}
