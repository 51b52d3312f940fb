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

    /** By pass, from 1: the end offset when it ended. A local pass has that of the decision before it. */
    private final NavigableMap<Integer, Long> endOffsets = new TreeMap<>();

    /** By pass: the timestamp of its last stop in any group. */
    private final NavigableMap<Integer, Long> lastStops = new TreeMap<>();

    private int sequence;
    private int runningPass = PassDecision.NONE.getNextPass();
    private int invalidPass = Integer.MAX_VALUE;

    /** See {@link PassDecision.Streak}. All are since the last decision. */
    private StepOrder localHorizon = StepOrder.MIN;

    private int localPassLimit;
    private int localPassCount;
    private volatile boolean hasHadWork;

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
        localPassLimit = decision.streak().getLocalPassLimit(context.job.group());
        localPassCount = 0;
        hasHadWork = false;
        partitions.all.forEach(partition -> partition.scope.fields.discardGuesses());
        StepOrder horizon = decision.horizon();
        if (horizon == null) {
            invalidPass = invalidPass < decision.pass() ? invalidPass : Integer.MAX_VALUE;
            lastStops.tailMap(decision.pass()).clear();
            endOffsets.tailMap(decision.pass()).clear();
            requests.undoPasses(decision.pass(), onRestored);
            requests.clearWakeups(onRestored);
            return;
        }
        if (horizon.equals(PassDecision.HOLD_HORIZON)) {
            partitions.all.forEach(partition -> partition.scope.sleepers.forEach(
                    (call, wakeup) -> broadcast.accept(new EngineMessage.Sleeping(call.requestId, wakeup))));
            return;
        }
        endOffsets.put(decision.pass(), context.endOffset);
        localHorizon = horizon;
        removeStoppedRequests(decision.pass(), horizon, broadcast, onRestored);
    }

    /** Notes that a call or a fold has had work, or that this group has a record of a changed request. Any thread. */
    void recordWork() {
        hasHadWork = true;
    }

    boolean mayEndLocalPass() {
        return localPassCount < localPassLimit;
    }

    /** Leaves all further passes to the coordinator, until its next decision. */
    void stopLocalPasses() {
        localPassLimit = 0;
    }

    /** Ends the running pass if all its stops are certain. Requires {@link #mayEndLocalPass}, and an idle engine. */
    void endLocalPass(Consumer<EngineMessage.Broadcast> broadcast, LongConsumer onRestored) {
        PassState state = createState();
        StepOrder exactUntil = state.exactUntil();
        StepOrder horizon = exactUntil.equals(StepOrder.MAX)
                ? localHorizon
                : StepOrder.min(localHorizon, StepOrder.create(exactUntil.epoch(), exactUntil.timestamp() - 1));
        if (state.invalidPass() != Integer.MAX_VALUE
                || state.firstStop().equals(StepOrder.MAX)
                || state.firstStop().equals(PassDecision.HOLD_HORIZON)
                || horizon.isBefore(state.firstStop())) {
            stopLocalPasses();
            return;
        }
        localPassCount++;
        recordWork();
        removeStoppedRequests(runningPass++, horizon, broadcast, onRestored);
    }

    private void removeStoppedRequests(
            int pass, StepOrder horizon, Consumer<EngineMessage.Broadcast> broadcast, LongConsumer onRestored) {
        requests.clearWakeups(onRestored);
        long lastTimestamp = -1;
        for (Partition partition : partitions.all) {
            for (Map.Entry<CallState, CallScope.Stop> entry : partition.scope.stops.entrySet()) {
                CallScope.Stop stop = entry.getValue();
                if (!horizon.isBefore(stop.order())) {
                    lastTimestamp = Math.max(lastTimestamp, stop.order().timestamp());
                    broadcast.accept(new EngineMessage.Join(
                            entry.getKey().requestId, new Removal(MemberBatch.STOPPED, stop.reason(), pass)));
                }
            }
        }
        if (lastTimestamp >= 0) {
            broadcast.accept(new EngineMessage.LastStop(pass, lastTimestamp));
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
        if (scope.refutedTimestamp == Long.MAX_VALUE) {
            return;
        }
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
        Map.Entry<Integer, Long> ended = endOffsets.floorEntry(join.pass());
        long passEndOffset = ended == null ? Long.MAX_VALUE : ended.getValue();
        if (record.offset >= passEndOffset
                && (endsProvisionalStop(record, join) || supersedesAttempt(record, passEndOffset, reader))) {
            synchronized (this) {
                invalidPass = Math.min(invalidPass, join.pass());
            }
        }
    }

    /**
     * Notes that a release has just replaced an effect of {@code emitId}. The passes so far may have kept its
     * consequences, whose writes may have caused their stops. They can only if they have announced the emit.
     */
    void checkReplacedEmit(long emitId) {
        if (runningPass > PassDecision.NONE.getNextPass() && requests.emits.isAnnounced(emitId)) {
            invalidPass = PassDecision.NONE.getNextPass();
        }
    }

    private boolean endsProvisionalStop(LoadedRecord record, Removal join) {
        StreamRecord.Step step = record.getStep();
        StopReason reason = Objects.requireNonNull(join.stopReason());
        // A callee whose records are beyond the end offset looks like one that had no op and used no seed.
        return (reason.isProvisional() || reason.concernsCode())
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
        return new PassState(
                firstStop,
                exactUntil,
                hasGuesses ? Math.min(invalidPass, runningPass) : invalidPass,
                hasHadWork ? context.job.group() : PassState.NO_GROUP,
                localPassCount);
    }

    /** Returns whether the records may not show which of the request's steps follow its stop. */
    private boolean lacksRecords(long requestId) {
        return requests.hasObstacle(requestId, StopReason.STILL_RUNNING)
                || requests.hasObstacle(requestId, StopReason.RECORD_INCOMPLETE)
                || requests.hasObstacle(requestId, StopReason.CALL_INTERRUPTED);
    }
}
