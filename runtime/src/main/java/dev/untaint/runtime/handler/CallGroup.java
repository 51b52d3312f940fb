package dev.untaint.runtime.handler;

import dev.untaint.api.CallResult;
import dev.untaint.api.CommandRef;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.QueryRef;
import dev.untaint.api.UntaintException;
import dev.untaint.json.JsonCodec;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Calls that leave together when a step ends. A sequential call is a group of one. Confined to its handler. */
final class CallGroup implements ParallelCalls {
    private final CallSteps thread;
    private final CallMemory.Account memory;
    private final boolean resumable;
    private List<CallTarget> targets = new ArrayList<>(1);
    private List<PendingCall<?>> pendingCalls = new ArrayList<>(1);

    CallGroup(CallSteps thread, CallMemory.Account memory, boolean resumable) {
        this.resumable = resumable;
        this.memory = memory;
        this.thread = thread;
    }

    <O> O callOne(HandlerRef<?, O> handler, String key, @Nullable Object input) {
        StepResult call = new StepResult.Call(List.of(createTarget(handler, key, input)));
        CallOutput output = thread.suspend(call).getCallOutputs().getFirst();
        memory.reserve(output.body().length);
        return decodeOutput(output, handler);
    }

    @Override
    public <I, O> CallResult<O> add(QueryRef<I, O> handler, String key, I input) {
        return addCall(handler, key, input);
    }

    @Override
    public <O> CallResult<O> add(QueryRef<Void, O> handler, String key) {
        return addCall(handler, key, null);
    }

    @Override
    public <I, O> CallResult<O> add(CommandRef<I, O> handler, String key, I input) {
        return addCall(handler, key, input);
    }

    @Override
    public void join() {
        if (targets.isEmpty()) {
            return;
        }
        List<CallOutput> outputs = thread.suspend(new StepResult.Call(targets)).getCallOutputs();
        for (int index = 0; index < outputs.size(); index++) {
            pendingCalls.get(index).output = outputs.get(index);
        }
        targets = new ArrayList<>();
        pendingCalls = new ArrayList<>();
        outputs.forEach(output -> memory.reserve(output.body().length));
        outputs.forEach(CallGroup::checkSuccess);
    }

    private <O> CallResult<O> addCall(HandlerRef<?, O> handler, String key, @Nullable Object input) {
        PendingCall<O> call = new PendingCall<>(handler);
        targets.add(createTarget(handler, key, input));
        pendingCalls.add(call);
        return call;
    }

    private CallTarget createTarget(HandlerRef<?, ?> handler, String key, @Nullable Object input) {
        Objects.requireNonNull(key, "key must not be null");
        byte[] json = PassedValues.encodeCallInput(thread.getStep(), input, handler.inputType());
        memory.reserve(json.length);
        return new CallTarget(handler.service(), key, handler.name(), handler instanceof QueryRef, json);
    }

    private static void checkSuccess(CallOutput output) {
        if (output.outcome() != Outcome.OK) {
            throw new UntaintException(Outcomes.toErrorCode(output.outcome()), output.getMessage());
        }
    }

    /** The output is null if the callee returned null, which the callers' API leaves to the two services. */
    @SuppressWarnings("NullAway")
    private <O> O decodeOutput(CallOutput output, HandlerRef<?, O> handler) {
        checkSuccess(output);
        try {
            return JsonCodec.decode(output.body(), handler.outputType());
        } catch (JacksonException e) {
            if (resumable) {
                // The callee may have been deployed first. An exception could be caught, or would fail the request.
                thread.suspend(
                        new StepResult.Defer("this version cannot parse the output of handler '%s' of service '%s'"
                                .formatted(handler.name(), handler.service())));
            }
            PassedValues.reportRefusal();
            throw e;
        }
    }

    private final class PendingCall<O> implements CallResult<O> {
        private final HandlerRef<?, O> handler;
        private @Nullable CallOutput output;

        PendingCall(HandlerRef<?, O> handler) {
            this.handler = handler;
        }

        @Override
        public O get() {
            if (output == null) {
                throw new IllegalStateException("the call of '" + handler.name() + "' has no result before join()");
            }
            return decodeOutput(output, handler);
        }
    }
}
