package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;

import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;

/** Repairs a forged write to {@code A}, and starts the resubmission without waiting for its end. */
abstract class ForgedKeyTestBase {
    static final Program SET_IF_FORGED = Program.createCommand(
            A, new Instruction.AtLeast(Scenario.FIELD, 1, true), call(Program.createCommand(B, set(1))));

    final Scenario scenario = new Scenario();

    @BeforeEach
    void forgeValue() {
        scenario.runCommand(FORGER, A, set(99));
    }

    void resubmitWithSlowCallee(long calleeDelayMillis) {
        scenario.runFor(1_000);
        Scenario.Hold slowCallee = startResubmissionWithSlowCallee();
        scenario.runFor(calleeDelayMillis);
        slowCallee.release();
        scenario.assertPromisesHold();
    }

    Scenario.Hold startResubmissionWithSlowCallee() {
        Scenario.Hold slowCallee =
                scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.KeyWritesResult
                        && envelope.receiver() == scenario.getShard(A).getInfo().id());
        scenario.startRepair();
        scenario.waitForDone();
        scenario.getSimulation().getResponder().resubmitWhenDone(1, 100);
        slowCallee.waitForMessage();
        return slowCallee;
    }

    void startRepairAndResubmission() {
        scenario.startRepair();
        scenario.waitForDone();
        scenario.getSimulation().getResponder().resubmitWhenDone(1, 100);
        scenario.waitUntil("a request is resubmitted", () -> countStartedRequests() > 0);
    }

    long countStartedRequests() {
        return scenario.listDurableRecords(A, StreamRecord.Step.class).stream()
                .filter(step -> step.callPath().equals(Rerun.SENDER_PATH))
                .count();
    }

    List<WithheldKind> listWithheld() {
        return scenario.listDurableRecords(B, StreamRecord.Withheld.class).stream()
                .map(StreamRecord.Withheld::kind)
                .toList();
    }

    ResubmissionProgress getResult(int index) {
        return Objects.requireNonNull(scenario.getCluster()
                .getDurableState()
                .getResubmissions()
                .get(index)
                .result());
    }
}
