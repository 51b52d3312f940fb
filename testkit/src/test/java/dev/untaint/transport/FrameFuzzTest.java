package dev.untaint.transport;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.launcher.ClusterLayout;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.protocol.message.Message;
import dev.untaint.testkit.fuzz.Fuzzer;
import dev.untaint.testkit.fuzz.RandomValues;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The frame decoder, without a socket. It is in this module to share the {@link Fuzzer}. */
class FrameFuzzTest {
    @Test
    void decodesTheFramesOfAConnection(@TempDir Path directory) {
        ClusterFile cluster = ClusterLayout.createClusterFile(
                ClusterSpec.builder("test").service("s", 2).build(), directory);
        try (NodeEventLoop loop = new NodeEventLoop("fuzz")) {
            Fuzzer.fuzzDecoder(
                    random -> createFrames(cluster, random),
                    input -> decodeFrames(new Transport(loop, () -> cluster, 0, TransportOptions.DEFAULT), input),
                    ProtocolViolationException.class,
                    MalformedDataException.class,
                    InvalidConfigException.class);
        }
    }

    private static byte[] createFrames(ClusterFile cluster, RandomGenerator random) {
        ByteBuf frames = new Handshake(
                        Handshake.appendAddress(
                                Handshake.createIdentity(cluster.describeIdentity(), "s"), cluster.getNode(1)),
                        1,
                        0,
                        1,
                        1)
                .toFrame();
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
            byte[] message = Message.CODEC.encode(RandomValues.createValue(Message.class, random));
            FrameType.MESSAGE.writeHeader(frames, message.length).writeBytes(message);
            (random.nextBoolean() ? FrameType.PING : FrameType.PONG).writeHeader(frames, 0);
        }
        return ByteBufUtil.getBytes(FrameType.GOODBYE.writeHeader(frames, 0));
    }

    /** The input arrives in two parts. */
    private static void decodeFrames(Transport transport, byte[] input) {
        EmbeddedChannel channel = new EmbeddedChannel();
        Connection connection = new Connection(transport, channel, null);
        ByteBuf buffer = Unpooled.wrappedBuffer(input);
        try {
            connection.decode(null, buffer.writerIndex(input.length / 2), List.of());
            connection.decode(null, buffer.writerIndex(input.length), List.of());
        } finally {
            channel.finishAndReleaseAll();
        }
    }
}
