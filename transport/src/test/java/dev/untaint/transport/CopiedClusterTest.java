package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.config.ClusterFile;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Connects a node at another address, with the cluster's ids and metadata, to a process of the cluster. */
class CopiedClusterTest extends TransportTestBase {
    private final TestNode receiver = startNode(1, TransportOptions.DEFAULT);
    private final ClusterFile copy = createCluster(cluster.clusterId(), findFreePorts(2 * PEER_COUNT));

    @Test
    void refusesASenderAtAnUnknownAddress() {
        TestNode sender = sendFromCopy();

        await().until(() -> sender.lostPeers.contains(1) || !receiver.receivedIds.isEmpty());
        assertThat(receiver.receivedIds).isEmpty();
    }

    @Test
    void acceptsASenderWhoseNewAddressIsInTheMetadata() {
        receiver.transport.getDirectory().putMember(copy.getServiceNode("s-0").toMember());

        sendFromCopy();

        await().until(() -> receiver.receivedIds.contains(7L));
    }

    @Test
    void refusesACopyAtTheOriginalsAddresses() {
        ClusterFile file =
                ClusterFile.fromJson(cluster.toJson().replaceFirst("\\{", "{\"copy_id\":\"copy\","), Map.of());
        TestNode sender = new TestNode(() -> file, 0, TransportOptions.DEFAULT);
        startedNodes.add(sender);

        sender.send(1, 7, 0);

        await().until(() -> sender.lostPeers.contains(1) || !receiver.receivedIds.isEmpty());
        assertThat(receiver.receivedIds).isEmpty();
    }

    private TestNode sendFromCopy() {
        TestNode sender = new TestNode(() -> copy, 0, TransportOptions.DEFAULT);
        startedNodes.add(sender);
        sender.transport.getDirectory().putMember(cluster.getServiceNode("s-1").toMember());
        sender.send(1, 7, 0);
        return sender;
    }
}
