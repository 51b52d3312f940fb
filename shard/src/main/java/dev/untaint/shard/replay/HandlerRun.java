package dev.untaint.shard.replay;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.LaterVersionException;
import dev.untaint.model.step.Operations;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepDriver;
import dev.untaint.model.step.StepEnds;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepExecutor;
import dev.untaint.model.step.StepParameters;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.step.StepSink;
import dev.untaint.protocol.task.TaskItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Drives a handler through the steps of one call. A subclass supplies what each step sees. Thread-safe. */
abstract class HandlerRun implements CodeRun, StepDriver, StepSink, Operations {
    /** A step without ops has this size, so that the limit on a call's size also bounds its steps. */
    private static final int STEP_OVERHEAD_BYTES = 64;

    final ExecutorContext context;
    final TaskItem.RunCall call;
    final HandlerCode version;
    final List<ExecutedStep> steps = new ArrayList<>(2);

    @Nullable RecordedOutput output;

    @Nullable StopReason stopReason;

    /** For the running step, or the next. */
    List<RecordedOutput> replies = List.of();

    /** The next step lacks a reply. */
    boolean suspended;

    /** The last step has stopped with an {@link OutOfMemoryError}. */
    boolean outOfMemory;

    /** See {@link #onValueRefused}. */
    volatile boolean hasRefusedValue;

    private final HandlerInfo info;
    private final byte[] input;
    private @Nullable StepExecutor executor;
    private boolean hasOutputs;
    private long byteCount;

    /** The handler then holds the monitor of {@link #executor}. */
    private volatile boolean inOperation;

    private volatile boolean needsOtherVersion;

    HandlerRun(ExecutorContext context, TaskItem.RunCall call, HandlerCode version, byte[] input) {
        this.context = context;
        this.call = call;
        this.version = version;
        info = Objects.requireNonNull(version.findHandler(call.handler()));
        this.input = input;
    }

    /** Prepares the step after {@link #steps}, and returns its key. */
    abstract KeyView openStep();

    abstract long getTimeMillis();

    /** Returns the result of the operation that corresponds to {@code recorded}, or null to apply it like a new one. */
    abstract @Nullable Value repeatOperation(Op.Apply recorded, Value current, Value argument);

    /**
     * Adds the step to {@link #steps}. Unless the call has an output or a stop, it sets {@link #replies} or stops.
     *
     * @param ops only the observations, if the step has failed
     */
    abstract void closeStep(StepExecutor ended, List<Op> ops, @Nullable StepResult result);

    @Override
    public final void runCode() {
        TaskItem.RecordedCall recorded = call.original();
        long seed = recorded != null && recorded.randomSeed() != 0
                ? recorded.randomSeed()
                : Digests.deriveSeed(call.request().id(), call.path());
        version.runHandler(new Invocation(call.request(), call.path(), call.key(), call.handler(), input, seed), this);
    }

    @Override
    public final synchronized @Nullable StepContext startStep() {
        if (output != null || stopReason != null || suspended) {
            return null;
        } else if (executor != null) {
            throw new IllegalStateException("handler " + call.handler() + " has not ended step " + steps.size());
        }
        List<CallOutput> outputs = new ArrayList<>(replies.size());
        replies.forEach(reply -> outputs.add(new CallOutput(reply.outcome(), reply.body())));
        var mode = info.query() ? StepParameters.Mode.QUERY_IN_COMMAND : StepParameters.Mode.COMMAND;
        KeyView key = openStep();
        executor = new StepExecutor(
                key, this, new StepParameters(context.limits(), this, mode, getTimeMillis(), outputs, false, 0));
        return executor;
    }

    @Override
    public final synchronized void onStepEnded(StepResult result) {
        StepExecutor ended = executor;
        if (ended == null) {
            return;
        }
        executor = null;
        ended.close();
        for (Op op : ended.getOps()) {
            requireCode(!(op instanceof Op.Emit emit) || context.code().hasEffectType(emit.type()));
        }
        StepException failure = ended.getFailure();
        CallOutput end = failure != null ? failure.toOutput() : StepEnds.findOutput(result, hasOutputs, false);
        hasOutputs |= ended.hasOutputs() || result instanceof StepResult.Call;
        byteCount += STEP_OVERHEAD_BYTES + ended.getRecordBytes();
        if (ended.isOutOfMemory(result)) {
            outOfMemory = true;
            stopReason = StopReason.LIMIT_EXCEEDED;
        } else if (result instanceof StepResult.Defer || needsOtherVersion || hasNewRefusal()) {
            stopReason = StopReason.NOT_REPRODUCIBLE;
        } else if (end != null) {
            output = new RecordedOutput(end.outcome(), end.body());
        } else if (byteCount > TaskItem.MAX_BYTES / 2) {
            stopReason = StopReason.LIMIT_EXCEEDED;
        }
        boolean failed = stopReason != null || (end != null && end.outcome() != Outcome.OK);
        closeStep(ended, failed ? ended.getObservations() : ended.getOps(), result);
    }

    @Override
    public final void onValueRefused() {
        hasRefusedValue = true;
    }

    /** Returns whether a value is refused although the original has passed all of its own. */
    boolean hasNewRefusal() {
        return false;
    }

    @Override
    public final synchronized int getStepCount() {
        return steps.size();
    }

    @Override
    public final synchronized void abandon() {
        executor = inOperation ? null : executor;
        if (executor == null && startStep() == null) {
            return;
        }
        StepExecutor ended = Objects.requireNonNull(executor);
        ended.close();
        executor = null;
        stopReason = StopReason.LIMIT_EXCEEDED;
        closeStep(ended, ended.getObservations(), null);
    }

    @Override
    public void checkSend(String service, String key, String handler, byte[] childInput) {
        context.checkTarget().accept(new CallTarget(service, key, handler, false, childInput));
    }

    /** Returns the failure of a call that does not start, or null. {@code callCount} includes that call. */
    final @Nullable RecordedOutput findRejection(CallTarget target, long callCount) {
        try {
            context.limits().checkCall(call.path(), info.query(), target, callCount);
            context.checkTarget().accept(target);
            return null;
        } catch (StepException error) {
            return toReply(error);
        }
    }

    static RecordedOutput toReply(StepException error) {
        return new RecordedOutput(error.getOutcome(), error.toOutput().body());
    }

    @Override
    public final boolean hasOperation(String name) {
        return requireCode(context.code().hasOperation(name));
    }

    /** Stops the running step unless {@code isDeployed}, whatever exceptions the handler catches. Returns that. */
    final boolean requireCode(boolean isDeployed) {
        if (!isDeployed) {
            needsOtherVersion = true;
        }
        return isDeployed;
    }

    @Override
    public final Value applyOperation(String name, Value current, Value argument) {
        return context.code().applyOperation(name, current, argument);
    }

    @Override
    public final Op.Apply createApply(
            String field, Value current, String name, Value argument, Op.@Nullable Write recordedWrite) {
        inOperation = true;
        try {
            if (recordedWrite instanceof Op.Apply recorded
                    && recorded.operation().equals(name)) {
                Value after = repeatOperation(recorded, current, argument);
                if (after != null) {
                    return new Op.Apply(
                            field, current, name, argument, after, recorded.usesStoredOrder(), recorded.schema());
                }
            }
            return context.code().createApply(field, current, name, argument, null);
        } catch (LaterVersionException error) {
            needsOtherVersion = true;
            throw error;
        } finally {
            inOperation = false;
        }
    }
}
