package dev.untaint.core.record;

/**
 * How far one shard has resubmitted the repair of {@code epoch}, or the sum for several shards.
 *
 * @param position every undone request whose first step is at or before it has been started or skipped
 */
public record ResubmissionProgress(int epoch, long position, long started, long completed, long failed, long skipped) {
    /** The position of a shard that has started or skipped all its requests. */
    public static final long END = Long.MAX_VALUE;

    public static ResubmissionProgress createEmpty(int epoch) {
        return new ResubmissionProgress(epoch, 0, 0, 0, 0, 0);
    }

    public long getRunningCount() {
        return started - completed - failed;
    }

    public boolean isDone() {
        return position == END && getRunningCount() == 0;
    }

    public ResubmissionProgress advance(long nextPosition, int startedCount, int skippedCount) {
        return new ResubmissionProgress(
                epoch, nextPosition, started + startedCount, completed, failed, skipped + skippedCount);
    }

    public ResubmissionProgress addOutcome(Outcome outcome) {
        int completedCount = outcome == Outcome.OK ? 1 : 0;
        return new ResubmissionProgress(
                epoch, position, started, completed + completedCount, failed + 1 - completedCount, skipped);
    }

    public ResubmissionProgress addCounts(ResubmissionProgress other) {
        return new ResubmissionProgress(
                epoch,
                position,
                started + other.started,
                completed + other.completed,
                failed + other.failed,
                skipped + other.skipped);
    }
}
