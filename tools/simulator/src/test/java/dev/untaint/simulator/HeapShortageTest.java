package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.workload.HeapShortage;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceOperation;
import org.junit.jupiter.api.Test;

/** An operation runs out of memory while a repair computes a clean value, and then has enough. */
class HeapShortageTest {
    private final Scenario scenario = new Scenario();

    @Test
    void removalResumesByItself() {
        assertRepairResumes(RepairKind.REMOVE);
    }

    @Test
    void replayResumesByItself() {
        assertRepairResumes(RepairKind.REPLAY);
    }

    private void assertRepairResumes(RepairKind kind) {
        scenario.runCommand(FORGER, A, Scenario.set(99));
        scenario.runCommand(USER, A, new Instruction.Apply(FIELD, ServiceOperation.KEEP_MAXIMUM, 5));
        HeapShortage shortage = scenario.getSimulation().getHeapShortage();
        shortage.start(0, 1);

        scenario.runRepair(kind, FORGER);

        assertThat(shortage.getErrorCount()).isPositive();
        shortage.stop();
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(5));
        scenario.assertPromisesHold();
    }
}
