package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.LayoutChange;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.repair.Selector;
import dev.untaint.simulator.workload.Instruction;
import org.junit.jupiter.api.Test;

/** Resubmissions that are planned from copied records. */
class ResubmissionAfterMoveTest extends ResubmissionTestBase {
    @Test
    void waitsForACreditThatARepairUndidDuringTheCopy() {
        startPausedResubmission();
        runTainted(A, add(100));
        scenario.runCommand("eve", A, add(1_000));
        long payout = scenario.runCommand(USER, A, new Instruction.AtLeast(FIELD, 70, true), add(-70))
                .getResponse()
                .requestId();
        Scenario.Hold reports =
                scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.GroupReport report
                        && report.layout().progress() == ControlMessage.TransferProgress.READY);
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(0, 1)));
        reports.waitForMessage();
        reports.release();
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        runRepair(now -> new Selector("eve", 0, now, null, null));
        assertThat(getDurableState().hasTransfer()).isTrue();
        resubmitRepair(1);
        scenario.waitUntil("the move is complete", () -> !getDurableState().hasTransfer());

        resubmitRepair(3);
        assertThat(getResult(payout)).isEqualTo("DEPENDENCY_SKIPPED");

        resubmitRepair(2);
        resubmitRepair(3);
        assertValue(A, 30);
        scenario.assertPromisesHold();
    }

    /** An unfinished resubmission delays the handover of a move. */
    private void startPausedResubmission() {
        scenario.runCommand("mallory", B, set(1));
        scenario.runCommand(USER, B, GET, add(1));
        runRepair(now -> new Selector("mallory", 0, now, null, null));
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Resubmit(1, 0, false, true));
        scenario.waitUntil(
                "the resubmission exists",
                () -> !getDurableState().getResubmissions().isEmpty());
    }
}
