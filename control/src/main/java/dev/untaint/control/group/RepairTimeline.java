package dev.untaint.control.group;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** When one log node, as its group's leader, saw each step of a repair end. Times are on its monotonic clock. */
public record RepairTimeline(long repairId, List<Phase> phases) {
    /** The name of the phase that follows the commit. The others have that of their {@code RunPhase}. */
    public static final String FINISH_PHASE = "FINISH";

    /**
     * One round, the commit, or what follows the commit.
     *
     * @param key equal on all leaders
     * @param times where the time of the tracer or the replay engine went, as {@code name=milliseconds} pairs
     */
    public record Phase(String key, String name, long round, long startMillis, String times, List<Progress> steps) {}

    /**
     * One step of the group or of one of its shards. A step can end several times, as further work arrives.
     *
     * @param shard null for the group itself
     * @param endMillis when it last ended, or null if it was pending at the end of the phase
     * @param pendingMillis for how long it was pending in all
     * @param work in the unit of {@code step}
     */
    public record Progress(
            Step step, @Nullable String shard, @Nullable Long endMillis, long pendingMillis, long work) {}

    /** The steps, in the order in which they end within a phase. */
    public enum Step {
        /** The history has the shard's steps up to the cut of a replay's round. */
        CUT(""),
        DRAINED(""),
        FENCED(""),
        /** The group has found or received the last marked request. */
        MARKED_SEARCH("marked requests"),
        /** The shard has returned its replay tasks, and its revisions are durable. */
        EXECUTED(""),
        /** The group's own number of dirty fields has changed for the last time. */
        FIELDS_FOUND("dirty fields"),
        /** The group's own number of requests that run again has changed for the last time. */
        RERUNS_FOUND("rerun requests"),
        LAST_PASS_STARTED("passes so far"),
        /** The tracer or the replay engine is idle. */
        TRACED("dirty fields"),
        STAGED("feed bytes"),
        /** The shard's response has shown whether it is slow, and a slow one has reached its early fence. */
        PROBED(""),
        /** The group reports the round as settled: its members are saved, and it waits for no shard. */
        SETTLED("dirty fields"),
        PREPARED(""),
        COMMITTED(""),
        ACTIVATED(""),
        /** Only the sweep is left, if anything. */
        EFFECTS_RESOLVED(""),
        SWEPT("changed fields");

        private final String workUnit;

        Step(String workUnit) {
            this.workUnit = workUnit;
        }

        /** Returns an empty string if the step counts no work. */
        public String getWorkUnit() {
            return workUnit;
        }
    }
}
