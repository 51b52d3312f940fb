package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Value;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import org.junit.jupiter.api.Test;

/** A child request on {@code B} runs again, since an accepted loss of that key's group has taken its last step. */
class LostChildStepTest {
    private final Scenario scenario = new Scenario();

    @Test
    void childRepeatsItsRetainedStepAndRunsItsLostStepAnew() {
        scenario.runCommand(USER, B, new Instruction.Add("rate", 80));
        sendChild(Program.createCommand(
                B, new Instruction.Get("rate"), add(1), new Instruction.Sleep(2_000), GET, add(10)));
        scenario.runFor(1_500);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(USER, B, add(100));

        loseLaterRecords(backup);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(11));
    }

    /** {@code docs/data-loss.md} states that a child whose completion is lost may run again. */
    @Test
    void calleeOfALostRunRunsAnew() {
        sendChild(Program.createCommand(B, GET, add(1), call(Program.createCommand(A, GET, add(1))), add(10)));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);

        loseLaterRecords(backup);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(11));
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(2));
    }

    private void sendChild(Program child) {
        scenario.runCommand(USER, B, new Instruction.Send(child, 1_000));
    }

    private void loseLaterRecords(GroupBackup backup) {
        scenario.runFor(10_000);
        scenario.getSimulation().loseLaterRecords(backup);
        scenario.acceptLoss(backup);
        scenario.runFor(10_000);
    }
}
