package dev.untaint.shard.call;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.StepResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the steps and records of a command's call, and keeps the replies that it has got since its last record. */
final class CallTranscript {
    /** Beyond this size, even a step without ops gets a record. */
    private static final int MAX_UNRECORDED_BYTES = 64 << 10;

    private static final int OVERHEAD_BYTES = 16;

    int stepIndex;
    int recordCount;
    /** The time that a step has read before it began to wait for confirmations, or 0. */
    long observedTimeMillis;

    /** The seed of the call's randomness, or 0 before its first step. */
    long randomSeed;

    /** The handler has used {@link #randomSeed} since the last record. */
    boolean hasUnrecordedSeed;

    private List<Suspension> suspensions = List.of();
    private Suspension.@Nullable Kind openKind;
    private int openDigest;
    private long unrecordedBytes;
    private boolean unrepeatable;

    /** Ends a step that is not the last, and returns the digest of {@code result}. */
    int beginSuspension(StepResult result) {
        openKind = switch (result) {
            case StepResult.Call _ -> Suspension.Kind.CALLS;
            case StepResult.Sleep _ -> Suspension.Kind.SLEEP;
            default -> Suspension.Kind.EXTERNAL;
        };
        openDigest = Digests.digestResult(result);
        return openDigest;
    }

    /** Starts the next step, if a suspension is open. */
    void endSuspension(List<CallOutput> outputs) {
        if (openKind == null) {
            return;
        }
        List<RecordedOutput> replies = new ArrayList<>(outputs.size());
        for (CallOutput output : outputs) {
            replies.add(new RecordedOutput(output.outcome(), output.body()));
            unrecordedBytes += OVERHEAD_BYTES + output.body().length;
            unrepeatable |= output.outcome() != Outcome.OK && output.outcome() != Outcome.HANDLER_FAILED;
        }
        if (suspensions.isEmpty()) {
            suspensions = new ArrayList<>(2);
        }
        suspensions.add(new Suspension(openKind, openDigest, replies));
        unrecordedBytes += OVERHEAD_BYTES;
        unrepeatable |= openKind == Suspension.Kind.EXTERNAL;
        openKind = null;
        stepIndex++;
    }

    /** Returns the {@link #stepIndex} that {@link #endSuspension} will leave. */
    int getNextStepIndex() {
        return openKind == null ? stepIndex : stepIndex + 1;
    }

    /** Returns whether the running step follows a sleep. */
    boolean followsSleep() {
        return !suspensions.isEmpty() && suspensions.getLast().kind() == Suspension.Kind.SLEEP;
    }

    long getUnrecordedBytes() {
        return unrecordedBytes;
    }

    boolean isFull() {
        return unrecordedBytes > MAX_UNRECORDED_BYTES;
    }

    /** Returns whether an unrecorded reply may be in no callee's journal. */
    boolean hasUnrepeatableReply() {
        return unrepeatable;
    }

    /** Counts a record, and returns its suspensions. */
    List<Suspension> takeSuspensions() {
        List<Suspension> taken = suspensions;
        suspensions = List.of();
        unrecordedBytes = 0;
        unrepeatable = false;
        hasUnrecordedSeed = false;
        recordCount++;
        return taken;
    }
}
