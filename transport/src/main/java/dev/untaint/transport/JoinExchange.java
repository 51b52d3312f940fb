package dev.untaint.transport;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.placement.Member;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The one request and response by which a process without a node id gets the cluster file from a log node, and becomes
 * a member. With TLS, its certificate must have its name and its service.
 */
public final class JoinExchange {
    static final Codec<Request> REQUEST_CODEC = Codecs.get(Request.class);
    private static final Codec<Response> RESPONSE_CODEC = Codecs.get(Response.class);
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final int READ_TIMEOUT_MILLIS = 5_000;

    /**
     * Without {@code register}, it asks only for the cluster file. A {@code member} with a node id is a running process
     * that gets no response to its heartbeats, and keeps that id if the metadata group has lost it.
     *
     * @param wasMember the process has had such a response, so the layout has or had its service
     */
    public record Request(Member member, boolean register, boolean wasMember) {}

    /**
     * The response of a log node.
     *
     * @param clusterFile empty from any other node
     * @param nodeId {@link Member#NONE} unless the node is the coordinator, and has registered the process
     * @param refusal why the process may not join; else empty
     */
    public record Response(String clusterFile, int nodeId, String refusal) {
        public static Response createRefusal(String reason) {
            return new Response("", Member.NONE, reason);
        }
    }

    private JoinExchange() {}

    /** Blocks until {@code seed} has responded. {@code tls} is null for a cluster without TLS. */
    public static Response sendRequest(InetSocketAddress seed, @Nullable SSLContext tls, Request request)
            throws IOException {
        try (Socket socket = tls == null ? new Socket() : tls.getSocketFactory().createSocket()) {
            socket.connect(new InetSocketAddress(seed.getHostString(), seed.getPort()), CONNECT_TIMEOUT_MILLIS);
            socket.setSoTimeout(READ_TIMEOUT_MILLIS);
            socket.getOutputStream().write(ByteBufUtil.getBytes(createFrame(REQUEST_CODEC.encode(request))));
            DataInputStream input = new DataInputStream(socket.getInputStream());
            int length = input.readInt();
            if (input.readByte() != FrameType.JOIN.ordinal()
                    || length < 0
                    || length > TransportOptions.DEFAULT.maxMessageBytes()) {
                throw new IOException("it is not a log node's port for other nodes");
            }
            return RESPONSE_CODEC.decode(input.readNBytes(length));
        } catch (MalformedDataException e) {
            throw new IOException("its response is malformed", e);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    static void respond(Channel channel, Response response) {
        channel.writeAndFlush(createFrame(RESPONSE_CODEC.encode(response))).addListener(ChannelFutureListener.CLOSE);
    }

    private static ByteBuf createFrame(byte[] payload) {
        return FrameType.JOIN.writeHeader(Unpooled.buffer(), payload.length).writeBytes(payload);
    }
}
