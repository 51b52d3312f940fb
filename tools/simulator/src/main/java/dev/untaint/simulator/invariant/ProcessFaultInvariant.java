package dev.untaint.simulator.invariant;

import dev.untaint.simulator.workload.ExecutedStep;
import java.util.function.Consumer;

/**
 * A process's fault is never a handler's result: a step that ran out of memory has no record, or that of an aborted
 * step, with only its reads. {@link ResumptionInvariant} checks that a resumable request runs it again, and
 * {@link ExactlyOnceInvariant} that no repair is refused for an operation that ran out of memory.
 */
final class ProcessFaultInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "process faults";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        for (ExecutedStep step : run.heapShortage().getFailedSteps()) {
            if (step.findRecord() != null && !step.wasAborted()) {
                report.accept(step + " ran out of memory, but has the result " + step.findRecord());
            }
        }
    }
}
