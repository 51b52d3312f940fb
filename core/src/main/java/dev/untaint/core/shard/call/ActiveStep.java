package dev.untaint.core.shard.call;

import dev.untaint.core.record.Op;
import dev.untaint.core.shard.key.KeyState;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.step.StepExecutor;
import dev.untaint.core.step.StepParameters;
import dev.untaint.core.step.StepResult;
import dev.untaint.core.step.StepSink;
import org.jspecify.annotations.Nullable;

/** A running step of a live call, which holds the lock of its key. {@link StepRecorder} commits it. */
final class ActiveStep implements StepSink {
    final Call call;
    final KeyState key;
    final StepExecutor executor;
    final long startMillis;
    /** No id that this step draws is earlier. */
    final long idFloorMillis;

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final @Nullable RerunGuard guard;

    ActiveStep(CallComponents parts, Call call, KeyState key, long nowMillis) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        this.call = call;
        this.key = key;
        startMillis = nowMillis;
        idFloorMillis = call.queryHandler ? Long.MAX_VALUE : context.ids.getFloorMillis();
        guard = call.guard;
        executor = new StepExecutor(
                key,
                this,
                new StepParameters(
                        context.options.limits(),
                        context.code,
                        getMode(call),
                        context.clusterClock.getMillis(nowMillis),
                        call.callOutputs,
                        !call.queryHandler && !Confirmations.areOtherCallsConfirmed(call),
                        call.isRoot() && call.stepCount == 0 ? call.input.length : 0));
    }

    private static StepParameters.Mode getMode(Call call) {
        if (call.query) {
            return StepParameters.Mode.QUERY;
        }
        return call.queryHandler ? StepParameters.Mode.QUERY_IN_COMMAND : StepParameters.Mode.COMMAND;
    }

    long getTimeMillis() {
        return executor.getTimeMillis();
    }

    /** Returns whether the step writes, sends or emits, or may have had that withheld. */
    boolean hasOutputs() {
        return guard == null ? executor.hasOutputs() : !executor.getOps().isEmpty();
    }

    @Override
    public long createId() {
        return context.ids.createId(getTimeMillis(), false);
    }

    @Override
    public void checkSend(String service, String childKey, String handler, byte[] input) {
        OutgoingCalls.findOwner(context, service, childKey, handler, input);
        if (guard != null) {
            guard.onSend(service, childKey, handler);
        }
    }

    @Override
    public void checkWrite(Op.Write write) {
        if (guard != null) {
            guard.checkWrite(write);
        }
    }

    @Override
    public boolean allowsEmit(Op.Emit emit) {
        return guard == null || guard.allowsEmit(emit);
    }

    @Override
    public void onStepEnded(StepResult result) {
        session.execute(() -> parts.runner.onStepEnded(this, result));
    }
}
