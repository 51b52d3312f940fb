package dev.untaint.runtime.handler;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.HttpCall;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.environment.Clock;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * One {@link HttpCall} of a handler. While the HTTP request is in flight, the handler holds no key, and makes the calls
 * that the receiving server asks for. They are ordinary calls, so every rule of durability and epochs applies to them.
 *
 * <p>The handler's thread and the event loop take turns, so no field needs a lock. A crash forgets the exchange, and
 * its ticket is then refused. A resumed handler gets the recorded {@link ExchangeEvent events}, and sends nothing.
 */
final class HttpExchange<T> {
    /** A call that a server asked for. {@code reply} runs on the event loop, and may first get {@link #KEEP_ALIVE}s. */
    record Join(CallTarget target, Consumer<CallOutput> reply) {}

    /** The exchange has run no command, and the handler may start another in its place. */
    static final class RepeatableException extends RuntimeException {
        private static final long serialVersionUID = 1;

        /** A handover has kept it from starting. Otherwise its server was unavailable. */
        final boolean deferred;

        RepeatableException(String message, boolean deferred) {
            super(message, null, false, false);
            this.deferred = deferred;
        }
    }

    static final long TIMEOUT_MILLIS = 30_000;
    /** An interim reply to a join, which restarts its timeout. */
    static final CallOutput KEEP_ALIVE =
            CallOutput.createFailure(Outcome.OUTCOME_UNKNOWN, "the joined call is still in progress");

    private static final long KEEP_ALIVE_INTERVAL_MILLIS = TIMEOUT_MILLIS / 2;
    private static final int MAX_QUEUED_JOINS = 1_000;
    private static final int MAX_CAUSE_DEPTH = 16;
    private static final Codec<ExchangeEvent> EVENT_CODEC = Codecs.get(ExchangeEvent.class);

    private final Executor loop;
    private final Clock clock;
    private final CompletableFuture<T> response = new CompletableFuture<>();
    private final ClientThread sender;
    private final boolean inChildRequest;
    private final boolean resumable;
    private final ArrayDeque<Join> joins = new ArrayDeque<>();
    private final Set<List<String>> commandTargets = new HashSet<>();
    private final ClassLoader loader;

    /** The sender's thread sets it before it completes the response. */
    private ExchangeEvent resultEvent = new ExchangeEvent.Unrecorded("");

    private @Nullable Consumer<CallOutput> resume;
    private @Nullable Join running;
    private boolean sent;
    private boolean joined;
    private boolean closed;
    private long deadlineMillis;
    private long joinStartMillis;

    /** The response may be the refusal of a retry, which says nothing about the command's first attempt. */
    private boolean hasRefusedRetry;

    HttpExchange(Executor loop, Clock clock, HttpCall<T> call, Map<String, String> headers, Invocation invocation) {
        RequestInfo request = invocation.request();
        resumable = invocation.resumable();
        inChildRequest = request.parentId() != Ids.NONE;
        loader = call.getClass().getClassLoader();
        this.loop = loop;
        this.clock = clock;
        sender = new ClientThread(() -> {
            try {
                T result = call.send(headers);
                if (!Ids.isQuery(request.id())) {
                    resultEvent = ExchangeEvent.Returned.create(result);
                }
                response.complete(result);
            } catch (Exception | Error e) {
                response.completeExceptionally(e);
            }
        });
    }

    /** Runs on the handler's thread. Each wait starts only once all that the handler has seen is durable. */
    T run(CallSteps thread) {
        ExchangeEvent event = waitForEvent(thread, true, () -> {
            sent = true;
            deadlineMillis = clock.getMonotonicMillis() + TIMEOUT_MILLIS;
            checkDeadline();
            var _ = response.whenCompleteAsync((_, _) -> resumeHandler(), loop);
            sender.start();
        });
        while (event instanceof ExchangeEvent.Joined(CallTarget target)) {
            CallOutput output = thread.suspend(new StepResult.Call(List.of(target)))
                    .getCallOutputs()
                    .getFirst();
            event = waitForEvent(thread, false, () -> replyToJoin(output));
        }
        if (event instanceof ExchangeEvent.Completed(byte[] lastEvent)) {
            thread.suspend(new StepResult.Sleep(0));
            event = EVENT_CODEC.decode(lastEvent);
        }
        if (event instanceof ExchangeEvent.Unavailable(String message)) {
            throw new RepeatableException(message, false);
        } else if (!sent) {
            return restoreResult(thread, event);
        } else if (event instanceof ExchangeEvent.Unrecorded) {
            thread.markUnresumable();
        }
        RuntimeException failure = findFailure();
        if (failure != null) {
            throw failure;
        }
        return response.resultNow();
    }

    /** {@code action} runs on the event loop, unless the event is already recorded. */
    private ExchangeEvent waitForEvent(CallSteps thread, boolean first, Runnable action) {
        StepResult wait = new StepResult.Await(
                next -> {
                    action.run();
                    if (sent) {
                        awaitEvent(next);
                    } else {
                        next.accept(StepResult.Await.LOST);
                    }
                },
                first);
        CallOutput output = thread.suspend(wait).getCallOutputs().getFirst();
        if (output.outcome() == StepResult.Await.DEFERRED.outcome()) {
            throw new RepeatableException(output.getMessage(), true);
        }
        return output.outcome() == Outcome.OK
                ? EVENT_CODEC.decode(output.body())
                : new ExchangeEvent.Failed(output.outcome(), output.getMessage());
    }

    @SuppressWarnings({"unchecked", "NullAway"}) // The result is null only if the HTTP call has returned null.
    private T restoreResult(CallSteps thread, ExchangeEvent event) {
        String reason;
        try {
            switch (event) {
                case ExchangeEvent.Returned returned -> {
                    return (T) returned.decode(loader);
                }
                case ExchangeEvent.Failed(Outcome outcome, String message) ->
                    throw new UntaintException(Outcomes.toErrorCode(outcome), message);
                case ExchangeEvent.HandlerFailed(String message) -> throw new HandlerFailedException(message);
                case ExchangeEvent.InvalidRequest(String message) -> throw new InvalidRequestException(message);
                default -> reason = event.toString();
            }
        } catch (ClassNotFoundException | JacksonException e) {
            reason = e.getClass().getName();
        }
        // An exception could be caught, and the handler would then go on as if the call had failed.
        thread.suspend(new StepResult.Fail(
                Outcome.OUTCOME_UNKNOWN, "the result of an HTTP call cannot be restored: " + reason));
        throw new IllegalStateException("a call has continued after its failure");
    }

    private @Nullable RuntimeException findFailure() {
        if (response.isCompletedExceptionally()) {
            return convertFailure(response.exceptionNow());
        }
        // Its answer would depend on reads that no record attributes to this request.
        return joined
                ? null
                : new HandlerFailedException(
                        "an HTTP call succeeded, but its server never used the header " + ContextTickets.HEADER);
    }

    /** A handler gets the HTTP client's own exception, unless that would let an outage fail a resumable request. */
    private RuntimeException convertFailure(Throwable failure) {
        boolean unavailable = failure instanceof UntaintException refusal && refusal.code() == ErrorCode.UNAVAILABLE;
        if (failure instanceof RuntimeException unchecked
                && !unavailable
                && !(resumable && (hasRefusedRetry || isCausedByOutage(failure)))) {
            return unchecked;
        }
        return new UntaintException(
                commandTargets.isEmpty() ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
                unavailable
                        ? String.valueOf(failure.getMessage())
                        : "an HTTP call failed with " + failure.getClass().getName());
    }

    static boolean isCausedByOutage(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_DEPTH)
                .anyMatch(cause -> cause instanceof IOException
                        || cause instanceof TimeoutException
                        || (cause instanceof UntaintException refusal && refusal.code() == ErrorCode.UNAVAILABLE));
    }

    /** Runs on the event loop, like all methods below. */
    void addJoin(Join join) {
        CallTarget target = join.target;
        if (joins.size() >= MAX_QUEUED_JOINS) {
            join.reply.accept(CallOutput.createFailure(
                    Outcome.OVERLOADED, "the caller has " + MAX_QUEUED_JOINS + " calls queued"));
        } else if (!target.queryHandler() && !commandTargets.add(getIdentity(target))) {
            // HTTP clients and proxies retry, and a synchronous call runs at most once.
            hasRefusedRetry |= !response.isDone();
            join.reply.accept(CallOutput.createFailure(
                    Outcome.INVALID_REQUEST,
                    "command " + target.handler() + " has already run on this key with this " + ContextTickets.HEADER));
        } else {
            joins.add(join);
            resumeHandler();
        }
    }

    /** A resumable call outlasts an outage of its callee, and a timeout would then leave the request half done. */
    private boolean isDeadlineSuspended() {
        return resumable && running != null;
    }

    private void checkDeadline() {
        if (closed || response.isDone()) {
            return;
        }
        long remainingMillis = deadlineMillis - clock.getMonotonicMillis();
        if (isDeadlineSuspended()) {
            Stream.concat(Stream.ofNullable(running), joins.stream()).forEach(join -> join.reply.accept(KEEP_ALIVE));
            scheduleDeadlineCheck(KEEP_ALIVE_INTERVAL_MILLIS);
        } else if (remainingMillis > 0) {
            scheduleDeadlineCheck(Math.min(remainingMillis, KEEP_ALIVE_INTERVAL_MILLIS));
        } else {
            response.completeExceptionally(new TimeoutException());
        }
    }

    private void scheduleDeadlineCheck(long delayMillis) {
        // A timer cannot be cancelled, and must not retain the response of an exchange that has ended.
        var reference = new WeakReference<>(this);
        clock.schedule(delayMillis, () -> {
            HttpExchange<T> exchange = reference.get();
            if (exchange != null) {
                exchange.checkDeadline();
            }
        });
    }

    private static List<String> getIdentity(CallTarget target) {
        return List.of(target.service(), target.key(), target.handler());
    }

    private void replyToJoin(CallOutput output) {
        if (running != null) {
            if (output.outcome() == Outcome.UNAVAILABLE) {
                commandTargets.remove(getIdentity(running.target)); // It has done nothing, so a retry may run.
            }
            running.reply.accept(output);
        }
    }

    private ExchangeEvent createEvent() {
        if (running != null) {
            return new ExchangeEvent.Joined(running.target);
        }
        RuntimeException failure = findFailure();
        ExchangeEvent event = failure == null ? resultEvent : ExchangeEvent.createFailure(failure);
        if (!resumable) {
            return event;
        } else if (failure instanceof UntaintException outage && outage.code() == ErrorCode.UNAVAILABLE) {
            return inChildRequest ? event : new ExchangeEvent.Unavailable(String.valueOf(outage.getMessage()));
        }
        return event instanceof ExchangeEvent.Unrecorded
                ? event
                : new ExchangeEvent.Completed(EVENT_CODEC.encode(event));
    }

    private void awaitEvent(Consumer<CallOutput> next) {
        if (isDeadlineSuspended()) {
            deadlineMillis += clock.getMonotonicMillis() - joinStartMillis;
        }
        running = null;
        resume = next;
        resumeHandler();
    }

    private void resumeHandler() {
        Consumer<CallOutput> next = resume;
        if (next != null && (!joins.isEmpty() || response.isDone())) {
            resume = null;
            running = joins.poll();
            joinStartMillis = clock.getMonotonicMillis();
            joined |= running != null;
            next.accept(new CallOutput(Outcome.OK, EVENT_CODEC.encode(createEvent())));
        }
    }

    /** Fails the calls that have no answer, after the handler has returned or was aborted. */
    void close() {
        closed = true;
        sender.interrupt();
        if (running != null) {
            failJoin(running, Outcome.ofInterruption(!running.target.queryHandler()));
        }
        joins.forEach(join -> failJoin(join, Outcome.UNAVAILABLE));
    }

    private static void failJoin(Join join, Outcome outcome) {
        join.reply.accept(CallOutput.createFailure(outcome, "the calling request has ended"));
    }
}
