package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shards agree with the closures on whether a request is removed, and on whose work a new child is. */
class NewChildIdentityTest extends ExpiredSenderTestBase {
    private static final String BLOCKER = "blocker";
    /** Ends the call while the blocker's write counts. */
    private static final Instruction GUARD = new Instruction.AtLeast(Scenario.FIELD, 0, true);

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void repeatedKeyIsUndoneOnlyUntilTheRevert(RepairKind kind) {
        var effects = new EffectScenario();
        Program deposit = Program.createCommand(A, add(5));
        effects.completeRun(deposit);
        long repairId = effects.scenario.runRepair(kind, USER);

        ClientRequest undone = effects.submitWithKey(deposit, "key");
        assertThat(effects.scenario.waitForOutcome(undone)).isEqualTo(Outcome.REQUEST_UNDONE);
        assertThat(undone.getResponse().epoch()).isOne();
        effects.scenario.runRepair(RepairKind.REVERT, repairId);

        effects.completeRun(deposit);
        effects.scenario.assertPromisesHold();
    }

    @Test
    void newRunDoesNotRepeatTheReleasedEffectOfANewChild() {
        var effects = new EffectScenario();
        effects.scenario.runCommand(BLOCKER, B, set(-1));
        effects.scenario.runCommand(FORGER, A, set(1));
        Program order = Program.createCommand(
                A,
                Scenario.GET,
                sendChild(B, 0, GUARD, sendChild(B, 0, emitPayout("transfer", 0))),
                new Instruction.Sleep(9_000),
                new Instruction.Sleep(9_000));
        ClientRequest firstRun = effects.submitWithKey(order, "key");
        effects.scenario.runFor(1_000);
        effects.scenario.runRepair(RepairKind.REPLAY, BLOCKER);
        effects.scenario.releaseHeldWork();
        effects.runRepair(FORGER);
        assertThat(effects.scenario.waitForOutcome(firstRun)).isEqualTo(Outcome.REQUEST_UNDONE);

        effects.completeRun(order);
        effects.scenario.runFor(2_000);

        assertThat(effects.listExecutedPayloads()).containsExactly("transfer");
    }

    @Test
    void containmentHoldsTheEffectOfAnExpiredNewChild() {
        addNewChild(0, DELAY_MILLIS);
        scenario.releaseHeldWork();
        containForgerAfterTheRetention();

        scenario.runFor(2 * DELAY_MILLIS);

        assertThat(countDeliveries()).isZero();
        assertThat(liftAndCountDeliveries()).isOne();
    }

    @Test
    void repairCancelsTheEffectOfAnExpiredNewChild() {
        addNewChild(0, DELAY_MILLIS);
        scenario.releaseHeldWork();
        containForgerAfterTheRetention();

        repairForger(true);

        assertThat(liftAndCountDeliveries()).isZero();
    }

    @Test
    @ExpectedFailure(message = "deliveries after a repair by service")
    void repairByServiceCancelsTheEffectOfAnExpiredNewChild() {
        addNewChild(0, DELAY_MILLIS);
        scenario.releaseHeldWork();

        assertThat(countDeliveriesAfterResolvedRepair())
                .as("deliveries after a repair by service")
                .isZero();
    }

    @Test
    void repairDropsTheHeldChildOfAnExpiredSender() {
        addNewChild(DELAY_MILLIS, 0);
        containForgerAfterTheRetention();

        repairForger(true);
        scenario.releaseHeldWork();

        assertThat(liftAndCountDeliveries()).isZero();
    }

    @Test
    void repairDropsTheReleasedChildOfAnExpiredSender() {
        addNewChild(DELAY_MILLIS, 0);
        scenario.releaseHeldWork();
        containForgerAfterTheRetention();

        repairForger(true);

        assertThat(liftAndCountDeliveries()).isZero();
    }

    /** A replay adds a child to a request of the forger. */
    private void addNewChild(long childDelayMillis, long effectDelayMillis) {
        scenario.runCommand(BLOCKER, A, set(-1));
        scenario.runCommand(FORGER, A, GUARD, sendChild(B, childDelayMillis, emitPayout("loot", effectDelayMillis)));
        scenario.runRepair(RepairKind.REPLAY, BLOCKER);
    }
}
