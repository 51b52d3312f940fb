package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Value;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import org.junit.jupiter.api.Test;

/** An honest request can reach a shard long after the time in its id, as a backdated one does. */
class OldRequestIdTest {
    @Test
    void runsAndKeepsAChildThatItsPrincipalSentBeforeTheSelectorsStart() {
        Scenario scenario = new Scenario();
        Program child = Program.createCommand(A, call(Program.createCommand(B, set(7))));
        scenario.runCommand(FORGER, A, new Instruction.Send(child, 120_000));
        scenario.runFor(130_000);
        assertThat(scenario.readField(B)).as("before the repair").isEqualTo(new Value.Int(7));

        scenario.startRepair(60_000);
        scenario.waitForDone();

        assertThat(scenario.readField(B)).as("after the repair").isEqualTo(new Value.Int(7));
        scenario.assertPromisesHold();
    }
}
