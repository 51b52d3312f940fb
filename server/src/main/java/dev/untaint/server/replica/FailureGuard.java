package dev.untaint.server.replica;

import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.protocol.environment.Background;
import dev.untaint.protocol.environment.Clock;
import dev.untaint.protocol.environment.Environment;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a state machine's messages, timers and callbacks on the owner thread. An exception may leave the machine half
 * updated, so it is reported to a listener that replaces the machine.
 */
final class FailureGuard implements Clock, Background {
    private static final Logger LOG = LoggerFactory.getLogger(FailureGuard.class);

    private final Environment unguarded;
    private final Consumer<Throwable> failureListener;

    FailureGuard(Environment unguarded, Consumer<Throwable> failureListener) {
        this.unguarded = unguarded;
        this.failureListener = failureListener;
    }

    Environment createEnvironment() {
        return new Environment(this, unguarded.network(), this, unguarded.random());
    }

    void runTask(Runnable task) {
        try {
            task.run();
        } catch (MalformedDataException e) {
            // Input is validated before it changes anything, and its sender would repeat it after every restart.
            LOG.error("Dropped malformed input", e);
        } catch (RuntimeException | AssertionError e) {
            failureListener.accept(e);
        }
    }

    @Override
    public long getMonotonicMillis() {
        return unguarded.clock().getMonotonicMillis();
    }

    @Override
    public long getWallMillis() {
        return unguarded.clock().getWallMillis();
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        unguarded.clock().schedule(delayMillis, () -> runTask(task));
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        unguarded
                .background()
                .submit(
                        task,
                        result -> runTask(() -> onSuccess.accept(result)),
                        error -> runTask(() -> onFailure.accept(error)));
    }

    @Override
    public int getParallelism() {
        return unguarded.background().getParallelism();
    }

    @Override
    public void runParallel(int count, IntConsumer task) {
        unguarded.background().runParallel(count, task);
    }
}
