package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage.Fetch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

/** Closing and replacing connections without the loss of a message. */
class ConnectionLifecycleTest extends TransportTestBase {
    @Test
    void closesIdleAndSurplusConnectionsWithoutReportingLoss() {
        TestNode sender = startNode(0, createOptions(new ConnectionLimits(1, 1, 1_000, 1_000)));
        for (int nodeId = 1; nodeId < PEER_COUNT; nodeId++) {
            TestNode receiver = startNode(nodeId, TransportOptions.DEFAULT);
            sender.send(nodeId, 7, 0);
            await().until(() -> receiver.receivedIds.contains(7L) && sender.getConnectionCount() <= 1);
        }

        await().until(() -> sender.getConnectionCount() == 0);
        assertThat(startedNodes).allSatisfy(node -> assertThat(node.lostPeers).isEmpty());
    }

    @Test
    void keepsActiveConnectionsBeyondTheSoftLimitAndClosesIdleOnes() {
        TestNode hub = startNode(0, createOptions(new ConnectionLimits(1, 8, 600_000, 3_000)));
        List<TestNode> callers = startCallers();

        await().atMost(Duration.ofSeconds(30)).during(Duration.ofSeconds(4)).until(() -> {
            callers.forEach(caller -> caller.send(0, 1, 0));
            return hub.getConnectionCount() == callers.size();
        });

        await().atMost(Duration.ofSeconds(30)).during(Duration.ofSeconds(1)).until(() -> hub.getConnectionCount() == 1);
        assertThat(startedNodes).allSatisfy(node -> assertThat(node.lostPeers).isEmpty());
    }

    @RepeatedTest(5)
    void losesNoMessageWithMoreActivePeersThanTheHardLimit() {
        TestNode hub = startNode(0, createOptions(new ConnectionLimits(2, 2, 60_000, 60_000)));
        List<TestNode> callers = startCallers();

        for (long round = 1; round <= 50; round++) {
            for (int index = 0; index < callers.size(); index++) {
                callers.get(index).send(0, round, 0);
                hub.send(index + 1, round, 0);
            }
            long expectedCount = round;
            await().pollInterval(Duration.ofMillis(1))
                    .until(() -> hub.receivedIds.size() == expectedCount * callers.size()
                            && callers.stream().allMatch(caller -> caller.receivedIds.size() == expectedCount));
        }

        await().until(() -> hub.getConnectionCount() <= 2);
        assertThat(startedNodes).allSatisfy(node -> assertThat(node.lostPeers).isEmpty());
    }

    @Test
    void readsADrainingConnectionToItsEndBeforeItAdoptsTheNextOne() throws IOException {
        TestNode receiver = startNode(1, createOptions(new ConnectionLimits(8, 8, 0, 0)));
        int port = cluster.getNode(1).port();
        try (Socket first = new Socket(LOOPBACK, port);
                Socket second = new Socket(LOOPBACK, port)) {
            writeFrame(first, new Handshake(createIdentity(), 2, 1, 7, 1).toFrame());
            assertThat(readFrameType(first)).isEqualTo(FrameType.HANDSHAKE);
            assertThat(readFrameType(first)).isEqualTo(FrameType.GOODBYE);

            writeFrame(second, new Handshake(createIdentity(), 2, 1, 7, 2).toFrame());
            await().during(Duration.ofMillis(200))
                    .until(() -> second.getInputStream().available() == 0);
            byte[] message = Message.CODEC.encode(new Fetch(5, 0, new byte[0]));
            writeFrame(
                    first,
                    FrameType.MESSAGE
                            .writeHeader(Unpooled.buffer(), message.length)
                            .writeBytes(message));
            writeFrame(first, FrameType.GOODBYE.writeHeader(Unpooled.buffer(), 0));

            assertThat(readFrameType(second)).isEqualTo(FrameType.HANDSHAKE);
            assertThat(receiver.receivedIds).containsExactly(5L);
            assertThat(receiver.lostPeers).isEmpty();
        }
    }

    @Test
    void discardsAHandshakeThatIsOlderThanAClosedConnection() throws IOException {
        startNode(1, TransportOptions.DEFAULT);
        int port = cluster.getNode(1).port();
        try (Socket stale = new Socket(LOOPBACK, port);
                Socket newer = new Socket(LOOPBACK, port)) {
            writeFrame(newer, new Handshake(createIdentity(), 2, 1, 7, 2).toFrame());
            assertThat(readFrameType(newer)).isEqualTo(FrameType.HANDSHAKE);
            writeFrame(newer, FrameType.GOODBYE.writeHeader(Unpooled.buffer(), 0));
            assertThat(readFrameType(newer)).isEqualTo(FrameType.GOODBYE);

            writeFrame(stale, new Handshake(createIdentity(), 2, 1, 7, 1).toFrame());

            stale.setSoTimeout(10_000);
            assertThat(stale.getInputStream().readAllBytes()).isEmpty();
        }
    }

    private static TransportOptions createOptions(ConnectionLimits limits) {
        return new TransportOptions(limits, 1 << 20, 1 << 20, 4_000);
    }

    private static void writeFrame(Socket socket, ByteBuf frame) throws IOException {
        socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
    }

    private static FrameType readFrameType(Socket socket) throws IOException {
        socket.setSoTimeout(10_000);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int payloadBytes = input.readInt();
        FrameType type = FrameType.decode(input.readByte());
        input.skipNBytes(payloadBytes);
        return type;
    }

    private List<TestNode> startCallers() {
        return IntStream.range(1, PEER_COUNT)
                .mapToObj(nodeId -> startNode(nodeId, TransportOptions.DEFAULT))
                .toList();
    }
}
