package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.analysis.selection.RetentionWindow;
import dev.untaint.model.record.Value;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.Instruction;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A selector without a start marks every request whose steps are retained. */
class DefaultStartTest {
    private static final long RETENTION_MILLIS = 20_000;

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);

    @Test
    void marksAChildThatWasSentBeforeTheRetentionAndStartedWithinIt() {
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(
                FORGER,
                B,
                new Instruction.Send(createCommand(A, add(1)), 1_000),
                new Instruction.Send(createCommand(A, add(400)), 2 * RETENTION_MILLIS));
        scenario.runFor(2 * RETENTION_MILLIS + 2_000);

        scenario.getSimulation().getAdministrator().createRepair(DefaultStartTest::createSelector, true, _ -> {});
        scenario.waitForDone();

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(81));
        DurableState state = scenario.getCluster().getDurableState();
        List<Long> foundIds = new ArrayList<>();
        new GroupHistory(state.getHistory(0), state.getTopology())
                .forEachMatch(state.getCreatedSelector(1), (found, _) -> foundIds.add(found.getId()));
        assertThat(foundIds).hasSize(1);
    }

    private static Selector createSelector(long nowMillis) {
        long startMillis = RetentionWindow.of(nowMillis, RETENTION_MILLIS).defaultStartMillis();
        return new Selector(FORGER, startMillis, nowMillis, null, null, null, null, startMillis);
    }
}
