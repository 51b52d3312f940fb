package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.ChildSummary;
import dev.untaint.model.record.ExternalRequest;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.QueryRead;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.DefaultMembers;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.RecordedStep;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.StoredSend;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Commits a step that has ended: its record, its writes in the cache, and its sends and emits in the outboxes. */
final class StepRecorder {
    /** An append has this much capacity beside the largest step and its input. */
    private static final long MIN_DETAILS_BYTES = 256 << 10;
    /** The most that a step records only for a replay. */
    private static final int MAX_OPTIONAL_DETAILS_BYTES = 4 << 20;

    private static final int FIELD_OVERHEAD_BYTES = 16;

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final boolean trackingEnabled;

    StepRecorder(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        trackingEnabled = context.options.trackingEnabled();
    }

    /** {@code output} is present if the step is the last of its call. The key must still be locked. */
    void commit(ActiveStep step, StepResult result, @Nullable CallOutput output) {
        Call call = step.call;
        List<Op> ops = step.executor.getOps();
        call.transcript.hasUnrecordedSeed |= step.executor.hasUsedRandom();
        if (!ops.isEmpty() && (call.query || !trackingEnabled)) {
            call.writePosition = Math.max(call.writePosition, step.key.lastStepPosition);
        }
        if (output == null && result instanceof StepResult.AwaitConfirmations && ops.isEmpty()) {
            call.transcript.observedTimeMillis = hasReadTime(step) ? step.getTimeMillis() : 0;
        } else if (output != null && call.origin instanceof Reconciliations.KeyQueue queue) {
            // A failed step would record observations, by which a later repair could remove it.
            if (output.outcome() == Outcome.OK) {
                commitCommandStep(step, ops, result, output);
            }
            queue.recordEnd(output);
        } else if (!call.query) {
            boolean failed = output != null && output.outcome() != Outcome.OK;
            commitCommandStep(step, failed ? step.executor.getObservations() : ops, result, output);
            call.transcript.observedTimeMillis = 0;

            if (!failed && !step.getLatePairings().isEmpty()) {
                step.getLatePairings().forEach(_ -> context.count(Counter.EFFECTS_NOT_REPEATED));
                call.writePosition = parts.repair.pairings.appendAttached(
                        new StreamRecord.EffectsPaired(call.epoch, step.getLatePairings()));
            }

        } else if (!ops.isEmpty() && trackingEnabled) {
            call.underRepair |= parts.repair.isUnderRepair(call.key, ops);
            parts.queryBuffer.add(new QueryRead(
                    call.request.id(),
                    call.request.principal(),
                    call.epoch,
                    call.key,
                    session.stream.getLastPosition(),
                    ops));
        }
    }

    /**
     * Records what a command's step has observed before its abort. The record is in no journal, so a resumable call
     * runs the step again. The key must still be locked.
     */
    void recordAbortedStep(ActiveStep step) {
        Call call = step.call;
        List<Op> observations = step.executor.getObservations();
        // A request that is aborted in its first step has no record, and nothing to undo.
        if (trackingEnabled && !observations.isEmpty() && !(call.isRoot() && call.transcript.recordCount == 0)) {
            call.readPosition = session.stream.append(new StreamRecord.Step(
                    call.request,
                    call.path,
                    call.key,
                    call.handler,
                    step.getTimeMillis(),
                    call.epoch,
                    observations,
                    null,
                    0,
                    null,
                    session.clock.createTimestamp(step.getTimeMillis()),
                    new StepDetails(
                            call.transcript.stepIndex,
                            null,
                            List.of(),
                            true,
                            null,
                            null,
                            List.of(),
                            call.keyedRun,
                            null)));
        }
    }

    private void commitCommandStep(ActiveStep step, List<Op> stepOps, StepResult result, @Nullable CallOutput output) {
        Call call = step.call;
        boolean resumable = call.attempt != null;
        boolean detailed = trackingEnabled || resumable;
        List<Op> ops = trackingEnabled || (resumable && output == null) ? stepOps : removeTracking(stepOps);
        boolean first = call.isRoot() && call.stepCount == 1;
        int digest = detailed && output == null
                ? call.transcript.beginSuspension(resumable ? DefaultMembers.removeFrom(result) : result)
                : 0;
        ExternalRequest external = trackingEnabled && output == null ? result.findExternalRequest() : null;
        boolean awaited = !ops.isEmpty()
                || external != null
                || (detailed && first)
                || (trackingEnabled && call.transcript.recordCount == 0 && parts.codeVersions.needsRecord(call))
                || (resumable && isNeededToResume(step, result, output))
                || (trackingEnabled && call.isRoot() && output != null && isResubmittableClientRequest(call));
        if (!awaited && !(detailed && hasDetailsToRecord(step, result, output))) {
            return;
        }
        StepDetails details = detailed ? createDetails(step, ops, digest, output, external) : StepDetails.NONE;
        var record = new StreamRecord.Step(
                call.request,
                call.path,
                call.key,
                call.handler,
                step.getTimeMillis(),
                call.epoch,
                ops,
                first && trackingEnabled ? call.input : null,
                first ? call.childDueMillis : 0,
                call.isRoot() && output != null ? output.outcome() : null,
                detailed ? session.clock.createTimestamp(step.getTimeMillis()) : Timestamps.NONE,
                details);
        long position = session.stream.append(record);
        if (awaited) {
            call.readPosition = position;
        } else if (trackingEnabled && call.replayable && output != null) {
            call.endPosition = position;
        }
        if (record.childDueMillis() != 0) {
            call.markerPosition = position;
            call.writePosition = position;
        }
        ResumePoint point = details.resumePoint();
        if (point != null) {
            parts.journal.add(record, point, position);
        }
        if (!details.pairedEmits().isEmpty()) {
            onEmitsPaired(call, position);
        }
        if (resumable && call.isRoot() && output != null) {
            recordRequestEnd(call, output);
        }
        applyOps(step, record, position);
        if (!details.pairedEmits().isEmpty() && !step.getDeferredEffects().isEmpty()) {
            deferEffects(call, record.timestamp(), step.getDeferredEffects());
        }
    }

    private void onEmitsPaired(Call call, long position) {
        if (call.keyedRun != null && call.keyedRun.followsAbortedRun()) {
            parts.effectLookups.onEmitsPaired(call.keyedRun.requestId(), position);
        }
    }

    private void deferEffects(Call call, long timestamp, List<StreamRecord.DeferredEffect> effects) {
        var record = new StreamRecord.EffectsDeferred(
                call.key, call.path, call.request, Objects.requireNonNull(call.keyedRun), timestamp, effects);
        call.writePosition = session.stream.appendAttached(record);
        parts.deferredEffects.addEffects(record, call.writePosition);
    }

    /**
     * Returns whether a step without recorded ops must be durable before its resumable call goes on. Any other step
     * follows from the earlier records and from the callees' journals, and starts no call. So no callee has a record
     * for a step that a later attempt repeats.
     */
    private static boolean isNeededToResume(ActiveStep step, StepResult result, @Nullable CallOutput output) {
        Call call = step.call;
        // Without a record of its end, a late attempt could run the call again, after the caller's next step.
        return output != null
                || hasReadTime(step)
                || call.transcript.hasUnrepeatableReply()
                || !step.executor.getOps().isEmpty()
                || call.transcript.recordCount == 0
                || result instanceof StepResult.Await
                || result instanceof StepResult.Call;
    }

    /** Returns whether a step without ops gets a record, for which nothing waits. */
    private static boolean hasDetailsToRecord(ActiveStep step, StepResult result, @Nullable CallOutput output) {
        Call call = step.call;
        return hasReadTime(step)
                || call.transcript.followsSleep()
                || call.transcript.hasUnrecordedSeed
                || call.transcript.isFull()
                || (output != null
                        ? call.transcript.stepIndex > 0
                        : call.attempt != null && result instanceof StepResult.Sleep);
    }

    private static boolean hasReadTime(ActiveStep step) {
        return step.executor.hasReadTime() || step.call.transcript.observedTimeMillis != 0;
    }

    /** Must run before the step's writes are applied. */
    private StepDetails createDetails(
            ActiveStep step,
            List<Op> ops,
            int digest,
            @Nullable CallOutput output,
            @Nullable ExternalRequest external) {
        Call call = step.call;
        Attempt attempt = call.attempt;
        int recordIndex = call.transcript.recordCount;
        long capacityBytes = MIN_DETAILS_BYTES
                - (external == null ? 0 : external.body().length)
                + Math.clamp(
                        Limits.MAX_STEP_BYTES - step.executor.getRecordBytes(),
                        0,
                        attempt == null ? MAX_OPTIONAL_DETAILS_BYTES : Limits.MAX_STEP_BYTES);
        byte[] body = output != null && (call.isRoot() || attempt != null) && output.body().length <= capacityBytes
                ? output.body()
                : null;
        List<ResumePoint.ObservedField> fields = attempt != null && output == null
                ? RecordedStep.listObservedFields(ops, step.key, context.options.limits())
                : List.of();
        long bytes = (body == null ? 0 : body.length) + call.transcript.getUnrecordedBytes();
        for (ResumePoint.ObservedField observed : fields) {
            bytes += FIELD_OVERHEAD_BYTES + 3L * observed.field().length() + Limits.getValueBytes(observed.value());
        }
        boolean incomplete = bytes > capacityBytes || (attempt != null && attempt.stopped);
        if (attempt != null && output == null) {
            attempt.hasIncompleteRecord |= incomplete;
        }
        boolean hasSeed = call.transcript.hasUnrecordedSeed || (attempt != null && recordIndex == 0 && output == null);
        List<Suspension> suspensions = call.transcript.takeSuspensions();
        ResumePoint point = attempt == null || (call.childDueMillis != 0 && recordIndex == 0 && output != null)
                ? null
                : new ResumePoint(
                        attempt.owner,
                        recordIndex,
                        call.callCount,
                        call.mayHaveOutputs(),
                        digest,
                        incomplete ? List.of() : fields);
        boolean needsInput = trackingEnabled || (attempt != null && output == null);
        boolean hasEmits = output == null || output.outcome() == Outcome.OK;
        return new StepDetails(
                call.transcript.stepIndex,
                recordIndex == 0 && !call.isRoot() && needsInput ? call.input : null,
                incomplete ? List.of() : suspensions,
                incomplete,
                output == null ? null : output.outcome(),
                body,
                hasEmits ? step.getPairedEmits() : List.of(),
                call.keyedRun,
                point,
                call.mayHaveOrphans,
                List.of(),
                hasSeed ? call.transcript.randomSeed : 0,
                needsAncestry(call, ops) ? call.getAncestry(context.info.service()) : Ancestry.NONE,
                call.stepCount == 1 && recordIndex == 0 ? call.cause : null,
                external);
    }

    /** A selector may have to decide on such a step's child or effect after the ancestors' records have expired. */
    private static boolean needsAncestry(Call call, List<Op> ops) {
        boolean isNeeded = call.childDueMillis != 0 && call.stepCount == 1;
        for (int index = 0; index < ops.size() && !isNeeded; index++) {
            isNeeded = ops.get(index) instanceof Op.Send || ops.get(index) instanceof Op.Emit;
        }
        return isNeeded;
    }

    /** Adds a child's outcome to its marker, or lists a client's command that cannot be completed. */
    private void recordRequestEnd(Call call, CallOutput output) {
        long id = call.request.id();
        if (output.outcome() != Outcome.OK && call.request.isReconcilerDescendant()) {
            call.markerPosition = session.stream.appendAttached(new StreamRecord.ReconcilerChildFailed(
                    call.epoch,
                    id,
                    call.key,
                    call.handler,
                    StreamRecord.MissedCommand.limitInput(call.input),
                    Reconciliations.truncateError(output.getMessage())));
        }
        Outcome markerOutcome = Inbox.convertEnd(call, output).outcome();
        if (call.childDueMillis != 0 && (call.stepCount > 1 || markerOutcome != output.outcome())) {
            call.markerPosition = session.stream.appendAttached(
                    new StreamRecord.ChildFinished(id, call.childDueMillis, markerOutcome));
        } else if (call.childDueMillis == 0 && output.outcome() == Outcome.OUTCOME_UNKNOWN) {
            parts.outbox.interruptedChildren.add(
                    new ChildSummary(
                            id,
                            Ids.NONE,
                            call.request.principal(),
                            context.info.service(),
                            call.key,
                            call.handler,
                            Ids.getTimeMillis(id)),
                    output.getMessage());
        }
    }

    private void applyOps(ActiveStep step, StreamRecord.Step record, long position) {
        Call call = step.call;
        for (Op op : record.details().omitRepetitions(record.ops())) {
            switch (op) {
                case Op.Write write -> {
                    step.key.write(write.field(), write.after(), position);
                    step.key.lastStepPosition = position;
                }
                case Op.Send send ->
                    parts.outbox.add(
                            new StoredSend(
                                    record.request(),
                                    call.epoch,
                                    send,
                                    call.keyedRun,
                                    record.details().ancestry()),
                            position,
                            call.isBulk);
                case Op.Emit emit -> parts.effects.add(new StoredEffect(record, emit), position, call.isBulk);
                case Op.Get _, Op.GetAll _, Op.AtLeast _, Op.DerivedRead _ -> {
                    continue;
                }
            }
            call.writePosition = position;
        }
    }

    /** A replay cannot rerun a request whose outcome is not recorded. */
    private static boolean isResubmittableClientRequest(Call call) {
        return call.replayable && call.request.parentId() == Ids.NONE;
    }

    /** Keeps only what the store needs. */
    private static List<Op> removeTracking(List<Op> ops) {
        List<Op> outputs = new ArrayList<>();
        for (Op op : ops) {
            if (op instanceof Op.Write write) {
                outputs.add(new Op.Put(write.field(), Value.ABSENT, write.after()));
            } else if (op instanceof Op.Send || op instanceof Op.Emit) {
                outputs.add(op);
            }
        }
        return outputs;
    }
}
