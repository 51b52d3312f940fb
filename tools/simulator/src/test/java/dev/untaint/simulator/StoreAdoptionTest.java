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

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a cluster must show after it has accepted a loss of log group 1, whose shard has kept its store. */
class StoreAdoptionTest {
    private final Scenario scenario = new Scenario();

    @Test
    void keepsALostWrite() {
        loseWork(() -> scenario.runCommand(USER, B, set(500)));

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(500));
    }

    @Test
    void runsAChildOnceWhoseCompletionIsLost() {
        scenario.runCommand(USER, A, new Instruction.Send(Program.createCommand(B, add(1)), 1_000));
        scenario.runCommand(USER, B, new Instruction.Send(Program.createCommand(B, add(10)), 1_000));

        loseWork(() -> {});

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(11));
    }

    @Test
    void executesAnEffectOnceWhoseCompletionIsLost() {
        scenario.runCommand(USER, B, new Instruction.Emit(EffectType.PAYOUT, 1_000, "80"));

        loseWork(() -> {});

        assertThat(scenario.listDeliveredPayloads()).containsExactly("80");
    }

    @Test
    void removalKeepsALostAdd() {
        assertThat(repairAcrossLoss(RepairKind.REMOVE, USER, add(50))).isEqualTo(new Value.Int(150));
    }

    @Test
    void removalKeepsALostSet() {
        assertThat(repairAcrossLoss(RepairKind.REMOVE, USER, set(1_150))).isEqualTo(new Value.Int(1_150));
    }

    @Test
    void removalUndoesALostForgedAdd() {
        assertThat(repairAcrossLoss(RepairKind.REMOVE, FORGER, add(50))).isEqualTo(new Value.Int(100));
    }

    @Test
    void replayKeepsALostAdd() {
        assertThat(repairAcrossLoss(RepairKind.REPLAY, USER, add(50))).isEqualTo(new Value.Int(150));
    }

    @Test
    void removalUndoesALostForgeryOfACleanKey() {
        scenario.runCommand(USER, B, set(100));
        loseWork(() -> scenario.runCommand(FORGER, B, set(999)));

        scenario.runRepair(RepairKind.REMOVE, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(100));
    }

    @Test
    void removalUndoesALostWriteThatDependedOnAnotherKey() {
        var payee = new ServiceKey(B.service(), "payee");
        scenario.runCommand(FORGER, B, set(1));
        loseWork(() -> scenario.runCommand(USER, B, GET, call(Program.createCommand(payee, add(500)))));

        scenario.runRepair(RepairKind.REMOVE, FORGER);

        assertThat(scenario.readField(payee)).isEqualTo(Value.ABSENT);
    }

    @Test
    void removalCancelsALostForgedPayout() {
        loseWork(() -> scenario.runCommand(FORGER, B, new Instruction.Emit(EffectType.PAYOUT, 90_000, "999")));

        scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.runFor(90_000);

        assertThat(scenario.listDeliveredPayloads()).isEqualTo(List.of());
    }

    @Test
    void keepsAWriteAfterALostRepair() {
        scenario.runCommand(FORGER, B, set(999));
        loseWork(() -> {
            scenario.runRepair(RepairKind.REMOVE, FORGER);
            scenario.runCommand(USER, B, add(50));
        });

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(50));
    }

    /** The callers' logs are equal, and so are their stores' fields. */
    private Object repairAcrossLoss(RepairKind kind, String principal, Instruction lostWrite) {
        scenario.runCommand(USER, B, set(100));
        scenario.runCommand(FORGER, B, add(1_000));
        loseWork(() -> scenario.runCommand(principal, B, lostWrite));
        scenario.runRepair(kind, FORGER);
        return scenario.readField(B);
    }

    private void loseWork(Runnable work) {
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        work.run();
        scenario.runFor(3_000);
        scenario.restoreAndAcceptLoss(backup);
    }
}
