package dev.untaint.oracle.replay;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Violations;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/**
 * Has all steps of some keys, and makes those checks of a {@link ScopedReplayOracle} that concern one key.
 *
 * <p>Add all records, and give the oracle the result of {@link #export}. Answer its queries with {@link #readWrites}.
 * Then call {@link #applyCorrections}, and check the final values. Threads may add the records of different shards,
 * query, or check at once.
 */
public final class ReplaySlice implements DetailedPageParser.Listener {
    private final OperationEvaluator evaluator;
    private final Scope scope;
    private final long minAcknowledgedId;
    private final BiConsumer<ShardId, String> keyListener;
    private final Violations violations;
    private final Map<Key, KeyLog> logs = new ConcurrentHashMap<>();
    private final Map<ShardId, ShardSteps> shards = new ConcurrentHashMap<>();
    private final Map<Key, Map<String, Value>> correctedFields = new ConcurrentHashMap<>();
    private final EffectAttempts attempts = new EffectAttempts();
    private final LongAdder stepCount = new LongAdder();
    private final LongAdder earlyStepCount = new LongAdder();
    private final LongList scopedEffectIds = new LongArrayList();
    private StepCodec exportedSteps = new StepCodec();
    private int exportedStepCount;

    /** What only the thread that adds a shard's records changes. */
    private record ShardSteps(StepCodec codec, Long2IntOpenHashMap countsByRequest) {}

    /**
     * @param minAcknowledgedId the oracle can check the acknowledgements of requests with at least this id
     * @param keyListener gets each key once, at its first step
     */
    public ReplaySlice(
            OperationEvaluator evaluator,
            Scope scope,
            long minAcknowledgedId,
            BiConsumer<ShardId, String> keyListener,
            Violations violations) {
        this.evaluator = evaluator;
        this.scope = scope;
        this.minAcknowledgedId = minAcknowledgedId;
        this.keyListener = keyListener;
        this.violations = violations;
    }

    @Override
    public void addStep(ShardId shard, RecordedStep step) {
        int stepNumber = KeyLog.UNSCOPED;
        if (step.order().epoch() >= Scope.EPOCH) {
            addLaterStep(step);
        } else if (scope.contains(step.request())) {
            stepNumber = exportStep(step);
        }
        if (step.actions().isEmpty()) {
            return;
        }
        ShardSteps steps =
                shards.computeIfAbsent(shard, _ -> new ShardSteps(new StepCodec(), new Long2IntOpenHashMap()));
        Key key = step.target().key();
        KeyLog log = logs.get(key);
        if (log == null) {
            log = new KeyLog(key, steps.codec);
            logs.put(key, log);
            keyListener.accept(shard, key.name());
        }
        log.addStep(stepNumber, step.order(), step.actions());
        for (Action action : step.actions()) {
            if (action instanceof Action.Emit emit) {
                attempts.addEmit(emit.effectId());
            }
        }
        stepCount.increment();
        if (step.request().id() < minAcknowledgedId) {
            earlyStepCount.increment();
        } else {
            steps.countsByRequest.addTo(step.request().id(), 1);
        }
    }

    @Override
    public void addActivation(ShardId shard) {
        attempts.addActivation(shard);
    }

    @Override
    public void addEffectAttempt(ShardId shard, long effectId) {
        attempts.addAttempt(shard, effectId);
    }

    /** Returns the number of steps with operations whose request id is below {@code minAcknowledgedId}. */
    public long getEarlyStepCount() {
        return earlyStepCount.sum();
    }

    public int getKeyCount() {
        return logs.size();
    }

    public boolean hasKey(Key key) {
        return logs.containsKey(key);
    }

    public boolean isAttempted(long effectId) {
        return attempts.isAttempted(effectId);
    }

    /**
     * Returns the message for {@link ScopedReplayOracle#addSlice}. Call it once.
     *
     * @param isFirstOfItsShards true for exactly one of the slices that get the records of the same shards
     */
    public synchronized byte[] export(boolean isFirstOfItsShards) {
        StepCodec codec = new StepCodec();
        List<KeyLog.Summary> summaries =
                logs.values().stream().filter(log -> log.hasScopedStep).toList().parallelStream()
                        .map(log -> log.summarize(evaluator))
                        .toList();
        List<byte[]> runs = summaries.stream()
                .map(summary -> WriteRuns.encode(summary.runs(), codec))
                .toList();
        codec.writeArray(exportedSteps.takeMessage());
        exportedSteps = new StepCodec();
        codec.writeNumber(summaries.size());
        for (int index = 0; index < summaries.size(); index++) {
            KeyLog.Summary summary = summaries.get(index);
            codec.writeKey(summary.key());
            codec.writeArray(runs.get(index));
            codec.writeNumber(summary.reads().size());
            for (KeyLog.ScopedRead read : summary.reads()) {
                codec.writeNumber(read.stepNumber());
                codec.writeFields(read.fields());
            }
        }
        writeEffects(codec, isFirstOfItsShards);
        writeStepCounts(codec);
        return codec.takeMessage();
    }

    /** Answers a query of {@link ScopedReplayOracle.Slices#readWrites}. */
    public byte[] readWrites(byte[] encodedQuery) {
        WriteQuery query = WriteQuery.decode(encodedQuery);
        StepCodec codec = new StepCodec();
        codec.writeArray(WriteRuns.encode(getLog(query.key()).listRuns(query), codec));
        return codec.takeMessage();
    }

    /**
     * Takes a result of {@link ScopedReplayOracle#encodeCorrections}. Checks that no step outside the scope observes a
     * difference, and the attempts of the slice's emits. Returns the changes that the repair must report.
     */
    public List<RepairResult.FieldChange> applyCorrections(byte[] corrections) {
        ByteBuffer input = ByteBuffer.wrap(corrections);
        attempts.checkEmits(new LongOpenHashSet(StepCodec.readIds(input)), violations);
        input = ByteBuffer.wrap(StepCodec.readArray(input));
        StepCodec codec = StepCodec.readNames(input);
        Map<Key, WriteRuns> writesByKey = new HashMap<>();
        WriteRuns noWrites = new WriteRuns(codec, new byte[0]);
        logs.values().stream().filter(log -> log.hasScopedStep).forEach(log -> writesByKey.put(log.key, noWrites));
        while (input.hasRemaining()) {
            writesByKey.put(codec.readKey(input), new WriteRuns(codec, StepCodec.readArray(input)));
        }
        return new ArrayList<>(writesByKey.entrySet())
                .parallelStream()
                        .flatMap(entry -> correctKey(entry.getKey(), entry.getValue()).stream())
                        .toList();
    }

    public void checkFinalValues(String service, String name, Map<String, Value> fields) {
        Key key = new Key(service, name);
        Map<String, Value> expected = Objects.requireNonNullElseGet(
                correctedFields.get(key), () -> getLog(key).computeRecordedFields(evaluator));
        if (!fields.equals(expected)) {
            violations.add(Check.FINAL_VALUES, key + " has " + fields + ", expected " + expected);
        }
    }

    private List<RepairResult.FieldChange> correctKey(Key key, WriteRuns writes) {
        KeyLog.Outcome outcome = getLog(key).applyCorrections(writes, evaluator);
        if (outcome.difference() != null) {
            violations.add(Check.CLOSED_UNDER_OBSERVATION, outcome.difference() + ", but is not replayed");
        }
        correctedFields.put(key, outcome.finalFields());
        return outcome.changes();
    }

    private KeyLog getLog(Key key) {
        return Objects.requireNonNullElseGet(logs.get(key), () -> new KeyLog(key, new StepCodec()));
    }

    private void addLaterStep(RecordedStep step) {
        Request request = step.request();
        if (scope.removedIds().contains(request.id()) && !step.actions().isEmpty()) {
            violations.add(Check.LATE_STEP, "a removed request has " + step);
        }
        if (request.isChild() && step.callPath().isEmpty() && step.input() != null) {
            exportStep(step);
        }
    }

    /** Returns the step's number. */
    private synchronized int exportStep(RecordedStep step) {
        exportedSteps.writeRequest(step.request());
        exportedSteps.writeStep(step);
        for (Action action : step.actions()) {
            if (action instanceof Action.Emit emit) {
                scopedEffectIds.add(emit.effectId());
            }
        }
        return exportedStepCount++;
    }

    private void writeEffects(StepCodec codec, boolean isFirstOfItsShards) {
        codec.writeIds(LongArrayList.toList(scopedEffectIds.longStream().filter(attempts::isAttemptedBeforeRepair)));
        codec.writeIds(attempts.getAdoptedIds());
        for (EffectAttempts.Checksum checksum : List.of(
                isFirstOfItsShards ? attempts.sumAttempts() : EffectAttempts.Checksum.EMPTY,
                attempts.sumAttemptedEmits())) {
            codec.writeNumber(checksum.count());
            codec.writeNumber(checksum.hashSum());
        }
    }

    private void writeStepCounts(StepCodec codec) {
        codec.writeNumber(stepCount.sum());
        for (ShardSteps steps : shards.values()) {
            steps.countsByRequest.forEach((id, count) -> {
                codec.writeNumber(id);
                codec.writeNumber(count);
            });
            steps.countsByRequest.clear();
            steps.countsByRequest.trim();
        }
    }
}
