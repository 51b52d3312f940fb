package dev.untaint.oracle.replay;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Predicate;

/**
 * The requests that a replay claims to have removed or run again, their children, and the marked requests. Only these
 * run in the serial passes of {@link ScopedReplayOracle}.
 */
public record Scope(LongSet removedIds, LongSet rerunIds, Predicate<Request> isMarked) {
    /** The epoch of the steps after the replay, which is the history's only repair. */
    static final int EPOCH = 1;

    boolean isClaimed(long requestId) {
        return rerunIds.contains(requestId) || removedIds.contains(requestId);
    }

    boolean contains(Request request) {
        return isClaimed(request.id())
                || (request.isChild() && isClaimed(request.senderId()))
                || isMarked.test(request);
    }
}
