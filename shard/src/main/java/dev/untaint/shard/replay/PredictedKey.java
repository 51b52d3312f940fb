package dev.untaint.shard.replay;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.RecordedStep;
import dev.untaint.model.step.StepException;
import dev.untaint.protocol.task.TaskItem;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The key that the steps of a rerun see. Where the engine has predicted no value, it takes one that the call has seen
 * in another step or in its original. Without any, the step fails, and the engine is asked: the service's code may
 * loop or exhaust its process's heap on a value that the field has never had. All reads of a step see one state, since
 * the engine validates only what a field had before the step.
 */
final class PredictedKey implements KeyView {
    private final String key;
    private final CarriedWrites carried;
    private final List<TaskItem.PredictedValue> predictions;
    private final Map<String, TaskItem.PredictedValue> stepPredictions = new HashMap<>();
    private final Map<String, CarriedWrites.Write> ownWrites = new HashMap<>();

    /** What the call's earlier steps were given. */
    private final Map<String, Value> earlierValues = new HashMap<>();

    /** What the running step has got for fields without a prediction. */
    private final Map<String, Value> guesses = new HashMap<>();

    /** The first read that has had no value. */
    volatile TaskItem.@Nullable FurtherRead unknownRead;

    private final long[] scannedSteps;
    private @Nullable RecordedStep recorded;
    private List<Op> recordedOps = List.of();
    private int stepIndex;

    /** By each field of the first {@link #indexedOpCount} recorded ops. */
    private final Map<String, Boolean> isOnlyCompared = new HashMap<>();

    private int indexedOpCount;
    private boolean hasRecordedScan;
    private boolean scanned;
    private int predictionIndex;
    private long timestamp;

    PredictedKey(String key, TaskItem.Predictions predicted, CarriedWrites carried) {
        this.key = key;
        predictions = predicted.values();
        scannedSteps = predicted.scannedSteps();
        this.carried = carried;
    }

    void openStep(int index, long stepTimestamp, TaskItem.@Nullable OriginalStep original) {
        stepIndex = index;
        isOnlyCompared.clear();
        indexedOpCount = 0;
        hasRecordedScan = false;
        recordedOps = original == null ? List.of() : original.ops();
        timestamp = stepTimestamp;
        recorded = original == null ? null : new RecordedStep(original.ops(), original.observedFields());
        stepPredictions.forEach((field, prediction) -> earlierValues.put(field, prediction.before()));
        stepPredictions.clear();
        guesses.clear();
        scanned = false;
        while (predictionIndex < predictions.size()
                && predictions.get(predictionIndex).stepIndex() <= stepIndex) {
            TaskItem.PredictedValue prediction = predictions.get(predictionIndex++);
            stepPredictions.put(prediction.field(), prediction);
        }
    }

    void closeStep(List<Op> ops) {
        for (Op op : ops) {
            if (op instanceof Op.Write write) {
                TaskItem.PredictedValue prediction = stepPredictions.get(write.field());
                ownWrites.put(
                        write.field(),
                        new CarriedWrites.Write(
                                timestamp,
                                prediction == null ? null : prediction.after(),
                                write.after(),
                                op instanceof Op.Add));
            }
        }
    }

    /** Lets the task's later calls see this call's writes. */
    void publishWrites() {
        ownWrites.forEach((field, write) -> {
            if (write.predicted() != null) {
                carried.putWrite(key, field, write);
            }
        });
    }

    @Override
    public Value getValue(String field) {
        TaskItem.PredictedValue prediction = stepPredictions.get(field);
        CarriedWrites.Write own = ownWrites.get(field);
        if (prediction != null) {
            CarriedWrites.Write other = carried.findWrite(key, field);
            boolean isOtherLast = other != null
                    && other.timestamp() < timestamp
                    && (own == null || own.timestamp() < other.timestamp());
            CarriedWrites.Write last = isOtherLast ? other : own;
            return last == null || prediction.after() == null ? prediction.before() : last.adjust(prediction.before());
        }
        return guesses.computeIfAbsent(field, _ -> scanned ? Value.ABSENT : guessValue(field, own));
    }

    @Override
    public void checkRead(@Nullable String field, boolean isComparison) {
        if (field == null ? Arrays.binarySearch(scannedSteps, stepIndex) < 0 : !isKnown(field, isComparison)) {
            unknownRead = new TaskItem.FurtherRead(stepIndex, field);
            throw new StepException(Outcome.UNAVAILABLE, "the replay runs the step again with the field's value");
        }
    }

    /** The original of an at_least has only some value with its result. */
    private boolean isKnown(String field, boolean isComparison) {
        CarriedWrites.Write own = ownWrites.get(field);
        return stepPredictions.containsKey(field)
                || earlierValues.containsKey(field)
                || (own != null && !own.isAdd())
                || (scannedSteps.length > 0 && scannedSteps[0] <= stepIndex)
                || isRecorded(field, isComparison);
    }

    private boolean isRecorded(String field, boolean isComparison) {
        for (; indexedOpCount < recordedOps.size(); indexedOpCount++) {
            Op op = recordedOps.get(indexedOpCount);
            hasRecordedScan |= op instanceof Op.GetAll;
            if (op instanceof Op.FieldOp used) {
                isOnlyCompared.merge(used.field(), op instanceof Op.AtLeast, Boolean::logicalAnd);
            }
        }
        Boolean isCompared = isOnlyCompared.get(field);
        return hasRecordedScan || (isCompared != null && (isComparison || !isCompared));
    }

    private Value guessValue(String field, CarriedWrites.@Nullable Write own) {
        if (own != null) {
            return own.actual();
        }
        return earlierValues.getOrDefault(field, recorded == null ? Value.ABSENT : recorded.getValue(field));
    }

    @Override
    public long getVersion(String field) {
        return 0;
    }

    @Override
    public NavigableMap<String, Value> getAll(Limits limits) {
        NavigableMap<String, Value> values = new TreeMap<>(guesses);
        scanned = true;
        stepPredictions.keySet().forEach(field -> values.put(field, getValue(field)));
        values.values().removeIf(Value.Absent.class::isInstance);
        return values;
    }

    @Override
    public Op.@Nullable Write findRecordedWrite(String field, List<Op> previousOps) {
        return recorded == null ? null : recorded.findRecordedWrite(field, previousOps);
    }

    /** Like any repair, a replay may leave a key with more fields than its limit. */
    @Override
    public int countFields(long limit) {
        return 0;
    }
}
