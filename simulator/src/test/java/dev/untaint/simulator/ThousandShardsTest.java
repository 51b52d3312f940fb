package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.placement.Move;
import dev.untaint.core.placement.ShardReport;
import dev.untaint.core.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.ShardNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Placement, failover and a repair in 50 services of 20 processes, with 24 log groups. */
class ThousandShardsTest {
    @Test
    void losingProcessesAndTheCoordinatorInARepairMovesOnlyTheirShards() {
        Scenario scenario = new Scenario(
                new ClusterOptions(24, 50, 20, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        Cluster cluster = scenario.getCluster();
        scenario.runCommand(FORGER, B, add(100));
        scenario.runFor(8_000);
        assertThat(cluster.getShardNodes())
                .extracting(node -> node.getNewestInstance().host().countShards(ShardReport.Role.STANDBY))
                .containsOnly(1L);

        Scenario.Hold staging =
                scenario.holdMessages(envelope -> Scenario.isInPhase(envelope, ControlMessage.RunPhase.STAGE));
        scenario.startRepair();
        cluster.getNode(staging.waitForMessage().sender()).getProcess().crash();
        List<ShardNode> victims = cluster.getShardNodes().stream()
                .filter(node -> node.getNodeId() % 50 == scenario.getShard(B).getNodeId())
                .toList();
        victims.forEach(node -> node.getProcess().crash());
        staging.discard();
        long failureMillis = cluster.getEvents().getMillis();
        scenario.waitForDone();
        assertThat(cluster.getEvents().getMillis() - failureMillis).isLessThan(3_000);

        scenario.runFor(5_000);
        assertThat(cluster.getDurableState().getMoves())
                .extracting(Move::shardId)
                .containsExactlyInAnyOrderElementsOf(
                        victims.stream().map(ShardNode::getNodeId).toList());
    }
}
