package dev.untaint.runtime.handler;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.HttpCall;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.message.ContextMessage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of the context header in one process. The header is {@code NODE_ID.TICKET}: a random ticket that is valid
 * only while a handler of that node waits for its HTTP call. So no client can forge a context or replay one.
 *
 * <p>{@link #exchange} runs on a handler's thread, and the other methods on the event loop.
 */
public final class ContextTickets {
    public static final String HEADER = "Untaint-Context";

    private static final Pattern HEADER_VALUE = Pattern.compile("([0-9]{1,6})\\.([0-9a-f-]{36})");

    private static final long MIN_RETRY_MILLIS = 500;
    private static final long MAX_RETRY_MILLIS = 60_000;

    /** Far below a connection's buffer. Small inputs have twice this, so that large ones cannot exclude them. */
    private static final long MAX_PENDING_INPUT_BYTES = 16 << 20;

    private static final int SMALL_INPUT_BYTES = 64 << 10;

    private static final class PendingJoin {
        final int nodeId;
        final int inputBytes;
        final Outcome timeoutOutcome;
        final Consumer<CallOutput> callback;
        /** Only the timer that was started last can expire. */
        int timerCount;

        PendingJoin(int nodeId, CallTarget target, Consumer<CallOutput> callback) {
            this.nodeId = nodeId;
            this.callback = callback;
            inputBytes = target.input().length;
            timeoutOutcome = Outcome.ofInterruption(!target.queryHandler());
        }
    }

    private final FailureLog failures = new FailureLog();
    private final int nodeId;
    private final Executor loop;
    private final Environment environment;
    private final IntFunction<@Nullable String> findService;
    private final Map<String, HttpExchange<?>> exchanges = new ConcurrentHashMap<>();
    private final Map<Long, PendingJoin> pendingJoins = new HashMap<>();
    private long pendingInputBytes;

    public ContextTickets(
            int nodeId, Executor loop, Environment environment, IntFunction<@Nullable String> findService) {
        this.nodeId = nodeId;
        this.loop = loop;
        this.environment = environment;
        this.findService = findService;
    }

    Executor getLoop() {
        return loop;
    }

    /** A child request repeats {@code call} until its server answers, as long as that has run no command for it. */
    <T> T exchange(CallSteps thread, Invocation invocation, HttpCall<T> call) {
        RequestInfo request = invocation.request();
        boolean child = request.parentId() != Ids.NONE;
        for (long retryMillis = MIN_RETRY_MILLIS; ; retryMillis = Math.min(retryMillis * 9 / 8, MAX_RETRY_MILLIS)) {
            try {
                return exchangeOnce(thread, invocation, call);
            } catch (UntaintException e) {
                if (!child || e.code() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
                failures.record("child request " + Ids.formatRequestId(request.id()) + " waits for an HTTP server", e);
            }
            thread.suspend(new StepResult.Sleep(retryMillis));
        }
    }

    /**
     * Starts the exchange again after a handover has deferred it, and if a client repeats its command after an outage.
     */
    private <T> T exchangeOnce(CallSteps thread, Invocation invocation, HttpCall<T> call) {
        while (true) {
            try {
                return runExchange(thread, invocation, call);
            } catch (HttpExchange.RepeatableException e) {
                if (e.deferred) {
                    thread.suspend(new StepResult.Sleep(0));
                } else {
                    throwUnlessRepeated(thread, String.valueOf(e.getMessage()));
                }
            }
        }
    }

    /**
     * The wait records that the exchange has ended. Its event is recorded only if the handler catches the exception, so
     * the next attempt of any other handler gets {@link StepResult.Await#LOST} here.
     */
    private static void throwUnlessRepeated(CallSteps thread, String message) {
        StepResult wait = new StepResult.Await(next -> next.accept(CallOutput.createFailure(Outcome.UNAVAILABLE, "")));
        if (thread.suspend(wait).getCallOutputs().getFirst().outcome() == Outcome.UNAVAILABLE) {
            throw new UntaintException(ErrorCode.UNAVAILABLE, message);
        }
    }

    private <T> T runExchange(CallSteps thread, Invocation invocation, HttpCall<T> call) {
        TraceId traceId = invocation.request().traceId();
        UUID ticket = UUID.randomUUID();
        Map<String, String> headers = new TreeMap<>(Map.of(HEADER, nodeId + "." + ticket));
        if (!traceId.equals(TraceId.NONE)) {
            long spanId = ThreadLocalRandom.current().nextLong() | 1;
            headers.put("traceparent", "00-" + traceId + "-" + HexFormat.of().toHexDigits(spanId) + "-01");
        }
        HttpExchange<T> exchange = new HttpExchange<>(loop, environment.clock(), call, headers, invocation);
        exchanges.put(ticket.toString(), exchange);
        thread.setInExchange(true);
        try {
            return exchange.run(thread);
        } finally {
            thread.setInExchange(false);
            exchanges.remove(ticket.toString());
            loop.execute(exchange::close);
        }
    }

    /**
     * Runs {@code target}, a handler of this shard's service, within the request that sent {@code header}. Only that
     * request's node can verify the header, so what any client can send there is bounded first.
     */
    public void join(String header, CallTarget target, Limits limits, Consumer<CallOutput> callback) {
        try {
            limits.checkName("key", target.key());
            limits.checkName("handler name", target.handler());
            limits.checkInput("input", target.input());
        } catch (StepException e) {
            throw new InvalidRequestException(String.valueOf(e.getMessage()));
        }
        Matcher parts = HEADER_VALUE.matcher(header);
        int callerId = parts.matches() ? Integer.parseInt(parts.group(1)) : -1;
        if (!NodeIds.isShard(callerId) && !NodeIds.isJoinedNode(callerId)) {
            throw new InvalidRequestException("the header " + HEADER + " is malformed");
        } else if (findService.apply(callerId) == null) {
            throw new UntaintException(ErrorCode.UNAVAILABLE, describeUnknownNode(callerId));
        }
        int inputBytes = target.input().length;
        if (pendingInputBytes >= (inputBytes <= SMALL_INPUT_BYTES ? 2 : 1) * MAX_PENDING_INPUT_BYTES) {
            throw new UntaintException(
                    ErrorCode.UNAVAILABLE,
                    "calls with the header " + HEADER + " hold " + pendingInputBytes + " bytes of input");
        }
        long joinId = environment.random().nextLong();
        PendingJoin pending = new PendingJoin(callerId, target, callback);
        pendingJoins.put(joinId, pending);
        pendingInputBytes += inputBytes;
        restartTimer(joinId, pending);
        environment
                .network()
                .send(
                        callerId,
                        new ContextMessage.Join(
                                joinId,
                                parts.group(2),
                                target.key(),
                                target.handler(),
                                target.queryHandler(),
                                target.input()));
    }

    public void onMessage(int senderNodeId, ContextMessage message) {
        switch (message) {
            case ContextMessage.Join join -> onJoin(senderNodeId, join);
            case ContextMessage.JoinReply reply ->
                onJoinReply(senderNodeId, reply.joinId(), new CallOutput(reply.outcome(), reply.body()));
        }
    }

    private void onJoin(int senderNodeId, ContextMessage.Join join) {
        Consumer<CallOutput> reply = output -> environment
                .network()
                .send(senderNodeId, new ContextMessage.JoinReply(join.joinId(), output.outcome(), output.body()));
        HttpExchange<?> exchange = exchanges.get(join.ticket());
        String service = findService.apply(senderNodeId);
        if (exchange == null) {
            reply.accept(CallOutput.createFailure(
                    Outcome.INVALID_REQUEST, "the header " + HEADER + " names no running request"));
        } else if (service == null) {
            reply.accept(CallOutput.createFailure(Outcome.UNAVAILABLE, describeUnknownNode(senderNodeId)));
        } else {
            exchange.addJoin(new HttpExchange.Join(
                    new CallTarget(service, join.key(), join.handler(), join.queryHandler(), join.input()), reply));
        }
    }

    /** A process that has joined the cluster is in no cluster file, so others know it only from the placement. */
    private String describeUnknownNode(int unknownNodeId) {
        return "node " + nodeId + " does not know node " + unknownNodeId + " yet";
    }

    private void onJoinReply(int senderNodeId, long joinId, CallOutput output) {
        PendingJoin pending = pendingJoins.get(joinId);
        if (pending == null || pending.nodeId != senderNodeId) {
            return;
        }
        if (output.outcome() == HttpExchange.KEEP_ALIVE.outcome()
                && Arrays.equals(output.body(), HttpExchange.KEEP_ALIVE.body())) {
            restartTimer(joinId, pending);
        } else {
            completeJoin(joinId, pending, output);
        }
    }

    private void restartTimer(long joinId, PendingJoin pending) {
        int timerCount = ++pending.timerCount;
        environment.clock().schedule(HttpExchange.TIMEOUT_MILLIS, () -> expireJoin(joinId, timerCount));
    }

    private void expireJoin(long joinId, int timerCount) {
        PendingJoin pending = pendingJoins.get(joinId);
        if (pending != null && pending.timerCount == timerCount) {
            String reason = "node " + pending.nodeId + " did not answer in time";
            completeJoin(joinId, pending, CallOutput.createFailure(pending.timeoutOutcome, reason));
        }
    }

    private void completeJoin(long joinId, PendingJoin pending, CallOutput output) {
        pendingJoins.remove(joinId);
        pendingInputBytes -= pending.inputBytes;
        pending.callback.accept(output);
    }
}
