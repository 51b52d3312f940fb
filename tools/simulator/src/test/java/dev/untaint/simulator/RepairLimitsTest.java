package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.Limits;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ReconcilerExecution;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Known issues in which a repair loses an honest request, or leaves a wrong state. */
class RepairLimitsTest {
    private static final Instruction ADD_REGISTER = new Instruction.PlusRegister(add(0));
    private static final Instruction GET_RATE = new Instruction.Get("rate");

    @Test
    @ExpectedFailure(message = "the amount of the long sale")
    void replayKeepsAnHonestRequestThatOutlastsTheCutover() {
        var scenario = new Scenario();
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(FORGER, A, set(999));
        ClientRequest sale = scenario.startCommand(
                USER, A, GET, new Instruction.Sleep(8_000), Scenario.call(Program.createCommand(B, ADD_REGISTER)));
        scenario.runFor(100);

        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.waitForOutcome(sale);

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(80));
        assertThat(scenario.readField(B)).as("the amount of the long sale").isEqualTo(new Value.Int(80));
    }

    @Test
    @ExpectedFailure(message = "the amount of the acknowledged sale")
    void replayKeepsAnHonestRequestWhoseCalleeHasCrashed() {
        var scenario = new Scenario();
        scenario.runCommand(USER, A, setRate(80));
        scenario.runCommand(FORGER, A, setRate(999));
        int calleeId = scenario.getShard(B).getInfo().id();
        Scenario.Hold calleeMessages = scenario.holdMessages(envelope -> envelope.sender() == calleeId);
        var optionalCall = new Instruction.Call(List.of(Program.createCommand(B, ADD_REGISTER)), true);
        ClientRequest sale = scenario.startCommand(USER, A, GET_RATE, ADD_REGISTER, optionalCall);
        scenario.runFor(100);
        scenario.getShard(B).getProcess().crash();
        calleeMessages.discard();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        assertThat(scenario.waitForOutcome(sale)).isEqualTo(Outcome.OK);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(A))
                .as("the amount of the acknowledged sale")
                .isEqualTo(new Value.Int(80));
    }

    /** The first replay corrects the transfer to the other forged rate, and a payout reads what is booked for that. */
    @Test
    @ExpectedFailure(message = "the payments after both replays")
    void replayCancelsAnEffectThatDependsOnAReconcilerOfAForgedPayload() {
        var scenario = new Scenario();
        scenario.runCommand(USER, A, setRate(80));
        scenario.runCommand(FORGER, A, setRate(1_000_000));
        scenario.runCommand("accomplice", A, setRate(99));
        scenario.runCommand(
                USER, A, GET_RATE, new Instruction.PlusRegister(new Instruction.Emit(EffectType.TRANSFER, 0)));
        scenario.runFor(1_000);
        scenario.runRepair(RepairKind.REPLAY, "accomplice");
        var payout = new Instruction.PlusRegister(new Instruction.Emit(EffectType.PAYOUT, 10_000));
        scenario.runCommand(USER, A, new Instruction.Get(ReconcilerExecution.FIELD), payout);

        scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertThat(scenario.listDeliveredPayloads()).containsExactly("99");
        scenario.runFor(15_000);

        assertThat(scenario.listDeliveredPayloads())
                .as("the payments after both replays")
                .doesNotContain("999901");
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    @ExpectedFailure(message = "the fields after the repair")
    void repairLeavesNoKeyBeyondItsFieldLimit(RepairKind kind) {
        Limits limits = Limits.DEFAULTS;
        ShardOptions defaults = ShardOptions.DEFAULTS;
        var options = new ShardOptions(
                limits.withStateLimits(1, limits.maxValueBytes(), limits.maxScanBytes(), limits.maxStepBytes()),
                true,
                defaults.cacheBytes(),
                defaults.timeoutMillis(),
                defaults.feedMemoryBytes());
        var scenario = new Scenario(new ClusterOptions(2, 2, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, options));
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(FORGER, A, new Instruction.Put(FIELD, Value.ABSENT));
        scenario.runCommand(USER, A, new Instruction.Put("city", new Value.Int(1)));

        scenario.runRepair(kind, FORGER);

        Object fields = Scenario.getLastResult(scenario.runCommand(USER, A, new Instruction.GetAll()));
        assertThat((Map<?, ?>) fields).as("the fields after the repair").hasSize(1);
    }

    @Test
    @ExpectedFailure(message = "the epoch after a misspelt pin")
    void replayWithAMisspeltPinIsNotAppliedUnconfirmed() {
        var scenario = new Scenario();
        scenario.runCommand(FORGER, A, add(1));
        scenario.runFor(10);

        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, 0, now, null, null),
                        0,
                        List.of(new Pin(A.service(), FIELD + "s")),
                        true,
                        _ -> {});
        scenario.runFor(5_000);

        // The simulated administrator gives each confirmation that a repair asks for.
        if (scenario.getSimulation().getAdministrator().getConfirmations(1).isEmpty()) {
            assertThat(scenario.getCluster().getDurableState().getEpoch())
                    .as("the epoch after a misspelt pin")
                    .isZero();
        }
    }

    private static Instruction setRate(long rate) {
        return new Instruction.Put("rate", new Value.Int(rate));
    }
}
