package dev.untaint.runtime.http;

import dev.untaint.transport.NodeEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 server on an event loop, with keep-alive, pipelining and the bounds of {@link HttpLimits}.
 *
 * <p>Its state is confined to the loop. The constructor and {@link #close} are for other threads.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpServer implements AutoCloseable {
    private static final long ACTIVE_CLIENT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int TICKS_PER_IDLE_TIMEOUT = 10;
    private static final int RESERVED_CONNECTIONS_DIVISOR = 16;
    private static final WriteBufferWaterMark WRITE_BUFFER =
            new WriteBufferWaterMark(HttpLimits.WRITE_BUFFER_BYTES / 2, HttpLimits.WRITE_BUFFER_BYTES);

    private final NodeEventLoop loop;
    private final HttpLimits limits;
    private final RequestHandler handler;
    private final @Nullable SSLContext tls;
    private final Set<HttpConnection> connections = new HashSet<>();
    /** The connections without a running request, in the order in which their last one ended. */
    private final SequencedSet<HttpConnection> waitingConnections = new LinkedHashSet<>();

    private final BufferBudget requestBudget;
    private final BufferBudget responseBudget;
    private final Channel listener;
    private final Future<?> ticker;
    private volatile boolean stopping;
    private long lastCallNanos = System.nanoTime() - ACTIVE_CLIENT_NANOS;

    /**
     * Starts to listen, with plain HTTP if {@code tls} is null.
     *
     * @throws UncheckedIOException if {@code address} cannot be bound
     */
    public HttpServer(
            NodeEventLoop loop,
            InetSocketAddress address,
            HttpLimits limits,
            RequestHandler handler,
            @Nullable SSLContext tls) {
        this.tls = tls;
        this.loop = loop;
        this.limits = limits;
        this.handler = handler;
        this.requestBudget = new BufferBudget(limits.maxTotalBodyBytes());
        this.responseBudget = new BufferBudget(limits.maxTotalResponseBytes());
        this.listener = loop.listen(address, this::accept);
        int tickMillis = limits.idleTimeoutMillis() / TICKS_PER_IDLE_TIMEOUT;
        this.ticker = loop.scheduleRepeatedly(
                tickMillis, () -> List.copyOf(connections).forEach(connection -> connection.tick(tickMillis)));
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Stops listening, and lets each further response close its connection, so that clients move to other servers. */
    public void stopAccepting() {
        listener.close().syncUninterruptibly();
        stopping = true;
    }

    /** Returns whether closing the connections now could lose a request. Not for the loop's own thread. */
    public boolean hasActiveClients() {
        return loop.call(() -> connections.size() > waitingConnections.size()
                || (!connections.isEmpty() && System.nanoTime() - lastCallNanos < ACTIVE_CLIENT_NANOS));
    }

    boolean isStopping() {
        return stopping;
    }

    /** Stops listening, flushes the finished responses and closes every connection. */
    @Override
    public void close() {
        ticker.cancel(false);
        listener.close().syncUninterruptibly();
        loop.run(() -> List.copyOf(connections).forEach(HttpConnection::close));
    }

    NodeEventLoop getLoop() {
        return loop;
    }

    HttpLimits getLimits() {
        return limits;
    }

    RequestHandler getHandler() {
        return handler;
    }

    BufferBudget getRequestBudget() {
        return requestBudget;
    }

    BufferBudget getResponseBudget() {
        return responseBudget;
    }

    void markRunning(HttpConnection connection) {
        waitingConnections.remove(connection);
    }

    void markWaiting(HttpConnection connection) {
        lastCallNanos = System.nanoTime();
        waitingConnections.addLast(connection);
    }

    private void removeConnection(HttpConnection connection) {
        connections.remove(connection);
        waitingConnections.remove(connection);
    }

    /** Calls never occupy all connections, so a health check always finds one to replace. */
    boolean isAtCallLimit() {
        int reservedCount = Math.ceilDiv(limits.maxConnections(), RESERVED_CONNECTIONS_DIVISOR);
        return connections.size() - waitingConnections.size() >= limits.maxConnections() - reservedCount;
    }

    String describeConnectionLimit() {
        return "the shard has reached its limit of " + limits.maxConnections() + " connections";
    }

    private void accept(Channel channel) {
        if (connections.size() >= limits.maxConnections() && !waitingConnections.isEmpty()) {
            HttpConnection oldest = waitingConnections.getFirst();
            removeConnection(oldest);
            oldest.evict(describeConnectionLimit());
        }
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setWriteBufferWaterMark(WRITE_BUFFER);
        HttpConnection connection = new HttpConnection(this, channel);
        connections.add(connection);
        markWaiting(connection);
        channel.closeFuture().addListener(closed -> removeConnection(connection));
        channel.pipeline()
                .addLast(new HttpResponseEncoder(), new RequestDecoder(limits, connection::reserveDecoderBytes));
        if (tls != null) {
            ClientCertificateHandler.addTls(channel.pipeline(), tls);
        }
        channel.pipeline().addLast(connection);
    }
}
