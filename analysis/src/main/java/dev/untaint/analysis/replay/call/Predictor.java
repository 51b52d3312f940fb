package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.field.StepSite;
import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.analysis.replay.state.CallLinks;
import dev.untaint.analysis.replay.state.SiteView;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.Difference;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.Observations;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.replay.StepShift;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.OpComparison;
import dev.untaint.model.step.OutputDigests;
import dev.untaint.protocol.task.ReplyShift;
import dev.untaint.protocol.task.TaskItem;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Predicts what the next run of one call sees. One thread uses it at a time. */
final class Predictor {
    /** After this many results that were not valid, a call gets exactly the values that the engine has. */
    private static final int MAX_CARRIED_MISSES = 2;

    /** Each field that a run asks for takes a task. After this many, it gets its whole key. */
    private static final int MAX_ASKED_FIELDS = 32;

    /** A larger key is not sent unless the handler scans it, so its further fields are guessed. */
    private static final int MAX_KEY_BYTES = TaskItem.MAX_BYTES / 4;

    private final CallData data;
    private final Map<Integer, Map<String, Value>> valuesByStep = new TreeMap<>();
    private final LongAVLTreeSet scannedSteps = new LongAVLTreeSet();

    private Predictor(CallData data) {
        this.data = data;
    }

    /**
     * Predicts the fields that the call's last execution and its original have used, at the orders of their steps, and
     * {@code askedReads}. A step that the last execution lacks gets the values before that execution's last step.
     */
    static TaskItem.Predictions createPredictions(
            ReplayContext context, CallData data, List<TaskItem.FurtherRead> askedReads) {
        List<ExecutedStep> steps = data.getSteps(data.rerun != null ? data.rerun : data.findBaseExecution());
        StepSchedule schedule = new StepSchedule(context, data, steps);
        Predictor predictor = new Predictor(data);
        long[] timestamps = new long[steps.size()];
        for (int index = 0; index < steps.size(); index++) {
            StepOrder order = schedule.orders.get(index);
            timestamps[index] = order.timestamp();
            LoadedRecord record = data.original.findRecord(
                    StepShift.getOriginalIndex(steps.get(index).shift(), index));
            StepSite site = data.getSite(index, order);
            predictor.predictOps(index, site, steps.get(index).ops());
            predictor.predictOps(index, site, record == null ? List.of() : record.ops);
        }
        for (int count = 0; count < askedReads.size(); count++) {
            TaskItem.FurtherRead read = askedReads.get(count);
            int index = Math.min(read.stepIndex(), steps.size() - 1);
            StepSite site = index < 0
                    ? data.getSite(0, StepSchedule.inherit(data.getStart(), data.position, 0))
                    : data.getSite(index, schedule.orders.get(index));
            predictor.predictRead(read, site, count >= MAX_ASKED_FIELDS);
        }
        return new TaskItem.Predictions(
                data.findChangedInput(),
                data.getStart().timestamp(),
                timestamps,
                schedule.sleepFloors,
                predictor.listValues(),
                predictor.scannedSteps.toLongArray(),
                listReplies(data),
                listBaseOps(data),
                findBaseOutput(data));
    }

    private static byte @Nullable [] findBaseOutput(CallData data) {
        CallExecution base = data.findBaseExecution();
        RecordedOutput output = base == null ? null : base.output();
        return output != null && output.outcome() == Outcome.OK && OutputDigests.mayHaveHashOrder(output.body())
                ? output.body()
                : null;
    }

    private static List<Op> listBaseOps(CallData data) {
        CallExecution base = data.findBaseExecution();
        return base == null
                ? List.of()
                : base.steps().stream()
                        .flatMap(step -> step.ops().stream())
                        .filter(op -> op instanceof Op.Send || op instanceof Op.Emit)
                        .toList();
    }

    private void predictOps(int stepIndex, StepSite site, List<Op> ops) {
        boolean scans = Observations.findWrittenBeforeScan(ops) != null;
        if (scans) {
            addKey(stepIndex, readKey(site));
        }
        // In the first run, the executor guesses a value with the results of the recorded at_leasts.
        boolean isRecorded = data.rerun == null && data.revision == null && site.record() != null;
        for (Op op : ops) {
            boolean isCountable = op instanceof Op.Add || (isRecorded && op instanceof Op.AtLeast);
            if (op instanceof Op.FieldOp used
                    && !(op instanceof Op.Put)
                    && (scans || !isCountable || !data.fields.isCounted(used.field(), site))) {
                addField(stepIndex, site, used.field());
            }
        }
    }

    private void predictRead(TaskItem.FurtherRead read, StepSite site, boolean needsKey) {
        if (read.field() == null) {
            addKey(read.stepIndex(), readKey(site));
            return;
        } else if (needsKey) {
            Map<String, Value> values = readKey(site);
            long byteCount = values.entrySet().stream()
                    .mapToLong(field -> field.getKey().length() + Limits.getValueBytes(field.getValue()))
                    .sum();
            addKey(read.stepIndex(), byteCount > MAX_KEY_BYTES ? Map.of() : values);
        }
        addField(read.stepIndex(), site, read.field());
    }

    private Map<String, Value> readKey(StepSite site) {
        return new SiteView(data.fields, site, true).getAll(Limits.DEFAULTS);
    }

    private void addKey(int stepIndex, Map<String, Value> values) {
        scannedSteps.add(stepIndex);
        getValues(stepIndex).putAll(values);
    }

    private void addField(int stepIndex, StepSite site, String field) {
        getValues(stepIndex).computeIfAbsent(field, _ -> data.fields.getValue(field, site));
    }

    private Map<String, Value> getValues(int stepIndex) {
        return valuesByStep.computeIfAbsent(stepIndex, _ -> new LinkedHashMap<>(4));
    }

    private List<TaskItem.PredictedValue> listValues() {
        List<TaskItem.PredictedValue> predicted = new ArrayList<>();
        valuesByStep.forEach((index, values) ->
                values.forEach((field, before) -> predicted.add(new TaskItem.PredictedValue(
                        index,
                        field,
                        before,
                        data.missCount >= MAX_CARRIED_MISSES
                                ? null
                                : data.fields.predictValueAfter(field, before, data.findPlaced(index))))));
        return predicted;
    }

    /**
     * Tells the fold what the rerun of {@code walk} has put into the field on whose get it has turned out invalid. The
     * next rerun may have to wait, and the guesses for later links need that put meanwhile.
     */
    @SuppressWarnings("ReferenceEquality")
    static void predictPut(CallData data, StepWalk walk) {
        CallExecution rerun = data.rerun;
        Difference difference = walk.difference;
        if (rerun == null
                || walk.execution != rerun
                || difference == null
                || difference.kind() != Difference.Kind.FIELD) {
            return;
        }
        List<ExecutedStep> steps = rerun.steps();
        String field = difference.field();
        if (!(findAccess(data, walk, walk.validCount, field) instanceof Access.Get(Value.Int(long observed)))) {
            return;
        }
        boolean hasOutdatedReply = false;
        for (int index = walk.validCount + 1; index < Math.min(steps.size(), data.placed.size()); index++) {
            List<OutgoingCall> calls = steps.get(index - 1).calls();
            for (int callIndex = 0; callIndex < calls.size(); callIndex++) {
                OutgoingCall call = calls.get(callIndex);
                CallReport report = StepWalk.findReport(data, call);
                RecordedOutput reply = report == null ? null : findReply(data, call.calleeId(), report);
                if (!CallReport.isCurrent(report, call)) {
                    hasOutdatedReply = true;
                } else if (reply != null
                        && !OpComparison.isSameOutput(
                                reply, steps.get(index).replies().get(callIndex))) {
                    return;
                }
            }
            if (findAccess(data, walk, index, field) instanceof Access.Put(Value.Int(long written))) {
                data.fields.expectPut(field, data.placed.get(index).site(), observed, written, hasOutdatedReply);
                return;
            }
        }
    }

    private static @Nullable Access findAccess(CallData data, StepWalk walk, int stepIndex, String field) {
        return data.createPlacement(walk.execution, stepIndex, walk.schedule.orders.get(stepIndex))
                .accesses()
                .findAccess(field);
    }

    /** Returns how the reply of {@code callee} follows its input, given its last report and {@code next}, or null. */
    static @Nullable ReplyShift findShift(CallData data, CallLinks.Callee callee, CallReport next) {
        CallReport last = callee.report();
        if (last == null || last.inputDigest() == next.inputDigest()) {
            return callee.shift();
        }
        RecordedOutput lastReply = findReply(data, callee.calleeId(), last);
        RecordedOutput nextReply = findReply(data, callee.calleeId(), next);
        return lastReply == null || nextReply == null
                ? null
                : ReplyShift.findShift(
                        getInputNumbers(data, callee.calleeId(), last),
                        lastReply,
                        getInputNumbers(data, callee.calleeId(), next),
                        nextReply);
    }

    private static @Nullable RecordedOutput findReply(CallData data, long calleeId, CallReport report) {
        if (report.state() != CallReport.State.REPLIED) {
            return null;
        }
        return report.output() != null ? report.output() : data.original.findReply(calleeId);
    }

    private static long[] getInputNumbers(CallData data, long calleeId, CallReport report) {
        CallTarget original = report.inputDigest() == 0 ? data.findOriginalTarget(calleeId) : null;
        return original == null ? report.inputNumbers() : ReplyShift.parseNumbers(original.input());
    }

    private static List<TaskItem.PredictedReply> listReplies(CallData data) {
        List<TaskItem.PredictedReply> replies = new ArrayList<>();
        for (CallLinks.Callee callee : data.links.callees.values()) {
            CallReport report = callee.report();
            if (report != null && report.state() == CallReport.State.REPLIED) {
                replies.add(new TaskItem.PredictedReply(
                        callee.calleeId(),
                        report.output(),
                        report.end().timestamp(),
                        report.callCount(),
                        callee.shift()));
            }
        }
        return replies;
    }
}
