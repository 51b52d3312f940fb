package dev.untaint.runtime;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.api.Utf8;
import dev.untaint.json.EmbeddedOutput;
import dev.untaint.json.StoredJson;
import dev.untaint.model.record.CallOwner;
import dev.untaint.runtime.handler.CauseTokens;
import dev.untaint.runtime.handler.ContextTickets;
import dev.untaint.runtime.http.CallRequest;
import dev.untaint.runtime.http.CallResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A shard inside an application that has its own HTTP server. The application authenticates its clients and passes
 * their calls on; the shard's own HTTP port serves only health and metrics. Thread-safe.
 */
public final class EmbeddedShard implements AutoCloseable {
    /** The header that carries a request's context from {@code callOverHttp} to {@link #call}. */
    public static final String CONTEXT_HEADER = ContextTickets.HEADER;

    /** The header that carries the token of a {@link dev.untaint.api.CausalEffectHandler}. */
    public static final String CAUSE_HEADER = CauseTokens.HEADER;

    /**
     * An acknowledged call.
     *
     * @param headers the request id, the repair epoch and the under-repair flag, for the application's response
     */
    public record Result<O>(@Nullable O output, Map<String, String> headers) {}

    /** Half of the threads that Tomcat and Jetty have by default. */
    private static final int DEFAULT_MAX_WAITING_THREADS = 100;

    /** A thread needs a permit to wait longer for a command with an idempotency key. */
    private static final long SHORT_WAIT_MILLIS = 1_000;

    private final ShardServer server;
    private final Semaphore waitPermits;

    private EmbeddedShard(ShardServer server, int maxWaitingThreads) {
        this.server = server;
        waitPermits = new Semaphore(maxWaitingThreads);
    }

    /** See {@link ShardServer#start}. */
    public static EmbeddedShard start(Path clusterFile, String nodeName, Application application) {
        return start(clusterFile, nodeName, application, DEFAULT_MAX_WAITING_THREADS);
    }

    /**
     * Starts a shard on which at most {@code maxWaitingThreads} wait longer than 1 s for commands with an idempotency
     * key. Further ones get {@code OUTCOME_UNKNOWN}. Their commands go on, and a repetition gets the response.
     */
    public static EmbeddedShard start(
            Path clusterFile, String nodeName, Application application, int maxWaitingThreads) {
        if (maxWaitingThreads < 0) {
            throw new IllegalArgumentException("maxWaitingThreads must not be negative: " + maxWaitingThreads);
        }
        return new EmbeddedShard(ShardServer.start(clusterFile, nodeName, application, false), maxWaitingThreads);
    }

    /**
     * Runs a handler of this shard's service, on whichever shard owns {@code key}, and waits for it. With a context,
     * the call is a part of the caller's request. Without, it starts a request, and the handler must be public.
     *
     * @throws UntaintException if the call fails
     */
    public <I, O> Result<O> call(Caller caller, HandlerRef<I, O> handler, String key, @Nullable I input) {
        CompletableFuture<CallResponse> pending = submitCall(caller, handler, key, input);
        boolean isRepeatable =
                caller.idempotencyKey() != null && caller.context() == null && handler instanceof CommandRef;
        try {
            return createResult(isRepeatable ? awaitKeyedCommand(pending) : pending.join(), handler);
        } catch (CompletionException e) {
            throw e.getCause() instanceof UntaintException refusal ? refusal : e;
        }
    }

    /**
     * Like {@link #call}, but holds no thread. A call with a context can wait for the whole outage of a third service,
     * and a refusal would interrupt its request. The result completes on a virtual thread, with
     * {@link UntaintException} if the call fails. Cancelling it does not end the call.
     *
     * @throws UntaintException if an argument is invalid
     */
    public <I, O> CompletableFuture<Result<O>> callAsync(
            Caller caller, HandlerRef<I, O> handler, String key, @Nullable I input) {
        // Unlike thenApplyAsync, this also takes a failure off the event loop.
        return submitCall(caller, handler, key, input)
                .whenCompleteAsync((_, _) -> {}, Thread::startVirtualThread)
                .thenApply(response -> createResult(response, handler));
    }

    private <I> CompletableFuture<CallResponse> submitCall(
            Caller caller, HandlerRef<I, ?> handler, String key, @Nullable I input) {
        if (Utf8.findUnpairedSurrogate(key, 0) >= 0) {
            // With a context, the key travels as UTF-8 before any shard checks it.
            throw new InvalidRequestException("key has an unpaired surrogate");
        }
        var request = new CallRequest(
                handler.service(),
                key,
                handler.name(),
                CallRequest.checkPrincipal(caller.principal()),
                CallRequest.parseTraceId(caller.traceparent()),
                StoredJson.encodeCallInput(input, handler.inputType()),
                caller.idempotencyKey(),
                // A deployment can add a member to the input between two repetitions.
                caller.idempotencyKey() == null
                        ? 0
                        : CallOwner.Client.digestInput(StoredJson.encodeWithoutDefaults(input, handler.inputType())),
                caller.cause());
        return server.submit(request, caller.context(), handler);
    }

    private static <O> Result<O> createResult(CallResponse response, HandlerRef<?, O> handler) {
        if (response.error() != null) {
            throw new UntaintException(response.error(), new String(response.payload(), StandardCharsets.UTF_8));
        }
        Map<String, String> headers = new TreeMap<>();
        response.forEachHeader((name, value) -> headers.put(name.toString(), value));
        return new Result<>(EmbeddedOutput.decode(response.payload(), handler.outputType()), headers);
    }

    /** Such a command can wait minutes for an outage, which must not take all threads of the application's server. */
    private CallResponse awaitKeyedCommand(CompletableFuture<CallResponse> pending) {
        boolean isComplete = pending.thenApply(_ -> true)
                .completeOnTimeout(false, SHORT_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        if (isComplete) {
            return pending.join();
        }
        if (!waitPermits.tryAcquire()) {
            throw new UntaintException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the command is still running, and maxWaitingThreads others are waiting;"
                            + " repeat it with its Idempotency-Key");
        }
        try {
            return pending.join();
        } finally {
            waitPermits.release();
        }
    }

    /** See {@link ShardServer#isReady}. */
    public boolean isReady() {
        return server.isReady();
    }

    /** Drains the shard. Call it after the application's server has stopped taking requests. */
    @Override
    public void close() {
        server.close();
    }
}
