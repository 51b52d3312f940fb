package dev.untaint.benchmarks.generation;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drafts the records of one call, for the steps that a shard would record. {@code HistoryGeneratorTest} compares them
 * with a shard's. Owned by the thread of its {@link Execution}.
 */
final class CallRecorder {
    private final GeneratorContext context;
    private final int shardId;
    private final String callPath;
    private final boolean resumable;
    private List<Access> accesses = new ArrayList<>();
    private List<Suspension> suspensions = new ArrayList<>();
    private int openDigest;
    private int stepIndex;
    private int recordCount;

    CallRecorder(GeneratorContext context) {
        this.context = context;
        shardId = context.getShardId();
        callPath = context.getCallPath();
        resumable = context.request.parentId() != Ids.NONE;
    }

    void addAccess(Access access) {
        accesses.add(access);
    }

    /** Ends a step that makes {@code calls}. */
    void suspend(List<OutgoingCall<?>> calls) {
        List<CallTarget> targets = new ArrayList<>(calls.size());
        calls.forEach(call -> targets.add(call.encodeTarget()));
        openDigest = Digests.digestResult(new StepResult.Call(targets));
        boolean first = recordCount == 0 && (resumable || callPath.isEmpty());
        if (!accesses.isEmpty() || first || (resumable && !targets.stream().allMatch(CallTarget::queryHandler))) {
            addDraft(null);
        }
    }

    /** Starts the step after {@code calls}. */
    void resume(List<OutgoingCall<?>> calls) {
        List<RecordedOutput> replies = new ArrayList<>(calls.size());
        calls.forEach(call -> replies.add(call.encodeReply()));
        suspensions.add(new Suspension(Suspension.Kind.CALLS, openDigest, replies));
        stepIndex++;
    }

    /** Ends the last step. */
    void finish() {
        openDigest = 0;
        if (!accesses.isEmpty() || stepIndex > 0 || callPath.isEmpty()) {
            addDraft(context.call.getOutcome());
        }
    }

    private void addDraft(@Nullable Outcome outcome) {
        OutgoingCall<?> call = context.call;
        boolean root = callPath.isEmpty();
        byte[] input = recordCount == 0 ? call.encodeInput() : null;
        byte[] output =
                outcome != null && (root || resumable) ? call.encodeReply().body() : null;
        ResumePoint point = resumable
                ? new ResumePoint(
                        createOwner(),
                        recordCount,
                        context.subtreeCallCount,
                        context.hasOutputs,
                        openDigest,
                        new ArrayList<>())
                : null;
        var details = new StepDetails(
                stepIndex, root ? null : input, suspensions, false, outcome, output, List.of(), null, point);
        context.execution.drafts.add(new Draft.Step(
                shardId,
                context.execution,
                context.execution.getStepCount(),
                context.request,
                callPath,
                call.key,
                call.target.name(),
                accesses,
                root ? input : null,
                details));
        accesses = new ArrayList<>();
        suspensions = new ArrayList<>();
        recordCount++;
    }

    private CallOwner createOwner() {
        GeneratorContext caller = context.caller;
        OutgoingCall<?> call = context.call;
        return caller == null
                ? new CallOwner.Sender()
                : new CallOwner.Caller(
                        caller.getShardId(),
                        Topology.getSplitHash(caller.call.key),
                        Digests.digestTarget(call.key, call.target.name(), call.encodeInput()));
    }
}
