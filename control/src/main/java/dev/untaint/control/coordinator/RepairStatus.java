package dev.untaint.control.coordinator;

import dev.untaint.model.repair.ReplayLag;
import dev.untaint.model.repair.ReplayProgress;
import dev.untaint.model.repair.TraceCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an administrator sees of a repair.
 *
 * @param blockedOn not empty exactly if the phase is {@link Phase#BLOCKED}, or if it is {@link Phase#DONE} and the
 *     sweep is blocked, or a log group that has lost the repair has yet to apply it again, or if it is {@link
 *     Phase#PLANNED} and lists requests that another process of their service may be able to run, or a new preview
 *     would wait
 * @param changedFields the dirty fields until the sweep has ended
 * @param sweptFields the fields that the shards have changed so far
 * @param replayProgress present while the replay engine works on the repair
 */
public record RepairStatus(
        Repair repair,
        Phase phase,
        List<String> blockedOn,
        TraceCounts counts,
        long changedFields,
        long sweptFields,
        @Nullable ReplayProgress replayProgress,
        ReplayLag replayLag) {

    /** A repair that makes no progress for this long is blocked. */
    public static final long BLOCKED_MILLIS = 5_000;

    /** A plan that nobody applies is cancelled after this long. */
    public static final long PLAN_LIFETIME_MILLIS = 7 * 24 * 3_600_000L;

    public enum Phase {
        TRACING,
        PLANNED,
        STAGING,
        FENCING,
        APPLYING,
        BLOCKED,
        DONE,
        CANCELLED
    }

    public RepairStatus(
            Repair repair,
            Phase phase,
            List<String> blockedOn,
            TraceCounts counts,
            long changedFields,
            long sweptFields) {
        this(repair, phase, blockedOn, counts, changedFields, sweptFields, null, ReplayLag.NONE);
    }

    /** Returns the status that follows from the durable record alone. */
    static RepairStatus of(Repair repair) {
        Repair.Plan plan = repair.plan();
        Repair.Committed commit = repair.findCommit();
        TraceCounts counts =
                commit != null ? commit.counts() : plan != null ? plan.getLatestCounts() : TraceCounts.ZERO;
        if (repair.state() instanceof Repair.Done done) {
            return new RepairStatus(repair, Phase.DONE, List.of(), counts, done.changedFields(), done.changedFields());
        }
        Phase phase = switch (repair.state()) {
            case Repair.Unapplied _ when plan != null -> Phase.PLANNED;
            case Repair.Committed _ -> repair.isSweeping() ? Phase.DONE : Phase.APPLYING;
            case Repair.Cancelled _ -> Phase.CANCELLED;
            default -> Phase.TRACING;
        };
        return new RepairStatus(repair, phase, List.of(), counts, counts.dirtyFields(), 0);
    }

    /** Returns this status as blocked on {@code names}, if the repair has anything left to do. */
    public RepairStatus withBlockedOn(List<String> names) {
        if (repair.isSweeping() || phase == Phase.PLANNED) {
            return new RepairStatus(repair, phase, names, counts, changedFields, sweptFields);
        }
        boolean resting = phase == Phase.DONE || phase == Phase.CANCELLED;
        return resting
                ? this
                : new RepairStatus(
                        repair, Phase.BLOCKED, names, counts, changedFields, sweptFields, replayProgress, replayLag);
    }
}
