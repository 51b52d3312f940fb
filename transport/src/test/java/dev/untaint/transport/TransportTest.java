package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.Settings;
import dev.untaint.model.placement.Member;
import dev.untaint.protocol.message.StreamMessage.Fetch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class TransportTest extends TransportTestBase {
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
        assertRefused(createCluster("cluster-b", ports), 0);
    }

    @Test
    void refusesNodeWithAnotherInitialLayout() {
        assertRefused(replaceLastShard("s", PEER_COUNT - 1), 0);
    }

    @Test
    void refusesNodeThatUsesTheIdOfAnotherService() {
        cluster = replaceLastShard("added", 0);

        assertRefused(replaceLastShard("s", PEER_COUNT - 1), PEER_COUNT - 1);
    }

    @Test
    void dropsMessagesOfARemovedProcessOnItsOpenConnection() {
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        TestNode removed = startNode(0, TransportOptions.DEFAULT);
        removed.send(1, 1, 0);
        await().until(() -> receiver.receivedIds.contains(1L));

        Member member = cluster.getServiceNodes().getFirst().toMember();
        receiver.transport.getDirectory().putMember(member.withState(Member.State.REMOVED));
        receiver.transport.getDirectory().putMember(member); // The metadata group has lost the removal.
        removed.send(1, 2, 0);

        await().during(Duration.ofMillis(500)).until(() -> !receiver.receivedIds.contains(2L));
    }

    private ClusterFile replaceLastShard(String service, int index) {
        ServiceNodeConfig last = cluster.getServiceNodes().getLast();
        List<NodeConfig> nodes = new ArrayList<>(cluster.nodes());
        nodes.set(
                nodes.indexOf(last),
                new ServiceNodeConfig(
                        "last",
                        service,
                        index,
                        last.shardId(),
                        0,
                        last.host(),
                        last.port(),
                        last.httpUrl(),
                        last.dataDirectory(),
                        last.pidFile()));
        return new ClusterFile(
                cluster.clusterId(),
                "test",
                Map.of(),
                cluster.settings(),
                cluster.adminTokenFile(),
                nodes,
                List.of("last"));
    }

    private void assertRefused(ClusterFile senderFile, int senderNodeId) {
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        TestNode foreigner = new TestNode(() -> senderFile, senderNodeId, TransportOptions.DEFAULT);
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
                        round % 2 == 0 ? Unpooled.buffer() : new Handshake(createIdentity(), 2, 1, round, 1).toFrame();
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
    void usesUnixSocketForPeerOnSameHostAndReportsItsLoss() throws IOException {
        Settings settings = Settings.DEFAULTS.withOverrides(Map.of("unix_sockets_enabled", true));
        String clusterId = "cluster-" + ports[0];
        cluster = createCluster(clusterId, ports, settings);
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        TestNode sender = startNode(0, TransportOptions.DEFAULT);
        var address = (DomainSocketAddress) sender.transport.selectAddresses(1).getFirst();

        sender.send(1, 7, 1 << 20);
        await().until(() -> receiver.receivedIds.contains(7L));
        assertThat(Files.readAllLines(Path.of("/proc/net/unix"), StandardCharsets.ISO_8859_1))
                .as("the listening socket and the accepted one")
                .filteredOn(line -> line.contains(address.path().substring(1)))
                .hasSize(2);
        startedNodes.remove(receiver);
        receiver.close();

        await().until(() -> sender.lostPeers.contains(1));
    }

    @Test
    void usesTcpForPeerThatStartedWithoutUnixSockets() {
        String clusterId = "cluster-" + ports[0];
        cluster = createCluster(clusterId, ports, Settings.DEFAULTS);
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        cluster =
                createCluster(clusterId, ports, Settings.DEFAULTS.withOverrides(Map.of("unix_sockets_enabled", true)));

        startNode(0, TransportOptions.DEFAULT).send(1, 7, 0);

        await().until(() -> receiver.receivedIds.contains(7L));
    }

    @Test
    void namesPortThatIsInUse() {
        startNode(0, TransportOptions.DEFAULT);
        try (NodeEventLoop loop = new NodeEventLoop("second")) {
            assertThatThrownBy(() -> loop.listen(cluster.getAddress(0), channel -> {}))
                    .hasMessageStartingWith("cannot listen on 127.0.0.1:" + ports[0]);
        }
    }
}
