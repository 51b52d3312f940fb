package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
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
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A resubmission after an accepted loss. {@code A} is in log group 0, and {@code B} in group 1. */
class LostResubmissionTest extends ResubmissionTestBase {
    /** After this long, a callee has deleted the journal entry that deduplicates a repeated call. */
    private static final long JOURNAL_CLEANUP_MILLIS = 10_000;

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

    /** The restored log has the step that sends the request, and with {@code hasDebit} also its first step. */
    @ParameterizedTest
    @CsvSource({
        "0, false, false", "0, true, false", "1, false, false", "1, true, false",
        "0, false, true", "0, true, true", "1, false, true", "1, true, true"
    })
    void interruptsRequestIfOnlyItsStartSurvives(int group, boolean hasDebit, boolean waitsForCleanup) {
        ServiceKey caller = group == 0 ? A : B;
        ServiceKey callee = group == 0 ? B : A;
        long originalId = runTainted(caller, add(-10), call(Program.createCommand(callee, add(10))));
        long requestId = repairAndResubmitUntilStep(caller, hasDebit);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), group);
        waitForResubmissions();
        assertValue(callee, 10);
        if (waitsForCleanup) {
            scenario.runFor(JOURNAL_CLEANUP_MILLIS);
        }

        scenario.restoreAndAcceptLoss(backup);
        assertValue(callee, 10);
        resubmitNow();

        assertValue(callee, 10);
        assertThat(getResult(originalId)).isEqualTo("OUTCOME_UNKNOWN");

        undoAndRetryRequest(requestId);
        assertValue(caller, -10);
        assertValue(callee, 10);
    }

    @Test
    @ExpectedFailure(message = "the credit after the retry.*but was: [^\\n]*20")
    void retryCreditsOnceIfLostStepHasSentChild() {
        runTainted(B, add(-10), new Instruction.Sleep(500), new Instruction.Send(Program.createCommand(A, add(10)), 0));
        long requestId = repairAndResubmitUntilStep(B, true);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        waitForResubmissions();
        scenario.runFor(JOURNAL_CLEANUP_MILLIS);
        scenario.restoreAndAcceptLoss(backup);
        assertValue(A, 10);

        undoAndRetryRequest(requestId);

        assertValue(B, -10);
        assertThat(scenario.readField(A)).as("the credit after the retry").isEqualTo(new Value.Int(10));
    }

    /** The callee is down from the debit until after the acceptance, and only an unrelated write is lost. */
    @Test
    @ExpectedFailure(message = "the result after the loss.*but was: \"OUTCOME_UNKNOWN\"")
    void resumesRequestThatHasLostNoStep() {
        long originalId = runTainted(B, add(-10), new Instruction.Sleep(500), call(Program.createCommand(A, add(10))));
        repairAndResubmitUntilStep(B, true);
        scenario.runFor(200);
        assertValue(B, -10);
        scenario.getShard(A).getProcess().crash();
        scenario.runFor(2_000);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        int stepCount = listRerunSteps(B).size();
        scenario.runCommand("owner", new ServiceKey(B.service(), "other"), add(1));
        assertThat(listRerunSteps(B)).hasSize(stepCount);

        backup.restore();
        scenario.runFor(20_000);
        backup.acceptLoss();
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        waitForResubmissions();

        assertThat(getResult(originalId)).as("the result after the loss").isEqualTo(COMPLETED);
        assertValue(A, 10);
    }

    @Test
    void interruptsContainedRequestIfOnlyItsSendingStepSurvives() {
        long originalId = runTainted(B, add(-10), call(Program.createCommand(A, add(10))));
        repairAndResubmitUntilStep(B, false);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        waitForResubmissions();
        scenario.runFor(JOURNAL_CLEANUP_MILLIS);
        Responder responder = scenario.getSimulation().getResponder();
        responder.containPrincipal(USER, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(USER));

        scenario.restoreAndAcceptLoss(backup);

        assertValue(A, 10);
        assertThat(scenario.readField(B)).isNotEqualTo(new Value.Int(-10));
        assertThat(getResult(originalId)).as("the result after the loss").isEqualTo("OUTCOME_UNKNOWN");
    }

    /**
     * Returns the resubmitted request's id once its sending step is durable, and with {@code includesFirstStep} also
     * its first step.
     */
    private long repairAndResubmitUntilStep(ServiceKey caller, boolean includesFirstStep) {
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        startResubmission();
        scenario.waitUntil(
                "the last surviving step is durable",
                () -> listRerunSteps(caller).stream()
                        .anyMatch(step -> !includesFirstStep || !step.callPath().equals(Rerun.SENDER_PATH)));
        return Objects.requireNonNull(
                        listRerunSteps(caller).getFirst().request().rerun())
                .requestId();
    }

    private void undoAndRetryRequest(long requestId) {
        runRepair(now -> new Selector(null, 0, now, new long[] {requestId}, null));
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Resubmit(2, 500, true, true));
        waitForResubmissions();
    }

    private List<StreamRecord.Step> listRerunSteps(ServiceKey key) {
        return scenario.listDurableRecords(key, StreamRecord.Step.class).stream()
                .filter(step -> step.request().rerun() != null)
                .toList();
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
