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

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A stopped request has a step before its first difference. So the stock is 0 in the original and in the corrected
 * history, but 1 in the first pass.
 */
class DiscardedPassTest {
    private static final ServiceKey STOCK = new ServiceKey("s0", "stock");
    private static final ServiceKey REFERRER = new ServiceKey("s0", "referrer");
    private static final Instruction EMIT_REGISTER =
            new Instruction.PlusRegister(new Instruction.Emit(EffectType.PAYOUT, 0));
    private static final Value CREDIT = new Value.Int(7);

    private final Scenario scenario = new Scenario();
    private final List<Cause> causes = new ArrayList<>();

    @BeforeEach
    void forgeRateAndStock() {
        scenario.getSimulation().getSink().setCauseListener(causes::add);
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(USER, STOCK, set(0));
        scenario.runCommand(FORGER, A, set(99));
        scenario.runCommand(FORGER, STOCK, add(-1));
        runUnreplayable(Program.createCommand(STOCK, add(1), call(Program.createQuery(A, GET))));
    }

    @Test
    void consequencesStayIfOnlyTheFirstPassChangesTheirEmit() {
        scenario.runCommand(USER, STOCK, GET, EMIT_REGISTER);
        runConsequence(B, add(7), new Instruction.Emit(EffectType.PAYOUT, 0, "bonus"));
        runConsequence(REFERRER, add(7));

        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertBalances(CREDIT);
        scenario.runRepair(RepairKind.RESUBMIT, repairId);
        assertBalances(CREDIT);
        scenario.runRepair(RepairKind.REVERT, repairId);
        assertBalances(CREDIT);
        scenario.assertPromisesHold();
    }

    @Test
    void consequenceWhoseEmitReturnsRunsAgainOnTheCorrectedValues() {
        scenario.runCommand(USER, STOCK, GET, EMIT_REGISTER);
        runConsequence(A, GET, new Instruction.PlusRegister(set(7)));
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(106));

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(87));
        scenario.assertPromisesHold();
    }

    @Test
    void consequenceWhoseEmitReturnsCanStopForAnotherReason() {
        scenario.runCommand(USER, STOCK, GET, EMIT_REGISTER);
        runConsequence(Program.createCommand(B, add(7), call(Program.createQuery(A, GET)))
                .withoutReplay());

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        scenario.assertPromisesHold();
    }

    @Test
    @ExpectedFailure(message = "the write of the request whose read is as recorded")
    void requestThatCannotRunAgainStaysIfOnlyTheFirstPassChangesItsRead() {
        runUnreplayable(Program.createCommand(STOCK, GET, call(Program.createCommand(B, add(7)))));

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(STOCK)).isEqualTo(new Value.Int(0));
        assertThat(scenario.readField(B))
                .as("the write of the request whose read is as recorded")
                .isEqualTo(CREDIT);
    }

    private void assertBalances(Value expected) {
        assertThat(scenario.readField(STOCK)).isEqualTo(new Value.Int(0));
        assertThat(List.of(scenario.readField(B), scenario.readField(REFERRER))).containsOnly(expected);
    }

    private void runUnreplayable(Program program) {
        assertThat(scenario.waitForOutcome(scenario.getSimulation().submit(USER, program.withoutReplay())))
                .isEqualTo(Outcome.OK);
    }

    private void runConsequence(ServiceKey key, Instruction... instructions) {
        runConsequence(Program.createCommand(key, instructions));
    }

    /** Its cause is the last effect. */
    private void runConsequence(Program program) {
        scenario.runFor(1_000);
        var shard = scenario.getShard(program.target()).getNewestInstance();
        var request = scenario.getSimulation().getClients().submit(shard, "consumer", program, null, causes.getLast());
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OK);
    }
}
