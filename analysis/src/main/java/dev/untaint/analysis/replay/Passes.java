package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.call.CallScope;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.RecordReader;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.request.RequestTable;
import dev.untaint.analysis.replay.state.CallState;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.PassDecision;
import dev.untaint.model.replay.PassState;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.replay.StopReason;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Ends and restarts the passes of one engine. The engine's thread calls it, unless a method says otherwise. */
final class Passes {
    private final ReplayContext context;
    private final RequestTable requests;
    private final Partitions partitions;

    /** By pass, from 1: the end offset when it ended. */
    private final Map<Integer, Long> endOffsets = new HashMap<>();

    /** By pass: the timestamp of its last stop in any group. */
    private final NavigableMap<Integer, Long> lastStops = new TreeMap<>();

    private int sequence;
    private int runningPass = PassDecision.NONE.getNextPass();
    private int invalidPass = Integer.MAX_VALUE;

    Passes(ReplayContext context, RequestTable requests, Partitions partitions) {
        this.context = context;
        this.requests = requests;
        this.partitions = partitions;
    }

    /** {@code broadcast} must tell all engines. Each engine finds the restored requests by itself. */
    void applyDecision(PassDecision decision, Consumer<EngineMessage.Broadcast> broadcast, LongConsumer onRestored) {
        if (decision.sequence() <= sequence) {
            return;
        }
        sequence = decision.sequence();
        runningPass = decision.getNextPass();
        partitions.all.forEach(partition -> partition.scope.fields.discardGuesses());
        StepOrder horizon = decision.horizon();
        if (horizon == null) {
            invalidPass = invalidPass < decision.pass() ? invalidPass : Integer.MAX_VALUE;
            lastStops.tailMap(decision.pass()).clear();
            requests.undoPasses(decision.pass(), onRestored);
            requests.clearWakeups(onRestored);
            return;
        }
        if (horizon.equals(PassDecision.HOLD_HORIZON)) {
            partitions.all.forEach(partition -> partition.scope.sleepers.forEach(
                    (call, wakeup) -> broadcast.accept(new EngineMessage.Sleeping(call.requestId, wakeup))));
            return;
        }
        requests.clearWakeups(onRestored);
        endOffsets.put(decision.pass(), context.endOffset);
        long lastTimestamp = -1;
        for (Partition partition : partitions.all) {
            for (Map.Entry<CallState, CallScope.Stop> entry : partition.scope.stops.entrySet()) {
                CallScope.Stop stop = entry.getValue();
                if (!horizon.isBefore(stop.order())) {
                    lastTimestamp = Math.max(lastTimestamp, stop.order().timestamp());
                    broadcast.accept(new EngineMessage.Join(
                            entry.getKey().requestId,
                            new Removal(MemberBatch.STOPPED, stop.reason(), decision.pass())));
                }
            }
        }
        if (lastTimestamp >= 0) {
            broadcast.accept(new EngineMessage.LastStop(decision.pass(), lastTimestamp));
        }
    }

    /** The stops and end offsets of the passes so far are lost with this engine's predecessor. */
    void invalidateEndedPasses() {
        invalidPass = sequence > 0 ? PassDecision.NONE.getNextPass() : invalidPass;
    }

    void addLastStop(EngineMessage.LastStop stop) {
        lastStops.merge(stop.pass(), stop.timestamp(), Math::max);
    }

    /** A stop may result from a new child that has since got an original, and so runs at another time. */
    private void checkRefutedChildren(CallScope scope) {
        lastStops.forEach((pass, timestamp) ->
                invalidPass = timestamp >= scope.refutedTimestamp ? Math.min(invalidPass, pass) : invalidPass);
        scope.refutedTimestamp = Long.MAX_VALUE;
    }

    /**
     * Notes if {@code record} may refute why its request was removed: it ends a call, or supersedes a record that the
     * pass has seen. Any thread of a phase may call, with its own {@code reader}.
     */
    void checkRecord(LoadedRecord record, RecordReader reader) {
        Removal join = requests.findJoin(record.getStep().request().id());
        if (join == null || join.pass() == 0) {
            return;
        }
        // A pass that has ended before this engine started is invalid already.
        long passEndOffset = endOffsets.getOrDefault(join.pass(), Long.MAX_VALUE);
        if (record.offset >= passEndOffset
                && (endsProvisionalStop(record, join) || supersedesAttempt(record, passEndOffset, reader))) {
            synchronized (this) {
                invalidPass = Math.min(invalidPass, join.pass());
            }
        }
    }

    private boolean endsProvisionalStop(LoadedRecord record, Removal join) {
        StreamRecord.Step step = record.getStep();
        return Objects.requireNonNull(join.stopReason()).isProvisional()
                && step.details().callOutcome() != null
                && (step.callPath().isEmpty()
                        || !requests.hasObstacle(step.request().id(), StopReason.STILL_RUNNING));
    }

    /** Returns whether the last record of {@code record}'s call before {@code endOffset} is an aborted attempt. */
    private static boolean supersedesAttempt(LoadedRecord record, long endOffset, RecordReader reader) {
        StreamRecord.Step step = record.getStep();
        LongArrayList offsets = step.details().keyedRun() == null
                ? null
                : reader.getIndex(step.request().id()).offsetsByPath().get(record.getCallPath());
        if (offsets == null) {
            return false;
        }
        int index = Arrays.binarySearch(offsets.elements(), 0, offsets.size(), endOffset);
        int seenCount = index < 0 ? ~index : index;
        return seenCount > 0 && reader.getRecord(offsets.getLong(seenCount - 1)).isAbortedAttempt();
    }

    PassState createState() {
        StepOrder firstStop = StepOrder.MAX;
        StepOrder exactUntil = StepOrder.MAX;
        for (Partition partition : partitions.all) {
            checkRefutedChildren(partition.scope);
            for (Map.Entry<CallState, CallScope.Stop> entry : partition.scope.stops.entrySet()) {
                CallScope.Stop stop = entry.getValue();
                firstStop = StepOrder.min(firstStop, stop.order());
                if (stop.order().isBefore(exactUntil) && (stop.isOrphan() || lacksRecords(entry.getKey().requestId))) {
                    exactUntil = stop.order();
                }
            }
            firstStop = partition.scope.sleepers.isEmpty() ? firstStop : PassDecision.HOLD_HORIZON;
        }
        // If all engines are idle, no call will check the remaining guesses, so the pass must go on without them.
        boolean hasGuesses = partitions.all.stream().anyMatch(partition -> partition.scope.fields.hasGuesses());
        return new PassState(firstStop, exactUntil, hasGuesses ? Math.min(invalidPass, runningPass) : invalidPass);
    }

    /** Returns whether the records may not show which of the request's steps follow its stop. */
    private boolean lacksRecords(long requestId) {
        return requests.hasObstacle(requestId, StopReason.STILL_RUNNING)
                || requests.hasObstacle(requestId, StopReason.RECORD_INCOMPLETE)
                || requests.hasObstacle(requestId, StopReason.CALL_INTERRUPTED);
    }
}
