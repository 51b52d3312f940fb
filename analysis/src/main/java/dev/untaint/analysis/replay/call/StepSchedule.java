package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.message.CallBinding;
import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.message.SendBinding;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.replay.RerunClock;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.replay.StepShift;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The orders and times that the steps of one execution have, given the call's binding and its callees' reports. */
final class StepSchedule {
    /** The last timestamp of a request without an original. */
    static final long NO_LAST_TIMESTAMP = Long.MAX_VALUE;

    /** Stands for the last timestamp of a replacement that this repair runs first, which moves with the cut. */
    static final long LAST_TIMESTAMP_AT_CUT = Long.MAX_VALUE - 1;

    /** That of a call that is not made. */
    static final StepSchedule EMPTY = new StepSchedule();

    final List<StepOrder> orders;

    /** By step. See {@link RerunClock}. */
    final long[] sleepFloors;

    /** The first step that has run with another time than it has now, or {@link Integer#MAX_VALUE}. */
    int wrongTimeIndex = Integer.MAX_VALUE;

    /** Where the cut has ended a sleep, or {@link Long#MAX_VALUE}. */
    long cutWakeTimestamp = Long.MAX_VALUE;

    private StepSchedule() {
        orders = List.of();
        sleepFloors = new long[0];
    }

    /** A step takes the latest timestamp of its corresponding step and its predecessors. */
    StepSchedule(ReplayContext context, CallData data, List<ExecutedStep> steps) {
        orders = new ArrayList<>(steps.size());
        sleepFloors = new long[steps.size()];
        StepOrder latest = data.getStart();
        data.position = latest.tiePath();
        RerunClock clock = new RerunClock();
        clock.raiseSleepFloor(data.links.binding == null ? 0 : data.links.binding.sleepFloorMillis());
        for (ExecutedStep step : steps) {
            int index = orders.size();
            StepShift shift = step.shift();
            if (shift != null && shift.sleepMillis() > 0) {
                latest = computeWakeup(context, data, latest, shift.sleepMillis());
            }
            LoadedRecord own = data.findTimedRecord(StepShift.getOriginalIndex(shift, index));
            latest = own != null && latest.isBefore(own.order) ? own.order : inherit(latest, data.position, index);
            orders.add(latest);

            clock.startStep(shift, own == null ? 0 : own.getStep().timeMillis(), latest.timestamp());
            sleepFloors[index] = clock.getSleepFloorMillis();
            if (clock.endStep(step.derivedTimeMillis() != 0) != step.derivedTimeMillis()) {
                wrongTimeIndex = Math.min(wrongTimeIndex, index);
            }
            for (OutgoingCall outgoing : step.calls()) {
                CallReport report = StepWalk.findReport(data, outgoing);
                if (report != null && report.state() == CallReport.State.REPLIED) {
                    latest = StepOrder.max(latest, report.end());
                    clock.raiseSleepFloor(report.sleepFloorMillis());
                }
            }
        }
    }

    /** The client has got its response after the original's last step, so no new sleep lasts beyond that. */
    private StepOrder computeWakeup(ReplayContext context, CallData data, StepOrder start, long sleepMillis) {
        long timestamp = Timestamps.deriveWakeup(start.timestamp(), sleepMillis, data.call.requestId);
        long lastTimestamp = getLastTimestamp(data);
        if (lastTimestamp == LAST_TIMESTAMP_AT_CUT) {
            lastTimestamp = computeLastWakeup(context.cutTimestamp, data.call.requestId);
            cutWakeTimestamp = timestamp > lastTimestamp ? lastTimestamp : cutWakeTimestamp;
        }
        timestamp = Math.min(timestamp, lastTimestamp);
        return StepOrder.max(start, StepOrder.create(context.earlier.findEpochAt(timestamp, start.epoch()), timestamp));
    }

    /**
     * Returns the last timestamp of the replacement of an aborted child. Held for a sleep, its release would repeat
     * that child's effects. So its sleeps end before the cutover of the first repair that runs it.
     */
    static long getLastReplacementTimestamp(ReplayContext context, long replacementId) {
        long cutoverTimestamp = context.newChildren.getFirstCutoverTimestamp(replacementId);
        return cutoverTimestamp == Timestamps.NONE
                ? LAST_TIMESTAMP_AT_CUT
                : computeLastWakeup(cutoverTimestamp, replacementId);
    }

    /** The coordinator leaves the last millisecond before a cut free of the steps that the shards have reported. */
    private static long computeLastWakeup(long cutTimestamp, long requestId) {
        return Timestamps.deriveWakeup(
                Timestamps.createFirst(Timestamps.getTimeMillis(cutTimestamp) - 1), 0, requestId);
    }

    /** Returns that of the last record of the request's root. Without one, its sender's binding has it. */
    static long getLastTimestamp(CallData data) {
        CallBinding binding = data.links.binding;
        SendBinding sent = data.links.sendBinding;
        if (binding != null) {
            return binding.lastTimestamp();
        } else if (!data.original.records.isEmpty()) {
            return data.original.records.getLast().order.timestamp();
        }
        return sent == null ? NO_LAST_TIMESTAMP : sent.lastTimestamp();
    }

    /**
     * Returns the order with the timestamp of {@code predecessor}, and the tie path {@code position} and {@code
     * suffix}.
     */
    static StepOrder inherit(StepOrder predecessor, long[] position, long... suffix) {
        long[] path = Arrays.copyOf(position, position.length + suffix.length);
        System.arraycopy(suffix, 0, path, position.length, suffix.length);
        return new StepOrder(predecessor.epoch(), predecessor.timestamp(), path);
    }
}
