package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.Settings;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.Message;
import dev.untaint.core.message.StreamMessage.Fetch;
import dev.untaint.core.record.TraceId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class TransportTest {
    private static final int PEER_COUNT = 4;
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final List<TestNode> startedNodes = new ArrayList<>();
    private final int[] ports = findFreePorts(2 * PEER_COUNT);
    private volatile ClusterFile cluster = createCluster("cluster-a", ports);

    @AfterEach
    void stopNodes() {
        startedNodes.forEach(TestNode::close);
    }

    @RepeatedTest(10)
    void deliversInOrderOverOneConnectionWhenBothNodesConnectAtOnce() {
        TestNode first = startNode(0, TransportOptions.DEFAULT);
        TestNode second = startNode(1, TransportOptions.DEFAULT);

        for (long id = 0; id < 1_000; id++) {
            first.send(1, id, 0);
            second.send(0, id, 0);
        }

        List<Long> expectedIds = LongStream.range(0, 1_000).boxed().toList();
        for (TestNode node : startedNodes) {
            await().until(() -> node.receivedIds.size() == 1_000 && node.getConnectionCount() == 1);
            assertThat(node.receivedIds).containsExactlyElementsOf(expectedIds);
            assertThat(node.lostPeers).isEmpty();
        }
    }

    @Test
    void deliversToItselfAndCarriesLargeMessages() {
        TestNode sender = startNode(0, TransportOptions.DEFAULT);
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);

        sender.send(0, 1, 0);
        sender.send(1, 2, 20 << 20);

        await().until(() -> sender.receivedIds.contains(1L) && receiver.receivedIds.contains(2L));
    }

    @Test
    void reportsFailedConnectAndDisconnectThenReconnectsAtNewAddress() {
        TestNode sender = startNode(0, TransportOptions.DEFAULT);
        sender.send(1, 1, 0);
        await().until(() -> sender.lostPeers.remove(1));

        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        sender.send(1, 2, 0);
        await().until(() -> !receiver.receivedIds.isEmpty());
        assertThat(receiver.receivedIds).containsExactly(2L);

        startedNodes.remove(receiver);
        receiver.close();
        await().until(() -> sender.lostPeers.remove(1));

        cluster = createCluster("cluster-a", findFreePorts(ports.length));
        TestNode replacement = startNode(1, TransportOptions.DEFAULT);
        sender.send(1, 3, 0);
        await().until(() -> replacement.receivedIds.contains(3L));
    }

    @Test
    void reportsSilentPeer() {
        TestNode sender = startNode(0, new TransportOptions(ConnectionLimits.DEFAULT, 1 << 20, 1 << 20, 1_000));
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        sender.send(1, 1, 0);
        await().until(() -> receiver.receivedIds.contains(1L));
        Semaphore resume = new Semaphore(0);

        receiver.loop.execute(resume::acquireUninterruptibly);
        sender.send(1, 2, 0);
        await().until(() -> sender.lostPeers.contains(1));
        resume.release();

        sender.send(1, 3, 0);
        await().until(() -> receiver.receivedIds.contains(3L));
    }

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
            writeFrame(first, new Handshake("cluster-a", 2, 1, 7, 1).toFrame());
            assertThat(readFrameType(first)).isEqualTo(FrameType.HANDSHAKE);
            assertThat(readFrameType(first)).isEqualTo(FrameType.GOODBYE);

            writeFrame(second, new Handshake("cluster-a", 2, 1, 7, 2).toFrame());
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
            writeFrame(newer, new Handshake("cluster-a", 2, 1, 7, 2).toFrame());
            assertThat(readFrameType(newer)).isEqualTo(FrameType.HANDSHAKE);
            writeFrame(newer, FrameType.GOODBYE.writeHeader(Unpooled.buffer(), 0));
            assertThat(readFrameType(newer)).isEqualTo(FrameType.GOODBYE);

            writeFrame(stale, new Handshake("cluster-a", 2, 1, 7, 1).toFrame());

            stale.setSoTimeout(10_000);
            assertThat(stale.getInputStream().readAllBytes()).isEmpty();
        }
    }

    @Test
    void dropsAndReportsMessagesBeyondTheLimits() {
        TestNode sender = startNode(0, new TransportOptions(ConnectionLimits.DEFAULT, 2_000, 2_500, 4_000));
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);

        sender.loop.run(() -> {
            sender.transport.send(1, new Fetch(0, 0, new byte[2_001]));
            LongStream.rangeClosed(1, 4).forEach(id -> sender.transport.send(1, new Fetch(id, 0, new byte[1_000])));
        });

        await().until(() -> receiver.receivedIds.size() == 3 && sender.lostPeers.size() == 2);
        assertThat(receiver.receivedIds).containsExactly(1L, 2L, 3L);
    }

    @Test
    void refusesNodeOfAnotherCluster() {
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        TestNode foreigner = new TestNode(() -> createCluster("cluster-b", ports), 0, TransportOptions.DEFAULT);
        startedNodes.add(foreigner);

        foreigner.send(1, 1, 0);

        await().until(() -> foreigner.lostPeers.contains(1));
        assertThat(receiver.receivedIds).isEmpty();
    }

    @Test
    void closesConnectionOnMalformedFramesAndKeepsServing() throws IOException {
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 200; round++) {
            byte[] payload = new byte[random.nextInt(64)];
            random.nextBytes(payload);
            try (Socket socket = new Socket(LOOPBACK, cluster.getNode(1).port())) {
                ByteBuf input =
                        round % 2 == 0 ? Unpooled.buffer() : new Handshake("cluster-a", 2, 1, round, 1).toFrame();
                input.writeInt(payload.length).writeByte(random.nextInt(6)).writeBytes(payload);
                input.writeInt(Integer.MAX_VALUE).writeByte(1);
                socket.setSoTimeout(10_000);
                socket.getOutputStream().write(ByteBufUtil.getBytes(input));
                assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(Handshake.MAX_BYTES);
            }
        }

        startNode(0, TransportOptions.DEFAULT).send(1, 5, 0);
        await().until(() -> receiver.receivedIds.contains(5L));
    }

    @Test
    void usesUnixSocketForPeerOnSameHostAndReportsItsLoss() {
        Settings settings = Settings.DEFAULTS.withOverrides(Map.of("unix_sockets_enabled", true));
        String clusterId = "cluster-" + ports[0];
        cluster = createCluster(clusterId, ports, settings);
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        // The sender's file names a TCP port on which the receiver does not listen.
        int[] senderPorts = ports.clone();
        senderPorts[1] = ports[2];
        senderPorts[2] = ports[1];
        cluster = createCluster(clusterId, senderPorts, settings);
        TestNode sender = startNode(0, TransportOptions.DEFAULT);

        sender.send(1, 7, 1 << 20);
        await().until(() -> receiver.receivedIds.contains(7L));
        startedNodes.remove(receiver);
        receiver.close();

        await().until(() -> sender.lostPeers.contains(1));
    }

    @Test
    void deliversEachCallMessageOnceThroughRingAndSocket() {
        List<TestNode> nodes = startNodesWithRing();
        TestNode sender = nodes.get(0);
        TestNode receiver = nodes.get(1);

        SplittableRandom random = new SplittableRandom(1);
        for (long id = 0; id < 20_000; id++) {
            sender.sendCall(1, id, random.nextInt(100) == 0 ? 5_000 : random.nextInt(200));
        }

        await().until(() -> receiver.receivedIds.size() >= 20_000);
        assertThat(receiver.receivedIds.stream().sorted().toList())
                .isEqualTo(LongStream.range(0, 20_000).boxed().toList());
        assertThat(sender.lostPeers).isEmpty();
    }

    @Test
    void readsRingBeforeReportingExitOfSenderAndLeavesNoFile() throws IOException {
        List<TestNode> nodes = startNodesWithRing();
        TestNode sender = nodes.get(0);
        TestNode receiver = nodes.get(1);
        Semaphore resume = new Semaphore(0);
        receiver.loop.execute(resume::acquireUninterruptibly);

        sender.sendCall(1, 7, 0);
        startedNodes.remove(sender);
        sender.close();
        resume.release();

        await().until(() -> receiver.lostPeers.contains(0));
        assertThat(receiver.receivedIds).containsExactly(7L);
        startedNodes.remove(receiver);
        receiver.close();
        assertThat(countSharedFiles()).isZero();
    }

    @Test
    void deletesFilesOfEndedProcesses() throws IOException {
        long orphanId = (long) Integer.MAX_VALUE << Integer.SIZE
                | ProcessHandle.current().pid();
        SharedFiles.create(orphanId, 1, Arena.ofAuto());

        startNodesWithRing();

        assertThat(SharedFiles.listFileIds()).doesNotContain(orphanId);
    }

    @Test
    void reportsSilentReaderOfRing() {
        List<TestNode> nodes = startNodesWithRing();
        Semaphore resume = new Semaphore(0);
        nodes.get(1).loop.execute(resume::acquireUninterruptibly);

        try {
            nodes.get(0).sendCall(1, 7, 0);
            await().until(() -> nodes.get(0).lostPeers.contains(1));
        } finally {
            resume.release();
        }
    }

    @Test
    void namesPortThatIsInUse() {
        startNode(0, TransportOptions.DEFAULT);
        try (NodeEventLoop loop = new NodeEventLoop("second")) {
            assertThatThrownBy(() -> loop.listen(cluster.getAddress(0), channel -> {}))
                    .hasMessageStartingWith("cannot listen on 127.0.0.1:" + ports[0]);
        }
    }

    /** Returns nodes 0 and 1, once node 0 has mapped a ring of node 1 and so deleted the ring's file. */
    private List<TestNode> startNodesWithRing() {
        Settings settings = Settings.DEFAULTS.withOverrides(Map.of("unix_sockets_enabled", true));
        cluster = createCluster("cluster-" + ports[0], ports, settings);
        TestNode sender = startNode(0, TransportOptions.DEFAULT);
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        for (long id = 0; id < 100; id++) {
            sender.sendCall(1, id, 0);
        }
        await().until(() -> receiver.receivedIds.size() == 100 && countSharedFiles() == 1);
        receiver.receivedIds.clear();
        return List.of(sender, receiver);
    }

    private static long countSharedFiles() throws IOException {
        return LongStream.of(SharedFiles.listFileIds())
                .filter(fileId -> SharedFiles.getProcessId(fileId)
                        == ProcessHandle.current().pid())
                .count();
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

    private TestNode startNode(int nodeId, TransportOptions options) {
        TestNode node = new TestNode(() -> cluster, nodeId, options);
        startedNodes.add(node);
        return node;
    }

    private static ClusterFile createCluster(String clusterId, int[] ports) {
        return createCluster(clusterId, ports, Settings.DEFAULTS);
    }

    private static ClusterFile createCluster(String clusterId, int[] ports, Settings settings) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (int id = 0; id < PEER_COUNT; id++) {
            Path directory = Path.of("/unused/s-" + id);
            URI url = URI.create("http://127.0.0.1:" + ports[PEER_COUNT + id]);
            nodes.add(new ServiceNodeConfig(
                    "s-" + id,
                    "s",
                    id,
                    id,
                    0,
                    "127.0.0.1",
                    ports[id],
                    url,
                    directory,
                    directory.resolveSibling(id + ".pid")));
        }
        // The log nodes only make the file valid: nothing binds or connects to their ports.
        for (int replica = 0; replica < 3; replica++) {
            int port = 2_000 + 10 * replica;
            Path directory = Path.of("/unused/log-" + replica);
            URI url = URI.create("http://127.0.0.1:" + (port + 1));
            nodes.add(new LogNodeConfig(
                    "log-0-" + replica,
                    0,
                    replica,
                    "127.0.0.1",
                    port,
                    url,
                    port + 2,
                    port + 4,
                    directory,
                    directory.resolveSibling(port + ".pid")));
        }
        return new ClusterFile(clusterId, "test", Map.of(), settings, Path.of("/unused/token"), nodes, List.of());
    }

    private static int[] findFreePorts(int count) {
        try {
            List<ServerSocket> sockets = new ArrayList<>();
            while (sockets.size() < count) {
                sockets.add(new ServerSocket(0, 1, LOOPBACK));
            }
            for (ServerSocket socket : sockets) {
                socket.close();
            }
            return sockets.stream().mapToInt(ServerSocket::getLocalPort).toArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class TestNode implements TransportListener {
        final NodeEventLoop loop = new NodeEventLoop("test");
        final Queue<Long> receivedIds = new ConcurrentLinkedQueue<>();
        final Queue<Integer> lostPeers = new ConcurrentLinkedQueue<>();
        final Transport transport;

        TestNode(Supplier<ClusterFile> cluster, int nodeId, TransportOptions options) {
            transport = new Transport(loop, cluster, nodeId, options);
            transport.start(this);
        }

        void send(int nodeId, long id, int paddingBytes) {
            loop.execute(() -> transport.send(nodeId, new Fetch(id, 0, new byte[paddingBytes])));
        }

        void sendCall(int nodeId, long id, int paddingBytes) {
            var call = new CallMessage.Forward(id, "key", "handler", "", TraceId.NONE, new byte[paddingBytes]);
            loop.execute(() -> transport.send(nodeId, call));
        }

        int getConnectionCount() {
            return loop.call(transport.getConnections()::getCount);
        }

        void close() {
            transport.close();
            loop.close();
        }

        @Override
        public void onMessage(int senderNodeId, Message message) {
            if (message instanceof Fetch fetch) {
                receivedIds.add(fetch.fetchId());
            } else if (message instanceof CallMessage.Forward call) {
                receivedIds.add(call.callId());
            }
        }

        @Override
        public void onDisconnect(int nodeId) {
            lostPeers.add(nodeId);
        }
    }
}
