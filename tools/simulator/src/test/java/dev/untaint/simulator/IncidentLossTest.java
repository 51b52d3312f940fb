package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.lost.OrphanList;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.control.group.LogGroup;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.LineageMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.invariant.SimulatedReports;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A containment or a repair that survives an accepted loss. */
class IncidentLossTest {
    private final Scenario scenario = new Scenario();
    private final Cluster cluster = scenario.getCluster();
    private final Responder responder = scenario.getSimulation().getResponder();
    private final EffectSink sink = scenario.getSimulation().getSink();

    @Test
    void effectStaysHeldIfItsTaintedReadIsLost() {
        scenario.runCommand(FORGER, B, set(999));
        containForger();
        GroupBackup backup = GroupBackup.create(cluster, 1);
        scenario.runCommand(USER, A, call(Program.createQuery(B, GET)), new Instruction.Emit(EffectType.PAYOUT, 0));
        scenario.runFor(3_000);

        scenario.restoreAndAcceptLoss(backup);
        // A shard checks its held effects again after a restart.
        scenario.getShard(A).getProcess().crash();
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntilServing(A);
        scenario.runFor(15_000);

        assertThat(sink.getDeliveries()).as("executed effects").isEmpty();
        assertThat(responder.listContainmentStatuses().getFirst().heldEffects()).isOne();
        assertThat(responder.listContainmentStatuses().getFirst().lossMillis()).isNotNull();
        scenario.runCommand(USER, A, new Instruction.Emit(EffectType.PAYOUT, 0));
        scenario.runFor(5_000);
        assertThat(sink.getDeliveries()).as("effects of later requests").hasSize(1);
    }

    @Test
    void restartedLeaderAwaitsItsCheckUntilTheMetadataGroupSendsOne() {
        scenario.runCommand(USER, B, set(1));
        scenario.runFor(2_000);
        Scenario.Hold checks =
                scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.LineageEnvelope);
        GroupBackup.create(cluster, 1).restore();
        scenario.runFor(5_000);
        LogGroup leader = cluster.getGroupLog(1).findLeader().getStateMachine();
        assertThat(leader.isAwaitingCheck()).isTrue();

        checks.discard();
        scenario.runFor(1_000);

        assertThat(leader.isAwaitingCheck()).isFalse();
    }

    /** A node's readiness reports {@link LogGroup#isAwaitingCheck}. */
    @Test
    @ExpectedFailure(message = "the follower awaits the check")
    void followerOfARestartedGroupAwaitsTheCheck() {
        scenario.runCommand(USER, B, set(1));
        scenario.runFor(2_000);
        scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.LineageEnvelope);
        GroupBackup.create(cluster, 1).restore();
        scenario.runFor(5_000);
        var log = cluster.getGroupLog(1);
        var follower = log.findLeader();
        for (int count = 0; count < 100 && log.findLeader().getNodeId() == follower.getNodeId(); count++) {
            log.electLeader();
            scenario.runFor(100);
        }
        assertThat(log.findLeader().getStateMachine().isAwaitingCheck())
                .as("the leader awaits the check")
                .isTrue();

        assertThat(follower.getStateMachine().isAwaitingCheck())
                .as("the follower awaits the check")
                .isTrue();
    }

    @Test
    void repairAcrossALossNeedsAConfirmation() {
        scenario.runCommand(FORGER, B, set(999));
        GroupBackup backup = GroupBackup.create(cluster, 1);
        scenario.runCommand(USER, B, GET, Scenario.add(1));
        scenario.restoreAndAcceptLoss(backup);
        scenario.runCommand("second", B, Scenario.add(1));

        long laterRepairId = scenario.runRepair(RepairKind.REMOVE, "second");
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);

        Administrator administrator = scenario.getSimulation().getAdministrator();
        assertThat(administrator.getConfirmations(laterRepairId)).isEmpty();
        assertThat(administrator.getConfirmations(repairId)).containsExactly(Confirmation.ALLOW_HISTORY_GAPS);
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void repairListsTheChildrenOfLostSteps(RepairKind kind) throws Exception {
        var childKey = new ServiceKey(A.service(), "child");
        Instruction send = new Instruction.Send(Program.createCommand(childKey, Scenario.add(1)), 0);
        scenario.runCommand(FORGER, A, set(999));
        scenario.runCommand("intact", B, send);
        scenario.runFor(1_000);
        GroupBackup backup = GroupBackup.create(cluster, 1);
        scenario.runCommand("tainted", A, GET, call(Program.createCommand(B, send)));
        scenario.runCommand("lost", B, send);
        scenario.runFor(1_000);
        scenario.restoreAndAcceptLoss(backup);

        scenario.runRepair(kind, FORGER);

        var reports = new SimulatedReports(cluster.getDurableState());
        Map<String, Boolean> parentUndoneByPrincipal = new HashMap<>();
        OrphanList.forEachLine(
                reports.readPart(ReportPart.ORPHANS, 1, false), SimulatedReports.createMemory(), line -> {
                    var orphan = (ReportRow.Orphan) reports.decodeRow(line);
                    parentUndoneByPrincipal.put(orphan.request().request().principal(), orphan.parentUndone());
                });
        assertThat(parentUndoneByPrincipal).isEqualTo(Map.of("tainted", true, "lost", false));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lostReplayCanStillBeReverted(int group) {
        ServiceKey key = group == 0 ? A : B;
        scenario.runCommand(FORGER, key, Scenario.add(100));
        scenario.runCommand(USER, key, GET, Scenario.add(1));
        GroupBackup backup = GroupBackup.create(cluster, group);
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.readField(key)).isEqualTo(new Value.Int(1));
        scenario.runRepair(RepairKind.REVERT, repairId);
        assertThat(scenario.readField(key)).isEqualTo(new Value.Int(101));
    }

    @Test
    void lostRemovalThatFollowsAReplayIsAppliedAgain() {
        scenario.runCommand(FORGER, B, Scenario.add(100));
        scenario.runCommand("second", B, Scenario.add(5));
        scenario.runCommand(USER, B, GET, Scenario.add(1));
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        GroupBackup backup = GroupBackup.create(cluster, 1);
        scenario.runRepair(RepairKind.REMOVE, "second");

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
    }

    @Test
    void laterContainmentHoldsNoCleanEffectFromBeforeTheLoss() {
        GroupBackup backup = GroupBackup.create(cluster, 1);
        scenario.runCommand(USER, B, set(1));
        scenario.runCommand(USER, A, new Instruction.Emit(EffectType.PAYOUT, 70_000));
        scenario.restoreAndAcceptLoss(backup);

        containForger();

        assertThat(sink.getDeliveries()).isEmpty();
        scenario.waitUntil("the effect is executed", () -> !sink.getDeliveries().isEmpty());
    }

    @Test
    void worklistStaysIncompleteAfterItsRepairExpires() {
        Scenario expiring = new Scenario(120_000);
        expiring.runCommand(FORGER, B, set(999));
        expiring.runFor(2_000);
        GroupBackup backup = GroupBackup.create(expiring.getCluster(), 1);
        expiring.runCommand(FORGER, B, new Instruction.Emit(EffectType.PAYOUT, 0));
        expiring.restoreAndAcceptLoss(backup);
        expiring.startRepair(60_000);
        expiring.waitForDone();
        LogGroup group = expiring.getCluster().getGroupLog(1).findLeader().getStateMachine();
        assertThat(group.mayLackWorklistRecords(1)).as("with the closure").isTrue();

        for (int round = 0; round < 20 && !group.getSavedClosures().isEmpty(); round++) {
            expiring.runCommand(USER, A, set(round));
            expiring.runCommand(USER, B, set(round));
            expiring.runFor(300_000);
        }

        assertThat(group.getSavedClosures()).isEmpty();
        assertThat(group.mayLackWorklistRecords(1)).as("without the closure").isTrue();
    }

    @Test
    void adoptedRepairKeepsItsRequestCounts() {
        scenario.runCommand(FORGER, B, set(999));
        scenario.runCommand(USER, B, GET, set(1));
        scenario.runFor(2_000);
        GroupBackup backup = GroupBackup.create(cluster, 0);
        scenario.startRepair(20_000);
        scenario.waitForDone();

        scenario.restoreAndAcceptLoss(backup);

        Repair repair = cluster.getDurableState().getRepairs().getFirst();
        assertThat(repair.findCommit().counts().markedRequests())
                .as("markedRequests")
                .isOne();
        assertThat(repair.findCommit().counts().taintedRequests()).isEqualTo(2);
        assertThat(repair.findCommit().isAdopted()).isTrue();
    }

    @Test
    void queryWaitsUntilAllLostRepairsAreAppliedAgain() {
        assertQueryWaitsFor(resumeWithoutSecondClosure());
    }

    @Test
    void queryWaitsUntilFeedOfLastLostRepairIsLoaded() {
        Scenario.Hold secondClosure = resumeWithoutSecondClosure();
        Scenario.Hold secondFeed =
                scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.FeedChunk);
        secondClosure.release();
        secondFeed.waitForMessage();

        assertQueryWaitsFor(secondFeed);
    }

    @Test
    void lostRepairsNameTheShardThatBlocksTheirReapplication() {
        assertRepairsNameCrashedShard(createBackupAndRunTwoRepairs(), 2);
    }

    @Test
    void lastLostRepairNamesTheShardThatBlocksItsReapplication() {
        scenario.runCommand(FORGER, B, set(999));
        scenario.runFor(2_000);
        GroupBackup backup = GroupBackup.create(cluster, 1);
        scenario.startRepair(20_000);
        scenario.waitForDone();

        assertRepairsNameCrashedShard(backup, 1);
    }

    private void assertRepairsNameCrashedShard(GroupBackup backup, int repairCount) {
        scenario.runFor(2_000);
        scenario.getShard(B).getProcess().crash();
        backup.restore();
        scenario.runFor(20_000);
        backup.acceptLoss();
        scenario.runFor(20_000);

        assertThat(listRepairStatuses()).hasSize(repairCount).allSatisfy(status -> {
            assertThat(status.phase()).isEqualTo(RepairStatus.Phase.DONE);
            assertThat(status.blockedOn()).containsExactly("s1-0 (down)");
        });

        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntilServing(B);
        scenario.runFor(15_000);
        assertThat(listRepairStatuses()).flatMap(RepairStatus::blockedOn).isEmpty();
    }

    private List<RepairStatus> listRepairStatuses() {
        return cluster.getMetadataLog().findLeader().getStateMachine().listStatuses();
    }

    /** Both repairs have work on the shard of {@code B}, and the second restores its value 80. */
    private GroupBackup createBackupAndRunTwoRepairs() {
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(999));
        scenario.runFor(5_000);
        scenario.runCommand(FORGER, new ServiceKey(B.service(), "other"), set(1));
        scenario.runFor(1_000);
        GroupBackup backup = GroupBackup.create(cluster, 1);
        scenario.startRepair(3_000);
        scenario.waitForDone();
        scenario.startRepair(20_000);
        scenario.waitUntil(
                "both repairs are done", () -> cluster.getDurableState().getDoneEpoch() == 2);
        return backup;
    }

    private Scenario.Hold resumeWithoutSecondClosure() {
        GroupBackup backup = createBackupAndRunTwoRepairs();
        Scenario.Hold secondClosure =
                scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.LineageEnvelope lineage
                        && lineage.body() instanceof LineageMessage.StateRequest request
                        && request.epoch() == 2);
        scenario.restoreAndAcceptLoss(backup);
        return secondClosure;
    }

    private void assertQueryWaitsFor(Scenario.Hold hold) {
        ClientRequest query = scenario.startQuery(B, GET);
        scenario.runFor(1_000);
        hold.release();

        scenario.waitForOutcome(query);
        assertThat(Scenario.getLastResult(query))
                .isEqualTo(scenario.readField(B))
                .isEqualTo(new Value.Int(80));
    }

    private void containForger() {
        responder.containPrincipal(FORGER, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(FORGER));
    }
}
