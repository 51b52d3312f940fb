package dev.untaint.runtime.handler;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.HttpCall;
import dev.untaint.api.UntaintException;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.step.CallOutput;
import dev.untaint.core.step.CallTarget;
import dev.untaint.core.step.StepResult;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One {@link HttpCall} of a handler. While the HTTP request is in flight, the handler holds no key, and makes the calls
 * that the receiving server asks for. They are ordinary calls, so every rule of durability and epochs applies to them.
 *
 * <p>The handler's thread and the event loop take turns, so no field needs a lock. A crash forgets the exchange, and
 * its ticket is then refused.
 */
final class HttpExchange<T> {
    /** A call that a server asked for. {@code reply} runs on the event loop. */
    record Join(CallTarget target, Consumer<CallOutput> reply) {}

    static final long TIMEOUT_SECONDS = 30;
    private static final int MAX_QUEUED_JOINS = 1_000;
    private static final int MAX_CAUSE_DEPTH = 16;

    private final Executor loop;
    private final CompletableFuture<T> response = new CompletableFuture<>();
    private final Thread sender;
    private final boolean inChildRequest;
    private final ArrayDeque<Join> joins = new ArrayDeque<>();
    private final Set<List<String>> commandTargets = new HashSet<>();
    private @Nullable Runnable resume;
    private @Nullable Join running;
    private boolean joined;

    HttpExchange(Executor loop, HttpCall<T> call, Map<String, String> headers, boolean inChildRequest) {
        this.inChildRequest = inChildRequest;
        this.loop = loop;
        sender = Thread.ofVirtual().unstarted(() -> {
            try {
                response.complete(call.send(headers));
            } catch (Exception | Error e) {
                response.completeExceptionally(e);
            }
        });
    }

    /** Runs on the handler's thread. Each wait starts only once all that the handler has seen is durable. */
    T run(HandlerThread thread) {
        thread.suspend(new StepResult.Await(next -> {
            var _ = response.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .whenCompleteAsync((_, _) -> resumeHandler(), loop);
            sender.start();
            awaitEvent(next);
        }));
        for (Join join = running; join != null; join = running) {
            CallOutput output = thread.suspend(new StepResult.Call(List.of(join.target)))
                    .getCallOutputs()
                    .getFirst();
            Consumer<CallOutput> reply = join.reply;
            CallTarget target = join.target;
            thread.suspend(new StepResult.Await(next -> {
                if (output.outcome() == Outcome.UNAVAILABLE) {
                    commandTargets.remove(getIdentity(target)); // It has done nothing, so a retry may run.
                }
                reply.accept(output);
                awaitEvent(next);
            }));
        }
        return getResult();
    }

    private T getResult() {
        if (response.isCompletedExceptionally()) {
            throw convertFailure(response.exceptionNow());
        }
        if (!joined) {
            // Its answer would depend on reads that no record attributes to this request.
            throw new HandlerFailedException(
                    "an HTTP call succeeded, but its server never used the header " + ContextTickets.HEADER);
        }
        return response.resultNow();
    }

    /** A handler gets the HTTP client's own exception, unless that would let an outage fail a child request. */
    private RuntimeException convertFailure(Throwable failure) {
        boolean unavailable = failure instanceof UntaintException refusal && refusal.code() == ErrorCode.UNAVAILABLE;
        if (failure instanceof RuntimeException unchecked && !unavailable && !(inChildRequest && hasIoCause(failure))) {
            return unchecked;
        }
        return new UntaintException(
                commandTargets.isEmpty() ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
                unavailable
                        ? String.valueOf(failure.getMessage())
                        : "an HTTP call failed with " + failure.getClass().getName());
    }

    private static boolean hasIoCause(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_DEPTH)
                .anyMatch(IOException.class::isInstance);
    }

    /** Runs on the event loop, like all methods below. */
    void addJoin(Join join) {
        CallTarget target = join.target;
        if (joins.size() >= MAX_QUEUED_JOINS) {
            join.reply.accept(CallOutput.createFailure(
                    Outcome.OVERLOADED, "the caller has " + MAX_QUEUED_JOINS + " calls queued"));
        } else if (!target.queryHandler() && !commandTargets.add(getIdentity(target))) {
            // HTTP clients and proxies retry, and a synchronous call runs at most once.
            join.reply.accept(CallOutput.createFailure(
                    Outcome.INVALID_REQUEST,
                    "command " + target.handler() + " has already run on this key with this " + ContextTickets.HEADER));
        } else {
            joins.add(join);
            resumeHandler();
        }
    }

    private static List<String> getIdentity(CallTarget target) {
        return List.of(target.service(), target.key(), target.handler());
    }

    private void awaitEvent(Runnable next) {
        running = null;
        resume = next;
        resumeHandler();
    }

    private void resumeHandler() {
        Runnable next = resume;
        if (next != null && (!joins.isEmpty() || response.isDone())) {
            resume = null;
            running = joins.poll();
            joined |= running != null;
            next.run();
        }
    }

    /** Fails the calls that have no answer, after the handler has returned or was aborted. */
    void close() {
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
