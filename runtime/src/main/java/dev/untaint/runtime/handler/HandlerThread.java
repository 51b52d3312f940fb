package dev.untaint.runtime.handler;

import dev.untaint.core.shard.Execution;
import dev.untaint.core.shard.StepContext;
import dev.untaint.core.shard.StepResult;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call's virtual thread, which turns the shard's steps into straight-line code.
 *
 * <p>The event loop hands over a step and wakes the thread. The thread uses the step alone, posts its end to the loop,
 * and parks until the next. {@link #resume} and {@link #abort} belong to the loop, the rest to the handler.
 */
final class HandlerThread implements Execution {
    private final HandlerScheduler scheduler;
    private final Executor loop;
    private final Function<HandlerThread, StepResult> body;
    private @Nullable Thread thread;
    /** Null between steps. */
    private volatile @Nullable StepContext step;

    private volatile boolean aborted;

    /** Creates an execution; {@code body} runs the handler, returns how its last step ends, and never throws. */
    HandlerThread(HandlerScheduler scheduler, Executor loop, Function<HandlerThread, StepResult> body) {
        this.scheduler = scheduler;
        this.loop = loop;
        this.body = body;
    }

    @Override
    public void resume(StepContext next) {
        step = next;
        if (thread == null) {
            thread = scheduler.createThread(() -> endStep(body.apply(this)));
            scheduler.dispatch(thread::start);
        } else {
            unpark();
        }
    }

    @Override
    public void abort() {
        aborted = true;
        unpark();
    }

    /** Returns the running step, or throws if the caller is not the handler or the call is over. */
    StepContext getStep() {
        StepContext current = step;
        if (Thread.currentThread() != thread) {
            throw new IllegalStateException(
                    "a context was used outside its call: only its handler's thread may use it");
        }
        if (aborted || current == null) {
            throw new CallAbortedError();
        }
        return current;
    }

    /** Ends the running step with {@code result}, and returns the next step. */
    StepContext suspend(StepResult result) {
        getStep();
        endStep(result);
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

    private void endStep(StepResult result) {
        StepContext ended = step;
        step = null;
        if (ended != null && !aborted) {
            loop.execute(() -> ended.end(result));
        }
    }

    private void unpark() {
        scheduler.dispatch(() -> LockSupport.unpark(thread));
    }
}
