package dev.untaint.benchmarks.load;

import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.examples.tamberlo.Gateway;
import dev.untaint.oracle.RequestIds;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** One keep-alive connection, with at most one request in flight. Owned by its pool's event loop. */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
    private static final JsonMapper MAPPER = new JsonMapper();
    private static final AsciiString REQUEST_ID = AsciiString.cached("untaint-request-id");
    private static final AsciiString REPAIR_EPOCH = AsciiString.cached("untaint-repair-epoch");

    private final ConnectionPool pool;
    private final Channel channel;
    private final String host;
    private @Nullable Exchange exchange;
    private int status;
    private long requestId;
    private int epoch;
    private boolean keepAlive;

    Connection(ConnectionPool pool, Channel channel, String host) {
        this.pool = pool;
        this.channel = channel;
        this.host = host;
    }

    void send(Exchange next) {
        exchange = next;
        UserRequest request = next.request();
        byte[] body = MAPPER.writeValueAsBytes(request.body());
        String head = "POST /v1/" + Gateway.NAME + "/" + request.user() + "/"
                + request.kind().getHandlerName()
                + " HTTP/1.1\r\nHost: " + host
                + "\r\nUntaint-Principal: " + request.user()
                + "\r\nContent-Type: application/json\r\nContent-Length: " + body.length + "\r\n\r\n";
        ByteBuf buffer = channel.alloc().ioBuffer(head.length() + body.length);
        buffer.writeCharSequence(head, StandardCharsets.US_ASCII);
        var _ = channel.writeAndFlush(buffer.writeBytes(body), channel.voidPromise());
    }

    void closeIfTimedOut(long nowNanos) {
        if (exchange != null && exchange.hasTimedOut(nowNanos)) {
            var _ = channel.close();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            exceptionCaught(context, message.decoderResult().cause());
            return;
        }
        if (message instanceof HttpResponse response) {
            String id = response.headers().get(REQUEST_ID);
            status = response.status().code();
            keepAlive = HttpUtil.isKeepAlive(response);
            requestId = id == null ? RequestIds.NONE : RequestIds.parse(id);
            epoch = response.headers().getInt(REPAIR_EPOCH, 0);
        }
        Exchange finished = exchange;
        if (message instanceof LastHttpContent && finished != null) {
            exchange = null;
            pool.recordResponse();
            if (keepAlive) {
                pool.release(this);
            }
            finished.complete(status, requestId, epoch);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        Exchange failed = exchange;
        exchange = null;
        pool.remove(this);
        if (failed != null) {
            failed.fail();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("closing the connection to {}", host, cause);
        var _ = context.close();
    }
}
