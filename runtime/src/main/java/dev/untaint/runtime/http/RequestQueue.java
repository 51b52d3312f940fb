package dev.untaint.runtime.http;

import dev.untaint.api.ErrorCode;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of the requests that wait for the shard's loop. The last admitted request may exceed {@code
 * maxBytes}, so an empty queue admits any size. Only the HTTP loop calls {@link #enqueueRequest}.
 */
final class RequestQueue {
    /** An estimate of the channel and pipeline that a queued request retains, also after its client has closed. */
    private static final int CONNECTION_OVERHEAD_BYTES = 2_048;

    private final Executor executor;
    private final long maxBytes;
    private final AtomicLong queuedBytes = new AtomicLong();

    RequestQueue(Executor executor, long maxBytes) {
        this.executor = executor;
        this.maxBytes = maxBytes;
    }

    /**
     * Runs {@code action} on the executor, or refuses the request if the queue is full. A request whose connection
     * closes while it is queued never starts, and its task keeps nothing of it.
     */
    void enqueueRequest(HttpRequest head, long requestBytes, Responder respond, Runnable action) {
        if (queuedBytes.get() >= maxBytes) {
            respond.accept(Responses.createRefusal(
                    head,
                    ErrorCode.OVERLOADED,
                    "the shard holds its limit of " + maxBytes + " bytes of queued requests"));
            return;
        }
        long bytes = CONNECTION_OVERHEAD_BYTES + requestBytes;
        queuedBytes.addAndGet(bytes);
        var queuedAction = new AtomicReference<@Nullable Runnable>(action);
        respond.setCloseListener(() -> {
            if (removeAction(queuedAction, bytes) != null) {
                respond.accept(Responses.createRefusal(head, ErrorCode.OVERLOADED, "the request has not started"));
            }
        });
        executor.execute(() -> {
            Runnable start = removeAction(queuedAction, bytes);
            if (start != null) {
                start.run();
            }
        });
    }

    private @Nullable Runnable removeAction(AtomicReference<@Nullable Runnable> queuedAction, long bytes) {
        Runnable action = queuedAction.getAndSet(null);
        if (action != null) {
            queuedBytes.addAndGet(-bytes);
        }
        return action;
    }
}
