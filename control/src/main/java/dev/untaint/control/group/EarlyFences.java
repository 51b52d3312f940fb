package dev.untaint.control.group;

import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the few slow shards of a group before a removal's attempt, so that the attempt, which holds the commands of
 * all shards, need not wait for them. It lasts for one term.
 *
 * <p>Such a shard flags every query, and so needs no part of its feed before the commit. Its early fence stands for
 * that of any attempt, and ends only while there is none.
 */
final class EarlyFences {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyFences.class);
    /** If more than this part of the shards is slow, the whole cluster is, and the attempt's timeouts adapt to that. */
    private static final int SLOW_SHARD_DIVISOR = 10;
    /** Far below a call's timeout. The next early fence follows only after as long again. */
    private static final long MAX_HOLD_MILLIS = 3_000;

    private final GroupTerm term;
    private final Collection<ShardSession> sessions;
    private long startMillis = Long.MIN_VALUE / 2;
    private boolean holding;

    EarlyFences(GroupTerm term, Collection<ShardSession> sessions) {
        this.term = term;
        this.sessions = sessions;
    }

    /** Call it while a staging round has nothing left to trace in this group. */
    void fenceSlowShards() {
        long nowMillis = term.node.getMonotonicMillis();
        List<ShardSession> slow = sessions.stream().filter(ShardSession::isSlow).toList();
        if (slow.isEmpty()
                || slow.size() > Math.max(1, sessions.size() / SLOW_SHARD_DIVISOR)
                || (!holding && nowMillis - startMillis < 2 * MAX_HOLD_MILLIS)) {
            return;
        }
        if (!holding) {
            LOG.warn(
                    "Fencing slow shards ahead of the others: {}",
                    slow.stream().map(ShardSession::describe).toList());
            startMillis = nowMillis;
            holding = true;
        }
        slow.forEach(ShardSession::startEarlyFence);
    }

    /** Call it while no attempt is undecided. */
    void liftFences(boolean isStaging) {
        if (holding && (!isStaging || term.node.getMonotonicMillis() - startMillis >= MAX_HOLD_MILLIS)) {
            holding = false;
            startMillis = isStaging ? startMillis : Long.MIN_VALUE / 2;
            sessions.forEach(ShardSession::endEarlyFence);
        }
    }
}
