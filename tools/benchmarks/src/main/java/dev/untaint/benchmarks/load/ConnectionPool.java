package dev.untaint.benchmarks.load;

import dev.untaint.config.tls.ClusterTls;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one event loop to one gateway shard, opened on demand. Owned by that event loop.
 *
 * <p>At {@code maxConnectionCount}, requests queue, and their latency includes the wait. At {@link #MAX_QUEUE_LENGTH}
 * they fail. When a connection attempt fails, the queued requests go to other gateways.
 */
final class ConnectionPool {
    private static final int MAX_QUEUE_LENGTH = 100_000;
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
    /** A gateway that has requests and has answered none for this long gets no further ones. */
    private static final long UNRESPONSIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long RECONNECT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Without this bound, a short stall opens a connection per queued request, which prolongs the stall. */
    private static final int MAX_CONNECTING_COUNT = 4;

    private final Bootstrap bootstrap;
    private final String host;
    private final int maxConnectionCount;
    private final Set<Connection> connections = new HashSet<>();
    private final Deque<Connection> idle = new ArrayDeque<>();
    private final Deque<Exchange> queue = new ArrayDeque<>();
    private final Consumer<Exchange> reroute;
    private int connectingCount;
    private long progressNanos;
    private long connectFailureNanos;
    private boolean connectFailed;

    ConnectionPool(
            EventLoop eventLoop,
            InetSocketAddress address,
            @Nullable SSLContext tls,
            int maxConnectionCount,
            Consumer<Exchange> reroute) {
        this.reroute = reroute;
        this.host = address.getHostString() + ":" + address.getPort();
        this.maxConnectionCount = maxConnectionCount;
        bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .remoteAddress(address)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(new SslHandler(ClusterTls.createEngine(tls, true)));
                        }
                        channel.pipeline()
                                .addLast(new HttpResponseDecoder(new HttpDecoderConfig().setValidateHeaders(false)));
                    }
                });
    }

    /** Returns whether the gateway takes requests. If it has refused a connection, this periodically tries another. */
    boolean checkAvailable(long nowNanos) {
        if (connectFailed && connectingCount == 0 && nowNanos - connectFailureNanos > RECONNECT_NANOS) {
            connect();
        }
        return !connectFailed && (isIdle() || nowNanos - progressNanos < UNRESPONSIVE_NANOS);
    }

    private boolean isIdle() {
        return queue.isEmpty() && idle.size() == connections.size();
    }

    void send(Exchange exchange) {
        if (isIdle()) {
            progressNanos = System.nanoTime();
        }
        Connection connection = idle.pollLast();
        if (connection != null) {
            connection.send(exchange);
        } else if (queue.size() < MAX_QUEUE_LENGTH) {
            queue.add(exchange);
            connectIfNeeded();
        } else {
            exchange.fail();
        }
    }

    void recordResponse() {
        progressNanos = System.nanoTime();
    }

    void release(Connection connection) {
        Exchange next = queue.poll();
        if (next == null) {
            idle.add(connection);
        } else {
            connection.send(next);
        }
    }

    void remove(Connection connection) {
        connections.remove(connection);
        idle.remove(connection);
        connectIfNeeded();
    }

    void failTimedOutRequests(long nowNanos) {
        while (!queue.isEmpty() && queue.element().hasTimedOut(nowNanos)) {
            queue.remove().fail();
        }
        List.copyOf(connections).forEach(connection -> connection.closeIfTimedOut(nowNanos));
    }

    private void connectIfNeeded() {
        if (connectingCount < Math.min(queue.size(), MAX_CONNECTING_COUNT)
                && connections.size() + connectingCount < maxConnectionCount) {
            connect();
        }
    }

    private void connect() {
        connectingCount++;
        ChannelFuture attempt = bootstrap.connect();
        // A new task, because an attempt that fails at once would otherwise recurse through the whole queue.
        attempt.addListener(done -> bootstrap.config().group().execute(() -> finishConnecting(attempt)));
    }

    private void finishConnecting(ChannelFuture attempt) {
        connectingCount--;
        connectFailed = !attempt.channel().isActive();
        if (!connectFailed) {
            var connection = new Connection(this, attempt.channel(), host);
            attempt.channel().pipeline().addLast(connection);
            connections.add(connection);
            release(connection);
            connectIfNeeded();
            return;
        }
        connectFailureNanos = System.nanoTime();
        List<Exchange> unsent = List.copyOf(queue);
        queue.clear();
        unsent.forEach(reroute);
    }
}
