package dev.untaint.benchmarks.load;

import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.examples.tamberlo.Gateway;
import dev.untaint.model.topology.Topology;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends a workload to the gateway over HTTP. Its threads share nothing: each has its own connections, slice of the
 * requests and sample log. Several generators can split a run in the same way, with one {@link Slice} each.
 */
public final class LoadGenerator implements LoadSource {
    private static final int MAX_CONNECTION_COUNT = 12_000;

    private final Workload workload;
    private final Slice slice;
    private final EventLoopGroup eventLoops;
    private final List<Router> routers = new ArrayList<>();

    /** {@code gateways} holds the HTTP address of each gateway shard, by shard index. {@code tls} is null for HTTP. */
    public LoadGenerator(
            Workload workload,
            Slice slice,
            int threadCount,
            Topology topology,
            List<InetSocketAddress> gateways,
            @Nullable SSLContext tls) {
        this.workload = workload;
        this.slice = slice;
        eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("load", true), EpollIoHandler.newFactory());
        for (int index = 0; index < threadCount; index++) {
            EventLoop eventLoop = eventLoops.next();
            var router = new Router(eventLoop, topology, gateways, tls, MAX_CONNECTION_COUNT / threadCount);
            var _ = eventLoop.scheduleWithFixedDelay(router::failTimedOutRequests, 1, 1, TimeUnit.SECONDS);
            routers.add(router);
        }
    }

    /** Creates a generator for the gateway shards of {@code cluster}. */
    public static LoadGenerator create(Workload workload, Slice slice, int threadCount, ClusterFile cluster) {
        List<InetSocketAddress> gateways = cluster.getServiceNodes().stream()
                .filter(node -> node.service().equals(Gateway.NAME))
                .sorted(Comparator.comparingInt(ServiceNodeConfig::shard))
                .map(NodeConfig::getHttpAddress)
                .toList();
        return new LoadGenerator(
                workload,
                slice,
                threadCount,
                cluster.toTopology(),
                gateways,
                ClusterTls.find(cluster)
                        .map(ClusterTls::createIngressClientContext)
                        .orElse(null));
    }

    @Override
    public LoadRun startOpenLoop(Phase phase, double totalRate, long seed) {
        return start((router, part) -> new OpenLoopDriver(router, workload, phase, part, totalRate, seed));
    }

    @Override
    public LoadRun startClosedLoop(Phase phase, int concurrency, BooleanSupplier isPaused) {
        int threadConcurrency = Math.ceilDiv(concurrency, routers.size());
        return start(
                (router, part) -> new ClosedLoopDriver(router, workload, phase, part, threadConcurrency, isPaused));
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private LoadRun start(BiFunction<Router, Slice, Driver> createDriver) {
        return new LocalLoadRun(IntStream.range(0, routers.size())
                .mapToObj(index -> createDriver.apply(routers.get(index), slice.split(index, routers.size())))
                .toList());
    }
}
