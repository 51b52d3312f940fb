package dev.untaint.runtime.http;

import dev.untaint.api.ErrorCode;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. Pipelined requests run concurrently, and are answered in order. Confined to the event loop.
 *
 * <p>The rest of a rejected body is read and discarded, because many clients read nothing until they have sent it all.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final byte[] EMPTY_BODY = new byte[0];
    private static final int BODY_TIMEOUT_DIVISOR = 10;

    private final HttpServer server;
    private final Channel channel;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
    private final Runnable flushTask = this::flush;
    /** The exchange whose body is arriving; null while a body is discarded. */
    private @Nullable Exchange receiving;

    private boolean lastRequestSeen;
    private boolean flushRequested;
    private int idleMillis;

    HttpConnection(HttpServer server, Channel channel) {
        this.server = server;
        this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        idleMillis = 0;
        try {
            if (message instanceof HttpRequest head && !lastRequestSeen) {
                beginRequest(head);
            }
            Exchange exchange = receiving;
            if (message instanceof HttpObject part && part.decoderResult().isFailure()) {
                closeAsMalformed(part.decoderResult().cause());
            } else if (exchange != null && message instanceof HttpContent content) {
                exchange.receive(content);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        idleMillis = 0;
        updateAutoRead();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (receiving != null) {
            receiving.reject(ErrorCode.INVALID_REQUEST, "the connection closed within the body");
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the HTTP connection of {}", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    void tick(int elapsedMillis) {
        boolean waitsForHandler = !exchanges.isEmpty() && exchanges.peek() != receiving;
        idleMillis = waitsForHandler ? 0 : idleMillis + elapsedMillis;
        // A stalled body holds a part of the memory that all clients share, so it gets less time.
        int timeoutMillis = server.getLimits().idleTimeoutMillis() / (receiving == null ? 1 : BODY_TIMEOUT_DIVISOR);
        if (idleMillis > timeoutMillis) {
            channel.close();
        }
    }

    void close() {
        channel.flush().close();
    }

    private void beginRequest(HttpRequest head) {
        Exchange exchange = new Exchange(head);
        receiving = exchange;
        exchanges.add(exchange);
        updateAutoRead();
        if (!HttpUtil.isKeepAlive(head)) {
            exchange.closeAfterResponse();
        }
        if (head.decoderResult().isFailure()) {
            return;
        }
        exchange.declaredBytes = HttpUtil.getContentLength(head, -1L);
        boolean expectsContinue = HttpUtil.is100ContinueExpected(head);
        if (exchange.declaredBytes > server.getLimits().maxBodyBytes()) {
            if (expectsContinue) {
                exchange.closeAfterResponse();
            }
            exchange.rejectAsTooLarge();
        } else if (expectsContinue && exchanges.size() == 1) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    /** The decoder reads nothing after a failure, so the connection closes once its last request is answered. */
    private void closeAsMalformed(Throwable cause) {
        Exchange last = exchanges.peekLast();
        if (last == null) {
            close();
            return;
        }
        last.closeAfterResponse();
        if (last.equals(receiving)) {
            last.reject(ErrorCode.INVALID_REQUEST, "malformed HTTP request: " + cause.getMessage());
        }
    }

    private void writeFinishedResponses() {
        for (Exchange first = exchanges.peek(); first != null && first.response != null; first = exchanges.peek()) {
            exchanges.remove();
            FullHttpResponse response = first.head.method().equals(HttpMethod.HEAD)
                    ? first.response.replace(Unpooled.EMPTY_BUFFER)
                    : first.response;
            if (first.isLast || !first.head.protocolVersion().isKeepAliveDefault()) {
                HttpUtil.setKeepAlive(
                        response.headers(), first.isLast ? HttpVersion.HTTP_1_1 : HttpVersion.HTTP_1_0, !first.isLast);
            }
            if (first.isLast) {
                channel.write(response).addListener(ChannelFutureListener.CLOSE);
            } else {
                channel.write(response, channel.voidPromise());
            }
            if (!flushRequested) {
                flushRequested = true;
                server.getLoop().executeAtEndOfTurn(flushTask);
            }
        }
    }

    private void flush() {
        flushRequested = false;
        channel.flush();
        updateAutoRead();
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(channel.isWritable() && exchanges.size() < HttpLimits.MAX_PIPELINE_DEPTH);
    }

    /** One request and its response. */
    private final class Exchange implements Consumer<FullHttpResponse> {
        private final HttpRequest head;
        private long declaredBytes;
        private byte[] body = EMPTY_BODY;
        private int bodyBytes;
        private int reservedBytes;
        private boolean isLast;
        private @Nullable FullHttpResponse response;

        Exchange(HttpRequest head) {
            this.head = head;
        }

        @Override
        public void accept(FullHttpResponse finished) {
            server.releaseBodyBytes(reservedBytes);
            body = EMPTY_BODY;
            response = finished;
            if (channel.isActive()) {
                writeFinishedResponses();
            }
        }

        void closeAfterResponse() {
            isLast = true;
            lastRequestSeen = true;
        }

        void receive(HttpContent content) {
            int chunkBytes = content.content().readableBytes();
            if (chunkBytes > server.getLimits().maxBodyBytes() - bodyBytes) {
                rejectAsTooLarge();
                return;
            }
            // The array grows with what has arrived, so a declared length alone allocates nothing.
            long limit = declaredBytes < 0 ? server.getLimits().maxBodyBytes() : declaredBytes;
            int capacity = body.length >= bodyBytes + chunkBytes
                    ? body.length
                    : (int) Math.max(bodyBytes + chunkBytes, Math.min(2L * body.length, limit));
            if (!server.tryReserveBodyBytes(capacity - reservedBytes)) {
                reject(
                        ErrorCode.OVERLOADED,
                        "the shard holds its limit of " + server.getLimits().maxTotalBodyBytes()
                                + " bytes of request bodies");
                return;
            }
            reservedBytes = capacity;
            if (body.length < capacity) {
                body = Arrays.copyOf(body, capacity);
            }
            content.content().readBytes(body, bodyBytes, chunkBytes);
            bodyBytes += chunkBytes;
            if (content instanceof LastHttpContent) {
                receiving = null;
                server.getHandler()
                        .handle(head, body.length == bodyBytes ? body : Arrays.copyOf(body, bodyBytes), this);
            }
        }

        void rejectAsTooLarge() {
            reject(
                    ErrorCode.INVALID_REQUEST,
                    "the request body exceeds max_request_body_bytes ("
                            + server.getLimits().maxBodyBytes() + ")");
        }

        void reject(ErrorCode code, String message) {
            receiving = null;
            accept(Responses.createError(code, message));
        }
    }
}
