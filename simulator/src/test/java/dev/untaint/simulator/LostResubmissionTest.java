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
import dev.untaint.core.repair.Selector;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.workload.Program;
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
    @CsvSource({"0, false", "0, true", "1, false", "1, true"})
    void interruptsRequestIfOnlyItsStartSurvives(int group, boolean hasDebit) {
        ServiceKey caller = group == 0 ? A : B;
        ServiceKey callee = group == 0 ? B : A;
        long originalId = runTainted(caller, add(-10), call(Program.createCommand(callee, add(10))));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        startResubmission();
        scenario.waitUntil(
                "the last surviving step is durable",
                () -> listRerunSteps(caller).stream()
                        .anyMatch(step -> !hasDebit || !step.callPath().equals(Rerun.SENDER_PATH)));
        long requestId = Objects.requireNonNull(
                        listRerunSteps(caller).getFirst().request().rerun())
                .requestId();
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), group);
        waitForResubmissions();
        assertValue(callee, 10);
        scenario.runFor(JOURNAL_CLEANUP_MILLIS);

        scenario.restoreAndAcceptLoss(backup);
        resubmitNow();

        assertValue(callee, 10);
        assertThat(getResult(originalId)).isEqualTo("OUTCOME_UNKNOWN");

        runRepair(now -> new Selector(null, 0, now, new long[] {requestId}, null));
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Resubmit(2, 500, true, true));
        waitForResubmissions();
        assertValue(caller, -10);
        assertValue(callee, 10);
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
