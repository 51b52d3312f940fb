package dev.untaint.runtime;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.core.message.Message;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.shard.Counter;
import dev.untaint.core.shard.IngressRequest;
import dev.untaint.core.shard.IngressResponse;
import dev.untaint.core.shard.Shard;
import dev.untaint.runtime.handler.Outcomes;
import dev.untaint.runtime.http.CallRequest;
import dev.untaint.runtime.http.CallResponse;
import dev.untaint.runtime.http.IngressBackend;
import dev.untaint.transport.TransportListener;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects the ingress and the transport to the shard, once that exists. Confined to the event loop. */
final class ShardAdapter implements IngressBackend, TransportListener {
    private final String service;
    private @Nullable Shard shard;

    ShardAdapter(String service) {
        this.service = service;
    }

    void start(Shard created) {
        shard = created;
        created.start();
    }

    void stop(Runnable onStopped) {
        if (shard == null) {
            onStopped.run();
        } else {
            shard.stop(onStopped);
        }
    }

    @Override
    public void submit(CallRequest request, Consumer<CallResponse> respond) {
        if (!request.service().equals(service)) {
            throw new InvalidRequestException(
                    "unknown service '%s': this shard serves '%s'".formatted(request.service(), service));
        }
        if (shard == null) {
            throw new UntaintException(ErrorCode.UNAVAILABLE, "the shard is starting");
        }
        shard.submit(
                new IngressRequest(
                        request.key(), request.handler(), request.principal(), request.traceId(), request.body()),
                response -> respond.accept(toCallResponse(response)));
    }

    @Override
    public boolean isReady() {
        return shard != null && shard.isServing();
    }

    @Override
    public long getCallCount() {
        return shard == null ? 0 : shard.getMetrics().counters().getOrDefault(Counter.CALLS, 0L);
    }

    @Override
    public void onMessage(int senderNodeId, Message message) {
        if (shard != null) {
            shard.onMessage(senderNodeId, message);
        }
    }

    @Override
    public void onDisconnect(int nodeId) {
        if (shard != null) {
            shard.onDisconnect(nodeId);
        }
    }

    private static CallResponse toCallResponse(IngressResponse response) {
        Outcome outcome = response.output().outcome();
        ErrorCode error = outcome == Outcome.OK ? null : Outcomes.toErrorCode(outcome);
        return new CallResponse(
                error, response.output().body(), response.requestId(), response.epoch(), response.underRepair());
    }
}
