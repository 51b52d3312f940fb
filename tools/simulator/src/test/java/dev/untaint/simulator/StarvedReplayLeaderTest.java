package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.SimulatedProcess;
import dev.untaint.simulator.workload.Instruction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four log groups, and a replay whose first round lasts while its tasks' results are held. */
class StarvedReplayLeaderTest {
    private static final int GROUP_COUNT = 4;
    private static final int STARVED_GROUP = 1;

    private final Scenario scenario = new Scenario(
            new ClusterOptions(GROUP_COUNT, 2, 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Cluster cluster = scenario.getCluster();

    @BeforeEach
    void useTheForgedValue() {
        scenario.runFor(6_000);
        scenario.runCommand(FORGER, A, set(99));
        scenario.runCommand(USER, A, GET, new Instruction.PlusRegister(add(0)));
        IntStream.range(0, GROUP_COUNT).forEach(group -> setSpeeds(group, 70));
    }

    @Test
    void leaderThatIsMuchSlowerThanTheOthersYieldsEarly() {
        getLeader().setWorkSpeed(30);

        assertThat(countTransfersInReplay(7_000)).isEqualTo(1);
    }

    @Test
    void successorThatIsAsSlowStays() {
        setSpeeds(STARVED_GROUP, 30);

        assertThat(countTransfersInReplay(25_000)).isEqualTo(1);
    }

    @Test
    void loadThatAllLeadersHaveMovesNothing() {
        IntStream.range(0, GROUP_COUNT).forEach(group -> setSpeeds(group, 30));

        assertThat(countTransfersInReplay(25_000)).isZero();
    }

    @Test
    void leaderStaysIfItsFollowersGetNoCore() {
        getLeader().setWorkSpeed(30);
        IntStream.range(0, NodeIds.REPLICA_COUNT)
                .mapToObj(replica -> getProcess(STARVED_GROUP, replica))
                .filter(process -> !process.equals(getLeader()))
                .forEach(process -> process.slowDown(10, false));

        assertThat(countTransfersInReplay(25_000)).isZero();
    }

    @Test
    void leaderThatBecomesSlowLateStays() {
        cluster.getEvents().schedule(21_000_000, () -> getLeader().setWorkSpeed(1));

        assertThat(countTransfersInReplay(60_000)).isZero();
    }

    private int countTransfersInReplay(long firstRoundMillis) {
        var results = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.TaskResult);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, 0, now, null, null),
                        0,
                        List.of(),
                        true,
                        _ -> {});
        scenario.runFor(firstRoundMillis);
        int transferCount = IntStream.range(0, GROUP_COUNT)
                .map(group -> cluster.getGroupLog(group).getTransferCount())
                .sum();
        results.release();
        scenario.waitForDone();
        scenario.assertPromisesHold();
        return transferCount;
    }

    private void setSpeeds(int group, int percent) {
        IntStream.range(0, NodeIds.REPLICA_COUNT)
                .forEach(replica -> getProcess(group, replica).setWorkSpeed(percent));
    }

    private SimulatedProcess getLeader() {
        return cluster.getNode(cluster.getGroupLog(STARVED_GROUP).findLeader().getNodeId())
                .getProcess();
    }

    private SimulatedProcess getProcess(int group, int replica) {
        return cluster.getNode(NodeIds.ofLogNode(group, replica)).getProcess();
    }
}
