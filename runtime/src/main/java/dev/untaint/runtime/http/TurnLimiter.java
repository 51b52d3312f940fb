package dev.untaint.runtime.http;

import dev.untaint.transport.NodeEventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Limits how long one turn of the event loop starts calls. Their first steps run on the loop, so a burst of expensive
 * ones would otherwise delay the shard's heartbeats until its lease ends. Confined to the event loop.
 */
final class TurnLimiter {
    static final long MAX_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final NodeEventLoop loop;
    private final Runnable endTurnTask = this::endTurn;
    private final SequencedSet<Runnable> retries = new LinkedHashSet<>();
    private boolean turnStarted;
    private boolean retrying;
    private long turnStartNanos;

    TurnLimiter(NodeEventLoop loop) {
        this.loop = loop;
    }

    /** Returns whether a call may start now. If not, {@code retry} runs in a later turn, in the order of arrival. */
    boolean tryStart(Runnable retry) {
        if (retrying || (hasTime() && retries.isEmpty())) {
            retrying = false;
            return true;
        }
        retries.add(retry);
        return false;
    }

    private boolean hasTime() {
        long nowNanos = System.nanoTime();
        if (!turnStarted) {
            turnStarted = true;
            turnStartNanos = nowNanos;
            loop.executeAtEndOfTurn(endTurnTask);
        }
        return nowNanos - turnStartNanos < MAX_TURN_NANOS;
    }

    private void endTurn() {
        turnStarted = false;
        if (!retries.isEmpty()) {
            // Without a delay, the task could run before the loop polls its sockets.
            var _ = loop.schedule(1, this::runRetries);
        }
    }

    private void runRetries() {
        while (!retries.isEmpty() && hasTime()) {
            retrying = true;
            retries.removeFirst().run();
            retrying = false;
        }
    }
}
