package dev.untaint.oracle.replay;

import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reads and writes of all recorded steps of one key, encoded. Any thread may read it once it is complete. */
final class KeyLog {
    /** The step number of a step whose request is outside the scope. */
    static final int UNSCOPED = -1;

    /** No run spans chunks, so splitting one decodes at most this much. */
    private static final int MAX_CHUNK_BYTES = 1 << 16;

    /** The fields that a scoped step has read, which no record has. */
    record ScopedRead(int stepNumber, Map<String, Value> fields) {}

    /** What a pass needs of a key. {@code runs} has the writes outside the scope, and ends one at each scoped step. */
    record Summary(Key key, List<ScopedRead> reads, List<WriteRuns.Run> runs) {}

    /**
     * The key in the corrected history.
     *
     * @param difference describes the first step outside the scope that observes a difference between the histories
     */
    record Outcome(
            List<RepairResult.FieldChange> changes,
            Map<String, Value> finalFields,
            @Nullable String difference) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Chunk(byte[] bytes, long lastTimestamp) {}

    final Key key;
    boolean hasScopedStep;

    private final StepCodec codec;
    private List<Chunk> fullChunks = List.of();
    private byte[] bytes = ByteArrays.EMPTY_ARRAY;
    private int length;
    private long lastTimestamp;

    KeyLog(Key key, StepCodec codec) {
        this.key = key;
        this.codec = codec;
    }

    /** {@code stepNumber} counts the steps that the slice exports, or is {@link #UNSCOPED}. */
    void addStep(int stepNumber, Order order, List<Action> actions) {
        if (length > MAX_CHUNK_BYTES) {
            fullChunks = fullChunks.isEmpty() ? new ArrayList<>() : fullChunks;
            fullChunks.add(new Chunk(Arrays.copyOf(bytes, length), lastTimestamp));
            length = 0;
        }
        List<Action> accesses = new ArrayList<>(actions);
        accesses.removeIf(action -> action instanceof Action.Send || action instanceof Action.Emit);
        codec.writeNumber(order.epoch());
        codec.writeNumber(order.timestamp() - lastTimestamp);
        codec.writeNumber(stepNumber);
        codec.writeActions(accesses);
        byte[] encoded = codec.takeBytes();
        bytes = ByteArrays.grow(bytes, length + encoded.length);
        System.arraycopy(encoded, 0, bytes, length, encoded.length);
        length += encoded.length;
        lastTimestamp = order.timestamp();
        hasScopedStep |= stepNumber != UNSCOPED;
    }

    Summary summarize(OperationEvaluator evaluator) {
        Map<String, Value> recorded = new Object2ObjectArrayMap<>();
        List<ScopedRead> reads = new ArrayList<>();
        WriteRuns.Builder runs = new WriteRuns.Builder();
        for (Cursor cursor = new Cursor(Long.MIN_VALUE); cursor.hasOriginal(); cursor.advance()) {
            cursor.addTo(runs);
            if (cursor.stepNumber != UNSCOPED) {
                KeyOverlay overlay = new KeyOverlay(key.service(), recorded, evaluator);
                reads.add(new ScopedRead(cursor.stepNumber, overlay.copyReadFields(cursor.actions)));
            }
            applyActions(recorded, cursor.actions, evaluator);
        }
        return new Summary(key, reads, runs.build());
    }

    /** Returns the runs that {@code query} asks for. */
    List<WriteRuns.Run> listRuns(WriteQuery query) {
        WriteRuns.Builder runs = new WriteRuns.Builder();
        Cursor cursor = new Cursor(query.firstTimestamp());
        for (; cursor.hasOriginal() && cursor.timestamp <= query.lastTimestamp(); cursor.advance()) {
            if (cursor.timestamp >= query.splitTimestamp() && cursor.previousTimestamp < query.splitTimestamp()) {
                runs.endRun();
            }
            cursor.addTo(runs);
        }
        return runs.build();
    }

    /** {@code corrections} has the writes of the corrected history's scoped steps, each in a run of its own. */
    Outcome applyCorrections(WriteRuns corrections, OperationEvaluator evaluator) {
        Map<String, Value> recorded = new Object2ObjectArrayMap<>();
        Map<String, Value> corrected = new Object2ObjectArrayMap<>();
        WriteRuns.Reader writes = corrections.new Reader();
        String difference = null;
        Cursor cursor = new Cursor(Long.MIN_VALUE);
        for (; cursor.hasOriginal(); cursor.advance()) {
            while (writes.hasRun && writes.firstTimestamp <= cursor.timestamp) {
                applyActions(corrected, writes.takeWrites(), evaluator);
            }
            List<Object> expected = applyActions(recorded, cursor.actions, evaluator);
            List<Object> actual =
                    cursor.stepNumber == UNSCOPED ? applyActions(corrected, cursor.actions, evaluator) : expected;
            if (difference == null && !actual.equals(expected)) {
                difference = cursor.actions + " on " + key + " at " + cursor.timestamp + " observes " + actual;
            }
        }
        while (writes.hasRun) {
            applyActions(corrected, writes.takeWrites(), evaluator);
        }
        List<RepairResult.FieldChange> changes = listChanges(recorded, corrected);
        return new Outcome(changes, applyRemainingSteps(corrected, cursor, evaluator), difference);
    }

    /** Returns the fields after all steps, which is right for a key without scoped steps or corrections. */
    Map<String, Value> computeRecordedFields(OperationEvaluator evaluator) {
        return applyRemainingSteps(new Object2ObjectArrayMap<>(), new Cursor(Long.MIN_VALUE), evaluator);
    }

    private Map<String, Value> applyRemainingSteps(
            Map<String, Value> fields, Cursor cursor, OperationEvaluator evaluator) {
        for (; cursor.hasStep; cursor.advance()) {
            applyActions(fields, cursor.actions, evaluator);
        }
        return fields;
    }

    private List<RepairResult.FieldChange> listChanges(Map<String, Value> before, Map<String, Value> after) {
        return Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .map(field -> new RepairResult.FieldChange(
                        key, field, before.getOrDefault(field, Value.ABSENT), after.getOrDefault(field, Value.ABSENT)))
                .filter(change -> !change.before().equals(change.after()))
                .toList();
    }

    private List<Object> applyActions(Map<String, Value> fields, List<Action> actions, OperationEvaluator evaluator) {
        return new KeyOverlay(key.service(), fields, evaluator).commitActions(actions);
    }

    /** A decoded step of the log, or its end. */
    private final class Cursor {
        boolean hasStep;
        int epoch;
        long previousTimestamp;
        long timestamp;
        int stepNumber;
        List<Action> actions = List.of();

        private int nextChunkIndex;
        private ByteBuffer input = ByteBuffer.wrap(ByteArrays.EMPTY_ARRAY);
        private boolean startsChunk;

        /** Starts at the first step with at least {@code minTimestamp}. */
        Cursor(long minTimestamp) {
            while (nextChunkIndex < fullChunks.size() && fullChunks.get(nextChunkIndex).lastTimestamp < minTimestamp) {
                timestamp = fullChunks.get(nextChunkIndex++).lastTimestamp;
            }
            do {
                advance();
            } while (hasStep && timestamp < minTimestamp);
        }

        /** Returns whether it is at a step before the cutover. */
        boolean hasOriginal() {
            return hasStep && epoch < Scope.EPOCH;
        }

        void addTo(WriteRuns.Builder runs) {
            if (startsChunk || stepNumber != UNSCOPED) {
                runs.endRun();
            }
            if (stepNumber == UNSCOPED) {
                runs.addStep(timestamp, actions);
            }
        }

        void advance() {
            startsChunk = !input.hasRemaining() && nextChunkIndex <= fullChunks.size();
            if (startsChunk) {
                input = nextChunkIndex < fullChunks.size()
                        ? ByteBuffer.wrap(fullChunks.get(nextChunkIndex).bytes)
                        : ByteBuffer.wrap(bytes, 0, length);
                nextChunkIndex++;
            }
            hasStep = input.hasRemaining();
            if (hasStep) {
                epoch = StepCodec.readInt(input);
                previousTimestamp = timestamp;
                timestamp += StepCodec.readLong(input);
                stepNumber = StepCodec.readInt(input);
                actions = codec.readActions(input);
            }
        }
    }
}
