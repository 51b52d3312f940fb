package dev.untaint.simulator.workload;

import dev.untaint.model.step.StepResult;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives service code an {@link OutOfMemoryError}: handlers before an op, and service-defined operations, both live and
 * in repairs. It has its own random numbers, so a run without a shortage does not depend on it.
 */
public final class HeapShortage {
    /** A child request is listed as interrupted after 6 failed attempts, and a rerun stops after 4. */
    private static final int MAX_ERROR_COUNT = 3;

    /** Operations are rarer than other ops. */
    private static final int OPERATION_WEIGHT = 10;

    private final List<ExecutedStep> failedSteps = new ArrayList<>();
    private RandomGenerator random = new SplittableRandom(0);
    private double errorProbability;
    private int errorCount;
    private StepResult handlerResult = StepResult.Defer.OUT_OF_MEMORY;
    private boolean wrapsErrors;

    /** Lets each op fail with {@code probability}. */
    public void start(long seed, double probability) {
        random = new SplittableRandom(seed);
        errorProbability = probability;
    }

    public void stop() {
        errorProbability = 0;
    }

    /** Plants a bug: a handler's error ends its step with {@code result}. */
    public void setHandlerResult(StepResult result) {
        handlerResult = result;
    }

    /** Plants a bug: an operation's error looks like an exception of its own. */
    public void wrapErrors() {
        wrapsErrors = true;
    }

    public int getErrorCount() {
        return errorCount;
    }

    /** Returns the live steps that have had an error. */
    public List<ExecutedStep> getFailedSteps() {
        return failedSteps;
    }

    /** Returns what the SDK makes of an error in the handler, or null if its step goes on. */
    @Nullable StepResult drawHandlerError() {
        return drawError(errorProbability) ? handlerResult : null;
    }

    /** Runs {@code action}, and counts {@code step} as failed if there is an error meanwhile. */
    <T> @Nullable T observeErrors(ExecutedStep step, Supplier<@Nullable T> action) {
        int previousCount = errorCount;
        try {
            return action.get();
        } finally {
            if (errorCount > previousCount) {
                failedSteps.add(step);
            }
        }
    }

    void allocateInOperation() {
        if (drawError(OPERATION_WEIGHT * errorProbability)) {
            var error = new OutOfMemoryError("the simulated heap is full");
            if (wrapsErrors) {
                throw new IllegalStateException(error);
            }
            throw error;
        }
    }

    private boolean drawError(double probability) {
        boolean hasError = errorCount < MAX_ERROR_COUNT && random.nextDouble() < probability;
        errorCount += hasError ? 1 : 0;
        return hasError;
    }
}
