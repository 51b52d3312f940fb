package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Selector;
import dev.untaint.simulator.workload.Instruction;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A child debits {@code A}, and ends before it has credited {@code B}. The repair undoes the child or its sender. */
class UnfinishedChildResubmissionTest extends ResubmissionTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsAFailedChildThatAnOperatorMayHaveCompleted(boolean undoesSender) {
        long rootId = sendTransfer(undoesSender, new Instruction.Fail());
        scenario.runCommand("operator", B, add(100));

        repairAndResubmit(FORGER);

        assertThat(getResult(rootId)).isEqualTo("ORIGINAL_FAILED");
        assertValue(B, 100);
        scenario.assertPromisesHold();
    }

    /** The invariants allow no interruption, so they are not checked. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsAnInterruptedChildThatAnOperatorMayHaveCompleted(boolean undoesSender) {
        long rootId = sendTransfer(undoesSender, new Instruction.Compute(TimeUnit.DAYS.toMicros(365)));
        scenario.runFor(150_000);
        assertThat(scenario.listDurableRecords(B, StreamRecord.RequestInterrupted.class))
                .hasSize(1);
        scenario.runCommand("operator", B, add(100));

        repairAndResubmit(FORGER);

        assertThat(getResult(rootId)).isEqualTo("ORIGINAL_INTERRUPTED");
        assertValue(B, 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsAChildThatTheCutoverHasAborted(boolean undoesSender) {
        long rootId = sendTransfer(undoesSender, new Instruction.Sleep(5_000));

        repairAndResubmit(FORGER);

        assertThat(getResult(rootId)).isEqualTo(COMPLETED);
        assertValue(A, -100);
        assertValue(B, 100);
        scenario.assertPromisesHold();
    }

    /** The new child reads and conflicts with a write that the second repair undoes. */
    @Test
    void runsAFailedReplacementThatALaterRepairHasUndone() {
        runTainted(A, new Instruction.Sleep(1_000), new Instruction.Send(createCommand(B, GET, add(100)), 0));
        scenario.runFor(500);
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Resubmit(1, 500, false, true));
        scenario.runFor(500);
        scenario.runCommand("eve", B, set(7));
        waitForResubmissions();
        assertValue(B, 7);

        repairAndResubmit("eve");

        assertValue(B, 100);
        scenario.assertPromisesHold();
    }

    /** Returns the id of the undone request that has no undone sender. */
    private long sendTransfer(boolean undoesSender, Instruction beforeCredit) {
        var send = new Instruction.Send(
                createCommand(A, add(-100), READ_RATE, beforeCredit, call(createCommand(B, add(100)))), 0);
        long senderId = undoesSender
                ? runTainted(B, send)
                : scenario.runCommand(USER, B, send).getResponse().requestId();
        scenario.runFor(500);
        return undoesSender
                ? senderId
                : scenario.listDurableRecords(A, StreamRecord.Step.class)
                        .getLast()
                        .request()
                        .id();
    }
}
