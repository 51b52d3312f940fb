package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.Value;
import dev.untaint.core.shard.stream.ShardOptions;
import dev.untaint.core.store.StoreLayout;
import dev.untaint.core.store.Table;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The coordinator's decisions, in services of three processes and one log group. */
class AssignmentTest {
    private final Scenario scenario =
            new Scenario(new ClusterOptions(1, 5, 3, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Cluster cluster = scenario.getCluster();
    private final ShardNode home = scenario.getShard(B);

    @BeforeEach
    void waitForStandbys() {
        scenario.runCommand(USER, B, add(5));
        scenario.runFor(4_000);
    }

    @Test
    void givesAShardToAThirdProcessWhenItsOwnerAndStandbyFail() {
        listHosts(home).forEach(node -> node.getProcess().crash());
        scenario.runFor(6_000);
        ClientRequest query = scenario.startQuery(A, call(Program.createQuery(B, GET)));
        scenario.runFor(500);

        assertThat(Scenario.getLastResult(query)).isEqualTo(new Value.Int(5));
    }

    @Test
    void thirdProcessServesWithinTwoSecondsWhileItLoadsTheStore() {
        List<ServiceKey> keys = IntStream.range(0, 600)
                .mapToObj(index -> new ServiceKey(B.service(), "k" + index))
                .filter(key -> scenario.getShard(key).equals(home))
                .toList();
        keys.forEach(key -> scenario.runCommand(USER, key, add(7)));
        scenario.runCommand(Scenario.FORGER, keys.get(100), add(100));
        Scenario.Hold scan = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Fetch fetch
                && fetch.keys().isEmpty()
                && fetch.baseCursor() != null
                && StoreLayout.hasPrefix(fetch.baseCursor(), Table.FIELD.getPrefix()));
        List<ShardNode> hosts = listHosts(home);
        hosts.forEach(node -> node.getProcess().crash());
        ClientRequest query = scenario.startQuery(A, call(Program.createQuery(keys.get(150), GET)));
        scenario.runFor(2_000);
        assertThat(Scenario.getLastResult(query)).isEqualTo(new Value.Int(7));

        scenario.startRepair();
        scenario.runFor(1_000);
        scenario.runCommand(USER, A, call(Program.createCommand(keys.get(151), add(1))));
        scan.waitForMessage();
        scan.release();
        scenario.waitForDone();
        for (ServiceKey key : keys) {
            ClientRequest read = scenario.startQuery(A, call(Program.createQuery(key, GET)));
            scenario.waitForOutcome(read);
            assertThat(Scenario.getLastResult(read)).isEqualTo(new Value.Int(key.equals(keys.get(151)) ? 8 : 7));
        }
        hosts.forEach(node -> node.restart(SimulatedStore.Recovery.WIPED));
        scenario.assertPromisesHold();
    }

    @Test
    void replacesAStandbyOnlyAfterTheTimeOfARestart() {
        listHosts(home).stream()
                .filter(node -> !node.equals(home))
                .forEach(node -> node.getProcess().crash());
        scenario.runFor(10_000);
        assertThat(listHosts(home)).containsExactly(home);

        scenario.runFor(10_000);
        assertThat(listHosts(home)).hasSize(2);
    }

    @Test
    void movesNothingInAShortPartitionOfMostProcesses() {
        Runnable heal =
                cluster.getNetwork().addPartition((sender, receiver) -> isInMajority(sender) != isInMajority(receiver));
        scenario.runFor(4_000);
        heal.run();
        scenario.runFor(10_000);
        assertThat(cluster.getDurableState().getMoves()).isEmpty();

        cluster.getNetwork().addPartition((sender, receiver) -> isInMajority(sender) != isInMajority(receiver));
        scenario.runFor(70_000);
        assertThat(cluster.getDurableState().getMoves()).hasSize(10).noneMatch(move -> isInMajority(move.toNodeId()));
    }

    @Test
    void failsOverAtOnceIfOneMachineHadMostOwners() {
        for (ShardNode node : cluster.getShardNodes()) {
            if (isInMajority(node.getNodeId())) {
                cluster.getLogNodes().forEach(logNode -> logNode.setFailureDomain(node.getNodeId(), "lost"));
                node.getProcess().crash();
            }
        }
        scenario.runFor(2_000);

        // Each service's surviving process has one standby.
        assertThat(cluster.getDurableState().getMoves()).hasSize(5);
    }

    @Test
    void returnsAShardLaterAfterEachFailure() {
        List<Long> returnMillis = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            home.getProcess().crash();
            scenario.runFor(3_000);
            home.restart(SimulatedStore.Recovery.INTACT);
            long startMillis = cluster.getEvents().getMillis();
            scenario.waitUntilServing(B);
            returnMillis.add(cluster.getEvents().getMillis() - startMillis);
            scenario.runFor(3_000);
        }

        assertThat(returnMillis).extracting(millis -> millis / 5_000).containsExactly(1L, 2L, 4L);
    }

    private static boolean isInMajority(int nodeId) {
        return NodeIds.isShard(nodeId) && nodeId % 3 != 0;
    }

    /** Returns the running processes that own the home shard of {@code node} or follow it. */
    private List<ShardNode> listHosts(ShardNode node) {
        return cluster.getShardNodes().stream()
                .filter(other -> !other.getProcess().isCrashed()
                        && other.getNewestInstance().host().findShard(node.getNodeId()) != null)
                .toList();
    }
}
