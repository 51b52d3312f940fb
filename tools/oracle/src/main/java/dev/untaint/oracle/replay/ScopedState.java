package dev.untaint.oracle.replay;

import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a pass over the scoped requests. An access first applies the key's earlier writes of all others. Their
 * runs end wherever an original accessed the key, so only an access to another key, or at another timestamp, asks the
 * key's slice. Owned by the pass's thread.
 */
final class ScopedState extends State {
    private final OperationEvaluator evaluator;
    private final Map<Key, WriteRuns> exportedRuns;
    private final Function<WriteQuery, WriteRuns> fetchRuns;
    private final Map<Key, Cursor> inheritedCursors;
    private final Map<Key, Cursor> cursors = new HashMap<>();
    private final StepCodec codec;
    private long timestamp = Long.MIN_VALUE;

    // A step accesses its key several times.
    private @Nullable Key lastKey;
    private @Nullable Cursor lastCursor;

    ScopedState(
            OperationEvaluator evaluator, Map<Key, WriteRuns> exportedRuns, Function<WriteQuery, WriteRuns> fetchRuns) {
        this(evaluator, exportedRuns, fetchRuns, Map.of(), new StepCodec());
    }

    private ScopedState(
            OperationEvaluator evaluator,
            Map<Key, WriteRuns> exportedRuns,
            Function<WriteQuery, WriteRuns> fetchRuns,
            Map<Key, Cursor> inheritedCursors,
            StepCodec codec) {
        super(evaluator);
        this.evaluator = evaluator;
        this.exportedRuns = exportedRuns;
        this.fetchRuns = fetchRuns;
        this.inheritedCursors = inheritedCursors;
        this.codec = codec;
    }

    /** Returns a state that copies each key at its first access. This one must not be a fork, nor change any more. */
    ScopedState fork() {
        ScopedState fork = new ScopedState(evaluator, exportedRuns, fetchRuns, cursors, codec.copyNames());
        fork.timestamp = timestamp;
        return fork;
    }

    /** Returns the timestamp of the last step. */
    long getTimestamp() {
        return timestamp;
    }

    @Override
    void advanceTo(Order order) {
        timestamp = order.timestamp();
    }

    @Override
    Map<String, Value> getFields(Key key) {
        return advanceCursor(key).fields;
    }

    @Override
    void writeField(Key key, String field, Value value) {
        Cursor cursor = advanceCursor(key);
        putField(cursor.fields, field, value);
        new WriteRuns.Run(timestamp, timestamp, List.of(new Action.Put(field, value)))
                .writeTo(codec, cursor.lastCorrectionTimestamp);
        cursor.corrections.writeBytes(codec.takeBytes());
        cursor.lastCorrectionTimestamp = timestamp;
    }

    @Override
    Map<String, Value> copyFields(Key key, List<Action> actions) {
        return createOverlay(key).copyReadFields(actions);
    }

    /** Returns for each slice a message with the pass's writes to each of its keys. */
    List<byte[]> encodeCorrections(int sliceCount, ToIntFunction<Key> findSlice) {
        List<List<Map.Entry<Key, Cursor>>> cursorsBySlice = Stream.<List<Map.Entry<Key, Cursor>>>generate(
                        ArrayList::new)
                .limit(sliceCount)
                .toList();
        Stream.concat(
                        cursors.entrySet().stream(),
                        inheritedCursors.entrySet().stream().filter(entry -> !cursors.containsKey(entry.getKey())))
                .filter(entry -> entry.getValue().corrections.size() > 0)
                .forEach(entry ->
                        cursorsBySlice.get(findSlice.applyAsInt(entry.getKey())).add(entry));
        List<byte[]> messages = new ArrayList<>();
        for (List<Map.Entry<Key, Cursor>> entries : cursorsBySlice) {
            for (Map.Entry<Key, Cursor> entry : entries) {
                codec.writeKey(entry.getKey());
                codec.writeArray(entry.getValue().corrections.toByteArray());
            }
            messages.add(codec.takeMessage());
        }
        return messages;
    }

    private Cursor advanceCursor(Key key) {
        Cursor cursor = key.equals(lastKey)
                ? Objects.requireNonNull(lastCursor)
                : cursors.computeIfAbsent(key, this::createCursor);
        lastKey = key;
        lastCursor = cursor;
        for (WriteRuns.Reader reader = cursor.readers.peek();
                reader != null && (!reader.hasRun || reader.firstTimestamp < timestamp);
                reader = cursor.readers.peek()) {
            if (!reader.hasRun) {
                cursor.readers.pop();
            } else if (reader.lastTimestamp < timestamp) {
                new KeyOverlay(key.service(), cursor.fields, evaluator).commitActions(reader.takeWrites());
            } else {
                var query = new WriteQuery(key, reader.firstTimestamp, reader.lastTimestamp, timestamp);
                reader.takeWrites();
                cursor.readers.push(fetchRuns.apply(query).new Reader());
            }
        }
        return cursor;
    }

    private Cursor createCursor(Key key) {
        Cursor cursor = new Cursor();
        Cursor inherited = inheritedCursors.get(key);
        if (inherited != null) {
            cursor.fields.putAll(inherited.fields);
            inherited.readers.forEach(reader -> cursor.readers.addLast(reader.copy()));
            cursor.corrections.writeBytes(inherited.corrections.toByteArray());
            cursor.lastCorrectionTimestamp = inherited.lastCorrectionTimestamp;
            return cursor;
        }
        WriteRuns runs = Objects.requireNonNullElseGet(
                exportedRuns.get(key),
                () -> fetchRuns.apply(new WriteQuery(key, Long.MIN_VALUE, Long.MAX_VALUE, timestamp)));
        cursor.readers.push(runs.new Reader());
        return cursor;
    }

    /** A key in the corrected history. */
    private static final class Cursor {
        final Map<String, Value> fields = new Object2ObjectArrayMap<>();

        /** The runs that are not applied yet. Each reader has the parts of one run of the reader below it. */
        final Deque<WriteRuns.Reader> readers = new ArrayDeque<>(1);

        /** The writes of the pass, as {@link WriteRuns}. */
        final ByteArrayOutputStream corrections = new ByteArrayOutputStream(0);

        long lastCorrectionTimestamp;
    }
}
