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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The consequences of a request whose calls make equal emits. */
class EqualEffectsTest {
    private final Scenario scenario = new Scenario();
    private final List<Cause> causes = new ArrayList<>();

    /** A sale pays in one call. A replay adds a second call with an equal payout, and a revert drops that again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertKeepsTheConsequenceOfTheUnchangedCall(boolean isReleased) {
        scenario.getSimulation().getSink().setCauseListener(causes::add);
        Instruction pay = call(Program.createCommand(A, new Instruction.Emit(EffectType.PAYOUT, 0, "fixed")));
        scenario.runCommand(FORGER, A, set(-1));
        scenario.runCommand(USER, A, GET, new Instruction.Choose(List.of(List.of(pay, pay), List.of(pay))));
        scenario.runFor(1_000);
        assertThat(causes).map(this::consume).containsExactly(Outcome.OK);

        for (int count = 0; count < 2; count++) {
            long replayId = scenario.runRepair(RepairKind.REPLAY, FORGER);
            if (isReleased) {
                scenario.releaseHeldWork();
                consume(causes.getLast());
            }
            scenario.runRepair(RepairKind.REVERT, replayId);

            assertThat(scenario.readField(B)).as("the credits").isEqualTo(new Value.Int(7));
        }
        scenario.assertPromisesHold();
    }

    @Test
    @ExpectedFailure(message = "the credits after the revert")
    void revertKeepsTheConsequencesOfTwoUnchangedCalls() {
        scenario.getSimulation().getSink().setCauseListener(causes::add);
        Instruction pay = call(Program.createCommand(A, new Instruction.Emit(EffectType.PAYOUT, 0, "fixed")));
        scenario.runCommand(FORGER, A, set(-1));
        scenario.runCommand(USER, A, GET, new Instruction.Choose(List.of(List.of(pay, pay, pay), List.of(pay, pay))));
        scenario.runFor(1_000);
        assertThat(causes).map(this::consume).containsExactly(Outcome.OK, Outcome.OK);
        long replayId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(14));

        scenario.runRepair(RepairKind.REVERT, replayId);

        assertThat(scenario.readField(B)).as("the credits after the revert").isEqualTo(new Value.Int(14));
    }

    /** Both calls emit an equal receipt. The replay moves the only payout from the first call to the second. */
    @Test
    void replayKeepsTheConsequenceOfAMovedEmitWhoseCallHasAnotherRepeatedEmit() {
        scenario.getSimulation().getSink().setCauseListener(causes::add);
        var receipt = new Instruction.Emit(EffectType.PAYOUT, 0, "receipt");
        var payout = new Instruction.Emit(EffectType.PAYOUT, 0, "payout");
        Program first =
                Program.createCommand(A, GET, new Instruction.Choose(List.of(List.of(), List.of(payout))), receipt);
        Program second = Program.createCommand(
                A, new Instruction.Load(0), GET, new Instruction.Choose(List.of(List.of(payout), List.of())), receipt);
        scenario.runCommand(FORGER, A, set(-1));
        scenario.runCommand(USER, B, call(first), call(second));
        scenario.runFor(1_000);
        assertThat(scenario.listDeliveredPayloads()).containsExactlyInAnyOrder("payout", "receipt", "receipt");
        Cause cause = Collections.min(causes, Comparator.comparingLong(Cause::effectId));
        assertThat(consume(cause)).isEqualTo(Outcome.OK);

        long replayId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertThat(scenario.readField(B)).as("the credits").isEqualTo(new Value.Int(7));
        assertThat(consume(cause)).isEqualTo(Outcome.OK);

        scenario.runRepair(RepairKind.REVERT, replayId);
        assertThat(scenario.readField(B)).as("the credits").isEqualTo(new Value.Int(14));
        scenario.assertPromisesHold();
    }

    private Outcome consume(Cause cause) {
        return scenario.waitForOutcome(scenario.getSimulation()
                .getClients()
                .submit(
                        scenario.getShard(B).getNewestInstance(),
                        "consumer",
                        Program.createCommand(B, add(7)),
                        null,
                        cause));
    }
}
