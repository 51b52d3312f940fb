package dev.untaint.transport;

import dev.untaint.config.InvalidConfigException;
import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.environment.Leases;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the peers of a service's process that it still runs while a long task, such as a large step, keeps its event
 * loop from sending heartbeats. They would otherwise take it for failed. It has a thread and connections of its own, so
 * a kill, a freeze or a partition stops the reports too.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class StallReporter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StallReporter.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long INTERVAL_MILLIS = 100;

    /** The connections stay for this long after a report, since stalls come in series. */
    private static final long IDLE_TIMEOUT_MILLIS = 2_000;

    /** What the observed loop saw at its last run of the sampler. */
    private record Sample(long timeMillis, long threadId, int[] peerNodeIds) {}

    /** A peer sends nothing on these connections. */
    private static final class DiscardingHandler extends SimpleChannelInboundHandler<Object> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {}

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("Cannot report a stall to {}", context.channel().remoteAddress(), cause);
            context.close();
        }
    }

    private final Transport transport;
    private final @Nullable TransportSecurity security;
    private final NodeEventLoop loop = new NodeEventLoop("stall-reporter");
    private final Map<Integer, ChannelFuture> connectsByNodeId = new HashMap<>();
    private final Future<?> sampler;
    private volatile Sample sample =
            new Sample(getMonotonicMillis(), Thread.currentThread().threadId(), new int[0]);
    private @Nullable StallClassifier stall;
    private long reportMillis;

    StallReporter(Transport transport, @Nullable TransportSecurity security) {
        this.transport = transport;
        this.security = security;
        sampler = transport
                .getLoop()
                .scheduleRepeatedly(
                        INTERVAL_MILLIS,
                        () -> sample = new Sample(
                                getMonotonicMillis(),
                                Thread.currentThread().threadId(),
                                transport.listConnectedNodeIds()));
        loop.scheduleRepeatedly(INTERVAL_MILLIS, this::reportIfStalled);
    }

    @Override
    public void close() {
        sampler.cancel(false);
        loop.close();
    }

    private void reportIfStalled() {
        Sample last = sample;
        long now = getMonotonicMillis();
        long stallMillis = now - last.timeMillis;
        if (stallMillis >= Leases.HEARTBEAT_MILLIS && isLoopHealthy(last, now)) {
            reportMillis = now;
            // Other processes have no lease to watch, only the silence of their connection.
            boolean reportsToAll = stallMillis >= transport.getOptions().silenceTimeoutMillis() / 2;
            for (int nodeId : last.peerNodeIds) {
                if (reportsToAll || NodeIds.isLogNode(nodeId)) {
                    sendReport(nodeId);
                }
            }
        } else if (now - reportMillis >= IDLE_TIMEOUT_MILLIS) {
            connectsByNodeId.values().forEach(connect -> connect.channel().close());
            connectsByNodeId.clear();
        }
    }

    private boolean isLoopHealthy(Sample last, long nowMillis) {
        long cpuNanos = THREADS.isThreadCpuTimeSupported() ? THREADS.getThreadCpuTime(last.threadId) : 0;
        if (stall == null || stall.getStartMillis() != last.timeMillis) {
            stall = new StallClassifier(last.timeMillis, cpuNanos);
        }
        return stall.isLoopHealthy(nowMillis, cpuNanos);
    }

    private void sendReport(int nodeId) {
        try {
            ChannelFuture previous = connectsByNodeId.get(nodeId);
            ChannelFuture connect = previous != null && previous.channel().isOpen() ? previous : openConnection(nodeId);
            Handshake handshake = transport.createHandshake(nodeId, 0);
            connect.addListener(result -> {
                if (result.isSuccess()) {
                    connect.channel().writeAndFlush(handshake.toFrame(FrameType.STALL));
                }
            });
        } catch (InvalidConfigException e) {
            LOG.debug("Node {} has left the cluster", nodeId, e);
        }
    }

    private ChannelFuture openConnection(int nodeId) {
        SocketAddress address = transport.selectAddresses(nodeId).getLast();
        ChannelFuture connect = loop.connect(address, channel -> {
            if (security != null) {
                security.addHandler(channel, true);
            }
            channel.pipeline().addLast(new DiscardingHandler());
        });
        connectsByNodeId.put(nodeId, connect);
        return connect;
    }

    private static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
