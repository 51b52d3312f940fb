package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.access.StepAccesses;
import dev.untaint.analysis.replay.field.StepSite;
import dev.untaint.analysis.replay.message.CallBinding;
import dev.untaint.analysis.replay.read.KeyName;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.analysis.replay.state.CallState;
import dev.untaint.analysis.replay.state.KeyState;
import dev.untaint.analysis.replay.state.Original;
import dev.untaint.analysis.replay.state.SiteView;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.Observations;
import dev.untaint.model.replay.OriginalOutline;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.Limits;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Requests the runs of handlers from the executors, and takes their results. */
final class Executions {
    /** A handler that needs further values this often may choose its fields at random. */
    private static final int MAX_FURTHER_READ_ROUNDS = 64;

    /** Every at_least on it is false. */
    private static final Value NO_NUMBER = new Value.Bytes(new byte[0]);

    private record HandlerId(String service, String handler) {}

    long executionCount;

    private final CallScope scope;
    private final Map<HandlerId, Boolean> resubmittableByHandler = new HashMap<>();
    private final Map<HandlerId, Set<CallState>> waitingRoots = new HashMap<>();

    /** The calls whose rerun waits for the next result of their key. */
    private final Map<KeyState, Set<CallState>> deferredCalls = new HashMap<>();

    Executions(CallScope scope) {
        this.scope = scope;
    }

    /** Returns the number of the roots that wait for the check of their handler, and will then need an executor. */
    long countWaitingRoots() {
        long count = 0;
        for (Set<CallState> roots : waitingRoots.values()) {
            count += roots.size();
        }
        return count;
    }

    /** Returns null until an executor has responded. The root is then evaluated again. */
    @Nullable Boolean findResubmittable(CallData root) {
        var id = new HandlerId(root.fields.name.service(), root.origin.handler());
        Boolean known = resubmittableByHandler.get(id);
        if (known == null) {
            waitingRoots
                    .computeIfAbsent(id, _ -> {
                        byte[] item = TaskItem.CODEC.encode(new TaskItem.CheckHandler(id.handler));
                        scope.items.add(new CallScope.PendingItem(
                                root.fields.name.shardId(), item, result -> onHandlerChecked(id, result)));
                        return new LinkedHashSet<>();
                    })
                    .add(root.call);
        }
        return known;
    }

    private void onHandlerChecked(HandlerId id, ItemResult result) {
        if (result instanceof ItemResult.HandlerChecked(boolean resubmittable)) {
            resubmittableByHandler.put(id, resubmittable);
        }
        Objects.requireNonNull(waitingRoots.remove(id)).forEach(scope::schedule);
    }

    /** Has the call's original checked, and the call run again if {@code reruns}. */
    void requestRun(CallData data, boolean reruns) {
        if (reruns && data.fields.mustWaitForBatch(data.placed)) {
            deferredCalls
                    .computeIfAbsent(data.call.key, _ -> new LinkedHashSet<>())
                    .add(data.call);
            return;
        }
        // Neither a call that waits nor a follower adds followers, so each batch has a difference as its cause.
        if (reruns && data.invalid) {
            data.fields.startBatches(data.placed);
        }
        requestRun(data, reruns, 0, 1, List.of());
    }

    @SuppressWarnings("ReferenceEquality")
    private void requestRun(
            CallData data, boolean reruns, int round, int attempt, List<TaskItem.FurtherRead> askedReads) {
        if ((!data.original.exists && data.findChangedInput() == null) || data.lacksOriginalInput()) {
            // Its caller or sender has retracted it, or has bound it without an outline, while the previous task ran.
            onResult(data, data.original, 0, new ItemResult.Skipped());
            return;
        }
        KeyName key = data.fields.name;
        TaskItem.RecordedCall recorded = data.original.exists ? describeOriginal(data, true) : null;
        TaskItem.Predictions predictions = reruns ? Predictor.createPredictions(scope.context, data, askedReads) : null;
        boolean mayBeLink = predictions != null && !predictions.values().isEmpty();
        byte[] item = encodeRun(data, recorded, predictions);
        if (item.length > TaskItem.MAX_BYTES && predictions != null && predictions.baseOutput() != null) {
            predictions = predictions.withoutBaseOutput();
            item = encodeRun(data, recorded, predictions);
        }
        if (item.length > TaskItem.MAX_BYTES && recorded != null) {
            // Without the caller's copy of the reply, its digest still accepts an output in the recorded order.
            item = encodeRun(data, describeOriginal(data, false), predictions);
        }
        Original original = data.original;
        long replyDigest = getReplyDigest(data);
        data.executing = true;
        executionCount++;
        scope.oldestItemTimestamp =
                Math.min(scope.oldestItemTimestamp, data.call.timestamp == 0 ? Long.MAX_VALUE : data.call.timestamp);
        if (item.length > TaskItem.MAX_BYTES || round > MAX_FURTHER_READ_ROUNDS) {
            onResult(data, original, replyDigest, new ItemResult.NotReplayable(StopReason.LIMIT_EXCEEDED));
        } else {
            scope.items.add(new CallScope.PendingItem(key.shardId(), data.call.timestamp, item, mayBeLink, result -> {
                if (result instanceof ItemResult.ValuesNeeded(var reads) && original == data.original) {
                    data.furtherReads = Stream.concat(data.furtherReads.stream(), reads.stream())
                            .toList();
                    requestRun(data, reruns, round + 1, attempt, askedReads);
                } else if (result instanceof ItemResult.PredictionNeeded(var read) && original == data.original) {
                    requestRun(
                            data,
                            reruns,
                            round,
                            attempt,
                            Stream.concat(askedReads.stream(), Stream.of(read)).toList());
                } else if (result instanceof ItemResult.OutOfMemory failure) {
                    if (attempt < ItemResult.OutOfMemory.MAX_ATTEMPTS && original == data.original) {
                        requestRun(data, reruns, round, attempt + 1, askedReads);
                    } else {
                        onResult(data, original, replyDigest, failure.toStop());
                    }
                } else {
                    onResult(data, original, replyDigest, result);
                }
            }));
        }
    }

    private byte[] encodeRun(
            CallData data, TaskItem.@Nullable RecordedCall recorded, TaskItem.@Nullable Predictions predictions) {
        CallBinding binding = data.links.binding;
        KeyName key = data.fields.name;
        return scope.fields.encode(
                TaskItem.CODEC,
                new TaskItem.RunCall(
                        data.origin.request(),
                        data.call.path,
                        key.service(),
                        key.key(),
                        data.origin.handler(),
                        binding != null && binding.queryExpected(),
                        recorded,
                        predictions));
    }

    @SuppressWarnings("ReferenceEquality")
    private void onResult(CallData data, Original original, long replyDigest, ItemResult result) {
        data.executing = false;
        scope.schedule(data.call);
        Objects.requireNonNullElse(deferredCalls.remove(data.call.key), Set.<CallState>of())
                .forEach(scope::schedule);
        if (original == data.original && result instanceof ItemResult.NotReplayable obstacle) {
            data.executorObstacle = obstacle;
            data.outline = data.outline == null ? createUnknownOutline(original) : data.outline;
        } else if (original == data.original && result instanceof ItemResult.CallRun run) {
            data.verified = replyDigest == getReplyDigest(data);
            data.outline = run.outline();
            data.rerun = run.execution() == null ? data.rerun : run.execution();
            data.codeUse = run.execution() == null ? data.codeUse : run.codeUse();
            data.missCount++;
        }
        scope.store.onChange(data);
    }

    /** Without a run of its handler, any step with a record may have read the time. */
    private static OriginalOutline createUnknownOutline(Original original) {
        return new OriginalOutline(
                List.of(),
                LongStream.range(0, original.steps.size())
                        .filter(index -> original.findRecord((int) index) != null)
                        .toArray());
    }

    private static long getReplyDigest(CallData data) {
        return data.links.binding == null ? 0 : data.links.binding.originalReplyDigest();
    }

    private TaskItem.RecordedCall describeOriginal(CallData data, boolean includesReply) {
        Original original = data.original;
        List<TaskItem.OriginalStep> steps = new ArrayList<>(original.steps.size());
        Map<Integer, List<TaskItem.FurtherRead>> furtherReads = data.furtherReads.isEmpty()
                ? Map.of()
                : data.furtherReads.stream().collect(Collectors.groupingBy(TaskItem.FurtherRead::stepIndex));
        StepOrder order = data.getStart();
        for (ExecutedStep step : original.steps) {
            int index = steps.size();
            LoadedRecord record = original.findRecord(index);
            order = record == null ? order : record.order;
            var view = new SiteView(data.fields, new StepSite(data.call, order, record), false);
            Map<String, Value> values = record == null ? new LinkedHashMap<>() : getObservedValues(data, view, record);
            for (TaskItem.FurtherRead read : furtherReads.getOrDefault(index, List.of())) {
                if (read.field() == null) {
                    values.replaceAll((_, _) -> Value.ABSENT);
                    values.putAll(view.getAll(Limits.DEFAULTS));
                } else {
                    values.put(read.field(), view.getValue(read.field()));
                }
            }
            steps.add(new TaskItem.OriginalStep(
                    step.replies(),
                    step.ops(),
                    Observations.listFields(values),
                    original.getEndDigest(index),
                    record == null
                            ? Timestamps.getTimeMillis(order.timestamp())
                            : record.getStep().timeMillis(),
                    record == null ? Timestamps.NONE : record.getStep().timestamp(),
                    record == null ? List.of() : record.getStep().listOmittedEmits()));
        }
        byte[] input = original.records.isEmpty()
                ? Objects.requireNonNull(data.links.binding).originalInput()
                : original.findInput();
        StepDetails last = original.records.isEmpty()
                ? StepDetails.NONE
                : original.records.getLast().getStep().details();
        long randomSeed = 0;
        for (LoadedRecord record : original.records) {
            randomSeed =
                    randomSeed != 0 ? randomSeed : record.getStep().details().randomSeed();
        }
        return new TaskItem.RecordedCall(
                Objects.requireNonNull(input),
                steps,
                last.callOutcome(),
                last.output() != null || data.links.binding == null || !includesReply
                        ? last.output()
                        : data.links.binding.originalReply(),
                getReplyDigest(data),
                randomSeed,
                data.furtherReads);
    }

    /** A field that only at_leasts have read gets any value with their results, which saves its lookup. */
    private Map<String, Value> getObservedValues(CallData data, SiteView view, LoadedRecord record) {
        StepAccesses accesses = record.getAccesses();
        if (accesses.writtenBeforeScan() != null) {
            return view.getAll(Limits.DEFAULTS);
        }
        Map<String, Value> values = new LinkedHashMap<>(4);
        for (Op op : record.ops) {
            if (op instanceof Op.AtLeast check
                    && !values.getOrDefault(check.field(), NO_NUMBER).isAtLeast(check.threshold())) {
                values.put(
                        check.field(),
                        check.result()
                                ? new Value.Int(check.threshold())
                                : values.getOrDefault(check.field(), NO_NUMBER));
            }
        }
        for (Op op : record.ops) {
            if (op instanceof Op.Get get && !Access.hasWrite(accesses.findAccess(get.field()))) {
                values.put(get.field(), data.fields.getReadValue(get, record));
            } else if (op instanceof Op.DerivedRead read) {
                values.put(read.field(), scope.fields.values.getValueBefore(data.fields.name, read.field(), record));
            } else if (op instanceof Op.Write write) {
                values.remove(write.field());
            }
        }
        return values;
    }
}
