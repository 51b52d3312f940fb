package dev.untaint.control.group;

import dev.untaint.control.coordinator.RepairStatus;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the progress of a log group's committed repair, in one term. Each opening of a stream repeats its feed. So
 * once an awaited shard has reopened its stream repeatedly, no work counts until it has lasted for
 * {@link RepairStatus#BLOCKED_MILLIS}. The coordinator counts swept fields apart from this.
 */
final class FinishProgress {
    private static final int REPEATED_OPENING_COUNT = 2;

    private record Openings(long writerEpoch, int count, long lastMillis) {}

    private final Map<Integer, Openings> openingsByShard = new HashMap<>();
    private long activity;
    private long progress;

    /** Records the stream of a shard that the repair waits for, or forgets one that it does not wait for. */
    void recordShard(int shardId, boolean isAwaited, long writerEpoch, long nowMillis) {
        if (isAwaited) {
            openingsByShard.merge(
                    shardId,
                    new Openings(writerEpoch, 0, nowMillis),
                    (last, _) -> last.writerEpoch == writerEpoch
                            ? last
                            : new Openings(writerEpoch, last.count + 1, nowMillis));
        } else {
            openingsByShard.remove(shardId);
        }
    }

    /** Returns a number that grows with each change of {@code nextActivity} that counts. */
    long updateProgress(long nextActivity, long nowMillis) {
        if (openingsByShard.values().stream()
                .noneMatch(openings -> openings.count >= REPEATED_OPENING_COUNT
                        && nowMillis - openings.lastMillis < RepairStatus.BLOCKED_MILLIS)) {
            progress += Math.abs(nextActivity - activity);
        }
        activity = nextActivity;
        return progress;
    }
}
