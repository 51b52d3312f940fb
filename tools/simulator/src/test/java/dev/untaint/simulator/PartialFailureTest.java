package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.control.health.HealthFinding;
import dev.untaint.control.health.LogNodeHealth;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Move;
import dev.untaint.model.record.Value;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.Replica;
import dev.untaint.simulator.environment.ReplicaSet;
import dev.untaint.simulator.environment.SimulatedNetwork;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three log groups, and two services of three processes each. Commands call a key of group 1. */
class PartialFailureTest {
    private static final long SETTLE_MILLIS = 6_000;
    private static final long RECOVERY_MILLIS = 5_000;
    private static final long NORMAL_LATENCY_MILLIS = 100;
    private static final long IDLE_PERIOD_MILLIS = 10;

    private final Scenario scenario =
            new Scenario(new ClusterOptions(3, 2, 3, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Cluster cluster = scenario.getCluster();
    private final ServiceKey key = findKeyInGroup(1);
    private final ShardNode home = scenario.getShard(key);
    private final ReplicaSet<?> log = cluster.getGroupLog(1);

    enum Failure {
        LEADER_CUT_OFF_FROM_SHARDS,
        LEADER_UNHEARD_BY_SHARDS,
        LEADER_CUT_OFF_FROM_COORDINATOR,
        LEADER_CUT_OFF_FROM_OTHER_LEADER,
        COORDINATOR_CUT_OFF_FROM_GROUP,
        SLOW_LEADER_DISK,
        SLOW_COORDINATOR_DISK,
        STARVED_LEADER,
        STARVED_OWNER
    }

    @BeforeEach
    void waitForStandbys() {
        scenario.runFor(SETTLE_MILLIS);
    }

    @ParameterizedTest
    @EnumSource
    void servesNormallyAndFinishesARepair(Failure failure) {
        ServiceKey otherKey = findKeyInGroup(2);
        scenario.runCommand(FORGER, key, add(100), call(Program.createCommand(otherKey, add(100))));
        startFailure(failure);
        scenario.startRepair();

        sendCommands(RECOVERY_MILLIS);
        assertNormalLatency();
        sendCommands(RECOVERY_MILLIS);

        assertThat(cluster.getMetadataLog().findLeader().getStateMachine().listStatuses())
                .extracting(RepairStatus::phase)
                .containsExactly(RepairStatus.Phase.DONE);
        assertThat(scenario.readField(otherKey)).isEqualTo(Value.ABSENT);
        assertThat(countTransfers() + cluster.getDurableState().getMoves().size())
                .isBetween(1, 2);
        scenario.assertPromisesHold();
    }

    @Test
    void keepsLeadershipFromAReplicaThatTheCoordinatorDoesNotReach() {
        int nodeId = log.findLeader().getNodeId();
        int coordinatorId = cluster.getMetadataLog().findLeader().getNodeId();
        Runnable heal = cluster.getNetwork().breakLink(nodeId, coordinatorId);
        scenario.runFor(20_000);

        assertThat(log.findLeader().isUnfit(NodeIds.getReplica(nodeId))).isTrue();
        assertThat(getHealth(log.findLeader().getNodeId()).listFindings(1))
                .containsExactly(new HealthFinding(HealthFinding.Kind.BROKEN_LINK, nodeId, coordinatorId, 0));
        assertThat(countTransfers()).isEqualTo(1);
        heal.run();
        scenario.runFor(2_000);

        assertThat(log.findLeader().isUnfit(NodeIds.getReplica(nodeId))).isFalse();
        scenario.assertPromisesHold();
    }

    @Test
    void reportsAFormerLeaderAsDegradedUntilItsDiskIsNormal() {
        int nodeId = log.findLeader().getNodeId();
        startFailure(Failure.SLOW_LEADER_DISK);
        scenario.runFor(20_000);

        assertThat(getHealth(nodeId).isDegraded()).isTrue();
        assertThat(getHealth(log.findLeader().getNodeId()).listFindings(1))
                .extracting(HealthFinding::kind, HealthFinding::nodeId)
                .containsExactly(tuple(HealthFinding.Kind.LAGGING_LOG, nodeId));
        log.setFsyncDelay(NodeIds.getReplica(nodeId), 0);
        scenario.runFor(8_000);

        assertThat(getHealth(nodeId).isDegraded()).isFalse();
        scenario.assertPromisesHold();
    }

    @Test
    void returnsAShardToAStarvedProcessOnlyAfterItHasRecovered() {
        Runnable heal = home.getProcess().slowDown(100, false);
        scenario.runFor(60_000);

        assertThat(cluster.getDurableState().getMoves())
                .extracting(Move::fromNodeId)
                .containsExactly(home.getNodeId());
        assertThat(home.getNewestInstance().host().findReadinessError()).isPresent();
        heal.run();

        scenario.waitUntil(
                "the shard is back home",
                () -> cluster.getDurableState().getMoves().size() == 2);
        assertThat(home.getNewestInstance().host().findReadinessError()).isEmpty();
        scenario.assertPromisesHold();
    }

    /** The verdict needs 2.2 s of starvation. The last observation of the delay would still be valid then. */
    @Test
    void keepsAnOwnerThatRecoversJustBeforeTheVerdict() {
        Runnable heal = home.getProcess().slowDown(100, false);
        scenario.runFor(2_000);
        heal.run();
        scenario.runFor(RECOVERY_MILLIS);

        assertThat(cluster.getDurableState().getMoves()).isEmpty();
    }

    @Test
    void movesOnlyTheShardWhenOneOwnerDoesNotReachTheLeader() {
        cluster.getNetwork().breakLink(home.getNodeId(), log.findLeader().getNodeId());
        scenario.runFor(20_000);

        assertThat(cluster.getDurableState().getMoves()).hasSize(1);
        assertThat(countTransfers()).isZero();
    }

    @Test
    void movesNothingForAHoldersOwnLoad() {
        home.getProcess().slowDown(200, true);
        cluster.getNode(log.findLeader().getNodeId()).getProcess().slowDown(110, true);

        assertNothingMoves();
    }

    @Test
    void movesNothingWhenAllProcessesAreStarved() {
        cluster.getShardNodes().forEach(node -> node.getProcess().slowDown(100 + node.getNodeId(), false));

        assertNothingMoves();
    }

    /** An idle process is woken up in time, although it would get no more CPU time than the holder. */
    @ParameterizedTest
    @ValueSource(longs = {110, 400, 900})
    void keepsStarvedLeadersWhoseFollowersArePunctualOnlyWhileIdle(long leaderPeriodMillis) {
        for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
            int nodeId = NodeIds.ofLogNode(1, replica);
            boolean isLeader = nodeId == log.findLeader().getNodeId();
            cluster.getNode(nodeId).getProcess().slowDown(isLeader ? leaderPeriodMillis : IDLE_PERIOD_MILLIS, false);
        }

        assertNothingMoves();
    }

    @Test
    void keepsAStarvedOwnerWhoseStandbyIsPunctualOnlyWhileIdle() {
        cluster.getShardNodes()
                .forEach(node -> node.getProcess().slowDown(node.equals(home) ? 100 : IDLE_PERIOD_MILLIS, false));

        assertNothingMoves();
    }

    @Test
    void keepsALeaderWhoseRepairMayExplainItsDiskLag() {
        startEndlessRepair();
        log.setFsyncDelay(NodeIds.getReplica(log.findLeader().getNodeId()), 300_000);

        assertNothingMoves();
    }

    @Test
    void movesOnlyOnceIfTheDiskLagFollowsTheLeaderOfARepair() {
        startEndlessRepair();
        for (int second = 0; second < 30; second++) {
            Replica<?> leader = log.findLeader();
            for (int replica = 0; replica < NodeIds.REPLICA_COUNT && leader != null; replica++) {
                log.setFsyncDelay(replica, replica == NodeIds.getReplica(leader.getNodeId()) ? 1_000_000 : 0);
            }
            sendCommands(1_000);
        }

        assertThat(countTransfers()).isEqualTo(1);
    }

    @Test
    void movesALeaderWithThatDiskLagOutsideARepair() {
        log.setFsyncDelay(NodeIds.getReplica(log.findLeader().getNodeId()), 300_000);
        sendCommands(RECOVERY_MILLIS);

        assertThat(countTransfers()).isEqualTo(1);
    }

    @Test
    void movesNothingWhenAllDisksAreSlow() {
        IntStream.range(0, NodeIds.REPLICA_COUNT)
                .forEach(replica -> log.setFsyncDelay(replica, 300_000 + 50_000L * replica));

        assertNothingMoves();
    }

    private void startEndlessRepair() {
        scenario.runCommand(FORGER, key, add(100));
        Scenario.Hold chunks = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.FeedChunk);
        scenario.startRepair();
        chunks.waitForMessage();
    }

    private void assertNothingMoves() {
        sendCommands(20_000);
        assertThat(countTransfers()).isZero();
        assertThat(cluster.getDurableState().getMoves()).isEmpty();
    }

    private void startFailure(Failure failure) {
        SimulatedNetwork network = cluster.getNetwork();
        int leaderId = log.findLeader().getNodeId();
        int coordinatorId = cluster.getMetadataLog().findLeader().getNodeId();
        switch (failure) {
            case LEADER_CUT_OFF_FROM_SHARDS ->
                cluster.getShardNodes().forEach(node -> network.breakLink(leaderId, node.getNodeId()));
            case LEADER_UNHEARD_BY_SHARDS ->
                network.addPartition((sender, receiver) -> sender == leaderId && !NodeIds.isLogNode(receiver));
            case LEADER_CUT_OFF_FROM_COORDINATOR -> network.breakLink(leaderId, coordinatorId);
            case LEADER_CUT_OFF_FROM_OTHER_LEADER ->
                network.breakLink(leaderId, cluster.getGroupLog(2).findLeader().getNodeId());
            case COORDINATOR_CUT_OFF_FROM_GROUP ->
                IntStream.range(0, NodeIds.REPLICA_COUNT)
                        .forEach(replica -> network.breakLink(coordinatorId, NodeIds.ofLogNode(1, replica)));
            case SLOW_LEADER_DISK -> log.setFsyncDelay(NodeIds.getReplica(leaderId), 1_000_000);
            case SLOW_COORDINATOR_DISK ->
                cluster.getMetadataLog().setFsyncDelay(NodeIds.getReplica(coordinatorId), 1_000_000);
            case STARVED_LEADER -> cluster.getNode(leaderId).getProcess().slowDown(110, false);
            case STARVED_OWNER -> home.getProcess().slowDown(100, false);
        }
    }

    private void sendCommands(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += NORMAL_LATENCY_MILLIS) {
            startCommand();
            scenario.runFor(NORMAL_LATENCY_MILLIS);
        }
    }

    private ClientRequest startCommand() {
        return scenario.startCommand(USER, A, call(Program.createCommand(key, add(1))));
    }

    /** A fence of the repair may hold a few of the commands. */
    private void assertNormalLatency() {
        int fastCount = 0;
        for (int index = 0; index < 10; index++) {
            ClientRequest request = startCommand();
            scenario.runFor(NORMAL_LATENCY_MILLIS);
            fastCount += request.isAcknowledged() ? 1 : 0;
        }
        assertThat(fastCount).isGreaterThan(5);
    }

    private int countTransfers() {
        return cluster.getMetadataLog().getTransferCount()
                + IntStream.range(0, 3)
                        .map(group -> cluster.getGroupLog(group).getTransferCount())
                        .sum();
    }

    private LogNodeHealth getHealth(int nodeId) {
        return ((LogNode) cluster.getNode(nodeId)).getHealth();
    }

    private ServiceKey findKeyInGroup(int group) {
        return IntStream.range(0, 100)
                .mapToObj(index -> new ServiceKey("s1", "k" + index))
                .filter(candidate -> scenario.getShard(candidate).getInfo().group() == group)
                .findFirst()
                .orElseThrow();
    }
}
