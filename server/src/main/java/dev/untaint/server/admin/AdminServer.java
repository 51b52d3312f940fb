package dev.untaint.server.admin;

import dev.untaint.analysis.report.scan.MemoryBudgetException;
import dev.untaint.analysis.report.scan.ReportException;
import dev.untaint.analysis.selection.SelectionException;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.control.membership.NodeReport;
import dev.untaint.metrics.MetricsPage;
import dev.untaint.server.admin.access.AuditEndpoints;
import dev.untaint.server.admin.access.RefusalAudit;
import dev.untaint.server.admin.access.TokenEndpoints;
import dev.untaint.server.admin.backup.BackupEndpoints;
import dev.untaint.server.admin.cache.Reports;
import dev.untaint.server.admin.cluster.AbortEndpoint;
import dev.untaint.server.admin.cluster.ChildEndpoints;
import dev.untaint.server.admin.cluster.ClusterEndpoints;
import dev.untaint.server.admin.cluster.HistoryEndpoints;
import dev.untaint.server.admin.cluster.LayoutEndpoints;
import dev.untaint.server.admin.cluster.LossEndpoints;
import dev.untaint.server.admin.cluster.PlacementEndpoints;
import dev.untaint.server.admin.cluster.ThroughputEndpoint;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.http.ConnectionLimiter;
import dev.untaint.server.admin.http.ConsoleFiles;
import dev.untaint.server.admin.http.GuardedResponse;
import dev.untaint.server.admin.http.HeadRequests;
import dev.untaint.server.admin.http.ListLimiter;
import dev.untaint.server.admin.http.ResponseFraming;
import dev.untaint.server.admin.http.RouteList;
import dev.untaint.server.admin.repair.ContainmentEndpoints;
import dev.untaint.server.admin.repair.PlanEndpoints;
import dev.untaint.server.admin.repair.RepairEndpoints;
import dev.untaint.server.admin.report.ExpiredWorkEndpoint;
import dev.untaint.server.admin.report.ExplainEndpoint;
import dev.untaint.server.admin.report.OldResubmissionList;
import dev.untaint.server.admin.report.ReportEndpoints;
import dev.untaint.server.admin.report.WorklistEndpoints;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.AdminTls;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import dev.untaint.server.admin.scan.ScanThreads;
import dev.untaint.server.admin.search.InputEndpoints;
import dev.untaint.server.admin.search.LookupEndpoints;
import dev.untaint.server.admin.search.SearchEndpoints;
import dev.untaint.server.admin.state.ChangeEndpoint;
import dev.untaint.server.admin.state.ImportEndpoint;
import dev.untaint.server.admin.state.ScanEndpoint;
import dev.untaint.server.replica.NodeReplicas;
import dev.untaint.server.replica.ReplacementMonitor;
import dev.untaint.transport.ProcessLimits;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** The HTTP server of a log node: authentication, error responses and health. Each call has a virtual thread. */
public final class AdminServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
    private static final long MAX_BODY_BYTES = 16 << 20;
    private static final int MAX_LISTS = Math.clamp(Runtime.getRuntime().maxMemory() / (128 << 20), 4, 256);
    private static final long MAX_UPLOAD_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private final NodeReplicas replicas;
    private final AdminServices services;
    private final ScanThreads scans = new ScanThreads();
    private final Reports reports;
    private final RefusalAudit refusals;
    private final Javalin server;

    public AdminServer(NodeReplicas replicas, Supplier<ClusterFile> cluster, Supplier<NodeReport> report) {
        this.replicas = replicas;
        services = AdminServices.create(replicas, cluster);
        reports = new Reports(services);
        refusals = new RefusalAudit(services);
        server = Javalin.create(config -> {
            RouteList.register(config, AccessControl.INTERNAL_PATH + "routes");
            configureNodeServer(config, cluster.get(), cluster.get().getNode(replicas.getNodeName()), report);
            ConsoleFiles.register(config);
            ResponseFraming.register(config, replicas.getDataDirectory());
            HeadRequests.register(config);
            registerRoutes(config.routes, cluster);
            new ConnectionLimiter(ProcessLimits.getMaxHttpConnections(), MAX_BODY_BYTES, MAX_UPLOAD_BYTES)
                    .register(config);
            new AccessControl(services).registerAfterUpload(config.routes);
            // A client's call waits for the calls that it forwards, so those must not compete with it.
            new ListLimiter(MAX_LISTS, LeaderClient::isForwarded).register(config);
            new ListLimiter(MAX_LISTS, context -> !LeaderClient.isForwarded(context)).register(config);
        });
    }

    /** Configures what this server has in common with an {@link IdleServer}. */
    static void configureNodeServer(
            JavalinConfig config, ClusterFile cluster, NodeConfig node, Supplier<NodeReport> report) {
        config.startup.showJavalinBanner = false;
        config.startup.showOldJavalinVersionWarning = false;
        config.startup.startupWatcherEnabled = false;
        config.concurrency.useVirtualThreads = true;
        config.http.maxRequestSize = MAX_BODY_BYTES;
        config.http.compressionStrategy = CompressionStrategy.NONE;
        AdminTls.configureServer(config, cluster, node);
        config.routes.get("/health/live", context -> Json.respond(context, Map.of("status", "live")));
        config.routes.get(
                ReplacementMonitor.REPORT_PATH,
                context -> context.contentType(ContentType.APPLICATION_OCTET_STREAM)
                        .result(NodeReport.CODEC.encode(report.get())));
    }

    public void start(InetSocketAddress address) {
        server.start(address.getHostString(), address.getPort());
    }

    private void registerRoutes(RoutesConfig routes, Supplier<ClusterFile> cluster) {
        new AccessControl(services).register(routes);
        routes.beforeMatched("/v1/*", context -> {
            if (!context.path().startsWith(AccessControl.INTERNAL_PATH)) {
                QueryCheck.checkCall(context);
            }
        });
        routes.get(
                "/metrics",
                context -> context.contentType(MetricsPage.CONTENT_TYPE)
                        .result(replicas.createMetricsPage().toBytes()));
        routes.get("/health/ready", this::checkReady);
        new PlanEndpoints(services).register(routes);
        new RepairEndpoints(services, reports).register(routes);
        new GroupReportEndpoints(services, scans).register(routes);
        new ReportEndpoints(services, reports).register(routes);
        new WorklistEndpoints(services, reports).register(routes);
        new ContainmentEndpoints(services).register(routes);
        new OldResubmissionList(services).register(routes);
        new SearchEndpoints(services).register(routes);
        new InputEndpoints(services).register(routes);
        new LookupEndpoints(services).register(routes);
        new ExplainEndpoint(services).register(routes);
        new ChildEndpoints(services).register(routes);
        new ExpiredWorkEndpoint(services).register(routes);
        new AbortEndpoint(services).register(routes);
        new TokenEndpoints(services).register(routes);
        new AuditEndpoints(services).register(routes);
        refusals.register(routes);
        new LossEndpoints(services, cluster).register(routes);
        new BackupEndpoints(services).register(routes);
        new ClusterEndpoints(services).register(routes);
        new HistoryEndpoints(services, scans).register(routes);
        new ScanEndpoint(services, cluster.get().clusterId()).register(routes);
        new ImportEndpoint(services).register(routes);
        new ChangeEndpoint(services, cluster.get().clusterId()).register(routes);
        new ThroughputEndpoint(services).register(routes);
        new PlacementEndpoints(services.local(), services.routing()).register(routes);
        new LayoutEndpoints(services.local(), services.routing(), cluster).register(routes);
        routes.exception(HttpResponseException.class, this::respondWithError);
        routes.exception(Exception.class, this::respondWithError);
    }

    private void checkReady(Context context) {
        String error = replicas.getReadinessError();
        if (!error.isEmpty()) {
            throw ApiException.createUnavailable(error);
        }
        if (replicas.isAwaitingCheck()) {
            context.header(LogIds.UNCHECKED_HEADER, "true");
        }
        Json.respond(context, Map.of("status", "ready"));
    }

    private void respondWithError(Exception failure, Context context) {
        ApiException error = toApiException(failure, context);
        refusals.recordRefusal(context, error);
        if (!context.res().isCommitted()) {
            context.res().resetBuffer();
            if (error.getStatus() == HttpStatus.UNAUTHORIZED) {
                context.header(Header.WWW_AUTHENTICATE, "Bearer");
            }
            Json.respond(
                    context.status(error.getStatus()),
                    error.isNotReady()
                            ? Map.of("ready", false)
                            : Map.of("error", error.getCode(), "message", String.valueOf(error.getMessage())));
            return;
        }
        if (failure instanceof MemoryBudgetException) {
            LOG.warn("{} is cut off with {}: {}", context.path(), error.getCode(), error.getMessage());
        }
        try {
            // A list that breaks off must not look complete.
            context.res().sendError(GuardedResponse.ABORT_STATUS);
        } catch (IOException abortFailure) {
            LOG.debug("the connection of {} was already closed", context.path(), abortFailure);
        }
    }

    private static ApiException toApiException(Exception failure, Context context) {
        return switch (failure) {
            case ApiException error -> error;
            case HttpResponseException error
            when error.getStatus() == HttpStatus.CONTENT_TOO_LARGE.getCode() ->
                ApiException.createInvalid("the body exceeds the limit of " + MAX_BODY_BYTES + " bytes");
            case HttpResponseException error ->
                new ApiException(
                        HttpStatus.forStatus(error.getStatus()), "invalid_request", String.valueOf(error.getMessage()));
            case IOException _, UncheckedIOException _, JacksonIOException _, InterruptedException _ ->
                ApiException.createUnavailable("a connection failed: " + failure);
            case MemoryBudgetException error ->
                new ApiException(
                        HttpStatus.INSUFFICIENT_STORAGE, "memory_budget_exceeded", String.valueOf(error.getMessage()));
            case UnrecognizedPropertyException error ->
                ApiException.createInvalid("unknown member " + error.getPropertyName() + "; expected one of "
                        + error.getKnownPropertyIds());
            case SelectionException error ->
                switch (error.getReason()) {
                    case INVALID -> ApiException.createInvalid(String.valueOf(error.getMessage()));
                    case EXPIRED -> ApiException.createExpired(String.valueOf(error.getMessage()));
                };
            case ReportException error ->
                switch (error.getReason()) {
                    case NOT_FOUND -> ApiException.createNotFound(String.valueOf(error.getMessage()));
                    case EXPIRED -> ApiException.createExpired(String.valueOf(error.getMessage()));
                    case UNAVAILABLE -> ApiException.createUnavailable(String.valueOf(error.getMessage()));
                };
            case MismatchedInputException error
            when !error.getPath().isEmpty() ->
                ApiException.createInvalid(error.getPath().stream()
                        .map(JacksonException.Reference::getPropertyName)
                        .filter(Objects::nonNull)
                        .collect(Collectors.joining(".", "the member ", " has a value of the wrong type")));
            case JacksonException error ->
                ApiException.createInvalid(RefusalAudit.MALFORMED_BODY + ": " + error.getOriginalMessage());
            default -> {
                LOG.error("{} {} failed", context.method(), context.path(), failure);
                yield new ApiException(HttpStatus.INTERNAL_SERVER_ERROR, "internal_error", failure.toString());
            }
        };
    }

    @Override
    public void close() {
        server.stop();
        reports.close();
        scans.close();
        services.leaders().close();
    }
}
