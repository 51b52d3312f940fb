package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Value;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A callee's process ends in a step, and its caller makes a fallback write. The records do not show which field the
 * step has read, but that decides whether the write must survive a repair.
 */
class LostReplyTest {
    private final Scenario scenario = new Scenario();

    @Test
    void keepsTheFallbackWriteIfTheStepHasReadAnHonestField() {
        assertThat(repairAfterCrashInRead("stock")).isEqualTo(new Value.Int(1));
    }

    @Test
    @ExpectedFailure(message = "the fallback write after the repair")
    void undoesTheFallbackWriteIfTheStepHasReadAForgedField() {
        assertThat(repairAfterCrashInRead(FIELD))
                .as("the fallback write after the repair")
                .isEqualTo(Value.ABSENT);
    }

    /** Returns the caller's field after the repair. */
    private Object repairAfterCrashInRead(String field) {
        scenario.runCommand(FORGER, B, set(13));
        int calleeId = scenario.getShard(B).getInfo().id();
        var calleeMessages = scenario.holdMessages(envelope -> envelope.sender() == calleeId);
        ClientRequest caller = scenario.startCommand(
                USER,
                A,
                new Instruction.Call(List.of(Program.createQuery(B, new Instruction.Get(field))), true),
                set(1));
        scenario.runFor(100);
        scenario.getShard(B).getProcess().crash();
        calleeMessages.discard();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitForOutcome(caller);

        scenario.startRepair();
        scenario.waitForDone();
        return scenario.readField(A);
    }
}
