package dev.untaint.server.admin;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.tls.CertificateMonitor;
import dev.untaint.control.membership.NodeReport;
import dev.untaint.metrics.MetricsPage;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.http.ConnectionLimiter;
import dev.untaint.server.admin.http.HeadRequests;
import dev.untaint.transport.ProcessLimits;
import io.javalin.Javalin;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import java.util.Map;
import java.util.function.Supplier;

/** The HTTP server of a spare, or of a replaced log node: health and metrics. A client moves on at its 503. */
public final class IdleServer implements AutoCloseable {
    private static final long MAX_BODY_BYTES = 16 << 20;

    private final NodeConfig node;
    private final String bindHost;
    private final Supplier<String> unreadyReason;
    private final CertificateMonitor certificates;
    private final Javalin server;

    /** {@code unreadyReason} is empty for a usable spare. */
    public IdleServer(
            ClusterFile cluster, NodeConfig node, Supplier<String> unreadyReason, Supplier<NodeReport> report) {
        this.node = node;
        bindHost = cluster.settings().getBindHost(node);
        this.unreadyReason = unreadyReason;
        certificates = new CertificateMonitor(cluster, node.name());
        server = Javalin.create(config -> {
            AdminServer.configureNodeServer(config, cluster, node, report);
            HeadRequests.register(config);
            config.routes.get("/health/ready", this::checkReady);
            config.routes.get("/metrics", this::respondWithMetrics);
            config.routes.exception(
                    NotFoundResponse.class,
                    (_, context) ->
                            respondUnavailable(context, node.name() + " runs no replica; call another log node"));
            new ConnectionLimiter(ProcessLimits.getMaxHttpConnections(), MAX_BODY_BYTES, MAX_BODY_BYTES)
                    .register(config);
        });
    }

    public void start() {
        server.start(bindHost, node.getBaseUrl().getPort());
    }

    @Override
    public void close() {
        server.stop();
    }

    private String getError() {
        String reason = unreadyReason.get();
        return reason.isEmpty() ? certificates.findError().orElse("") : reason;
    }

    private void checkReady(Context context) {
        String error = getError();
        if (error.isEmpty()) {
            Json.respond(context, Map.of("status", "ready"));
        } else {
            respondUnavailable(context, error);
        }
    }

    private void respondWithMetrics(Context context) {
        MetricsPage page = new MetricsPage(getError().isEmpty());
        certificates.findExpiry().ifPresent(page::addCertificateExpiry);
        page.addGauge("spare", getError().isEmpty() ? 1 : 0);
        context.contentType(MetricsPage.CONTENT_TYPE).result(page.toBytes());
    }

    private static void respondUnavailable(Context context, String message) {
        Json.respond(
                context.status(HttpStatus.SERVICE_UNAVAILABLE), Map.of("error", "unavailable", "message", message));
    }
}
