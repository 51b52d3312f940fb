package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.OutgoingCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a forged message from returning because an accepted loss has removed the records of the call that sent it. A
 * lost call looks like one that has read nothing, so neither end sees a difference. If the receiver's base lacks such a
 * message, be it an input or a reply, its request stops.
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
        RecordedOutput reply = report.isUnrecorded() ? findBaseReply(caller, calleeId, report) : null;
        return reply == null ? report : report.withOutput(reply);
    }

    /** Returns null unless an earlier replay has given {@code caller} a reply to the input of {@code report}. */
    private static @Nullable RecordedOutput findBaseReply(CallData caller, long calleeId, CallReport report) {
        CallExecution base = caller.findBaseExecution();
        List<ExecutedStep> steps = base == null ? List.of() : base.steps();
        for (int stepIndex = 1; stepIndex < steps.size(); stepIndex++) {
            List<OutgoingCall> calls = steps.get(stepIndex - 1).calls();
            for (int index = 0; index < calls.size(); index++) {
                OutgoingCall call = calls.get(index);
                if (call.calleeId() == calleeId && !call.rejected() && CallReport.isCurrent(report, call)) {
                    return steps.get(stepIndex).replies().get(index);
                }
            }
        }
        return null;
    }

    /**
     * Returns whether a lost callee may have forged the reply to {@code call}. That is final only if the request has an
     * obstacle, since otherwise the callee's handler checks that it has its records.
     */
    static boolean mayHaveForgedReply(
            ReplayContext context, CallData caller, OutgoingCall call, @Nullable CallReport report) {
        if (caller.wasRemoved) {
            return isRestoredAfterLoss(context, caller);
        }
        return report != null
                && report.isUnrecorded()
                && precedesLoss(context, caller)
                && caller.getBaseKind() != CallRevision.Kind.ORIGINAL
                && findBaseReply(caller, call.calleeId(), report) == null;
    }

    /** Returns whether this repair restores this call, and must first find its caller and its callees. */
    static boolean mayHaveLostTaint(ReplayContext context, CallData data) {
        return isRestoredAfterLoss(context, data) && (data.hasCaller() || data.original.findReply(0) != null);
    }

    /**
     * Returns whether this repair restores this call, which was removed together with the one that has given it its
     * input, and that has not bound it or announced its cause yet. If it has not when the pass ends, it may be lost.
     * An earlier repair may have restored the lost one, which has no record that could stop it.
     */
    static boolean mayHaveForgedInput(CallScope scope, CallData data) {
        ReplayContext context = scope.context;
        Cause cause = data.original.findCause();
        if (!isRestoredAfterLoss(context, data)) {
            return false;
        } else if (cause != null) {
            return data.revokedCause == null
                    && context.job.trace().followsCause(cause)
                    && context.earlier.wereRemovedTogether(data.call.requestId, cause.requestId())
                    && !scope.requests.emits.isAnnounced(cause.emitId());
        } else if (data.isChildRoot()) {
            long senderId = data.origin.request().parentId();
            return data.links.sendBinding == null && context.earlier.wereRemovedTogether(data.call.requestId, senderId);
        }
        return data.active && data.hasCaller() && data.links.binding == null;
    }

    /** Returns whether this repair restores a call from before a loss, while some forgery stays undone. */
    static boolean isRestoredAfterLoss(ReplayContext context, CallData data) {
        return data.wasRemoved && precedesLoss(context, data) && context.restoresWhileRepairStands();
    }

    private static boolean precedesLoss(ReplayContext context, CallData data) {
        return !data.original.records.isEmpty()
                && Timestamps.getTimeMillis(
                                data.original.records.getFirst().order.timestamp())
                        < context.job.setup().lossMillis();
    }
}
