package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.message.CallBinding;
import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.RecordReader;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.DerivedIds;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Reports for a callee that its binding does not change, from its record alone. Such a callee stays unloaded, like any
 * call that the repair does not affect. If a fold finds a difference in it, it registers, and is bound again.
 */
final class UnchangedLeaves {
    private UnchangedLeaves() {}

    /** Returns false if the callee must be loaded and evaluated. */
    static boolean tryReport(CallScope scope, EngineMessage.Bind bind) {
        CallBinding binding = bind.binding();
        CallAddress callee = bind.to();
        if (!binding.invoked()
                || binding.input() != null
                || binding.sleepFloorMillis() != 0
                || scope.context.earlier.hasRevisionsAfter(bind.origin().firstEpoch())
                || scope.context.earlier.isRemoved(callee.requestId())
                || scope.requests.isRemoved(callee.requestId())
                || scope.store.findCall(callee) != null) {
            return false;
        }
        RecordReader records = scope.fields.records;
        LongArrayList offsets =
                records.getIndex(callee.requestId()).offsetsByPath().get(callee.path());
        LoadedRecord record = offsets == null || offsets.size() > 1 ? null : records.getRecord(offsets.getLong(0));
        if (record == null
                || !isPlainLeaf(record)
                || !binding.start().isBefore(record.order)
                || (record.hasOutputs() && scope.fields.hasGuesses())) {
            return false;
        }
        var report = new CallReport(
                CallReport.State.REPLIED,
                0,
                new long[0],
                null,
                record.order,
                0,
                0,
                false,
                MovedRequests.summarizeUnchanged(record),
                false);
        scope.outbox.add(new EngineMessage.Report(binding.caller(), DerivedIds.parseCalleeId(callee.path()), report));
        return true;
    }

    /** Returns whether {@code record} is a whole call without an obstacle, which has ops, and only on its fields. */
    private static boolean isPlainLeaf(LoadedRecord record) {
        StepDetails details = record.getStep().details();
        for (Op op : record.ops) {
            if (op instanceof Op.Send || op instanceof Op.Emit) {
                return false;
            }
        }
        return !record.ops.isEmpty()
                && details.stepIndex() == 0
                && details.callOutcome() != null
                && details.calleeInput() != null
                && !details.incomplete()
                && details.pairedEmits().isEmpty();
    }
}
