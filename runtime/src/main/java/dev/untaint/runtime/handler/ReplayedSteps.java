package dev.untaint.runtime.handler;

import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepDriver;
import dev.untaint.model.step.StepResult;
import org.jspecify.annotations.Nullable;

/** The steps of a call in a replay. None waits, so the handler runs on the thread that creates this. */
final class ReplayedSteps implements CallSteps {
    private final Thread thread = Thread.currentThread();
    private final StepDriver driver;
    private @Nullable StepContext step;
    private StepResult.@Nullable Defer deferral;

    ReplayedSteps(StepDriver driver) {
        this.driver = driver;
        step = driver.startStep();
    }

    @Override
    public StepContext getStep() {
        CallSteps.checkThread(thread);
        if (step == null) {
            throw new CallAbortedError();
        }
        return step;
    }

    @Override
    public StepContext suspend(StepResult result) {
        getStep();
        endStep(result);
        step = driver.startStep();
        return getStep();
    }

    @Override
    public boolean checksEffectTypes() {
        return true;
    }

    /** Makes the running step end as one that this version cannot run, whatever exceptions the handler catches. */
    void deferAtEndOfStep(String reason) {
        deferral = new StepResult.Defer(reason);
    }

    /** Ends the running step, unless the call is over. */
    void endStep(StepResult result) {
        if (step != null) {
            step.end(deferral == null ? result : deferral);
            step = null;
        }
    }
}
