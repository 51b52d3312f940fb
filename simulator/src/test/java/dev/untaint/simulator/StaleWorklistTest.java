package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.faults.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The coordinator serves a cached worklist as complete while its version is unchanged. */
class StaleWorklistTest {
    private final EffectScenario incidents = new EffectScenario();
    private final Scenario scenario = incidents.scenario;

    @Test
    @ExpectedFailure(message = "the worklist version after the repetition")
    void cachedWorklistIsInvalidWhileLogGroupsDoNotReport() {
        scenario.runCommand(Scenario.FORGER, A, Scenario.set(99));
        scenario.runCommand(Scenario.USER, A, Scenario.GET, sendChild(B, 5_000, emitPayout("pay", 0)));
        scenario.runFor(8_000);
        incidents.runResubmission(incidents.runRepair(Scenario.FORGER));
        scenario.runFor(1_000);
        List<Object> cachedVersion = incidents.getWorklistVersion();
        assertThat(incidents.streamRecords(StreamRecord.Withheld.class)).isEmpty();

        scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.GroupReport);
        scenario.waitUntil(
                "the effect is repeated",
                () -> incidents
                        .streamRecords(StreamRecord.Withheld.class)
                        .findAny()
                        .isPresent());
        scenario.runFor(5_000);

        assertThat(incidents.getWorklistVersion())
                .as("the worklist version after the repetition")
                .isNotEqualTo(cachedVersion);
    }
}
