package dev.untaint.transport;

import dev.untaint.config.NodeConfig;
import dev.untaint.model.codec.ProtocolVersions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a connection's first frame.
 *
 * <pre>
 * | versions: int32 | sender: int32 | receiver: int32 | incarnation: int64 | sequence: int64 | identity: UTF-8 |
 * </pre>
 *
 * <p>{@link ProtocolVersions} encodes the versions. The layout of this frame is the same in all of them.
 *
 * @param identity see {@link #createIdentity} and {@link #appendAddress}
 * @param incarnation random per process
 * @param sequence increases with each handshake of that process, so that a delayed one can be recognised
 */
record Handshake(String identity, int senderNodeId, int receiverNodeId, long incarnation, long sequence) {

    static final int MAX_BYTES = 1_024;
    private static final int FIXED_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;

    /**
     * Returns the text that the sender's configuration and the receiver's must both give for the sender.
     *
     * @param service null for a log node
     */
    static String createIdentity(String clusterIdentity, @Nullable String service) {
        return service == null ? clusterIdentity : clusterIdentity + ", service " + service;
    }

    /** Appends the address at which the sender listens. */
    static String appendAddress(String identity, NodeConfig sender) {
        return identity + "\n" + formatAddress(sender.host(), sender.port());
    }

    static String formatAddress(String host, int port) {
        return host + ":" + port;
    }

    boolean hasClusterIdentity(String clusterIdentity) {
        String own = getIdentityWithoutAddress();
        return own.equals(clusterIdentity) || own.startsWith(createIdentity(clusterIdentity, ""));
    }

    String getIdentityWithoutAddress() {
        int index = identity.lastIndexOf('\n');
        return index < 0 ? identity : identity.substring(0, index);
    }

    String getSenderAddress() {
        return identity.substring(getIdentityWithoutAddress().length()).strip();
    }

    static Handshake decode(ByteBuf payload) {
        if (payload.readableBytes() < FIXED_BYTES) {
            throw new ProtocolViolationException(
                    "a handshake needs " + FIXED_BYTES + " bytes, but has " + payload.readableBytes());
        }
        ProtocolVersions versions = ProtocolVersions.decode(payload.readInt());
        if (ProtocolVersions.SUPPORTED.negotiate(versions).isEmpty()) {
            throw new ProtocolViolationException(
                    "protocol version is " + versions + ", expected " + ProtocolVersions.SUPPORTED);
        }
        int senderNodeId = payload.readInt();
        int receiverNodeId = payload.readInt();
        long incarnation = payload.readLong();
        long sequence = payload.readLong();
        String identity = payload.toString(StandardCharsets.UTF_8);
        return new Handshake(identity, senderNodeId, receiverNodeId, incarnation, sequence);
    }

    ByteBuf toFrame() {
        return toFrame(FrameType.HANDSHAKE);
    }

    ByteBuf toFrame(FrameType type) {
        byte[] identityBytes = identity.getBytes(StandardCharsets.UTF_8);
        return type.writeHeader(Unpooled.buffer(), FIXED_BYTES + identityBytes.length)
                .writeInt(ProtocolVersions.SUPPORTED.encode())
                .writeInt(senderNodeId)
                .writeInt(receiverNodeId)
                .writeLong(incarnation)
                .writeLong(sequence)
                .writeBytes(identityBytes);
    }

    boolean precedes(Handshake other) {
        return incarnation == other.incarnation && sequence < other.sequence;
    }
}
