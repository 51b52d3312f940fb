package dev.untaint.shard.stream;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.CorruptStoreException;
import dev.untaint.model.store.FailedStoreException;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoreLayout;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks that change the store, in order, on a background thread. Durable records collect for a while, so
 * that many writes to a hot field become one. They wait encoded, which spares the collector.
 *
 * <p>A failed task is retried for as long as the shard runs; meanwhile the backlog grows, and commands are refused.
 * A corrupt store drops all tasks. A crash loses only what the stream still has.
 */
public final class StoreWriter {
    private static final Logger LOG = LoggerFactory.getLogger(StoreWriter.class);
    private static final long FLUSH_MILLIS = 250;
    private static final long FLUSH_BYTES = 1 << 20;
    private static final long RETRY_MILLIS = 1_000;

    /** Failures with longer gaps between them are unrelated. */
    private static final long MAX_FAILURE_GAP_MILLIS = 2_000;

    public static final long PERSISTENT_FAILURE_MILLIS = 3_000;

    /** A task that takes this long is taken as hung. It is far above a write stall of a slow disk. */
    public static final long HUNG_TASK_MILLIS = 45_000;

    /** A longer time between two ticks is a pause of the process, which says nothing about its disk. */
    private static final long MAX_TICK_GAP_MILLIS = 250;

    private record Task<T>(Supplier<T> work, Consumer<T> onSuccess) {}

    private final ShardContext context;
    private final Consumer<RuntimeException> onCorruption;
    private final ArrayDeque<Task<?>> tasks = new ArrayDeque<>();

    private List<RecordBatch> collected = new ArrayList<>();
    private long collectedBytes;
    private long backlogBytes;
    private long flushMillis;
    private long appliedPosition;
    private long firstFailureMillis;
    private long lastFailureMillis = Long.MIN_VALUE / 2;
    private long tickMillis;
    /** For how long the first task has been running, without pauses of the process. */
    private long taskMillis;

    private boolean retrying;
    private boolean running;
    private boolean hasSteps;
    private @Nullable Runnable onStopped;
    private @Nullable Runnable onNextWrite;

    public StoreWriter(ShardContext context, Consumer<RuntimeException> onCorruption) {
        this.context = context;
        this.onCorruption = onCorruption;
    }

    /** Returns whether the store cannot continue from its position, so that the shard must recover. */
    public static boolean isCorruption(RuntimeException error) {
        return error instanceof CorruptStoreException
                || error instanceof FailedStoreException
                || error instanceof MalformedDataException;
    }

    /** Writes {@code records}, keeping only the last mutation of each entry. Only for a task. */
    static void writeRecords(Store store, Consumer<BiConsumer<Long, StreamRecord>> records, long lastPosition) {
        // Within a table, the mutations of a sweep are in order already, which makes sorting them linear.
        Int2ObjectArrayMap<List<Mutation>> tables = new Int2ObjectArrayMap<>();
        Consumer<Mutation> sink =
                mutation -> addLatest(tables.computeIfAbsent(mutation.key()[0], _ -> new ArrayList<>()), mutation);
        records.accept((position, record) -> StoreLayout.forEachMutation(position, record, sink));
        List<Mutation> latest = new ArrayList<>();
        for (List<Mutation> mutations : tables.values()) {
            mutations.sort((left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
            mutations.forEach(mutation -> addLatest(latest, mutation));
        }
        store.write(latest, lastPosition);
    }

    /** Adds {@code mutation}, in place of the last one if that has the same key. */
    private static void addLatest(List<Mutation> mutations, Mutation mutation) {
        if (!mutations.isEmpty() && Arrays.equals(mutations.getLast().key(), mutation.key())) {
            mutations.removeLast();
        }
        mutations.add(mutation);
    }

    /** Returns a position up to which the store has the records of the current session. */
    public long getAppliedPosition() {
        return appliedPosition;
    }

    public long getBacklogBytes() {
        return backlogBytes;
    }

    /** Returns whether the store has kept failing for seconds, as on a full or broken disk, or hangs. */
    public boolean isFailing() {
        return (lastFailureMillis - firstFailureMillis >= PERSISTENT_FAILURE_MILLIS && hasRecentFailure())
                || taskMillis >= HUNG_TASK_MILLIS;
    }

    private boolean hasRecentFailure() {
        return retrying || context.getMonotonicMillis() - lastFailureMillis < MAX_FAILURE_GAP_MILLIS;
    }

    private void recordFailure() {
        long now = context.getMonotonicMillis();
        firstFailureMillis = hasRecentFailure() ? firstFailureMillis : now;
        lastFailureMillis = now;
    }

    /** Returns whether the stream may have clients' data. A shard appends other records without any client. */
    boolean hasSteps() {
        return hasSteps;
    }

    void markHasSteps() {
        hasSteps = true;
    }

    void addRecords(RecordBatch batch) {
        if (batch.recordCount == 0) {
            return;
        }
        hasSteps = hasSteps || RecordView.containsStep(batch.encoded.getArray(), batch.encoded.size());
        if (collected.isEmpty()) {
            flushMillis = context.getMonotonicMillis() + FLUSH_MILLIS;
        }
        collected.add(batch);
        collectedBytes += batch.encoded.size();
        backlogBytes += batch.encoded.size();
        if (collectedBytes >= FLUSH_BYTES) {
            flush();
        }
    }

    public void onTick(long nowMillis) {
        if (running) {
            taskMillis += Math.clamp(nowMillis - tickMillis, 0, MAX_TICK_GAP_MILLIS);
        }
        tickMillis = nowMillis;
        if (nowMillis >= flushMillis && tasks.isEmpty()) {
            flush();
        }
    }

    /** Runs {@code work} after all records so far are in the store. It must be safe to repeat. */
    public <T> void submit(Supplier<T> work, Consumer<T> onSuccess) {
        flush();
        addTask(new Task<>(work, onSuccess));
    }

    /** Runs {@code action} once the backlog has shrunk. It replaces an earlier action. */
    public void awaitNextWrite(Runnable action) {
        onNextWrite = action;
    }

    public void reopenStore() {
        recordFailure();
        submit(
                () -> {
                    context.store.reopen();
                    return 0L;
                },
                position -> appliedPosition = position);
    }

    public void discardData() {
        recordFailure();
        emptyStore(context.store::discardData);
    }

    void wipe() {
        emptyStore(context.store::wipe);
    }

    private void emptyStore(Runnable action) {
        context.count(Counter.STORE_WIPES);
        submit(
                () -> {
                    action.run();
                    return 0L;
                },
                position -> appliedPosition = position);
    }

    /** Empties a store that belongs to another history than the stream, without deleting it. */
    void setAside(Runnable onDone) {
        context.count(Counter.STORES_SET_ASIDE);
        hasSteps = false;
        submit(
                () -> {
                    context.store.setAside();
                    return 0L;
                },
                position -> {
                    appliedPosition = position;
                    onDone.run();
                });
    }

    /** Writes what is left, without retries. */
    public void stop(Runnable onStopped) {
        this.onStopped = onStopped;
        flush();
        runNextTask();
    }

    private void flush() {
        if (collected.isEmpty()) {
            return;
        }
        List<RecordBatch> batches = collected;
        long bytes = collectedBytes;
        collected = new ArrayList<>();
        collectedBytes = 0;
        addTask(new Task<>(() -> writeBatches(batches), position -> {
            appliedPosition = position;
            backlogBytes -= bytes;
            Runnable action = onNextWrite;
            onNextWrite = null;
            if (action != null) {
                action.run();
            }
        }));
    }

    private long writeBatches(List<RecordBatch> batches) {
        long lastPosition = batches.getLast().getLastPosition();
        writeRecords(
                context.store,
                sink -> {
                    for (RecordBatch batch : batches) {
                        ByteReader reader = new ByteReader(batch.encoded.getArray(), 0, batch.encoded.size());
                        for (long position = batch.firstPosition; reader.hasRemaining(); position++) {
                            reader.readLength();
                            sink.accept(position, StreamRecord.CODEC.read(reader));
                        }
                    }
                },
                lastPosition);
        return lastPosition;
    }

    private void addTask(Task<?> task) {
        tasks.add(task);
        runNextTask();
    }

    private void runNextTask() {
        if (running) {
            return;
        }
        taskMillis = 0;
        if (!tasks.isEmpty()) {
            running = true;
            runTask(tasks.getFirst());
        } else if (onStopped != null) {
            running = true;
            onStopped.run();
        }
    }

    private <T> void runTask(Task<T> task) {
        context.environment
                .background()
                .submit(
                        task.work(),
                        result -> context.events.execute(() -> {
                            tasks.removeFirst();
                            retrying = false;
                            task.onSuccess().accept(result);
                            running = false;
                            runNextTask();
                        }),
                        error -> context.events.execute(() -> handleFailure(task, error)));
    }

    private void handleFailure(Task<?> task, RuntimeException error) {
        recordFailure();
        retrying = onStopped == null && !isCorruption(error);
        if (retrying) {
            LOG.error("{} cannot update its store, and retries in {} ms", context.info.getName(), RETRY_MILLIS, error);
            context.schedule(RETRY_MILLIS, () -> runTask(task));
            return;
        }
        tasks.clear();
        collected = new ArrayList<>();
        collectedBytes = 0;
        backlogBytes = 0;
        if (onStopped == null) {
            onCorruption.accept(error);
        }
        running = false;
        runNextTask();
    }
}
