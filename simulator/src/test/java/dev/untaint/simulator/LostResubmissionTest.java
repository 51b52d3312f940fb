package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.Selector;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resubmission after an accepted loss. {@code A} is in log group 0, and {@code B} in group 1. */
class LostResubmissionTest extends ResubmissionTestBase {
    /** A loss of group 0 also removes the metadata group's record of the resubmission. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void skipsRequestWhoseResultIsLost(int group) {
        ServiceKey callee = group == 0 ? B : A;
        long requestId = runTainted(group == 0 ? A : B, add(-10), call(Program.createCommand(callee, add(10))));
        GroupBackup backup = repairAndCreateBackup(group);
        resubmitNow();
        assertValue(callee, 10);
        scenario.restoreAndAcceptLoss(backup);

        for (int repetition = 0; repetition < 2; repetition++) {
            resubmitNow();
            assertValue(callee, 10);
            assertThat(getResult(requestId)).isEqualTo("RESULT_UNKNOWN");
        }
    }

    @Test
    void runsRequestIfLossPrecedesFirstResubmission() {
        runTainted(B, add(-10), call(Program.createCommand(A, add(10))));
        GroupBackup backup = repairAndCreateBackup(1);
        scenario.runCommand("owner", new ServiceKey(B.service(), "other"), add(1));
        scenario.restoreAndAcceptLoss(backup);

        resubmitNow();

        assertValue(A, 10);
        assertValue(B, -10);
    }

    @Test
    @ExpectedFailure(message = "the credit after the loss.*but was: [^\\n]*20")
    void runsRequestOnceIfOnlyItsSendingStepSurvives() {
        runTainted(B, add(-10), call(Program.createCommand(A, add(10))));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        startResubmission();
        scenario.waitUntil(
                "the sending step is durable",
                () -> scenario.listDurableRecords(B, StreamRecord.Step.class).stream()
                        .anyMatch(step -> step.callPath().equals(Rerun.SENDER_PATH)));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        waitForResubmissions();
        assertValue(A, 10);

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.readField(A)).as("the credit after the loss").isEqualTo(new Value.Int(10));
    }

    private GroupBackup repairAndCreateBackup(int group) {
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        scenario.runFor(2_000);
        return GroupBackup.create(scenario.getCluster(), group);
    }

    private void resubmitNow() {
        startResubmission();
        waitForResubmissions();
    }

    private void startResubmission() {
        var command = new MetadataCommand.Resubmit(
                1,
                500,
                false,
                true,
                scenario.getCluster()
                        .getMetadataNodes()
                        .getFirst()
                        .findAgreedTimeMillis()
                        .orElseThrow());
        scenario.getSimulation().getAdministrator().submitAfter(0, command);
    }
}
