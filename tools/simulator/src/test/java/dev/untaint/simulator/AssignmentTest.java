package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.shard.host.ShardHost;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Program;
import java.util.ArrayList;
import java.util.List;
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
    void passesOverAProcessThatCannotOpenAStore() {
        ShardNode broken = cluster.startJoinedNode(B.service());
        broken.getNewestInstance().disk().setReadOnly(true);
        submit(new MetadataCommand.SaveMember(broken.createMember()));
        scenario.runFor(2_000);

        listHosts(home).forEach(node -> node.getProcess().crash());
        scenario.runFor(20_000);

        assertThat(cluster.listServingInstances(home.getInfo())).hasSize(1);
        assertThat(broken.getNewestInstance().host().findReadinessError()).isPresent();
        broken.getNewestInstance().disk().setReadOnly(false);
        scenario.runFor(5_000);
        assertThat(broken.getNewestInstance().host().findReadinessError()).isEmpty();
    }

    @Test
    void passesOverAProcessThatHangsWhileItOpensAStore() {
        ShardNode broken = cluster.startJoinedNode(B.service());
        broken.getNewestInstance().disk().hangOpens();
        submit(new MetadataCommand.SaveMember(broken.createMember()));
        scenario.runFor(2_000);

        listHosts(home).forEach(node -> node.getProcess().crash());
        scenario.runFor(60_000);

        assertThat(cluster.listServingInstances(home.getInfo())).hasSize(1);
        assertThat(broken.getNewestInstance().host().findReadinessError()).isPresent();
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

    @Test
    void drainedProcessIsNotReadyWithoutTheLog() {
        submit(new MetadataCommand.SetMemberState(home.getInfo().getName(), Member.State.DRAINING));
        ShardHost host = home.getNewestInstance().host();
        scenario.waitUntil("the shard is given up", () -> host.findShard(home.getNodeId()) == null);
        assertThat(host.findReadinessError()).isEmpty();

        cluster.getLogNodes().stream().skip(1).forEach(node -> node.getProcess().crash());
        scenario.runFor(20_000);

        assertThat(host.findReadinessError()).isPresent();
    }

    @Test
    void drainedHomeTakesItsShardBackAfterTheAssignmentsAreLost() {
        submit(new MetadataCommand.SetMemberState(home.getInfo().getName(), Member.State.DRAINING));
        scenario.waitUntil("the shard is given up", () -> !listHosts(home).contains(home));
        GroupBackup empty = GroupBackup.createEmpty(cluster, 0);

        empty.restore();
        for (ShardNode node : listHosts(home)) {
            node.getProcess().crash();
            node.restart(SimulatedStore.Recovery.INTACT);
        }
        scenario.runFor(5_000);
        empty.acceptLoss();
        scenario.runFor(15_000);

        assertThat(cluster.listServingInstances(home.getInfo())).hasSize(1);
    }

    @Test
    void retiredServiceRefusesACommandThatPrecedesTheLayout() {
        submit(new MetadataCommand.ChangeLayout(new LayoutChange.SetRetired(B.service(), true)));
        cluster.getShardNodes(B.service()).forEach(node -> node.getProcess().crash());
        scenario.runFor(3_000);

        home.restart(SimulatedStore.Recovery.INTACT);
        ClientRequest command = scenario.startCommand(USER, B, add(1));

        assertThat(scenario.waitForOutcome(command)).isEqualTo(Outcome.INVALID_REQUEST);
    }

    private void submit(MetadataCommand command) {
        scenario.getSimulation().getAdministrator().submitAfter(0, command);
        scenario.runFor(1_000);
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
