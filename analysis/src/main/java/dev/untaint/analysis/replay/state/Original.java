package dev.untaint.analysis.replay.state;

import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.ReplayRefusedException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.StepResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call's live execution, as far as its records show it. One thread uses it at a time. */
public final class Original {
    public final List<LoadedRecord> records;

    /**
     * Each has its replies, recorded ops and calls, but no observed values. An unfinished call has an empty
     * last one.
     */
    public final List<ExecutedStep> steps;

    /** False for a call that only a replay makes. */
    public final boolean exists;

    private final @Nullable LoadedRecord[] recordsByStep;
    private final @Nullable Suspension[] ends;

    /** By callee id. */
    private final List<RecordedOutput> calleeReplies = new ArrayList<>(0);

    private int openStepIndex = -1;
    private boolean interrupted;
    private boolean hasWithheldEmit;

    Original(String path, List<LoadedRecord> allRecords) {
        records = omitRepeatedSteps(allRecords);
        exists = path.isEmpty() ? !records.isEmpty() : path.indexOf('-') < 0;
        boolean hasRunTwice = hasRunTwice(records);
        int lastIndex = hasRunTwice || records.isEmpty() ? records.size() - 1 : getStepIndex(records.getLast());
        int stepCount = records.isEmpty() ? (exists ? 1 : 0) : lastIndex + (hasEnded() ? 1 : 2);
        recordsByStep = new LoadedRecord[stepCount];
        ends = new Suspension[stepCount];
        int previousIndex = -1;
        for (LoadedRecord record : records) {
            int index = hasRunTwice ? previousIndex + 1 : getStepIndex(record);
            List<Suspension> suspensions =
                    hasRunTwice ? List.of() : record.getStep().details().suspensions();
            if (index <= previousIndex || suspensions.size() > index) {
                throw new ReplayRefusedException("request "
                        + Ids.formatRequestId(record.getStep().request().id()) + " has inconsistent records of step "
                        + index + " of call '" + path + "'");
            }
            previousIndex = index;
            hasWithheldEmit |= !record.getStep().details().pairedEmits().isEmpty() && record.hasWithheldEmit();
            recordsByStep[index] = record;
            for (int count = 0; count < suspensions.size(); count++) {
                ends[index - suspensions.size() + count] = suspensions.get(count);
            }
        }
        steps = new ArrayList<>(stepCount);
        while (steps.size() < stepCount) {
            steps.add(createStep(steps.size()));
        }
    }

    private static List<LoadedRecord> omitRepeatedSteps(List<LoadedRecord> records) {
        if (records.size() < 2) {
            return records;
        }
        List<LoadedRecord> kept = new ArrayList<>(records);
        kept.subList(0, records.size() - 1).removeIf(LoadedRecord::isAbortedAttempt);
        return kept;
    }

    /**
     * After an accepted loss of its caller's records, a call can run again on its key. The steps of both runs then form
     * one call without replies, so its request cannot run again, and a removal covers both.
     */
    private static boolean hasRunTwice(List<LoadedRecord> records) {
        boolean repeatsStep = false;
        for (int index = 1; index < records.size(); index++) {
            if (!records.get(index).getCallAddress().equals(records.getFirst().getCallAddress())) {
                return false;
            }
            repeatsStep |= getStepIndex(records.get(index)) <= getStepIndex(records.get(index - 1));
        }
        return repeatsStep;
    }

    static int getStepIndex(LoadedRecord record) {
        return record.isStandalone() ? 0 : record.getStep().details().stepIndex();
    }

    private ExecutedStep createStep(int index) {
        Suspension end = ends[index];
        List<OutgoingCall> calls = List.of();
        if (end == null && index + 1 < ends.length && openStepIndex < 0) {
            openStepIndex = index;
        } else if (end != null && end.kind() == Suspension.Kind.CALLS && openStepIndex < 0) {
            calls = new ArrayList<>(end.replies().size());
            for (RecordedOutput reply : end.replies()) {
                calls.add(new OutgoingCall(calleeReplies.size(), null, false));
                calleeReplies.add(reply);
            }
        }
        Suspension start = index == 0 ? null : ends[index - 1];
        List<RecordedOutput> replies = start == null ? List.of() : start.replies();
        for (RecordedOutput reply : replies) {
            interrupted |= isInterruption(reply) && !(isHiddenFromHandler(index - 1, reply) && isRepeated(index - 1));
        }
        LoadedRecord record = recordsByStep[index];
        return new ExecutedStep(replies, record == null ? List.of() : record.ops, List.of(), 0, 0, calls);
    }

    /** Returns whether the SDK repeats a call after {@code reply}. Otherwise only the handler can have done so. */
    private boolean isHiddenFromHandler(int stepIndex, RecordedOutput reply) {
        Suspension wait = ends[stepIndex];
        if (wait == null || wait.kind() != Suspension.Kind.EXTERNAL) {
            return false;
        } else if (wait.digest() == Digests.EXCHANGE_DIGEST) {
            return reply.outcome() == StepResult.Await.DEFERRED.outcome()
                    || (reply.outcome() == StepResult.Await.LOST.outcome() && followsUnavailableExchange(stepIndex));
        }
        return StepResult.Await.isRepeatedAfter(
                reply.outcome(), records.getFirst().getStep().request());
    }

    /** Such a step is the SDK's. It ends with a wait whose event is lost unless the handler catches the failure. */
    private boolean followsUnavailableExchange(int stepIndex) {
        Suspension start = stepIndex == 0 ? null : ends[stepIndex - 1];
        return start != null
                && start.kind() == Suspension.Kind.EXTERNAL
                && start.digest() == Digests.EXCHANGE_DIGEST
                && start.replies().stream()
                        .anyMatch(event -> event.outcome() == Outcome.OK
                                && event.body().length > 0
                                && event.body()[0] == StepResult.Await.UNAVAILABLE_EVENT_TAG);
    }

    /** Returns whether the step ends with an HTTP call that is made again, as after a handover or a lost response. */
    private boolean isRepeated(int stepIndex) {
        Suspension end = ends[stepIndex];
        int nextIndex = stepIndex + (stepIndex + 2 < ends.length && followsSleep(stepIndex + 2) ? 2 : 1);
        Suspension next = ends[nextIndex];
        return end != null
                && next != null
                && end.kind() == Suspension.Kind.EXTERNAL
                && next.kind() == Suspension.Kind.EXTERNAL
                && next.digest() == end.digest();
    }

    /** Such a reply does not come from the callee. */
    public static boolean isInterruption(@Nullable RecordedOutput reply) {
        return reply != null && (reply.outcome().isInterruption() || reply.outcome() == Outcome.OVERLOADED);
    }

    /** Returns null unless this is the root call of a consequence. */
    public @Nullable Cause findCause() {
        return records.isEmpty() ? null : records.getFirst().getStep().details().cause();
    }

    public @Nullable LoadedRecord findRecord(int stepIndex) {
        return stepIndex >= 0 && stepIndex < recordsByStep.length ? recordsByStep[stepIndex] : null;
    }

    /** Returns the record that has {@code order}, or null. */
    public @Nullable LoadedRecord findRecord(StepOrder order) {
        int low = 0;
        for (int high = order.tiePath().length > 0 ? 0 : records.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (records.get(middle).order.isBefore(order)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < records.size() && records.get(low).order.equals(order) ? records.get(low) : null;
    }

    public boolean followsSleep(int stepIndex) {
        Suspension start = stepIndex == 0 ? null : ends[stepIndex - 1];
        return start != null && start.kind() == Suspension.Kind.SLEEP;
    }

    /** Returns 0 for the last step. */
    public int getEndDigest(int stepIndex) {
        Suspension end = ends[stepIndex];
        return end == null ? 0 : end.digest();
    }

    public @Nullable RecordedOutput findReply(long calleeId) {
        return calleeId >= 0 && calleeId < calleeReplies.size() ? calleeReplies.get((int) calleeId) : null;
    }

    /** Returns the first step whose calls are not recorded, or -1. Callees without a reply count as its calls. */
    public int getOpenStepIndex() {
        return openStepIndex;
    }

    public byte @Nullable [] findInput() {
        StreamRecord.Step first = records.isEmpty() ? null : records.getFirst().getStep();
        return first == null
                ? null
                : first.input() != null ? first.input() : first.details().calleeInput();
    }

    public @Nullable RecordedOutput findOutput() {
        StepDetails last = records.isEmpty()
                ? StepDetails.NONE
                : records.getLast().getStep().details();
        return last.callOutcome() == null || last.output() == null
                ? null
                : new RecordedOutput(last.callOutcome(), last.output());
    }

    /** Returns whether only its handler can tell its callees, its steps that read the time, or that it is complete. */
    public boolean needsOutline() {
        for (LoadedRecord record : records) {
            if (record.ops.isEmpty()) {
                return true;
            }
        }
        return exists && (records.isEmpty() || !calleeReplies.isEmpty());
    }

    public boolean hasEnded() {
        return records.isEmpty()
                || records.getLast().isStandalone()
                || records.getLast().getStep().details().callOutcome() != null;
    }

    /** Returns whether no handler ran for the call, so that it counts exactly while its request does. */
    public boolean lacksHandler() {
        return !records.isEmpty() && records.getFirst().lacksHandler();
    }

    /** Returns why the records alone show that the request cannot run again, or null. */
    public @Nullable StopReason findObstacle() {
        if (records.isEmpty()) {
            return null;
        }
        StreamRecord.Step last = records.getLast().getStep();
        if (last.timestamp() == Timestamps.NONE) {
            return StopReason.OLD_RECORD_FORMAT;
        } else if (!hasEnded() && last.callPath().isEmpty()) {
            return StopReason.STILL_RUNNING;
        } else if (last.outcome() != null
                && last.outcome() != Outcome.OK
                && (last.request().parentId() == Ids.NONE || last.request().isReconcilerDescendant())) {
            // A client may have repeated the one, and a person may have booked the other.
            return StopReason.REQUEST_FAILED;
        } else if (hasWithheldEmit) {
            return StopReason.WITHHELD_EMIT;
        } else if (interrupted) {
            return StopReason.CALL_INTERRUPTED;
        }
        return openStepIndex >= 0 || findInput() == null || last.details().incomplete()
                ? StopReason.RECORD_INCOMPLETE
                : null;
    }
}
