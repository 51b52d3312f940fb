package dev.untaint.runtime;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.tls.CertificateMonitor;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.ContextMessage;
import dev.untaint.core.message.Message;
import dev.untaint.core.message.MessagePolicy;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.shard.IngressRequest;
import dev.untaint.core.shard.Shard;
import dev.untaint.core.shard.stream.Counter;
import dev.untaint.core.step.CallOutput;
import dev.untaint.core.step.CallTarget;
import dev.untaint.metrics.MetricsPage;
import dev.untaint.runtime.handler.ContextTickets;
import dev.untaint.runtime.handler.Outcomes;
import dev.untaint.runtime.http.CallRequest;
import dev.untaint.runtime.http.CallResponse;
import dev.untaint.runtime.http.IngressBackend;
import dev.untaint.transport.NodeHost;
import dev.untaint.transport.TransportListener;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects the ingress and the transport to the shard, once that exists. Confined to the event loop. */
final class ShardAdapter implements IngressBackend, TransportListener {
    private final String service;
    private final boolean httpCallsEnabled;
    private final ContextTickets tickets;
    private final CertificateMonitor certificates;
    private @Nullable Shard shard;

    /** Without {@code httpCallsEnabled}, the ingress refuses calls, which would bypass the embedding application. */
    ShardAdapter(ServiceNodeConfig node, NodeHost host, boolean httpCallsEnabled) {
        this.service = node.service();
        this.httpCallsEnabled = httpCallsEnabled;
        this.certificates = host.getCertificates();
        this.tickets = new ContextTickets(node.shardId(), host.getLoop(), host.getEnvironment(), this::findShard);
    }

    ContextTickets getTickets() {
        return tickets;
    }

    private @Nullable ShardInfo findShard(int shardId) {
        return shard == null ? null : shard.getTopology().findShard(shardId);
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
        if (!httpCallsEnabled) {
            throw new InvalidRequestException("this shard is embedded: call the application's own server");
        }
        call(request, null, false, respond);
    }

    /** With a {@code context} header, the call joins that request, and otherwise it starts one. */
    void call(CallRequest request, @Nullable String context, boolean queryHandler, Consumer<CallResponse> respond) {
        if (!request.service().equals(service)) {
            throw new InvalidRequestException(
                    "unknown service '%s': this shard serves '%s'".formatted(request.service(), service));
        }
        if (shard == null) {
            throw new UntaintException(ErrorCode.UNAVAILABLE, "the shard is starting");
        }
        if (context != null) {
            var target = new CallTarget(service, request.key(), request.handler(), queryHandler, request.body());
            tickets.join(context, target, output -> respond.accept(toCallResponse(output, Ids.NONE, 0, false)));
            return;
        }
        shard.submit(
                new IngressRequest(
                        request.key(), request.handler(), request.principal(), request.traceId(), request.body()),
                response -> respond.accept(toCallResponse(
                        response.output(), response.requestId(), response.epoch(), response.underRepair())));
    }

    boolean isReady() {
        return findReadinessError().isEmpty();
    }

    @Override
    public Optional<String> findReadinessError() {
        return certificates
                .findError()
                .or(() -> Optional.ofNullable(shard)
                        .map(Shard::getGroupStopReason)
                        .filter(reason -> !reason.isEmpty()))
                .or(() -> shard != null && shard.isServing()
                        ? Optional.empty()
                        : Optional.of("the shard is recovering, draining or has no lease"));
    }

    @Override
    public long getCallCount() {
        return shard == null ? 0 : shard.getMetrics().counters().getOrDefault(Counter.CALLS, 0L);
    }

    @Override
    public MetricsPage createMetricsPage() {
        MetricsPage page = ShardMetricsPage.create(isReady(), shard == null ? null : shard.getMetrics());
        certificates.findExpiry().ifPresent(page::addCertificateExpiry);
        return page;
    }

    @Override
    public void onMessage(int senderNodeId, Message message) {
        if (message instanceof ContextMessage context) {
            tickets.onMessage(senderNodeId, context);
        } else if (shard != null) {
            shard.onMessage(senderNodeId, message);
        }
    }

    @Override
    public void onDisconnect(int nodeId) {
        if (shard != null) {
            shard.onDisconnect(nodeId);
        }
    }

    @Override
    public int findResponder(int receiverId, MessagePolicy.Awaited kind, long id) {
        return shard == null ? MessagePolicy.NO_RESPONDER : shard.findResponder(kind, id);
    }

    private static CallResponse toCallResponse(CallOutput output, long requestId, int epoch, boolean underRepair) {
        ErrorCode error = output.outcome() == Outcome.OK ? null : Outcomes.toErrorCode(output.outcome());
        return new CallResponse(error, output.body(), requestId, epoch, underRepair);
    }
}
