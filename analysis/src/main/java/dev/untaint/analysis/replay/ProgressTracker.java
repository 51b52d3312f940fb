package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.field.FieldScope;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.repair.ReplayProgress;
import org.jspecify.annotations.Nullable;

/**
 * Derives an engine's {@link ReplayProgress}. Each output votes for the field of its oldest changed link, and a field
 * with a clear majority is the awaited chain. The engine's thread calls it.
 */
final class ProgressTracker {
    private static final int MIN_CHAIN_VOTES = 8;
    private static final int MAX_VOTES = 2 * MIN_CHAIN_VOTES;

    /** That of an engine before its first report, or of a request with a derived id, is at most this. */
    private static final long UNKNOWN_TIMESTAMP = 1;

    private long startMillis = Long.MAX_VALUE;
    private ReplayProgress.@Nullable Chain candidate;
    private int voteCount;

    /** Takes the changed links of the partitions. Each output calls it once. */
    void countVote(Partitions partitions) {
        FieldScope.ChangedLink oldest = null;
        for (Partition partition : partitions.all) {
            FieldScope.ChangedLink link = partition.scope.fields.takeOldestChangedLink();
            oldest = link != null && (oldest == null || link.timestamp() < oldest.timestamp()) ? link : oldest;
        }
        if (oldest != null) {
            candidate = voteCount == 0 ? oldest.chain() : candidate;
            voteCount = oldest.chain().equals(candidate) ? Math.min(MAX_VOTES, voteCount + 1) : voteCount - 1;
        }
    }

    /**
     * Returns null until the engines have had work, and while its time is unknown.
     *
     * @param oldestTimestamp of the unfinished work of all engines, or {@link Long#MAX_VALUE}
     */
    @Nullable ReplayProgress createProgress(long oldestTimestamp, long cutTimestamp) {
        long endMillis = Timestamps.getTimeMillis(cutTimestamp);
        long reachedMillis = Timestamps.getTimeMillis(Math.min(oldestTimestamp, cutTimestamp));
        if (oldestTimestamp <= UNKNOWN_TIMESTAMP) {
            return null;
        } else if (oldestTimestamp != Long.MAX_VALUE) {
            startMillis = Math.min(startMillis, reachedMillis);
        }
        return startMillis == Long.MAX_VALUE
                ? null
                : new ReplayProgress(
                        startMillis, reachedMillis, endMillis, voteCount >= MIN_CHAIN_VOTES ? candidate : null);
    }
}
