package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.DefaultMembers;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.ElementOrder;
import dev.untaint.model.step.RecordedStep;
import dev.untaint.model.step.StepExecutor;
import dev.untaint.model.step.StepParameters;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.step.StepSink;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.ShardContext;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Brings a new execution of an interrupted call to the end of its last recorded step. The handler gets the recorded
 * values, times, ids and replies, and must produce the recorded ops and calls. It takes no lock, sends nothing and
 * records nothing. Owner thread only.
 */
final class Reexecution {
    private final CallComponents parts;
    private final ShardContext context;
    private final Call call;
    private final Attempt attempt;
    private final int recordCount;

    private int recordIndex;

    /**
     * No record shows whether the first run has refused a call's input, or an earlier release has accepted it. So a
     * handler that diverges without those checks runs once more with them.
     */
    private boolean checksValues;

    /** One step. {@code suspensionIndex} is that of the suspension after it, or their number if it has the record. */
    private final class Step implements StepSink {
        final StreamRecord.Step record;
        final int suspensionIndex;
        final RecordedStep recorded;
        final StepExecutor executor;

        Step(StreamRecord.Step record, int suspensionIndex, List<CallOutput> replies) {
            attempt.observeReplies(replies);
            this.record = record;
            this.suspensionIndex = suspensionIndex;
            recorded = new RecordedStep(hasRecord() ? record : null);
            if (checksValues) {
                recorded.enableValueChecks();
            }
            executor = new StepExecutor(
                    recorded,
                    this,
                    new StepParameters(
                            context.options.limits(),
                            recorded.withEarlierResults(context.code),
                            call.getMode(),
                            record.timeMillis(),
                            replies,
                            false,
                            0));
        }

        boolean hasRecord() {
            return suspensionIndex == record.details().suspensions().size();
        }

        int getIndex() {
            return record.details().stepIndex() - record.details().suspensions().size() + suspensionIndex;
        }

        @Override
        public long createId() {
            return recorded.takeId();
        }

        @Override
        public long withholdEmit(Op.Emit emit) {
            return recorded.isWithheld(emit) ? emit.effectId() : Ids.NONE;
        }

        @Override
        public void onStepEnded(StepResult result) {
            parts.session.execute(() -> checkStep(this, result));
        }
    }

    Reexecution(CallComponents parts, Call call, Attempt attempt, int recordCount) {
        this.parts = parts;
        context = parts.context;
        this.call = call;
        this.attempt = attempt;
        this.recordCount = recordCount;
    }

    void start() {
        call.enterState(Call.State.RUNNING);
        runHandler();
    }

    private void runHandler() {
        call.stepCount = recordCount;
        call.transcript.recordCount = recordCount;
        StreamRecord.Step last = readRecord(recordCount - 1);
        if (last != null) {
            call.transcript.stepIndex = last.details().stepIndex();
            if (call.request.findResubmission() != null) {
                stop(Resumption.OLD_RESUBMISSION_REASON);
                return;
            }
            if (attempt.abortTargetId != Ids.NONE) {
                stopCall("was aborted by an operator");
                return;
            }
            StreamRecord.Step first = readRecord(0);
            if (first != null) {
                long seed = first.details().randomSeed();
                call.transcript.randomSeed = seed != 0 ? seed : Digests.deriveSeed(call.request.id(), call.path);
                restoreReorderedInput(first.details().calleeInput());
                runStep(new Step(first, 0, List.of()));
            }
        }
    }

    /**
     * A resumed caller encodes the input again, and an added member can reorder its sets. The added members
     * stay, since the handler may expect one to be empty and not null.
     */
    private void restoreReorderedInput(byte @Nullable [] firstInput) {
        if (firstInput != null
                && !Arrays.equals(DefaultMembers.removeFrom(firstInput), DefaultMembers.removeFrom(call.input))) {
            attempt.firstInput = ElementOrder.restoreOrder(call.input, firstInput);
        }
    }

    private void runStep(Step step) {
        attempt.lastStepMillis = context.getMonotonicMillis();
        call.deadlineMillis = attempt.lastStepMillis + context.options.timeoutMillis();
        parts.runner.getExecution(call).resume(step.executor);
    }

    private void checkStep(Step step, StepResult result) {
        if (call.hasEnded()) {
            return;
        }
        step.executor.close();
        int mismatch = step.recorded.findMismatch(step.executor.getOps());
        if (result instanceof StepResult.Defer(String reason)) {
            parts.runner.abort(call, Outcome.UNAVAILABLE, reason);
        } else if (result instanceof StepResult.Fail(Outcome outcome, String message)) {
            if (outcome == Outcome.UNAVAILABLE) {
                parts.runner.abort(call, outcome, message);
            } else {
                stopOnDivergence(step, "it fails: " + message);
            }
        } else if (mismatch >= 0 || step.executor.getFailure() != null) {
            stopOnDivergence(step, mismatch >= 0 ? "op " + mismatch + " differs" : "it has a further op");
        } else if (!step.hasRecord()) {
            continueAfter(step, result, step.record, step.suspensionIndex);
        } else if (++recordIndex == recordCount) {
            finish(step, result);
        } else {
            StreamRecord.Step next = readRecord(recordIndex);
            if (next != null) {
                continueAfter(step, result, next, 0);
            }
        }
    }

    private void continueAfter(Step step, StepResult result, StreamRecord.Step record, int suspensionIndex) {
        Suspension suspension = record.details().suspensions().get(suspensionIndex);
        if (checkDigest(step, result, suspension.digest())) {
            call.nextCalleeIndex += suspension.kind() == Suspension.Kind.CALLS
                    ? suspension.replies().size()
                    : 0;
            runStep(new Step(
                    record,
                    suspensionIndex + 1,
                    suspension.replies().stream()
                            .map(reply -> new CallOutput(reply.outcome(), reply.body()))
                            .toList()));
        }
    }

    private void finish(Step step, StepResult handlerResult) {
        // Any other record than that of a deferred output fails the check of the digest.
        StepResult result = handlerResult instanceof StepResult.Return last
                ? DeferredOutput.deferResult(call, last)
                : handlerResult;
        if (!checkDigest(
                step,
                result,
                Objects.requireNonNull(step.record.details().resumePoint()).suspensionDigest())) {
            return;
        }
        call.enterState(Call.State.WAITING);
        call.transcript.beginSuspension(DefaultMembers.removeFrom(result));
        long elapsedMillis = context.getClusterMillis() - Timestamps.getTimeMillis(step.record.timestamp());
        attempt.resumedRecordCount = call.transcript.recordCount;
        parts.runner.suspend(
                call,
                switch (result) {
                    case StepResult.Sleep(long millis) ->
                        new StepResult.Sleep(Math.clamp(millis - elapsedMillis, 0, millis));
                    case StepResult.Await _ -> new StepResult.Await(next -> next.accept(StepResult.Await.LOST));
                    default -> result;
                });
    }

    private boolean checkDigest(Step step, StepResult result, int expectedDigest) {
        boolean equal = Digests.matchesResult(result, expectedDigest);
        if (!equal) {
            stopOnDivergence(step, "it ends with other calls, or another wait");
        }
        return equal;
    }

    /** Returns null, and ends the re-execution, if the record is not usable. */
    private StreamRecord.@Nullable Step readRecord(int index) {
        StreamRecord.Step record;
        try {
            record = JournalLayout.readStep(context.store, call.request.id(), call.path, index);
        } catch (RuntimeException error) {
            parts.runner.abortOnStoreError(call, error);
            return null;
        }
        if (record == null || record.details().incomplete()) {
            stop(record == null ? "has lost its record " + index : "has read more than a step's record can hold");
            return null;
        }
        return record;
    }

    private void stopOnDivergence(Step step, String difference) {
        if (checksValues) {
            stop("has diverged from its record in step " + step.getIndex() + ": " + difference);
            return;
        }
        checksValues = true;
        recordIndex = 0;
        CallRunner.releaseExecution(call);
        call.executionEnded = false;
        call.nextCalleeIndex = 0;
        runHandler();
    }

    private void stop(String reason) {
        context.count(Counter.CALLS_DIVERGED);
        stopCall(reason);
    }

    private void stopCall(String reason) {
        call.enterState(Call.State.WAITING);
        call.transcript.stepIndex++;
        parts.resumption.stop(call, "handler " + call.handler + " of service " + context.info.service() + " " + reason);
    }
}
