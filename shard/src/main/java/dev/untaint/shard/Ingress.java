package dev.untaint.shard;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.StepException;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.call.Call;
import dev.untaint.shard.call.Origin;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.ShardContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes clients' requests: validates them, forwards them to the owner of their key, and sheds load. This is the only
 * place that refuses work with {@code OVERLOADED}; what an admitted request causes waits instead.
 */
final class Ingress {
    /** A request that another shard has forwarded. */
    private record Forwarded(int senderNodeId, CallMessage.Forward message) {}

    private final class Client implements Origin {
        final IngressRequest request;
        final ConcurrencyLimiter limiter;
        final Consumer<IngressResponse> onResponse;
        final @Nullable Forwarded forwarded;
        final long startMillis = context.getMonotonicMillis();

        Client(
                IngressRequest request,
                ConcurrencyLimiter limiter,
                Consumer<IngressResponse> onResponse,
                @Nullable Forwarded forwarded) {
            this.request = request;
            this.limiter = limiter;
            this.onResponse = onResponse;
            this.forwarded = forwarded;
        }

        @Override
        public void respond(Call call, CallOutput output) {
            budget.countRequest(-1, call.input.length);
            long latencyMillis = context.getMonotonicMillis() - startMillis;
            loadMeter.recordRequest(latencyMillis);
            if (!call.saturated && (call.mayHaveOrphans || output.outcome().isInterruption())) {
                limiter.cancel(); // It has waited for an outage, which need not affect the handler's other requests.
            } else {
                limiter.release(Math.max(0, latencyMillis - call.pausedMillis), call.saturated);
            }
            if (call.leftToNextOwner && forwarded != null) {
                session.send(
                        forwarded.senderNodeId,
                        new CallMessage.Refused(forwarded.message.callId(), false, "", call.hasStarted()));
                return;
            }
            int ownEpoch =
                    output.outcome() == Outcome.REQUEST_UNDONE ? Math.max(call.epoch, call.requiredEpoch) : call.epoch;
            int epoch = call.epoch == Call.NO_EPOCH ? session.repair.getEpoch() : ownEpoch;
            onResponse.accept(new IngressResponse(output, call.request.id(), epoch, call.underRepair));
        }

        @Override
        public void keepAlive() {
            if (forwarded != null) {
                session.send(forwarded.senderNodeId, new CallMessage.KeepAlive(forwarded.message.callId()));
            }
        }

        @Override
        public void redirect(Call call, int ownerId) {
            budget.countRequest(-1, call.input.length);
            limiter.cancel();
            IngressRequest next = call.hasStarted() ? request.markResent() : request;
            if (forwarded != null) {
                session.send(
                        ownerId,
                        new CallMessage.RedirectedForward(
                                forwarded.senderNodeId, next.createForward(forwarded.message.callId())));
            } else {
                forward(next, ownerId, onResponse);
            }
        }
    }

    final LoadMeter loadMeter;

    private final Session session;
    private final ShardContext context;
    private final Map<String, ConcurrencyLimiter> limiters = new LinkedHashMap<>();
    private final RequestBudget budget = new RequestBudget();
    private long windowEndMillis;
    private long probePeriod;

    Ingress(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
        loadMeter = new LoadMeter(context.environment.background()::measureCpuShortage);
    }

    void submit(IngressRequest request, Consumer<IngressResponse> onResponse) {
        accept(request, onResponse, null);
    }

    void onForward(int senderNodeId, CallMessage.Forward forward) {
        accept(
                new IngressRequest(
                        forward.key(),
                        forward.handler(),
                        forward.principal(),
                        forward.traceId(),
                        forward.input(),
                        forward.idempotencyKey(),
                        forward.inputDigest(),
                        forward.resent(),
                        forward.cause()),
                response -> session.send(
                        senderNodeId,
                        new CallMessage.ForwardReply(
                                forward.callId(),
                                response.output().outcome(),
                                response.requestId(),
                                response.epoch(),
                                response.underRepair(),
                                response.output().body())),
                new Forwarded(senderNodeId, forward));
    }

    void onForwardReply(CallMessage.ForwardReply reply) {
        ForwardedRequest.deliverReply(session.calls.pendingReplies, reply);
    }

    void onTick(long nowMillis) {
        loadMeter.onTick(nowMillis, session.repair.getWorkShare());
        if (nowMillis >= windowEndMillis) {
            windowEndMillis = nowMillis + ConcurrencyLimiter.WINDOW_MILLIS;
            ConcurrencyLimiter.endWindows(limiters.values(), nowMillis);
            // All shards probe together, since their requests share queues.
            long period = context.getClusterMillis() / ConcurrencyLimiter.PROBE_INTERVAL_MILLIS;
            if (period != probePeriod) {
                probePeriod = period;
                limiters.values().forEach(ConcurrencyLimiter::probeBaseline);
            }
        }
    }

    private void accept(IngressRequest request, Consumer<IngressResponse> onResponse, @Nullable Forwarded forwarded) {
        ShardInfo owner = context.topology.findOwner(context.info.service(), request.key());
        HandlerInfo handler;
        try {
            handler = request.validate(context.info.service(), context.code, context.options.limits());
        } catch (StepException error) {
            onResponse.accept(new IngressResponse(error.toOutput(), Ids.NONE, 0, false));
            return;
        }
        if (session.isDraining()) {
            onResponse.accept(
                    request.createRefusal(context.code, Outcome.UNAVAILABLE, context.info.getName() + " is stopping"));
        } else if (!budget.hasCapacity(request.input().length)) {
            refuse(request, onResponse, "too many requests in progress");
        } else if (owner == null || owner.id() == context.info.id() || forwarded != null) {
            // The sender's layout may be newer than this shard's. If it is older, admission redirects the request.
            admit(request, handler, onResponse, forwarded);
        } else {
            forward(request, owner.id(), onResponse);
        }
    }

    private void forward(IngressRequest request, int ownerId, Consumer<IngressResponse> onResponse) {
        context.count(Counter.REQUESTS_FORWARDED);
        budget.countRequest(1, request.input().length);
        boolean command = !request.validate(context.info.service(), context.code, context.options.limits())
                .query();
        session.calls.pendingReplies.start(new ForwardedRequest(ownerId, request, command, response -> {
            budget.countRequest(-1, request.input().length);
            onResponse.accept(response);
        }));
    }

    private void admit(
            IngressRequest request,
            HandlerInfo handler,
            Consumer<IngressResponse> onResponse,
            @Nullable Forwarded forwarded) {
        if (!handler.exposed()) {
            String reason = request.describeUnknownHandler(context.info.service());
            onResponse.accept(
                    mayHaveRun(request)
                            ? IngressResponse.createFailure(
                                    Outcome.OUTCOME_UNKNOWN,
                                    reason + ", but another version may have run the command with this Idempotency-Key")
                            : IngressResponse.createFailure(Outcome.INVALID_REQUEST, reason));
            return;
        }
        String saturation = handler.query() ? null : session.findSaturation();
        ConcurrencyLimiter limiter = limiters.computeIfAbsent(request.handler(), _ -> new ConcurrencyLimiter());
        limiter.tolerateBacklog(session.calls.holds.getRecoveryEndMillis());
        if (saturation != null) {
            refuse(request, onResponse, saturation);
        } else if (session.calls.replayGate.throttles.isQueueFull(request.handler(), request.key())
                && !mayHaveRun(request)) {
            refuse(request, onResponse, "more of these commands than a repair can replay");
        } else if (!limiter.tryAcquire()) {
            refuse(request, onResponse, "more requests than it can complete in time");
        } else {
            context.count(Counter.REQUESTS_ADMITTED);
            budget.countRequest(1, request.input().length);
            RequestInfo info = new RequestInfo(Ids.NONE, Ids.NONE, request.principal(), request.traceId());
            Client client = new Client(request, limiter, onResponse, forwarded);
            Call call = new Call(
                    client,
                    info,
                    Call.NO_EPOCH,
                    "",
                    request.key(),
                    request.handler(),
                    request.input(),
                    handler.query());
            if (request.idempotencyKey() != null && !handler.query()) {
                call.setIdempotencyKey(request.idempotencyKey(), request.inputDigest(), request.resent());
            }
            call.setCause(request.cause());
            session.calls.runner.startRoot(call);
        }
    }

    private void refuse(IngressRequest request, Consumer<IngressResponse> onResponse, String reason) {
        context.count(Counter.REQUESTS_OVERLOADED);
        onResponse.accept(IngressResponse.createFailure(
                mayHaveRun(request) ? Outcome.OUTCOME_UNKNOWN : Outcome.OVERLOADED,
                context.info.getName() + " has " + reason));
    }

    private boolean mayHaveRun(IngressRequest request) {
        return request.idempotencyKey() != null
                && request.isKeyedCommand(context.code)
                && session.calls.resumption.mayHaveStarted(
                        request.idempotencyKey(), request.principal(), request.key(), request.handler());
    }
}
