package dev.untaint.runtime.http;

import dev.untaint.api.ErrorCode;
import dev.untaint.transport.NodeEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 server on a node's event loop, with keep-alive, pipelining and the bounds of {@link HttpLimits}.
 *
 * <p>Its state is confined to the loop. The constructor and {@link #close} are for other threads.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpServer implements AutoCloseable {
    private static final int TICKS_PER_IDLE_TIMEOUT = 10;

    private final NodeEventLoop loop;
    private final HttpLimits limits;
    private final RequestHandler handler;
    private final @Nullable SSLContext tls;
    private final Set<HttpConnection> connections = new HashSet<>();
    private final Channel listener;
    private final Future<?> ticker;
    private long reservedBodyBytes;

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
        this.listener = loop.listen(address, this::accept);
        int tickMillis = limits.idleTimeoutMillis() / TICKS_PER_IDLE_TIMEOUT;
        this.ticker = loop.scheduleRepeatedly(
                tickMillis, () -> List.copyOf(connections).forEach(connection -> connection.tick(tickMillis)));
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) listener.localAddress();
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

    boolean tryReserveBodyBytes(int byteCount) {
        if (reservedBodyBytes + byteCount > limits.maxTotalBodyBytes()) {
            return false;
        }
        reservedBodyBytes += byteCount;
        return true;
    }

    void releaseBodyBytes(int byteCount) {
        reservedBodyBytes -= byteCount;
    }

    private void accept(Channel channel) {
        channel.pipeline().addLast(new HttpResponseEncoder());
        if (connections.size() >= limits.maxConnections()) {
            if (tls != null) {
                channel.close(); // A response would cost a handshake.
                return;
            }
            String message = "the shard has reached its limit of " + limits.maxConnections() + " connections";
            loop.execute(() -> channel.writeAndFlush(Responses.createError(ErrorCode.OVERLOADED, message))
                    .addListener(ChannelFutureListener.CLOSE));
            return;
        }
        HttpDecoderConfig config = new HttpDecoderConfig()
                .setMaxInitialLineLength(limits.maxRequestLineBytes())
                .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES);
        HttpConnection connection = new HttpConnection(this, channel);
        connections.add(connection);
        channel.closeFuture().addListener(closed -> connections.remove(connection));
        channel.pipeline().addLast(new HttpRequestDecoder(config));
        if (tls != null) {
            ClientCertificateHandler.addTls(channel.pipeline(), tls);
        }
        channel.pipeline().addLast(connection);
    }
}
