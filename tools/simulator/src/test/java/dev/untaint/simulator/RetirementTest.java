package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import org.junit.jupiter.api.Test;

/** What the retirement of the service of {@code B} does to requests that it has accepted before. */
class RetirementTest {
    private final Scenario scenario = new Scenario();

    @Test
    void repeatedCommandGetsItsResponse() {
        assertThat(runKeyedCommand("first")).isEqualTo(Outcome.OK);
        setRetired(true);

        assertThat(runKeyedCommand("first")).isEqualTo(Outcome.OK);
        assertThat(runKeyedCommand("second")).isEqualTo(Outcome.INVALID_REQUEST);

        setRetired(false);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1));
    }

    @Test
    @ExpectedFailure(message = "the balance of the payee")
    void sentChildCanCallItsOwnService() {
        var payee = new ServiceKey(B.service(), "payee");
        Program transfer = Program.createCommand(B, add(-1), call(Program.createCommand(payee, add(1))));
        scenario.runCommand(USER, A, new Instruction.Send(transfer, 3_000));

        setRetired(true);
        scenario.runFor(5_000);
        setRetired(false);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(-1));
        assertThat(scenario.readField(payee)).as("the balance of the payee").isEqualTo(new Value.Int(1));
    }

    private Outcome runKeyedCommand(String idempotencyKey) {
        return scenario.waitForOutcome(scenario.getSimulation()
                .getClients()
                .submit(
                        scenario.getShard(B).getNewestInstance(),
                        USER,
                        Program.createCommand(B, add(1)),
                        idempotencyKey));
    }

    private void setRetired(boolean isRetired) {
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(new LayoutChange.SetRetired(B.service(), isRetired)));
        scenario.runFor(1_000);
    }
}
