package dev.untaint.runtime;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.QueryRef;
import dev.untaint.api.UntaintException;
import dev.untaint.config.ServiceProcessConfig;
import dev.untaint.config.tls.CertificateMonitor;
import dev.untaint.json.EmbeddedOutput;
import dev.untaint.metrics.MetricsPage;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.JsonMarker;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Limits;
import dev.untaint.protocol.message.ContextMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.MessagePolicy;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.Routed;
import dev.untaint.runtime.handler.CauseTokens;
import dev.untaint.runtime.handler.ContextTickets;
import dev.untaint.runtime.handler.Outcomes;
import dev.untaint.runtime.handler.ServiceHost;
import dev.untaint.runtime.http.CallRequest;
import dev.untaint.runtime.http.CallResponse;
import dev.untaint.runtime.http.IngressBackend;
import dev.untaint.shard.IngressRequest;
import dev.untaint.shard.host.ShardHost;
import dev.untaint.shard.stream.Counter;
import dev.untaint.transport.NodeHost;
import dev.untaint.transport.TransportListener;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects the ingress and the transport to the {@link ShardHost}, once that exists. Confined to the event loop. */
final class ShardAdapter implements IngressBackend, TransportListener {
    private final String service;
    private final Path dataDirectory;
    private final boolean httpCallsEnabled;
    private final Limits limits;
    private final ContextTickets tickets;
    private final CauseTokens causeTokens;
    private final MemberRegistration registration;
    private final CertificateMonitor certificates;
    private @Nullable ShardHost shards;
    private @Nullable ServiceHost code;
    private int runningCallCount;

    /** Without {@code httpCallsEnabled}, the ingress refuses calls, which would bypass the embedding application. */
    ShardAdapter(
            ServiceProcessConfig node,
            NodeHost host,
            Limits limits,
            MemberRegistration registration,
            boolean httpCallsEnabled) {
        this.limits = limits;
        this.registration = registration;
        this.service = node.service();
        this.dataDirectory = node.dataDirectory();
        this.httpCallsEnabled = httpCallsEnabled;
        this.certificates = host.getCertificates();
        this.causeTokens = CauseTokens.create(host.getClusterFile());
        this.tickets = new ContextTickets(
                node.getNodeId(), host.getLoop(), host.getEnvironment(), host.getDirectory()::findService);
    }

    ContextTickets getTickets() {
        return tickets;
    }

    int getLayoutVersion() {
        return shards == null ? 0 : shards.getTopology().getVersion();
    }

    boolean hasRunningCalls() {
        return runningCallCount > 0;
    }

    void start(ShardHost created, ServiceHost serviceCode) {
        code = serviceCode;
        serviceCode.setCauseTokens(causeTokens);
        shards = created;
        created.start();
    }

    void stop(Runnable onStopped) {
        if (shards == null) {
            onStopped.run();
        } else {
            shards.stop(onStopped);
        }
    }

    @Override
    public void submit(CallRequest request, Consumer<CallResponse> respond) {
        if (!httpCallsEnabled) {
            throw new InvalidRequestException("this shard is embedded: call the application's own server");
        }
        call(request, null, null, respond);
    }

    boolean isEmbedded() {
        return !httpCallsEnabled;
    }

    /** The owner of the key may be embedded. Only a caller with the handler's own type can read its fields. */
    private CallOutput convertOutput(CallOutput output, String handler, @Nullable Class<?> callerType) {
        if (output.outcome() != Outcome.OK || !JsonMarker.isMarked(output.body())) {
            return output;
        }
        try {
            Class<?> type = Objects.requireNonNull(code).getOutputType(handler);
            return type == callerType
                    ? output
                    : new CallOutput(Outcome.OK, EmbeddedOutput.toResponse(output.body(), type));
        } catch (RuntimeException _) {
            return new CallOutput(
                    Outcome.OUTCOME_UNKNOWN,
                    "this version cannot read the handler's output".getBytes(StandardCharsets.UTF_8));
        }
    }

    /**
     * With a {@code context} header, the call joins that request, and otherwise it starts one.
     *
     * @param ref null for an HTTP client, which has no {@code context}
     */
    void call(
            CallRequest request,
            @Nullable String context,
            @Nullable HandlerRef<?, ?> ref,
            Consumer<CallResponse> respond) {
        if (!request.service().equals(service)) {
            throw new InvalidRequestException(
                    "unknown service '%s': this shard serves '%s'".formatted(request.service(), service));
        }
        if (shards == null) {
            throw new UntaintException(ErrorCode.UNAVAILABLE, "the shard is starting");
        }
        if (context != null) {
            var target =
                    new CallTarget(service, request.key(), request.handler(), ref instanceof QueryRef, request.body());
            tickets.join(context, target, limits, output -> {
                runningCallCount--;
                respond.accept(toCallResponse(output, Ids.NONE, 0, false));
            });
            runningCallCount++;
            return;
        }
        Cause cause =
                request.cause() == null || isQuery(request.handler()) ? null : causeTokens.verify(request.cause());
        runningCallCount++;
        shards.submit(
                new IngressRequest(
                        request.key(),
                        request.handler(),
                        request.principal(),
                        request.traceId(),
                        request.body(),
                        request.idempotencyKey(),
                        request.inputDigest(),
                        false,
                        cause),
                response -> {
                    runningCallCount--;
                    respond.accept(toCallResponse(
                            convertOutput(response.output(), request.handler(), ref == null ? null : ref.outputType()),
                            response.requestId(),
                            response.epoch(),
                            response.underRepair()));
                });
    }

    private boolean isQuery(String handler) {
        HandlerInfo info = Objects.requireNonNull(code).findHandler(handler);
        return info != null && info.query();
    }

    boolean isReady() {
        return findReadinessError().isEmpty();
    }

    @Override
    public Optional<String> findReadinessError() {
        return certificates
                .findError()
                .or(() -> shards == null ? Optional.of("the process is starting") : shards.findReadinessError());
    }

    @Override
    public long getCallCount() {
        return shards == null ? 0 : shards.getCounts().getOrDefault(Counter.CALLS, 0L);
    }

    @Override
    public MetricsPage createMetricsPage() {
        MetricsPage page = ShardMetricsPage.create(isReady(), shards);
        page.addDisk(dataDirectory);
        certificates.findExpiry().ifPresent(page::addCertificateExpiry);
        if (code != null) {
            code.addMetrics(page);
        }
        return page;
    }

    @Override
    public void onMessage(int senderNodeId, Message message) {
        if (message instanceof PlacementMessage.Update) {
            registration.onHeartbeatResponse();
        }
        if (message instanceof ContextMessage context) {
            tickets.onMessage(senderNodeId, context);
        } else if (shards != null) {
            shards.onMessage(senderNodeId, message);
        }
    }

    @Override
    public void onUndelivered(Routed message) {
        if (shards != null) {
            shards.onUndelivered(message);
        }
    }

    @Override
    public void onDisconnect(int nodeId) {
        if (shards != null) {
            shards.onDisconnect(nodeId);
        }
    }

    @Override
    public int findResponder(int receiverId, MessagePolicy.Awaited kind, long id) {
        return shards == null ? MessagePolicy.NO_RESPONDER : shards.findResponder(receiverId, kind, id);
    }

    private static CallResponse toCallResponse(CallOutput output, long requestId, int epoch, boolean underRepair) {
        ErrorCode error = output.outcome() == Outcome.OK ? null : Outcomes.toErrorCode(output.outcome());
        return new CallResponse(error, output.body(), requestId, epoch, underRepair);
    }
}
