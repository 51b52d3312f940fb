package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.OutgoingCall;
import java.util.List;

/**
 * Keeps a caller from returning to a forged reply because an accepted loss has removed the callee's read. Such a callee
 * looks like one that has read nothing, so it sees no difference.
 */
final class LostCallees {
    private LostCallees() {}

    /** Returns whether only the caller's record has the reply of the settled {@code callee}. */
    static boolean isUnrecorded(CallData callee) {
        return callee.chosen == null
                && callee.revision == null
                && (callee.original.records.isEmpty() || !callee.original.hasEnded());
    }

    /**
     * Returns {@code report} with the reply that the base of {@code caller} has got, if the callee is unrecorded. An
     * earlier repair can have changed that reply only with a revision of the callee, which must then be lost.
     */
    static CallReport keepCorrectedReply(CallData caller, long calleeId, CallReport report) {
        CallExecution base = report.isUnrecorded() ? caller.findBaseExecution() : null;
        List<ExecutedStep> steps = base == null ? List.of() : base.steps();
        for (int stepIndex = 1; stepIndex < steps.size(); stepIndex++) {
            List<OutgoingCall> calls = steps.get(stepIndex - 1).calls();
            for (int index = 0; index < calls.size(); index++) {
                OutgoingCall call = calls.get(index);
                if (call.calleeId() == calleeId && !call.rejected() && CallReport.isCurrent(report, call)) {
                    return report.withOutput(steps.get(stepIndex).replies().get(index));
                }
            }
        }
        return report;
    }

    /**
     * Returns whether a resubmit restores this root call, which a lost callee may have tainted. It stays removed unless
     * its handlers show that each callee has its records.
     */
    static boolean mayHaveLostTaint(ReplayContext context, CallData data) {
        EngineSetup setup = context.job.setup();
        return data.wasRemoved
                && setup.kind() == RepairKind.RESUBMIT
                && data.call.path.isEmpty()
                && data.original.findReply(0) != null
                && Timestamps.getTimeMillis(
                                data.original.records.getFirst().order.timestamp())
                        < setup.lossMillis();
    }
}
