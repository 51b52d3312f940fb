package dev.untaint.server.admin.repair;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.repair.ReplayProgress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates when a repair's current phase ends, from its rate since this node first saw the phase. A sweep is measured
 * against the dirty fields, a replay against the time that it covers, and a trace against the size of the plan, if
 * there is one. Thread-safe.
 */
final class ProgressEstimator {
    private static final long MIN_SAMPLE_MILLIS = 500;

    /** Each member is null while it is unknown. */
    record Progress(@Nullable Double fraction, @Nullable Long remainingSeconds) {}

    private record Sample(RepairStatus.Phase phase, long completed, long timeMillis) {}

    private final Map<Long, Sample> firstSamples = new ConcurrentHashMap<>();

    Progress estimate(RepairStatus status, long nowMillis) {
        Repair.Plan plan = status.repair().plan();
        if (status.phase() == RepairStatus.Phase.APPLYING) {
            return extrapolate(status, status.sweptFields(), status.changedFields(), nowMillis);
        }
        ReplayProgress replay = status.replayProgress();
        if (status.phase() == RepairStatus.Phase.TRACING && replay != null) {
            return extrapolate(
                    status,
                    replay.reachedMillis() - replay.startMillis(),
                    replay.endMillis() - replay.startMillis(),
                    nowMillis);
        }
        if (status.phase() == RepairStatus.Phase.TRACING && plan != null) {
            return extrapolate(
                    status, status.counts().taintedRequests(), plan.counts().taintedRequests(), nowMillis);
        }
        firstSamples.remove(status.repair().id());
        return status.phase() == RepairStatus.Phase.DONE ? new Progress(1.0, 0L) : new Progress(null, null);
    }

    private Progress extrapolate(RepairStatus status, long completed, long total, long nowMillis) {
        Sample first = firstSamples.merge(
                status.repair().id(),
                new Sample(status.phase(), completed, nowMillis),
                (old, next) -> old.phase == next.phase && old.completed <= next.completed ? old : next);
        if (completed >= total) {
            return new Progress(1.0, null);
        }
        long elapsedMillis = nowMillis - first.timeMillis;
        double fraction = (double) completed / total;
        return elapsedMillis < MIN_SAMPLE_MILLIS || completed == first.completed
                ? new Progress(fraction, null)
                : new Progress(
                        fraction,
                        Math.ceilDiv((total - completed) * elapsedMillis, (completed - first.completed) * 1_000));
    }
}
