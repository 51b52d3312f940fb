package dev.untaint.oracle.replay;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Violations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The logs of all keys. Threads may add the steps of different shards at once. */
final class KeyLogs {
    private static final Order CUTOVER = new Order(1, Long.MIN_VALUE);

    private final Map<Key, KeyLog> logs = new ConcurrentHashMap<>();
    private final Map<ShardId, StepCodec> codecs = new ConcurrentHashMap<>();
    private final OperationEvaluator evaluator;
    private final BiConsumer<ShardId, String> keyListener;

    KeyLogs(OperationEvaluator evaluator, BiConsumer<ShardId, String> keyListener) {
        this.evaluator = evaluator;
        this.keyListener = keyListener;
    }

    void addStep(ShardId shard, RecordedStep step, int stepNumber) {
        Key key = step.target().key();
        KeyLog log = logs.get(key);
        if (log == null) {
            log = new KeyLog(key, codecs.computeIfAbsent(shard, _ -> new StepCodec()));
            logs.put(key, log);
            keyListener.accept(shard, key.name());
        }
        log.addStep(stepNumber, step.order(), step.actions());
    }

    /** Tells {@code originals} what each of its steps has read, which no record has. */
    void computeReadFields(Originals originals) {
        logs.values().parallelStream()
                .filter(log -> log.hasScopedStep)
                .forEach(log -> log.new Cursor(evaluator, originals).advanceTo(CUTOVER));
    }

    ScopedState createState() {
        return new ScopedState();
    }

    /** The state of a pass over the scoped requests. An access first applies the key's earlier steps of all others. */
    final class ScopedState extends State {
        private final Map<Key, KeyLog.Cursor> cursors = new HashMap<>();
        private Order now = Order.FIRST;

        private ScopedState() {
            super(KeyLogs.this.evaluator);
        }

        @Override
        void advanceTo(Order order) {
            now = order;
        }

        @Override
        Map<String, Value> getFields(Key key) {
            return cursors.computeIfAbsent(key, this::createCursor).advanceTo(now).corrected;
        }

        @Override
        void writeField(Key key, String field, Value value) {
            putField(getFields(key), field, value);
        }

        @Override
        Map<String, Value> copyFields(Key key, List<Action> actions) {
            return createOverlay(key).copyReadFields(actions);
        }

        /** Ends the pass. Reports the steps outside the scope that see a difference, and returns the changes. */
        List<RepairResult.FieldChange> advanceToCutover(Violations violations) {
            logs.values().stream()
                    .filter(log -> log.hasScopedStep)
                    .forEach(log -> cursors.computeIfAbsent(log.key, this::createCursor));
            return cursors.entrySet().parallelStream()
                    .flatMap(entry -> {
                        KeyLog.Cursor cursor = entry.getValue().advanceTo(CUTOVER);
                        if (cursor.difference != null) {
                            violations.add(Check.CLOSED_UNDER_OBSERVATION, cursor.difference + ", but is not replayed");
                        }
                        return Stream.concat(cursor.recorded.keySet().stream(), cursor.corrected.keySet().stream())
                                .distinct()
                                .map(field -> new RepairResult.FieldChange(
                                        entry.getKey(),
                                        field,
                                        cursor.recorded.getOrDefault(field, Value.ABSENT),
                                        cursor.corrected.getOrDefault(field, Value.ABSENT)))
                                .filter(change -> !change.before().equals(change.after()));
                    })
                    .toList();
        }

        /** Follows {@link #advanceToCutover}. Threads may call it at once for different keys. */
        Map<String, Value> computeFinalValues(Key key) {
            return Objects.requireNonNullElseGet(cursors.get(key), () -> createCursor(key))
                    .advanceTo(Order.LAST)
                    .corrected;
        }

        private KeyLog.Cursor createCursor(Key key) {
            KeyLog log = Objects.requireNonNullElseGet(logs.get(key), () -> new KeyLog(key, new StepCodec()));
            return log.new Cursor(KeyLogs.this.evaluator, null);
        }
    }
}
