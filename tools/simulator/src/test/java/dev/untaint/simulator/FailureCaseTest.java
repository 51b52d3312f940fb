package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.record.Value;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.Node;
import dev.untaint.simulator.environment.ReplicaSet;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What an administrator and the outside world see when something is missing. Each test also checks all promises. */
class FailureCaseTest {
    private static final long RETENTION_MILLIS = 20_000;

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @Test
    void repairPastRetentionIsRefusedAndExpiredValuesSurviveAWipedDisk() {
        scenario.runCommand(FORGER, A, set(110));
        scenario.runFor(2 * RETENTION_MILLIS);

        scenario.startRepair(3 * RETENTION_MILLIS);
        RepairStatus status = waitForPhase(RepairStatus.Phase.CANCELLED);
        assertThat(status.repair().state().toString()).contains("the oldest time that the history covers");

        restartShard(A, SimulatedStore.Recovery.WIPED);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(110));
    }

    @Test
    void openRepairKeepsItsHistoryAndNamesTheShardThatBlocksIt() {
        scenario.runCommand(USER, A, set(10));
        scenario.runCommand(FORGER, A, add(100));
        scenario.getShard(A).getProcess().crash();
        scenario.startRepair(RETENTION_MILLIS / 2);
        assertThat(waitForPhase(RepairStatus.Phase.BLOCKED).blockedOn()).containsExactly("s0-0 (down)");

        scenario.runFor(2 * RETENTION_MILLIS);
        scenario.getCluster().getGroupLog(0).electLeader();
        restartShard(A, SimulatedStore.Recovery.WIPED);

        scenario.waitForDone();
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(10));
    }

    @Test
    void groupLeaderChangesThatRestartTheRunBlockTheRepair() {
        assertBlockedByElections(scenario.getCluster().getGroupLog(1), "log group 1 (leader changes)");
    }

    @Test
    void coordinatorChangesThatRestartTheRunBlockTheRepair() {
        assertBlockedByElections(scenario.getCluster().getMetadataLog(), "metadata group (leader changes)");
    }

    private void assertBlockedByElections(ReplicaSet<?> log, String expectedName) {
        scenario.runCommand(FORGER, A, set(110));
        // No run can commit, but each makes progress until the next election.
        var fences = scenario.holdMessages(envelope -> Scenario.isInPhase(envelope, ControlMessage.RunPhase.FENCE));
        scenario.startRepair(RETENTION_MILLIS / 2);
        for (int second = 0; second < 8; second++) {
            scenario.runFor(1_000);
            log.electLeader();
        }
        scenario.runFor(500);
        assertThat(findStatus(RepairStatus.Phase.BLOCKED).map(RepairStatus::blockedOn))
                .contains(List.of(expectedName));

        fences.discard();
        scenario.waitForDone();
    }

    @Test
    void upgradeThatRemovedAnOperationBlocksTheRepairByName() {
        scenario.runCommand(FORGER, A, set(110));
        scenario.runCommand(USER, A, new Instruction.Apply(FIELD, ServiceOperation.KEEP_MAXIMUM, 7));
        Set<ServiceOperation> operations = scenario.getSimulation().getDeployedOperations();
        operations.remove(ServiceOperation.KEEP_MAXIMUM);
        restartShard(A, SimulatedStore.Recovery.INTACT);

        scenario.startRepair(RETENTION_MILLIS / 2);
        assertThat(waitForPhase(RepairStatus.Phase.BLOCKED).blockedOn())
                .singleElement()
                .asString()
                .contains("s0-0", "KEEP_MAXIMUM");
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(110));

        operations.add(ServiceOperation.KEEP_MAXIMUM);
        restartShard(A, SimulatedStore.Recovery.INTACT);
        scenario.waitForDone();
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(7));
    }

    @Test
    void replayedHistoryRepeatsNoEffectAndNoChildRequest() {
        scenario.runCommand(
                USER, A, new Instruction.Emit(EffectType.PAYOUT, 0), new Instruction.Send(createCommand(B, add(1)), 0));
        scenario.runFor(2_000);

        for (SimulatedStore.Recovery recovery : SimulatedStore.Recovery.values()) {
            restartShard(A, recovery);
            restartShard(B, recovery);
        }
        scenario.startRepair(RETENTION_MILLIS / 2);
        scenario.waitForDone();

        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(1);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1));
    }

    @Test
    void powerLossOfAllNodesRightAfterAnAcknowledgementAppliesTheWriteOnce() {
        scenario.runCommand(USER, A, add(1));
        Cluster cluster = scenario.getCluster();
        List<Node> nodes = Stream.<Node>concat(cluster.getLogNodes().stream(), cluster.getShardNodes().stream())
                .toList();

        nodes.forEach(node -> node.getProcess().crash());
        nodes.forEach(node -> node.restart(SimulatedStore.Recovery.UNFLUSHED_LOST));

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
    }

    private void restartShard(ServiceKey key, SimulatedStore.Recovery recovery) {
        scenario.getShard(key).getProcess().crash();
        scenario.getShard(key).restart(recovery);
        scenario.waitUntilServing(key);
    }

    private RepairStatus waitForPhase(RepairStatus.Phase phase) {
        scenario.waitUntil("the repair is " + phase, () -> findStatus(phase).isPresent());
        return findStatus(phase).orElseThrow();
    }

    private Optional<RepairStatus> findStatus(RepairStatus.Phase phase) {
        return Stream.ofNullable(scenario.getCluster().getMetadataLog().findLeader())
                .flatMap(leader -> leader.getStateMachine().listStatuses().stream())
                .filter(status -> status.phase() == phase)
                .findFirst();
    }
}
