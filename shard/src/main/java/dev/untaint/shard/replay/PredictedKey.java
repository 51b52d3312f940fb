package dev.untaint.shard.replay;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.RecordedStep;
import dev.untaint.protocol.task.TaskItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The key that the steps of a rerun see. Where the engine has predicted no value, it guesses one. All reads of a step
 * see one state, since the engine validates only what a field had before the step.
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

    private @Nullable RecordedStep recorded;
    private boolean scanned;
    private int predictionIndex;
    private long timestamp;

    /** {@code predictions} are in the order of their steps. */
    PredictedKey(String key, List<TaskItem.PredictedValue> predictions, CarriedWrites carried) {
        this.key = key;
        this.predictions = predictions;
        this.carried = carried;
    }

    void openStep(int stepIndex, long stepTimestamp, TaskItem.@Nullable OriginalStep original) {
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

    /** For a step that is known to scan its key, the engine predicts every present field. */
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
