package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.RepairKind;
import org.junit.jupiter.api.Test;

/** Plants a violation that {@code ChangeFeedInvariant} must find. Every other run checks the feed itself. */
class ChangeFeedTest {
    private final Scenario scenario = new Scenario();

    @Test
    void feedWithoutCompensationsIsDetected() {
        scenario.getSimulation().getChangeFollower().setFilter(change -> change.record() instanceof StreamRecord.Step);
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(FORGER, A, set(99));

        scenario.runRepair(RepairKind.REMOVE, FORGER);

        assertThat(scenario.getSimulation().finish())
                .singleElement()
                .asString()
                .contains("but its changes yield", "99");
    }
}
