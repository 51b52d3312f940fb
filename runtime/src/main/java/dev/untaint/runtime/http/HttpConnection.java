package dev.untaint.runtime.http;

import dev.untaint.api.ErrorCode;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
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
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. A pipelined request starts when the one before it has its response (RFC 9112, 9.3.2), and the
 * client has read most of that. Confined to the event loop.
 *
 * <p>The rest of a rejected body is read and discarded, because many clients read nothing until they have sent it all.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int BODY_TIMEOUT_DIVISOR = 10;

    private final HttpServer server;
    private final Channel channel;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
    private final Runnable flushTask = this::flush;
    private final Runnable advanceTask = this::advance;
    private final BufferBudget.Reservation decoderReservation;
    /** The exchange whose body is arriving; null while a body is discarded. */
    private @Nullable Exchange receiving;

    private boolean handlerRunning;
    private boolean advancing;
    private boolean lastRequestSeen;
    private boolean closing;
    private boolean flushRequested;
    private int idleMillis;

    HttpConnection(HttpServer server, Channel channel) {
        this.server = server;
        this.channel = channel;
        decoderReservation = server.getRequestBudget().createReservation(channel, this::discardInput);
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
                endInput("malformed HTTP request: "
                        + part.decoderResult().cause().getMessage());
            } else if (exchange != null && message instanceof HttpContent content) {
                exchange.receive(content);
            }
            advance();
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
            // A new task, because TLS may report the closure before it has passed on the last data.
            server.getLoop().execute(() -> endInput("the connection's input ended within the body"));
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        idleMillis = 0;
        advance();
        updateAutoRead();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        decoderReservation.release();
        if (handlerRunning) {
            exchanges.getFirst().closeListener.run();
        }
        dropExchangesAfter(handlerRunning ? exchanges.peek() : null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the HTTP connection of {}", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    void reserveDecoderBytes(long bytes) {
        if (bytes == 0 || (lastRequestSeen && channel.pipeline().get(RequestDecoder.class) == null)) {
            decoderReservation.release();
        } else if (decoderReservation.tryResize(bytes, bytes)) {
            decoderReservation.unpin(0);
        } else {
            discardInput();
        }
    }

    void tick(int elapsedMillis) {
        idleMillis = handlerRunning ? 0 : idleMillis + elapsedMillis;
        // A stalled body holds a part of the memory that all clients share, so it gets less time.
        int timeoutMillis = server.getLimits().idleTimeoutMillis() / (receiving == null ? 1 : BODY_TIMEOUT_DIVISOR);
        if (idleMillis > timeoutMillis) {
            channel.close();
        }
    }

    void close() {
        channel.flush().close();
    }

    /**
     * Closes a connection without a running request. A request that is in transit takes the refusal as its response,
     * and until its head has arrived, it may be the repetition of a keyed command that has committed.
     */
    void evict(String message) {
        Exchange first = exchanges.peek();
        dropExchangesAfter(null);
        if (!closing) {
            closing = true;
            FullHttpResponse response = first == null
                    ? Responses.createError(
                            ErrorCode.OUTCOME_UNKNOWN,
                            message + "; this attempt has not run, but an earlier one may have")
                    : Responses.createRefusal(first.head, ErrorCode.OVERLOADED, message);
            HttpUtil.setKeepAlive(response, false);
            channel.write(response);
        }
        close();
    }

    private void beginRequest(HttpRequest head) {
        Exchange exchange = new Exchange(head);
        receiving = exchange;
        exchanges.add(exchange);
        lastRequestSeen = !HttpUtil.isKeepAlive(head);
        updateAutoRead();
        if (exchanges.size() > 1) {
            if (!exchange.buffer.tryReserveHead(head)) {
                exchange.rejectAsOverloaded();
                return;
            }
            exchange.reservation.unpin(0);
        }
        if (exchange.buffer.exceedsLimit(0)) {
            exchange.rejectAsTooLarge();
        }
    }

    /** Takes no further request. The complete ones still run, and the connection closes after their responses. */
    private void endInput(String incompleteRequestMessage) {
        lastRequestSeen = true;
        if (receiving != null) {
            receiving.reject(ErrorCode.INVALID_REQUEST, incompleteRequestMessage);
        }
        advance();
    }

    private void discardInput() {
        decoderReservation.release();
        lastRequestSeen = true;
        if (receiving != null) {
            receiving.rejectAsOverloaded();
        }
        channel.pipeline().remove(RequestDecoder.class);
        server.getLoop().execute(advanceTask);
    }

    /** Drops the requests after {@code last}, or all if it is null, and takes no further one. */
    private void dropExchangesAfter(@Nullable Exchange last) {
        lastRequestSeen = true;
        receiving = null;
        while (!exchanges.isEmpty() && !exchanges.getLast().equals(last)) {
            exchanges.removeLast().reservation.release();
        }
    }

    /** Writes the first exchange's response and starts the next, as long as handlers respond at once. */
    private void advance() {
        if (advancing || closing) {
            return;
        }
        advancing = true;
        try {
            while (!handlerRunning && !exchanges.isEmpty() && channel.isWritable()) {
                Exchange first = exchanges.getFirst();
                if (first.response != null) {
                    exchanges.removeFirst().reservation.release();
                    writeResponse(first.head, first.response);
                } else if (first.equals(receiving)) {
                    first.sendContinue();
                    break;
                } else {
                    first.start();
                }
            }
        } finally {
            advancing = false;
        }
        if (lastRequestSeen && exchanges.isEmpty() && channel.isActive()) {
            closing = true;
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void writeResponse(HttpRequest head, FullHttpResponse finished) {
        FullHttpResponse response =
                head.method().equals(HttpMethod.HEAD) ? finished.replace(Unpooled.EMPTY_BUFFER) : finished;
        lastRequestSeen |= server.isStopping();
        boolean isLast = lastRequestSeen && exchanges.isEmpty();
        if (isLast || !head.protocolVersion().isKeepAliveDefault()) {
            HttpUtil.setKeepAlive(response.headers(), isLast ? HttpVersion.HTTP_1_1 : HttpVersion.HTTP_1_0, !isLast);
        }
        int bytes = response.content().readableBytes();
        if (bytes <= HttpLimits.WRITE_BUFFER_BYTES) {
            channel.write(response, channel.voidPromise());
        } else {
            BufferBudget.Reservation reservation =
                    server.getResponseBudget().createReservation(channel, channel::close);
            reservation.forceResize(bytes);
            reservation.unpin(0);
            channel.write(response)
                    .addListener(_ -> reservation.release())
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        }
        if (exchanges.isEmpty()) {
            flush();
        } else if (!flushRequested) {
            flushRequested = true;
            server.getLoop().executeAtEndOfTurn(flushTask);
        }
    }

    private void flush() {
        flushRequested = false;
        channel.flush();
        updateAutoRead();
    }

    /** Pipelined requests wait in the socket, except those of the last read. */
    private void updateAutoRead() {
        channel.config().setAutoRead(channel.isWritable() && exchanges.size() <= 1);
    }

    /** One request and its response. */
    private final class Exchange implements Responder {
        private final HttpRequest head;
        private final BufferBudget.Reservation reservation;
        private final RequestBuffer buffer;
        private boolean expectsContinue;
        private @Nullable FullHttpResponse response;
        private Runnable closeListener = () -> {};

        Exchange(HttpRequest head) {
            this.head = head;
            reservation = server.getRequestBudget().createReservation(channel, this::rejectAsOverloaded);
            buffer = new RequestBuffer(reservation, head, server.getLimits().maxBodyBytes());
            expectsContinue = HttpUtil.is100ContinueExpected(head);
        }

        @Override
        public void accept(FullHttpResponse finished) {
            reservation.release();
            buffer.discardBody();
            response = finished;
            handlerRunning = false;
            if (channel.isOpen()) {
                server.markWaiting(HttpConnection.this);
                advance();
            }
        }

        @Override
        public void setCloseListener(Runnable listener) {
            closeListener = listener;
            if (!channel.isOpen()) {
                listener.run();
            }
        }

        void receive(HttpContent content) {
            int chunkBytes = content.content().readableBytes();
            expectsContinue = false;
            if (buffer.exceedsLimit(chunkBytes)) {
                rejectAsTooLarge();
            } else if (!buffer.tryAppend(content.content())) {
                rejectAsOverloaded();
            } else {
                receiving = content instanceof LastHttpContent ? null : this;
                if (receiving != null || exchanges.size() > 1 || !channel.isWritable()) {
                    reservation.unpin(chunkBytes);
                }
            }
        }

        void sendContinue() {
            if (expectsContinue) {
                expectsContinue = false;
                channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        }

        boolean isCall() {
            return head.method().equals(HttpMethod.POST);
        }

        void start() {
            if (isCall() && server.isAtCallLimit()) {
                reject(ErrorCode.OVERLOADED, server.describeConnectionLimit());
                return;
            }
            reservation.pin();
            handlerRunning = true;
            server.markRunning(HttpConnection.this);
            server.getHandler().handle(head, buffer.getBody(), this);
        }

        void rejectAsTooLarge() {
            reject(
                    ErrorCode.INVALID_REQUEST,
                    "the request body exceeds max_request_body_bytes ("
                            + server.getLimits().maxBodyBytes() + ")");
        }

        /** A queue of refusals would take memory too, so a pipelined request's refusal is the last response. */
        void rejectAsOverloaded() {
            if (exchanges.size() > 1) {
                dropExchangesAfter(this);
            }
            reject(
                    ErrorCode.OVERLOADED,
                    "the shard holds its limit of " + server.getLimits().maxTotalBodyBytes()
                            + " bytes of request bodies");
            // A new task, because an eviction runs within another connection's read.
            server.getLoop().execute(advanceTask);
        }

        void reject(ErrorCode code, String message) {
            if (equals(receiving)) {
                receiving = null;
            }
            // A client that waits for 100 may or may not send the body.
            lastRequestSeen |= expectsContinue;
            buffer.discardBody();
            response = Responses.createRefusal(head, code, message);
        }
    }
}
