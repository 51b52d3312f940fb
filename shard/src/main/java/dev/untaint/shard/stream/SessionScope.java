package dev.untaint.shard.stream;

import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.StreamSummary;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One ownership of a shard's stream, as the parts that work during it see it. Closing it silences their timers and
 * callbacks, so discarding the shard's memory is the same as a restart. Owner thread only.
 */
public abstract class SessionScope {
    private static final Logger LOG = LoggerFactory.getLogger(SessionScope.class);

    public final StoreWriter storeWriter;
    public final StreamWriter stream;
    public final HybridClock clock;

    protected final ShardContext context;
    protected boolean draining;
    protected boolean closed;

    private final Consumer<RuntimeException> onCorruption;
    private long effectPauseEndMillis = Long.MIN_VALUE;

    @SuppressWarnings("this-escape") // The writer only keeps the reference.
    protected SessionScope(ShardContext context, StoreWriter storeWriter, Consumer<RuntimeException> onCorruption) {
        this.context = context;
        this.storeWriter = storeWriter;
        this.onCorruption = onCorruption;
        stream = new StreamWriter(this, context);
        clock = new HybridClock(context, stream);
    }

    public abstract boolean isRecovered();

    public abstract boolean isServing(long nowMillis);

    /** For a shard that is not serving: returns whether calls should fail instead of waiting. */
    public abstract boolean isOutOfService(long nowMillis);

    /** Returns whether command steps must wait for the log or the store. */
    public abstract boolean isBacklogFull();

    /** Returns why the shard needs fewer commands, or null. */
    public abstract @Nullable String findSaturation();

    /** Returns null during the recovery. */
    protected abstract @Nullable StreamSummary createSummary();

    /** The store has every record of the stream. */
    protected abstract void onRecovered(RecoveredState state);

    protected abstract void onCallMessage(int senderNodeId, CallMessage message);

    public void onStoreError(@Nullable RuntimeException error) {
        if (error != null && StoreWriter.isCorruption(error)) {
            execute(() -> onCorruption.accept(error));
        } else if (error != null) {
            LOG.error("{} cannot read its store", context.info.getName(), error);
        }
    }

    /** A message to this shard stays in the process, and is neither encoded nor lost. */
    public void send(int nodeId, CallMessage message) {
        if (nodeId == context.info.id()) {
            execute(() -> onCallMessage(nodeId, message));
        } else {
            context.environment.network().send(nodeId, message);
        }
    }

    /** Runs {@code task} after the current one, unless the session is closed by then. */
    public void execute(Runnable task) {
        context.events.execute(() -> {
            if (!closed) {
                task.run();
            }
        });
    }

    public void schedule(long delayMillis, Runnable task) {
        context.environment.clock().schedule(delayMillis, () -> execute(task));
    }

    public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        context.environment.background().submit(task, guard(onSuccess), guard(onFailure));
    }

    /** Wraps a callback for the owner thread, as {@link #execute} does. */
    public <T> Consumer<T> guard(Consumer<T> callback) {
        return value -> execute(() -> callback.accept(value));
    }

    /** Returns whether the shard may start deliveries, effects and compensators. */
    public boolean isDispatching(long nowMillis) {
        return !draining && isServing(nowMillis);
    }

    public boolean isClosed() {
        return closed;
    }

    public boolean isDraining() {
        return draining;
    }

    /**
     * Starts no effect attempt before the monotonic time {@code endMillis}, which replaces that of an earlier pause.
     */
    public void pauseEffects(long endMillis) {
        effectPauseEndMillis = endMillis;
    }

    public boolean areEffectsPaused() {
        return context.getMonotonicMillis() < effectPauseEndMillis;
    }

    /** Returns whether the store has the record at {@code position}. */
    public boolean isStored(long position) {
        // The applied position is 0 from a recovery until the next write.
        return storeWriter.getAppliedPosition() >= position
                || (stream.isDurable(position) && storeWriter.getBacklogBytes() == 0);
    }

    /** Returns whether the stream has all records of the last activated repair. */
    public boolean isRepairFinished() {
        StreamSummary summary = createSummary();
        return summary != null && summary.finishedEpoch() == summary.epoch();
    }
}
