package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.placement.Member;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The known issues of an accepted loss. */
class LossLimitsTest {
    private static final Instruction ADD_REGISTER = new Instruction.PlusRegister(add(0));
    private static final ClusterOptions ONE_GROUP =
            new ClusterOptions(1, 2, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS);

    @Test
    @ExpectedFailure(message = "the callee's balance after the replay")
    void replayCorrectsACalleeThatOnlyALostRunHasCalled() {
        var scenario = new Scenario();
        scenario.runCommand(FORGER, B, new Instruction.Add("rate", 1_000));
        var creditIfOdd =
                new Instruction.Choose(List.of(List.of(), List.of(call(Program.createCommand(A, ADD_REGISTER)))));
        Program child = Program.createCommand(B, new Instruction.Get("rate"), GET, creditIfOdd);
        scenario.runCommand(USER, B, new Instruction.Send(child, 2_000));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(USER, B, set(1)); // Only the first run sees this, so only it calls.
        scenario.runFor(10_000);
        scenario.getSimulation().loseLaterRecords(backup);
        scenario.acceptLoss(backup);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1_001));

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(A))
                .as("the callee's balance after the replay")
                .isIn(Value.ABSENT, new Value.Int(1));
    }

    @Test
    @ExpectedFailure(message = "the child's balance after the removal")
    void removalReachesAChildWhoseLostSenderHasReadAForgedValue() {
        var scenario = new Scenario();
        scenario.runCommand(FORGER, B, set(999));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(USER, B, GET, new Instruction.Send(Program.createCommand(A, ADD_REGISTER), 0));
        scenario.runFor(1_000);
        scenario.restoreAndAcceptLoss(backup);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(999));

        scenario.runRepair(RepairKind.REMOVE, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        assertThat(scenario.readField(A))
                .as("the child's balance after the removal")
                .isEqualTo(Value.ABSENT);
    }

    @Test
    @ExpectedFailure(message = "the callee's balance after the removal")
    void removalReachesACalleeWhoseLostCallerHasReadAForgedValue() {
        var scenario = new Scenario();
        scenario.runCommand(FORGER, B, set(999));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(USER, B, GET, call(Program.createCommand(A, ADD_REGISTER)));
        scenario.restoreAndAcceptLoss(backup);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(999));

        scenario.runRepair(RepairKind.REMOVE, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        assertThat(scenario.readField(A))
                .as("the callee's balance after the removal")
                .isEqualTo(Value.ABSENT);
    }

    @Test
    void resubmitRestoresNoChildWhoseLostSenderHasGivenItAForgedInput() {
        var scenario = new Scenario();
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(999));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(USER, B, GET, new Instruction.Send(Program.createCommand(A, ADD_REGISTER), 0));
        scenario.runFor(1_000);
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.restoreAndAcceptLoss(backup);
        assertThat(scenario.readField(A)).isEqualTo(Value.ABSENT);

        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertThat(scenario.readField(A))
                .as("the child's balance after the resubmit")
                .isIn(Value.ABSENT, new Value.Int(80));
    }

    /** The first resubmit restores the lost sender, which has no record that could stop it. */
    @Test
    void laterRepairsRestoreNoChildWhoseLostSenderHasGivenItAForgedInput() {
        var scenario = new Scenario();
        scenario.runCommand(MarkedTraffic.OTHER_USER, A, new Instruction.Add("unrelated", 1));
        long unrelatedRepairId = scenario.runRepair(RepairKind.REMOVE, MarkedTraffic.OTHER_USER);
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(999));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(USER, B, GET, new Instruction.Send(Program.createCommand(A, ADD_REGISTER), 0));
        scenario.runFor(1_000);
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.restoreAndAcceptLoss(backup);
        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        scenario.runRepair(RepairKind.RESUBMIT, repairId);
        assertThat(scenario.readField(A))
                .as("the child's balance after the second resubmit")
                .isIn(Value.ABSENT, new Value.Int(80));

        scenario.runRepair(RepairKind.REVERT, unrelatedRepairId);
        assertThat(scenario.readField(A))
                .as("the child's balance after the unrelated revert")
                .isIn(Value.ABSENT, new Value.Int(80));

        scenario.runRepair(RepairKind.REVERT, repairId);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(999));
    }

    @Test
    void resubmitRestoresNoCalleeWhoseLostCallerHasGivenItAForgedInput() {
        var scenario = new Scenario();
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(999));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(USER, B, GET, call(Program.createCommand(A, ADD_REGISTER)));
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.restoreAndAcceptLoss(backup);
        assertThat(scenario.readField(A)).isEqualTo(Value.ABSENT);

        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertThat(scenario.readField(A))
                .as("the callee's balance after the resubmit")
                .isIn(Value.ABSENT, new Value.Int(80));
    }

    @Test
    void resubmitRestoresAChildAndACalleeWhoseSenderIsNotLost() {
        var scenario = new Scenario();
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(999));
        Program credit = Program.createCommand(A, ADD_REGISTER);
        scenario.runCommand(USER, B, GET, new Instruction.Send(credit, 0), call(credit));
        scenario.runFor(1_000);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.restoreAndAcceptLoss(backup);

        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(160));
    }

    @Test
    void revertOfALaterRemovalRestoresNoForgedReplyOfALostCallee() {
        var scenario = new Scenario();
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(999));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(MarkedTraffic.OTHER_USER, A, call(Program.createQuery(B, GET)), ADD_REGISTER);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        long removalId = scenario.runRepair(RepairKind.REMOVE, MarkedTraffic.OTHER_USER);
        scenario.restoreAndAcceptLoss(backup);

        scenario.runRepair(RepairKind.REVERT, removalId);

        assertThat(scenario.readField(A)).as("the sale after the revert").isIn(Value.ABSENT, new Value.Int(80));
    }

    @Test
    void revertOfTheOnlyIncidentRestoresTheCallerOfALostCallee() {
        var scenario = new Scenario();
        scenario.runCommand(FORGER, B, set(999));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(USER, A, call(Program.createQuery(B, GET)), ADD_REGISTER);
        long removalId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.restoreAndAcceptLoss(backup);
        scenario.runRepair(RepairKind.RESUBMIT, removalId);

        scenario.runRepair(RepairKind.REVERT, removalId);

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(999));
    }

    /**
     * The sale passes a quantity to its callee. The replay raises that from 2 to 3. The reapplication lowers it again,
     * since it stops the request that adds the bonus, whose callee is lost too.
     */
    @Test
    void callerThatReturnsToItsOriginalInputGetsNoForgedReplyOfALostCallee() {
        var scenario = new Scenario();
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(999));
        scenario.runCommand(USER, A, new Instruction.Add("quantity", 2), new Instruction.Add("bonus", 1));
        scenario.runCommand(FORGER, A, new Instruction.Add("bonus", -1));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(
                USER,
                A,
                new Instruction.Get("bonus"),
                call(Program.createQuery(B, new Instruction.Get("unset"))),
                new Instruction.PlusRegister(new Instruction.Add("quantity", 0)));
        scenario.runCommand(USER, A, new Instruction.Get("quantity"), call(Program.createQuery(B, GET)), ADD_REGISTER);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(83));

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.readField(A))
                .as("the sale after the reapplication")
                .isIn(Value.ABSENT, new Value.Int(82), new Value.Int(83));
    }

    /** The callee has no operations, so it has no record. Its revision survives, and that of its caller is lost. */
    @Test
    void reapplicationRerunsTheCallerOfACalleeWithoutARecord() {
        var scenario = new Scenario();
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(FORGER, A, set(999));
        scenario.runCommand(USER, A, GET, call(Program.createCommand(B)), ADD_REGISTER);
        scenario.runFor(1_000);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 0);
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertThatCode(() -> scenario.restoreAndAcceptLoss(backup)).doesNotThrowAnyException();

        assertThat(scenario.readField(A)).as("the rate after the reapplication").isEqualTo(new Value.Int(160));
    }

    /** The callee has operations only with the corrected input, so only its revision has a step. */
    @ParameterizedTest
    @EnumSource(names = {"REPLAY", "REVERT"})
    void reapplicationRebindsARevisedCalleeWithoutARecord(RepairKind lostKind) {
        var scenario = new Scenario();
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(FORGER, A, set(999));
        var addIfEven = new Instruction.Choose(List.of(List.of(ADD_REGISTER), List.of()));
        scenario.runCommand(USER, A, GET, call(Program.createCommand(B, addIfEven)));
        scenario.runFor(1_000);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 0);
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(80));
        if (lostKind == RepairKind.REVERT) {
            scenario.runRepair(RepairKind.REVERT, repairId);
        }
        List<Object> expected = Stream.of(A, B).map(scenario::readField).toList();

        scenario.restoreAndAcceptLoss(backup);

        assertThat(Stream.of(A, B).map(scenario::readField)).isEqualTo(expected);
    }

    @Test
    @ExpectedFailure(message = "the credited amount")
    void childWhoseRunIsLostCreditsAnotherGroupOnce() {
        var scenario = new Scenario();
        Program child = Program.createCommand(B, call(Program.createCommand(A, add(80))));
        scenario.runCommand(USER, B, new Instruction.Send(child, 2_000));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runFor(10_000);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(80));

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.readField(A)).as("the credited amount").isEqualTo(new Value.Int(80));
    }

    @Test
    @ExpectedFailure(message = "the payments after the loss")
    void effectWhoseCompletionIsLostIsNotExecutedAgain() {
        var scenario = new Scenario();
        scenario.runCommand(USER, B, new Instruction.Emit(EffectType.PAYOUT, 2_000, "80"));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runFor(10_000);
        assertThat(scenario.listDeliveredPayloads()).containsExactly("80");

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.listDeliveredPayloads())
                .as("the payments after the loss")
                .containsExactly("80");
    }

    /** The reconciler on {@code B} sends its booking to the other group. */
    @Test
    @ExpectedFailure(message = "the ledger after the loss")
    void reconcilerOfALostReplayBooksOnce() {
        var scenario = new Scenario();
        var ledger = new ServiceKey(A.service(), "k0");
        var emit = new Instruction.Emit(EffectType.TRANSFER, 0, "7");
        scenario.runCommand(FORGER, B, set(1));
        scenario.runCommand(USER, B, GET, new Instruction.Choose(List.of(List.of(), List.of(emit))));
        scenario.runFor(2_000);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.runFor(2_000);
        Object booked = Scenario.getLastResult(scenario.runCommand(USER, ledger, new Instruction.Get("b")));
        assertThat(booked).isNotEqualTo(Value.ABSENT);

        scenario.restoreAndAcceptLoss(backup);

        assertThat(Scenario.getLastResult(scenario.runCommand(USER, ledger, new Instruction.Get("b"))))
                .as("the ledger after the loss")
                .isEqualTo(booked);
    }

    @Test
    @ExpectedFailure(message = "the balance after the loss")
    void repairThatOnlyTheShardsHaveStillApplies() {
        var scenario = new Scenario(ONE_GROUP);
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(999));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 0);
        scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.runFor(2_000);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(80));

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.readField(B)).as("the balance after the loss").isEqualTo(new Value.Int(80));
    }

    @Test
    @ExpectedFailure(message = "the refusal after the loss")
    void lostRemovalOfAProcessHoldsAlthoughItsWitnessesHaveRestarted() {
        var scenario = new Scenario(ONE_GROUP);
        Cluster cluster = scenario.getCluster();
        ShardNode joined = cluster.startJoinedNode(B.service());
        Member member = joined.createMember();
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.SaveMember(member));
        scenario.runFor(1_000);
        GroupBackup backup = GroupBackup.create(cluster, 0);
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.SetMemberState(member.name(), Member.State.REMOVED));
        scenario.runFor(1_000);
        scenario.runCommand(USER, B, set(500));
        scenario.runFor(2_000);
        assertThat(cluster.getMetadataNodes().getFirst().getCoordinator().findMemberConflict(member))
                .contains("has been removed");

        joined.getProcess().crash();
        Stream.of(A, B).forEach(key -> scenario.getShard(key).getProcess().crash());
        backup.restore();
        Stream.of(A, B).forEach(key -> scenario.getShard(key).restart(SimulatedStore.Recovery.INTACT));
        scenario.runFor(20_000);
        backup.acceptLoss();
        scenario.runFor(15_000);

        assertThat(cluster.getMetadataNodes().getFirst().getCoordinator().findMemberConflict(member))
                .as("the refusal after the loss")
                .contains("has been removed");
    }
}
