package dev.untaint.protocol.task;

import dev.untaint.model.step.DeploymentHistory;
import java.util.List;

/**
 * How a rerun depends on deployments.
 *
 * @param version that of the call's time, or empty if that is not known
 * @param isOtherCode the handler that has run may differ from that of {@code version}
 * @param periods the rerun is valid only while these steps have a timestamp in their period
 */
public record CodeUse(String version, boolean isOtherCode, List<StepPeriod> periods) {
    /** A step whose version, or the retirement of whose target, was looked up by its predicted timestamp. */
    public record StepPeriod(int stepIndex, DeploymentHistory.Period period) {}

    public boolean isValidAt(int stepIndex, long timestamp) {
        for (StepPeriod step : periods) {
            if (step.stepIndex == stepIndex && !step.period.contains(timestamp)) {
                return false;
            }
        }
        return true;
    }
}
