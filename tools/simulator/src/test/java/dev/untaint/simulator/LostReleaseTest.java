package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log group keeps the commit of a replay that releases what it holds, and loses those releases. */
class LostReleaseTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedSweepHoldsWhatTheLostSweepHasReleased(boolean addsChild) {
        var scenario = new Scenario();
        Instruction added = addsChild
                ? new Instruction.Send(Program.createCommand(A, add(80)), 10_000)
                : new Instruction.Emit(EffectType.PAYOUT, 0, "80");
        scenario.runCommand(FORGER, B, set(1));
        scenario.runCommand(USER, B, GET, new Instruction.Choose(List.of(List.of(added), List.of())));
        scenario.runFor(2_000);
        Administrator administrator = scenario.getSimulation().getAdministrator();
        administrator.setReleaseProbability(1);
        administrator.createRepair(
                RepairKind.REPLAY, now -> new Selector(FORGER, 0, now, null, null), 0, List.of(), false, _ -> {});
        scenario.runFor(3_000);
        long repairId = scenario.getCluster()
                .getDurableState()
                .getRepairs()
                .iterator()
                .next()
                .id();
        administrator.submitAfter(0, administrator.createApply(repairId, Long.MAX_VALUE));
        scenario.waitUntil(
                "the group commits the repair",
                () -> !scenario.getCluster().getDurableState().getClosures(1).isEmpty());
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runFor(15_000);
        assertThat(countExecutions(scenario))
                .as("the executions before the loss")
                .isOne();

        scenario.restoreAndAcceptLoss(backup);

        assertThat(countExecutions(scenario))
                .as("the executions after the loss")
                .isOne();
        scenario.releaseHeldWork();
        assertThat(countExecutions(scenario))
                .as("the executions after the release of the held row")
                .isEqualTo(2);
    }

    private static long countExecutions(Scenario scenario) {
        return scenario.listDeliveredPayloads().size()
                + (scenario.readField(A) instanceof Value.Int(long balance) ? balance / 80 : 0);
    }
}
