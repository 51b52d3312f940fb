package dev.untaint.runtime.handler;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call's virtual thread, which turns the shard's steps into straight-line code.
 *
 * <p>The event loop hands over a step and wakes the thread. The thread uses the step alone, and parks until the next.
 * If the step has ended when the wake-up returns, {@link #resume} ends it at once, while its data is still cached.
 * Otherwise the thread posts the end to the loop. {@link #resume} and {@link #abort} belong to the loop, the
 * rest to the handler.
 */
final class HandlerThread implements Execution, CallSteps {
    /** Later steps end in a task of their own, so a handler that loops over calls cannot keep the loop from its I/O. */
    private static final int MAX_INLINE_STEP_COUNT = 16;

    /** Created in advance: initializing its class at the first activation would deoptimize every handler. */
    @SuppressWarnings("StaticAssignmentOfThrowable")
    private static final CallAbortedError ABORTED = new CallAbortedError();

    private static final Object RESUMING = new Object();

    /** {@link #RESUMING} while {@link #resume} accepts the step's result, then that result, and otherwise null. */
    private final AtomicReference<@Nullable Object> inlineResult = new AtomicReference<>();

    private final HandlerScheduler scheduler;
    private final Executor loop;
    private final Function<HandlerThread, StepResult> body;
    private final CallMemory.Account memory;
    private @Nullable Thread thread;
    private StepResult.@Nullable Defer deferral;
    private int inlineStepCount;
    private boolean hasReservedReplies;
    /** Null between steps. */
    private volatile @Nullable StepContext step;

    private volatile boolean aborted;
    private volatile boolean inExchange;
    private volatile boolean resumable = true;
    private volatile boolean repeatable = true;

    /** Creates an execution; {@code body} runs the handler, returns how its last step ends, and never throws. */
    HandlerThread(
            HandlerScheduler scheduler,
            Executor loop,
            Function<HandlerThread, StepResult> body,
            CallMemory.Account memory) {
        this.memory = memory;
        this.scheduler = scheduler;
        this.loop = loop;
        this.body = body;
    }

    @Override
    public void resume(StepContext next) {
        if (hasReservedReplies) {
            hasReservedReplies = false;
            memory.releaseReplies();
        }
        if (inlineStepCount < MAX_INLINE_STEP_COUNT) {
            inlineStepCount++;
            inlineResult.setRelease(RESUMING);
        }
        step = next;
        if (thread == null) {
            thread = scheduler.createThread(() -> endStep(applyDeferral(body.apply(this))));
            scheduler.dispatch(thread::start);
        } else {
            unpark();
        }
        if (inlineResult.getAndSet(null) instanceof StepResult result) {
            next.end(result);
        }
    }

    @Override
    public void abort() {
        aborted = true;
        unpark();
    }

    @Override
    public void release() {
        memory.close();
    }

    @Override
    public boolean reserveReply(int bytes) {
        hasReservedReplies = true;
        return memory.tryReserveReply(bytes);
    }

    @Override
    public boolean isInExchange() {
        return inExchange;
    }

    @Override
    public boolean canResume() {
        return resumable;
    }

    @Override
    public void setRepeatable(boolean repeatable) {
        this.repeatable = repeatable;
    }

    /** Ends this attempt of the call. If no later one could continue it, only {@code exhausted} ends the call. */
    void onMemoryShortage(String reason, boolean exhausted) {
        if (resumable && repeatable) {
            suspend(new StepResult.Defer(reason));
        } else if (exhausted) {
            // An exception could be caught, which would hide that the request is incomplete.
            suspend(new StepResult.Fail(Outcome.OUTCOME_UNKNOWN, reason));
        }
    }

    @Override
    public void markUnresumable() {
        resumable = false;
    }

    @Override
    public void setInExchange(boolean inExchange) {
        this.inExchange = inExchange;
    }

    @Override
    public StepContext getStep() {
        StepContext current = step;
        CallSteps.checkThread(thread);
        if (aborted || current == null) {
            throw ABORTED;
        }
        return current;
    }

    @Override
    public StepContext suspend(StepResult requestedResult) {
        getStep();
        StepResult result = applyDeferral(requestedResult);
        endStep(result);
        if (result instanceof StepResult.Defer || result instanceof StepResult.Fail) {
            // The shard neither resumes nor aborts a call that has ended, so the thread would never end.
            aborted = true;
        }
        boolean interrupted = false;
        while (step == null && !aborted) {
            LockSupport.park(this);
            // A pending interrupt would make park return at once, forever.
            interrupted |= Thread.interrupted();
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
        return getStep();
    }

    /** Discards the running step when it ends, whatever exceptions the handler catches until then. */
    void deferAtEndOfStep(String reason) {
        deferral = new StepResult.Defer(reason);
    }

    private StepResult applyDeferral(StepResult result) {
        return deferral == null ? result : deferral;
    }

    private void endStep(StepResult result) {
        StepContext ended = step;
        step = null;
        if (ended != null && !aborted && !inlineResult.compareAndSet(RESUMING, result)) {
            loop.execute(() -> ended.end(result));
        }
    }

    private void unpark() {
        scheduler.dispatch(() -> LockSupport.unpark(thread));
    }
}
