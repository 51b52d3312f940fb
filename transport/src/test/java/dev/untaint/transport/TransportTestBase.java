package dev.untaint.transport;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;

/** Starts transports on free loopback ports, and closes them after each test. */
abstract class TransportTestBase {
    static final int PEER_COUNT = 4;
    static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    final List<TestNode> startedNodes = new ArrayList<>();
    final int[] ports = findFreePorts(2 * PEER_COUNT);
    volatile ClusterFile cluster = createCluster("cluster-a", ports);

    @AfterEach
    void stopNodes() {
        startedNodes.forEach(TestNode::close);
    }

    TestNode startNode(int nodeId, TransportOptions options) {
        TestNode node = new TestNode(() -> cluster, nodeId, options);
        startedNodes.add(node);
        return node;
    }

    String createIdentity() {
        return Handshake.appendAddress(Handshake.createIdentity(cluster.describeIdentity(), "s"), cluster.getNode(2));
    }

    static ClusterFile createCluster(String clusterId, int[] ports) {
        return createCluster(clusterId, ports, Settings.DEFAULTS);
    }

    static ClusterFile createCluster(String clusterId, int[] ports, Settings settings) {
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

    static int[] findFreePorts(int count) {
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
}
