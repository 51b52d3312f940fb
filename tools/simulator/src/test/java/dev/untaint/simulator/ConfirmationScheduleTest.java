package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Program;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command reads a forged value on A, and its callee on B writes before that read is known to be durable. */
class ConfirmationScheduleTest {
    private final Scenario scenario = new Scenario();

    @BeforeEach
    void writeValues() {
        scenario.runCommand(USER, B, set(10));
        scenario.runCommand(FORGER, A, set(100));
    }

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @Test
    void writeIsDiscardedIfItsCallerLosesTheRead() {
        var appends = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Append append
                && append.recordCount() > 0
                && envelope.sender() == scenario.getShard(A).getInfo().id());
        startDependentWrite();
        scenario.runFor(100);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(10));

        scenario.getShard(A).getProcess().crash();
        appends.discard();
        scenario.runCommand(USER, B, add(5));
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(15));
        scenario.getShard(A).restart(SimulatedStore.Recovery.WIPED);
    }

    @Test
    void lostConfirmationIsRequestedAgain() {
        var confirmations = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.CallerConfirm);
        ClientRequest request = startDependentWrite();
        confirmations.waitForMessage();
        confirmations.discard();

        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OK);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(11));
    }

    @Test
    void fenceWaitsForAReservedWriteAndTheRepairUndoesIt() {
        var confirmations = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.CallerConfirm);
        startDependentWrite();
        confirmations.waitForMessage();
        scenario.startRepair();
        scenario.runFor(1_000);
        assertThat(scenario.getCluster().getDurableState().getEpoch()).isZero();

        confirmations.release();
        scenario.waitForDone();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(10));
    }

    private ClientRequest startDependentWrite() {
        return scenario.startCommand(USER, A, GET, call(Program.createCommand(B, GET, add(1))));
    }
}
