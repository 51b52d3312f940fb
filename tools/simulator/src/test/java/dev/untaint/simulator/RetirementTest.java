package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void rerunOfASentChildCanCallItsOwnService() {
        var payee = new ServiceKey(B.service(), "payee");
        scenario.runCommand(USER, B, set(5));
        scenario.runCommand(FORGER, B, set(0));
        Program transfer = Program.createCommand(
                B, new Instruction.AtLeast(FIELD, 1, true), add(-1), call(Program.createCommand(payee, add(1))));
        scenario.runCommand(USER, A, new Instruction.Send(transfer, 3_000));
        setRetired(true);
        scenario.runFor(5_000);
        setRetired(false);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(4));
        assertThat(scenario.readField(payee)).isEqualTo(new Value.Int(1));
        scenario.assertPromisesHold();
    }

    @Test
    @ExpectedFailure(message = "the balance of the payee")
    void sentChildCanSendToItsOwnService() {
        var payee = new ServiceKey(B.service(), "payee");
        var credit = new Instruction.Send(Program.createCommand(payee, add(1)), 0);
        scenario.runCommand(USER, A, add(-1), new Instruction.Send(Program.createCommand(B, credit), 3_000));

        setRetired(true);
        scenario.runFor(5_000);
        setRetired(false);

        assertThat(scenario.readField(payee)).as("the balance of the payee").isEqualTo(new Value.Int(1));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void childThatARetirementFailsIsListed(boolean callsBack, boolean isDeliveredAgain) {
        Program credit = Program.createCommand(new ServiceKey(B.service(), "payee"), add(1));
        Instruction refused =
                callsBack ? call(Program.createCommand(A, call(credit))) : new Instruction.Send(credit, 0);
        scenario.runCommand(USER, A, new Instruction.Send(Program.createCommand(B, add(-1), refused), 3_000));
        var ends = scenario.holdMessages(
                envelope -> isDeliveredAgain && envelope.message() instanceof CallMessage.ChildEnded);

        setRetired(true);
        scenario.runFor(5_000);
        if (isDeliveredAgain) {
            scenario.getShard(B).getProcess().crash();
            scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        }
        ends.discard();
        scenario.runFor(30_000);
        setRetired(false);

        assertThat(scenario.listDurableRecords(A, StreamRecord.RequestInterrupted.class))
                .hasSize(1);
        scenario.assertPromisesHold();
    }

    /** The oracle expects the confirmation of a moved request. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestMovesToOrFromTheKeyOfARefusedCall(boolean isOriginalRefused) {
        Instruction send = new Instruction.Send(Program.createCommand(B, add(1)), 0);
        Instruction call = new Instruction.Call(
                List.of(Program.createCommand(new ServiceKey(B.service(), "other"), add(1))), true);
        // It sends before the retirement, and calls during it.
        List<Instruction> sending = List.of(send, new Instruction.Sleep(3_000), add(1));
        List<Instruction> calling = List.of(new Instruction.Sleep(3_000), call, add(1));
        scenario.runCommand(FORGER, A, set(-1));
        ClientRequest request = scenario.startCommand(
                USER,
                A,
                Scenario.GET,
                new Instruction.Choose(isOriginalRefused ? List.of(sending, calling) : List.of(calling, sending)));
        scenario.runFor(100);
        setRetired(true);
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OK);
        scenario.runFor(2_000);
        setRetired(false);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        scenario.assertPromisesHold();
    }

    /** The shard of {@code A} has not learned of the retirement, and the failed step's record lacks its send. */
    @Test
    void replayReproducesAFailedStepWhoseSendWasAcceptedAfterTheRetirement() {
        List<Instruction> failing =
                List.of(new Instruction.Send(Program.createCommand(B, add(1)), 0), new Instruction.Fail());
        scenario.runCommand(FORGER, A, set(-1));
        Program callee =
                Program.createCommand(A, Scenario.GET, new Instruction.Choose(List.of(List.of(add(5)), failing)));
        var updates = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.FromGroup
                || envelope.message() instanceof PlacementMessage.Update);
        submitRetirement(true);
        scenario.runFor(20);
        ClientRequest request = scenario.startCommand(USER, A, new Instruction.Call(List.of(callee), true));
        scenario.runFor(20);
        updates.release();
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OK);
        assertThat(scenario.listDurableRecords(A, StreamRecord.Step.class))
                .anyMatch(step -> step.details().callOutcome() == Outcome.HANDLER_FAILED);
        setRetired(false);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(A)).as("the write of the rerun").isEqualTo(new Value.Int(5));
        scenario.assertPromisesHold();
    }

    @Test
    void replayReproducesAnInvalidStepThatHasSent() {
        assertThat(replayInvalidStep(false)).isEqualTo(new Value.Int(5));
    }

    @Test
    @ExpectedFailure(message = "the write of the rerun")
    void replayReproducesAnInvalidStepWhoseSendWasAcceptedAfterTheRetirement() {
        assertThat(replayInvalidStep(true)).as("the write of the rerun").isEqualTo(new Value.Int(5));
    }

    /**
     * Returns the field of {@code A} after the replay of a step whose second send is invalid. If {@code isRetired}, its
     * first send follows a retirement that the shard of {@code A} has not received.
     */
    private Object replayInvalidStep(boolean isRetired) {
        List<Instruction> invalid = List.of(
                new Instruction.Send(Program.createCommand(B, add(1)), 0),
                new Instruction.Send(Program.createCommand(new ServiceKey("unknown", "key"), add(1)), 0));
        scenario.runCommand(FORGER, A, set(-1));
        Program callee =
                Program.createCommand(A, Scenario.GET, new Instruction.Choose(List.of(List.of(add(5)), invalid)));
        var updates = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.FromGroup
                || envelope.message() instanceof PlacementMessage.Update);
        if (isRetired) {
            submitRetirement(true);
        }
        scenario.runFor(20);
        ClientRequest request = scenario.startCommand(USER, A, new Instruction.Call(List.of(callee), true));
        scenario.runFor(20);
        updates.release();
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OK);
        assertThat(scenario.listDurableRecords(A, StreamRecord.Step.class))
                .anyMatch(step -> step.details().callOutcome() == Outcome.INVALID_REQUEST);
        if (isRetired) {
            setRetired(false);
        }

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        return scenario.readField(A);
    }

    @Test
    void replayReproducesASendThatWasRefusedDuringTheRetirement() {
        assertThat(replayRefusedSend(false)).isEqualTo(new Value.Int(5));
    }

    @Test
    @ExpectedFailure(message = "the write of the rerun")
    void replayReproducesASendThatWasRefusedAfterTheReinstatement() {
        assertThat(replayRefusedSend(true)).as("the write of the rerun").isEqualTo(new Value.Int(5));
    }

    /**
     * Returns the field of {@code A} after the replay. If {@code isReinstated}, the send follows a reinstatement that
     * the shard of {@code A} has not received.
     */
    private Object replayRefusedSend(boolean isReinstated) {
        List<Instruction> sending = List.of(new Instruction.Send(Program.createCommand(B, add(1)), 0));
        scenario.runCommand(FORGER, A, set(-1));
        Program callee =
                Program.createCommand(A, Scenario.GET, new Instruction.Choose(List.of(List.of(add(5)), sending)));
        setRetired(true);
        var updates = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.FromGroup
                || envelope.message() instanceof PlacementMessage.Update);
        if (isReinstated) {
            submitRetirement(false);
        }
        scenario.runFor(20);
        ClientRequest request = scenario.startCommand(USER, A, new Instruction.Call(List.of(callee), true));
        scenario.runFor(20);
        updates.release();
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OK);
        assertThat(scenario.listDurableRecords(A, StreamRecord.Step.class))
                .anyMatch(step -> step.details().callOutcome() == Outcome.INVALID_REQUEST);
        scenario.runFor(1_000);
        if (!isReinstated) {
            setRetired(false);
        }

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        return scenario.readField(A);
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
        submitRetirement(isRetired);
        scenario.runFor(1_000);
    }

    private void submitRetirement(boolean isRetired) {
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(new LayoutChange.SetRetired(B.service(), isRetired)));
    }
}
