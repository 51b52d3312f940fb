package dev.untaint.shard.replay;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.ExternalRequest;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem.OperationCall;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.Observations;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.replay.RerunClock;
import dev.untaint.model.replay.StepShift;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.DeploymentHistory.ServiceState;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepExecutor;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.task.CodeUse;
import dev.untaint.protocol.task.TaskItem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs a handler on the engine's predictions. It ends at the first call whose reply nothing predicts. */
final class CorrectedRun extends HandlerRun {
    private static final Codec<ExecutedStep> STEP_CODEC = Codecs.get(ExecutedStep.class);

    /** A record also has the values that its writes replace, so its size is too high an estimate for a large step. */
    private static final int MAX_ESTIMATED_STEP_BYTES = 64 << 10;

    /** The remainder is for names and ids. */
    private static final int MAX_RESULT_BYTES = TaskItem.MAX_BYTES - (256 << 10);

    /** The steps whose result depends on whether a service was retired. */
    final Set<CodeUse.StepPeriod> periods = new LinkedHashSet<>();

    private final @Nullable OriginalRun original;
    private final TaskItem.Predictions predictions;
    private final Correspondence correspondence;
    private final RecordedEncodings encodings;
    private final PredictedKey key;
    private final Map<Long, TaskItem.PredictedReply> repliesByCallee = new HashMap<>();
    private final ReplyGuesser replyGuesser = new ReplyGuesser();
    /** The original's {@link OriginalRun#omittedEmits} that this run has yet to repeat. */
    private final List<Op.Emit> omittedEmits;

    private final RerunClock clock = new RerunClock();

    /** Of the running step, or the next. */
    private @Nullable StepShift shift;

    /** This many leading steps are known to equal the original's. */
    private int repeatedCount;

    /** The running step, or the last, with the timestamp that it is expected to get. */
    private int stepIndex;

    private long stepTimestamp;

    private long timestamp;
    private long callCount;
    private long resultBytes;

    CorrectedRun(
            ExecutorContext context,
            TaskItem.RunCall call,
            HandlerCode version,
            @Nullable OriginalRun original,
            TaskItem.Predictions predictions,
            CarriedWrites carried) {
        super(
                context,
                call,
                version,
                predictions.input() != null
                        ? predictions.input()
                        : Objects.requireNonNull(original).recorded.input());
        this.original = original;
        this.predictions = predictions;
        omittedEmits = original == null || original.omittedEmits.isEmpty()
                ? List.of()
                : new ArrayList<>(original.omittedEmits);
        correspondence = new Correspondence(call, original);
        encodings = original == null ? new RecordedEncodings() : original.encodings;
        key = new PredictedKey(call.key(), predictions, carried);
        predictions.replies().forEach(reply -> repliesByCallee.put(reply.calleeId(), reply));
        timestamp = predictions.startTimestamp();
        resultBytes = predictions.input() == null ? 0 : predictions.input().length;
        if (original != null) {
            original.suspensions.forEach(suspension -> resultBytes += countInputBytes(suspension));
        }
    }

    /** Returns the read at which the run has ended for lack of a value, or null. */
    TaskItem.@Nullable FurtherRead findUnknownRead() {
        return key.unknownRead;
    }

    /** Returns the result, and passes its writes on to the task's later calls. */
    CallExecution finish() {
        key.publishWrites();
        return new CallExecution(
                predictions.input(), steps, output == null ? null : encodings.restoreOutput(output), stopReason);
    }

    /** The code of that time may have accepted the value. A failure would leave an honest request half done. */
    @Override
    boolean hasNewRefusal() {
        return hasRefusedValue && (original == null || !original.hasRefusedValue);
    }

    private TaskItem.@Nullable OriginalStep findTimedOriginal(int originalIndex) {
        return original != null
                        && originalIndex != StepShift.NO_ORIGINAL
                        && (original.timedSteps.get(originalIndex)
                                || (originalIndex == 0 && call.path().isEmpty()))
                ? original.recorded.steps().get(originalIndex)
                : null;
    }

    @Override
    KeyView openStep() {
        int index = steps.size();
        TaskItem.OriginalStep timed = findTimedOriginal(StepShift.getOriginalIndex(shift, index));
        boolean isPredicted = index < predictions.timestamps().length;
        if (shift != null && shift.sleepMillis() > 0) {
            timestamp = isPredicted
                    ? predictions.timestamps()[index]
                    : Timestamps.addMillis(timestamp, shift.sleepMillis());
        }
        timestamp = Math.max(timestamp, timed == null ? 0 : timed.timestamp());
        clock.raiseSleepFloor(
                index < predictions.sleepFloors().length ? predictions.sleepFloors()[index] : 0);
        stepIndex = index;
        stepTimestamp = isPredicted ? predictions.timestamps()[index] : timestamp;
        clock.startStep(shift, timed == null ? 0 : timed.timeMillis(), stepTimestamp);
        key.openStep(index, timestamp, timed);
        return key;
    }

    @Override
    long getTimeMillis() {
        return clock.getTimeMillis();
    }

    /** Like a repair that does not run the handler, it keeps the format of a result that has no schema. */
    @Override
    @Nullable Value repeatOperation(Op.Apply recorded, Value current, Value argument) {
        if (current.equals(recorded.before()) && argument.equals(recorded.argument())) {
            return recorded.after();
        } else if (!recorded.schema().isEmpty()) {
            if (!recorded.schema().equals(context.code().getSchema(recorded.operation()))) {
                // It throws if the recorded version could have stored another result.
                context.code().reapplyWithSchema(recorded.operation(), current, argument, recorded.schema());
            }
            return null;
        }
        var changed = new Op.Apply(
                recorded.field(),
                current,
                recorded.operation(),
                argument,
                recorded.after(),
                recorded.usesStoredOrder());
        return OperationCall.createRepetition(changed).applyTo(context.code(), current);
    }

    @Override
    public long createId() {
        throw new UnsupportedOperationException("a rerun's ids depend on the send or emit");
    }

    @Override
    public long createChildId(String service, String childKey, String handler, long delayMillis) {
        if (!correspondence.hasOriginalSend(service, childKey, handler, delayMillis)) {
            ServiceState state = getServiceState(service);
            if (state == ServiceState.RETIRED) {
                throw DeploymentHistory.createRefusal(service);
            }
            // A stop of the child alone would leave the sender's request half done.
            requireCode(state != ServiceState.UNKNOWN);
        }
        return correspondence.takeChildId(service, childKey, handler, delayMillis);
    }

    private ServiceState getServiceState(String service) {
        DeploymentHistory history = context.deployments();
        if (!history.wasEverRetired(service)) {
            return ServiceState.ACTIVE;
        }
        periods.add(new CodeUse.StepPeriod(stepIndex, history.getPeriod(stepTimestamp)));
        return history.getServiceState(service, stepTimestamp);
    }

    @Override
    public long createEffectId(String type) {
        return correspondence.takeEffectId(type);
    }

    @Override
    public long withholdEmit(Op.Emit emit) {
        for (int index = 0; index < omittedEmits.size(); index++) {
            Op.Emit omitted = omittedEmits.get(index);
            if (omitted.type().equals(emit.type())
                    && omitted.delayMillis() == emit.delayMillis()
                    && Arrays.equals(omitted.payload(), emit.payload())) {
                return omittedEmits.remove(index).effectId();
            }
        }
        return Ids.NONE;
    }

    /** Returns whether the call has ended without one of the omitted emits, which no pairing would then report. */
    private boolean hasLostOmittedEmit() {
        return output != null
                && original != null
                && !original.omittedEmits.isEmpty()
                && (!omittedEmits.isEmpty() || output.outcome() != Outcome.OK);
    }

    @Override
    void closeStep(StepExecutor ended, List<Op> ops, @Nullable StepResult result) {
        long derivedTimeMillis = clock.endStep(ended.hasReadTime());
        List<OutgoingCall> calls = new ArrayList<>();
        List<Op> restoredOps = encodings.restoreOps(ops, predictions.baseOps());
        steps.add(createStep(restoredOps, derivedTimeMillis, calls));
        StopReason reason = exceedsResult(ended, result)
                ? StopReason.LIMIT_EXCEEDED
                : hasLostOmittedEmit() ? StopReason.WITHHELD_EMIT : null;
        if (reason != null) {
            // The engine validates what a stopping step has observed, but not a result that it does not get.
            output = null;
            stopReason = reason;
            restoredOps = encodings.restoreOps(ended.getObservations());
            steps.set(steps.size() - 1, createStep(restoredOps, derivedTimeMillis, calls));
        }
        byte[] baseOutput = predictions.baseOutput();
        if (baseOutput != null && result instanceof StepResult.Return end && end.value() != null) {
            encodings.addBaseOutput(baseOutput, end.output(), end.value());
        }
        key.closeStep(restoredOps);
        replies = new ArrayList<>();
        if (output != null || stopReason != null) {
            return;
        }
        if (result instanceof StepResult.Call(List<CallTarget> targets)) {
            callCount += targets.size();
            long startedCount = callCount;
            targets.forEach(target -> calls.add(startCall(target, startedCount)));
            suspended = replies.size() < targets.size();
            setShift(correspondence.takeStepAfterCalls(targets), 0);
        } else if (result instanceof StepResult.Sleep(long millis)) {
            int originalIndex = correspondence.takeStepAfterSleep(millis);
            // Release 0.3.0 has no record of a step without ops after a sleep. Its original needs no time for it.
            boolean hasKnownEnd = findTimedOriginal(originalIndex) != null
                    || (originalIndex != StepShift.NO_ORIGINAL && repeatsOriginal());
            setShift(originalIndex, hasKnownEnd ? 0 : millis);
        } else if (result instanceof StepResult.Await await && await.request() != null) {
            reuseResponse(await.request());
        } else if (result instanceof StepResult.Await) {
            repeatExchange(result);
        }
    }

    private ExecutedStep createStep(List<Op> ops, long derivedTimeMillis, List<OutgoingCall> calls) {
        return Observations.createStep(replies, ops, key, derivedTimeMillis, calls)
                .withShift(shift);
    }

    /** Counts the last of {@link #steps}, and returns whether the item's result has no capacity for it. */
    private boolean exceedsResult(StepExecutor ended, @Nullable StepResult result) {
        ExecutedStep step = steps.getLast();
        if (ended.getRecordBytes() > MAX_ESTIMATED_STEP_BYTES) {
            resultBytes += STEP_CODEC.encode(step).length;
        } else {
            resultBytes += ended.getRecordBytes();
            step.observedFields().forEach(observed -> resultBytes += Limits.getValueBytes(observed.value()));
            step.replies().forEach(reply -> resultBytes += reply.body().length);
        }
        resultBytes += (output == null ? 0 : output.body().length) + countInputBytes(result);
        return resultBytes > MAX_RESULT_BYTES;
    }

    private static long countInputBytes(@Nullable StepResult result) {
        return result instanceof StepResult.Call(List<CallTarget> targets)
                ? targets.stream().mapToLong(target -> target.input().length).sum()
                : 0;
    }

    private void setShift(int originalIndex, long sleepMillis) {
        shift = sleepMillis == 0 && (original == null || originalIndex == steps.size())
                ? null
                : new StepShift(originalIndex, sleepMillis);
    }

    /** Returns whether the call has so far seen and done the same as its original, which has a further step. */
    private boolean repeatsOriginal() {
        if (original == null || predictions.input() != null || steps.size() >= original.steps.size()) {
            return false;
        }
        while (repeatedCount < steps.size()
                && steps.get(repeatedCount).isEquivalent(original.steps.get(repeatedCount))) {
            repeatedCount++;
        }
        return repeatedCount == steps.size();
    }

    /** Adds the predicted reply, if there is one. */
    private OutgoingCall startCall(CallTarget target, long startedCount) {
        long calleeId = correspondence.takeCalleeId(target);
        RecordedOutput reply = null;
        boolean isSame = false;
        boolean wasRejected = false;
        if (original != null && calleeId >= 0) {
            OutgoingCall before = original.calls.get((int) calleeId);
            reply = original.calleeReplies.get((int) calleeId);
            isSame = Arrays.equals(Objects.requireNonNull(before.target()).input(), target.input());
            wasRejected = before.rejected();
        }
        RecordedOutput rejection = wasRejected ? reply : isSame ? null : findRejection(target, startedCount);
        if (rejection == null
                && calleeId < 0
                && DeploymentHistory.isRefusableCall(call.service(), target.service())
                && getServiceState(target.service()) == ServiceState.RETIRED) {
            rejection = toReply(DeploymentHistory.createRefusal(target.service()));
        }
        TaskItem.PredictedReply predicted = repliesByCallee.get(calleeId);
        if (rejection == null && predicted != null) {
            replyGuesser.addRealReply(target, reply);
            replyGuesser.addRealReply(target, predicted.output());
        }
        if (rejection == null && calleeId < 0) {
            predicted = replyGuesser.chooseReply(target, predicted);
        }
        if (rejection != null) {
            reply = rejection;
        } else if (predicted != null) {
            reply = predicted.output() == null ? reply : predicted.output();
            reply = reply == null ? null : replyGuesser.adjustReply(target, predicted, reply);
            timestamp = Math.max(timestamp, predicted.endTimestamp());
            callCount += predicted.callCount();
        }
        if (reply != null) {
            replies.add(reply);
        }
        return new OutgoingCall(calleeId, isSame ? null : target, rejection != null);
    }

    /** Each response of the original serves one equal request, in order. A replay sends none. */
    private void reuseResponse(ExternalRequest request) {
        int originalIndex = correspondence.takeStepAfterExternalCall(request);
        if (original != null && originalIndex != StepShift.NO_ORIGINAL) {
            replies = original.recorded.steps().get(originalIndex).replies();
            setShift(originalIndex, 0);
        } else {
            stopReason = StopReason.HTTP_CALL;
        }
    }

    /** The HTTP request is not recorded, so its response holds only for a call that has seen nothing else so far. */
    private void repeatExchange(StepResult result) {
        int count = steps.size();
        if (original != null
                && repeatsOriginal()
                && original.recorded.steps().get(count - 1).endDigest() == Digests.digestResult(result)) {
            replies = original.recorded.steps().get(count).replies();
        } else {
            stopReason = StopReason.HTTP_CALL;
        }
    }
}
