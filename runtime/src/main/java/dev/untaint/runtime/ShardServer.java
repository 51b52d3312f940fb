package dev.untaint.runtime;

import dev.untaint.api.Application;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.Service;
import dev.untaint.api.UntaintException;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.JoinedNodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.ServiceProcessConfig;
import dev.untaint.config.Settings;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.model.step.Limits;
import dev.untaint.runtime.handler.HandlerScheduler;
import dev.untaint.runtime.handler.ServiceHost;
import dev.untaint.runtime.http.CallRequest;
import dev.untaint.runtime.http.CallResponse;
import dev.untaint.runtime.http.HttpLimits;
import dev.untaint.runtime.http.HttpServer;
import dev.untaint.runtime.http.Ingress;
import dev.untaint.runtime.http.IngressGuard;
import dev.untaint.runtime.store.StoreDirectory;
import dev.untaint.shard.Shard;
import dev.untaint.shard.host.ShardHost;
import dev.untaint.shard.host.ShardStores;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.transport.NodeEventLoop;
import dev.untaint.transport.NodeHost;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running process of a service: the {@link ShardHost} with its handlers, stores and transport on one event loop,
 * and its HTTP connections on another. Thread-safe. A crash loses nothing, because the store only caches the log.
 */
public final class ShardServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardServer.class);
    private static final int BACKGROUND_THREADS = 2;
    private static final int FEED_HEAP_DIVISOR = 4;
    private static final long DRAIN_TIMEOUT_SECONDS =
            (ShardHost.MAX_HANDOVER_MILLIS + Shard.MAX_DRAIN_MILLIS) / 1_000 + 10;

    private static final Duration FORWARDING_TIMEOUT = Duration.ofMillis(Shard.MAX_DRAIN_MILLIS);
    private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration FORWARDING_POLL_INTERVAL = Duration.ofMillis(10);

    static {
        RepairWarmUp.prepareClasses();
    }

    private final NodeHost host;
    private final NodeEventLoop httpLoop = new NodeEventLoop("http");
    private final MemberRegistration registration;
    private final ShardAdapter adapter;
    private final StoreDirectory stores;

    /** Each fails a call of an {@link EmbeddedShard} that has no response yet. */
    private final Set<Runnable> callCancellations = ConcurrentHashMap.newKeySet();

    private @Nullable HttpServer httpServer;

    private final List<Thread> pollers = new ArrayList<>();
    private boolean closed;

    /** The event loop answers no further call. */
    private volatile boolean stopped;

    private ShardServer(Path clusterFile, ServiceProcessConfig node, boolean httpCallsEnabled) {
        host = new NodeHost(clusterFile, node, BACKGROUND_THREADS);
        registration = new MemberRegistration(node, host::getWrittenClusterFile);
        adapter = new ShardAdapter(
                node, host, createOptions(host.getClusterFile().settings()).limits(), registration, httpCallsEnabled);
        stores = new StoreDirectory(node.dataDirectory(), host.getClusterFile().clusterId(), node.getNodeId());
    }

    /**
     * Starts the service node {@code nodeName} of {@code clusterFile}. It returns once the ports are bound; the shard
     * answers when it has recovered, which {@link #isReady} and {@code GET /health/ready} report.
     *
     * @throws InvalidConfigException if the file is invalid, or the node or its service is unknown
     * @throws UncheckedIOException if a port cannot be bound
     */
    public static ShardServer start(Path clusterFile, String nodeName, Application application) {
        return start(clusterFile, nodeName, application, true);
    }

    static ShardServer start(Path clusterFile, String nodeName, Application application, boolean httpCallsEnabled) {
        ClusterFile cluster = ClusterFile.read(clusterFile);
        ServiceProcessConfig node = cluster.getServiceProcess(nodeName);
        Service service = application.services(cluster.applicationSettings()).stream()
                .filter(candidate -> candidate.name().equals(node.service()))
                .findFirst()
                .orElseThrow(() -> new InvalidConfigException(
                        "application '%s' has no service '%s'".formatted(application.name(), node.service())));
        node.createDataDirectory();
        ShardServer server = new ShardServer(clusterFile, node, httpCallsEnabled);
        try {
            server.open(cluster, node, service);
            return server;
        } catch (RuntimeException | Error e) {
            server.close();
            throw e;
        }
    }

    /** Runs a call for an {@link EmbeddedShard}. */
    CompletableFuture<CallResponse> submit(CallRequest request, @Nullable String context, HandlerRef<?, ?> handler) {
        CompletableFuture<CallResponse> response = new CompletableFuture<>();
        Runnable cancellation = () ->
                response.completeExceptionally(new UntaintException(ErrorCode.OUTCOME_UNKNOWN, "the shard was closed"));
        callCancellations.add(cancellation);
        var _ = response.whenComplete((_, _) -> callCancellations.remove(cancellation));
        var _ = CompletableFuture.completedFuture(request)
                .thenAcceptAsync(_ -> adapter.call(request, context, handler, response::complete), host.getLoop())
                .exceptionally(error -> {
                    response.completeExceptionally(error);
                    return null;
                });
        if (stopped) {
            cancellation.run();
        }
        return response;
    }

    /** Returns whether the process serves a shard, or stands by for its own. */
    public synchronized boolean isReady() {
        return !closed && host.getLoop().call(adapter::isReady);
    }

    /** Hands the shards over to other processes if it can, finishes the running requests, and frees every resource. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        pollers.forEach(Thread::interrupt);
        CompletableFuture<Boolean> drained = new CompletableFuture<>();
        host.getLoop().execute(() -> adapter.stop(() -> drained.complete(true)));
        if (!drained.completeOnTimeout(false, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join()) {
            LOG.warn("The shard did not drain within {} s", DRAIN_TIMEOUT_SECONDS);
        }
        awaitForwardedCalls();
        if (httpServer != null) {
            httpServer.close();
        }
        httpLoop.close();
        stopped = true;
        callCancellations.forEach(Runnable::run);
        host.close();
        stores.close();
    }

    private void awaitForwardedCalls() {
        HttpServer http = httpServer;
        if (http != null) {
            http.stopAccepting();
        }
        waitWhile(() -> host.getLoop().call(adapter::hasRunningCalls), FORWARDING_TIMEOUT);
        waitWhile(() -> http != null && http.hasActiveClients(), CLIENT_TIMEOUT);
    }

    private static void waitWhile(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (condition.getAsBoolean() && System.nanoTime() < deadlineNanos) {
            LockSupport.parkNanos(FORWARDING_POLL_INTERVAL.toNanos());
        }
    }

    /**
     * The transport is bound first, which keeps a second process of this node away from the stores. HTTP is bound last,
     * so that clients use another process until this one can take their requests.
     */
    private void open(ClusterFile cluster, ServiceProcessConfig node, Service service) {
        Settings settings = cluster.settings();
        NodeEventLoop loop = host.getLoop();
        host.start(adapter);
        ShardStores.Stores homeStores = node instanceof ServiceNodeConfig ? stores.openStores(node.getNodeId()) : null;
        ServiceHost code = new ServiceHost(
                service,
                loop,
                HandlerScheduler.create(),
                adapter.getTickets(),
                settings.servesDevelopmentHandlers(),
                adapter.isEmbedded());

        loop.run(() -> {
            var shards = new ShardHost(
                    cluster.createMember(node),
                    cluster.toTopology(),
                    createOptions(settings),
                    host.getEnvironment(),
                    code,
                    stores,
                    host.getDirectory()::putMember);
            if (node instanceof ServiceNodeConfig home && homeStores != null) {
                shards.addHomeShard(home.toShardInfo(), homeStores);
            }
            adapter.start(shards, code);
        });
        if (node instanceof JoinedNodeConfig joined) {
            pollers.add(Thread.ofPlatform()
                    .daemon()
                    .start(() -> ClusterJoin.followClusterFile(
                            joined, host::getClusterFile, () -> loop.call(adapter::getLayoutVersion))));
        }
        if (cluster.addedNodes().contains(node.name())) {
            pollers.add(Thread.ofPlatform().daemon().start(registration::maintainRegistration));
        }
        HttpLimits httpLimits = HttpLimits.create(settings.maxKeyBytes(), settings.maxRequestBodyBytes());
        httpServer = new HttpServer(
                httpLoop,
                new InetSocketAddress(
                        settings.getBindHost(node), node.getBaseUrl().getPort()),
                httpLimits,
                IngressGuard.protect(new Ingress(adapter, httpLoop, loop), service, host::getClusterFile, httpLoop),
                ClusterTls.find(cluster)
                        .map(tls -> tls.createNodeContext(node.name(), Authority.GATEWAY))
                        .orElse(null));
        LOG.info("Shard {} listens on {}", node.name(), node.httpUrl());
    }

    private static ShardOptions createOptions(Settings settings) {
        Limits limits = new Limits(
                settings.maxKeyBytes(),
                settings.maxValueBytes(),
                settings.maxRequestBodyBytes(),
                settings.maxFieldsPerKey(),
                settings.maxCallsPerRequest(),
                settings.maxCallDepth());
        ShardOptions defaults = ShardOptions.DEFAULTS;
        return new ShardOptions(
                        limits,
                        settings.trackingEnabled(),
                        defaults.cacheBytes(),
                        defaults.timeoutMillis(),
                        Runtime.getRuntime().maxMemory() / FEED_HEAP_DIVISOR)
                .withBacklogForHeap(Runtime.getRuntime().maxMemory());
    }
}
