package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.store.Table;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A store that was rebuilt from a snapshot of 0.2.0 lacks the statuses of the effects of that release's removals. */
class MissingEffectStatusTest {
    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @EnumSource(names = {"RESUBMIT", "REVERT"})
    void restorationIsRefused(RepairKind kind) {
        restoreWithoutStatuses(kind);

        assertThat(scenario.getSimulation().getAdministrator().getShardErrors())
                .anyMatch(error -> error.contains("lacks the statuses"));
        assertThat(scenario.getCluster().getDurableState().getEpoch()).isEqualTo(1);
        assertThat(scenario.readField(A)).isEqualTo(Value.ABSENT);
    }

    @Test
    @ExpectedFailure(message = "the restored balance")
    void resubmitTakesTheStatusesFromTheHistory() {
        restoreWithoutStatuses(RepairKind.RESUBMIT);

        assertThat(scenario.readField(A)).as("the restored balance").isEqualTo(new Value.Int(1));
    }

    private void restoreWithoutStatuses(RepairKind kind) {
        scenario.getShard(A)
                .getNewestInstance()
                .store()
                .setWriteFilter(mutations -> mutations.stream()
                        .filter(mutation ->
                                mutation.key()[0] != Table.EFFECT_STATUS.getPrefix()[0])
                        .toList());
        scenario.runCommand(FORGER, A, add(100));
        scenario.runCommand(USER, A, GET, add(1), new Instruction.Emit(EffectType.PAYOUT, 3_600_000));
        long removalId = scenario.runRepair(RepairKind.REMOVE, FORGER);

        scenario.getSimulation()
                .getAdministrator()
                .createRepair(kind, _ -> Selector.NONE, removalId, List.of(), true, _ -> {});
        scenario.runFor(20_000);
    }
}
