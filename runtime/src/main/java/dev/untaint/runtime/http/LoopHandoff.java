package dev.untaint.runtime.http;

import dev.untaint.transport.NodeEventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes tasks from one event loop to another, in order. A batch of them costs one wake-up. {@link RequestQueue}
 * bounds those that have a request. Only the source loop calls {@link #execute}.
 *
 * <p>A turn of the target loop runs only the tasks that had arrived at its start, and for a bounded time. The first
 * steps of calls run on the shard's loop, so a burst would otherwise delay its heartbeats until its lease ends.
 */
final class LoopHandoff implements Executor {
    static final long MAX_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A turn can read thousands of requests. In one batch, most would be refused, and the shard would then be idle. */
    private static final int MAX_BATCH_SIZE = 32;

    private static final Logger LOG = LoggerFactory.getLogger(LoopHandoff.class);

    private final NodeEventLoop source;
    private final NodeEventLoop target;
    private final Runnable sendTask = this::endSourceTurn;
    private final Runnable enqueueTask = this::enqueueAfterTimers;
    private final Runnable runTask = this::runTasks;
    private final Runnable endTurnTask = this::endTurn;
    private final Queue<ArrayDeque<Runnable>> batches = new ConcurrentLinkedQueue<>();

    /** True from the request of a turn of the target until its end. */
    private final AtomicBoolean turnRequested = new AtomicBoolean();

    /** Confined to the target. */
    private final ArrayDeque<Runnable> receivedTasks = new ArrayDeque<>();

    /** Confined to the source. */
    private ArrayDeque<Runnable> unsentTasks = new ArrayDeque<>();

    private boolean sendRequested;

    LoopHandoff(NodeEventLoop source, NodeEventLoop target) {
        this.source = source;
        this.target = target;
    }

    @Override
    public void execute(Runnable task) {
        if (!sendRequested) {
            sendRequested = true;
            source.executeAtEndOfTurn(sendTask);
        }
        unsentTasks.add(task);
        if (unsentTasks.size() == MAX_BATCH_SIZE) {
            sendBatch();
        }
    }

    private void endSourceTurn() {
        sendRequested = false;
        if (!unsentTasks.isEmpty()) {
            sendBatch();
        }
    }

    private void sendBatch() {
        batches.add(unsentTasks);
        unsentTasks = new ArrayDeque<>();
        requestTurn();
    }

    private void requestTurn() {
        if (turnRequested.compareAndSet(false, true)) {
            target.execute(enqueueTask);
        }
    }

    /** Netty puts the timers that are due behind the tasks that it already has. */
    private void enqueueAfterTimers() {
        target.execute(runTask);
    }

    private void runTasks() {
        target.executeAtEndOfTurn(endTurnTask);
        for (var batch = batches.poll(); batch != null; batch = batches.poll()) {
            receivedTasks.addAll(batch);
        }
        long startNanos = System.nanoTime();
        while (!receivedTasks.isEmpty() && System.nanoTime() - startNanos < MAX_TURN_NANOS) {
            try {
                receivedTasks.removeFirst().run();
            } catch (RuntimeException | Error e) {
                LOG.error("A task of an HTTP request has failed", e);
            }
        }
    }

    /** A task that is submitted at the end of a turn runs after the loop has polled its sockets. */
    private void endTurn() {
        turnRequested.set(false);
        if (!receivedTasks.isEmpty() || !batches.isEmpty()) {
            requestTurn();
        }
    }
}
