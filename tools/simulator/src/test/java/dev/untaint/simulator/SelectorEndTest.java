package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Value;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.ControlMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A selector covers what was acknowledged before the repair, also if that group's estimate of the time is ahead. */
class SelectorEndTest {
    /** What two monotonic clocks that are 5% fast add to an estimate. */
    private static final long AHEAD_MILLIS = 400;

    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksAForgeryWhoseIdIsAhead(boolean changesLeader) {
        scenario.getCluster()
                .getNetwork()
                .addFilter(envelope -> envelope.message() instanceof ControlMessage.TimeSample sample
                                && NodeIds.getGroup(envelope.receiver()) == 1
                        ? envelope.withMessage(new ControlMessage.TimeSample(sample.wallMillis() + AHEAD_MILLIS, 0))
                        : envelope);
        scenario.runCommand(USER, B, set(10));
        scenario.runFor(3_000);
        scenario.runCommand(FORGER, B, add(1_000));
        if (changesLeader) {
            scenario.getCluster().getGroupLog(1).electLeader();
        }

        List<Long> repairIds = new ArrayList<>();
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(now -> new Selector(FORGER, 0, now, null, null), true, repairIds::add);
        scenario.waitUntil("the repair is created", () -> !repairIds.isEmpty());
        scenario.runFor(10);
        scenario.runCommand(FORGER, B, add(1));
        scenario.waitForDone();

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(11));
    }
}
