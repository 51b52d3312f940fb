package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resubmits with crashes, containments, failed requests, moves and accepted losses. */
class ResubmitFaultTest extends ResubmitTestBase {
    private static final String OPERATOR = "operator";

    @Test
    void acknowledgesAResubmittableRequestOnlyOnceItsOutcomeIsDurable() {
        runTainted(B, add(1), callKey(A, add(1)));

        assertThat(scenario.listDurableRecords(B, StreamRecord.Step.class)
                        .getLast()
                        .outcome())
                .isEqualTo(Outcome.OK);
    }

    @ParameterizedTest
    @CsvSource({"false, 30000, false", "true, 0, false", "false, 0, true"})
    void restoresEachRequestOnceDespiteACrash(boolean crashesCaller, long downtimeMillis, boolean isContained) {
        Instruction credit = callKey(B, add(1), CHARGE);
        for (int count = 0; count < 3; count++) {
            runTainted(A, credit, sleepFor(500), credit);
        }
        assertExecutedCount(6);
        startResubmit(removeRequests(FORGER));
        if (isContained) {
            containPrincipal(USER);
        }

        ShardNode shard = scenario.getShard(crashesCaller ? A : B);
        shard.getProcess().crash();
        scenario.runFor(downtimeMillis);
        shard.restart(SimulatedStore.Recovery.UNFLUSHED_LOST);
        waitForLastRepair();

        if (isContained) {
            liftContainment(USER);
        }
        assertValue(B, 6);
        assertHeldCounts(0, 0);
        assertExecutedCount(6);
    }

    @Test
    void heldChildSurvivesARestartOfItsSendersAndItsOwnShard() {
        runTainted(A, sendChild(B, 15_000, add(80), CHARGE));
        removeAndResubmit(FORGER);

        for (ServiceKey key : List.of(A, B)) {
            scenario.getShard(key).getProcess().crash();
            scenario.getShard(key).restart(SimulatedStore.Recovery.UNFLUSHED_LOST);
        }
        scenario.runFor(20_000);

        assertAbsent(B);
        assertHeldCounts(0, 1);
        scenario.releaseHeldWork();
        assertValue(B, 80);
        assertExecutedCount(1);
    }

    @Test
    void restoresARequestOnceIfARemovalIsCreatedDuringItsResubmit() {
        scenario.runCommand(SECOND_FORGER, A, set(1));
        runTainted(A, GET, sleepFor(3_000), callKey(B, add(1)));
        startResubmit(removeRequests(FORGER));

        removeRequests(SECOND_FORGER);
        scenario.waitUntil("both repairs are done", () -> getState().getDoneEpoch() == 3);
        assertAbsent(B);
        resubmitRepair(3);

        assertValue(B, 1);
    }

    /** A containment is no repair, so it keeps no request removed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresTheRequestsOfAContainedPrincipalAndTheirSuccessors(boolean isContainedDuringResubmit) {
        scenario.runCommand(OPERATOR, B, READ_RATE, set(5), sleepFor(5_000), add(1));
        runTainted(B, add(1));
        long repairId = removeRequests(FORGER);
        if (isContainedDuringResubmit) {
            startResubmit(repairId);
            containPrincipal(OPERATOR);
            waitForLastRepair();
        } else {
            containPrincipal(OPERATOR);
            resubmitRepair(repairId);
        }
        assertValue(B, 7);

        liftContainment(OPERATOR);
        resubmitRepair(repairId);

        assertValue(B, 7);
    }

    /** The operator's add succeeds only without the removed one. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0})
    void restoredAddPrecedesALaterAddThatOverflows(long delayMillis) {
        runTainted(A, add(1), callOrSend(B, delayMillis, add(1)));
        scenario.runFor(500);
        long repairId = removeRequests(FORGER);
        scenario.runCommand(OPERATOR, B, add(Long.MAX_VALUE));

        for (int repetition = 0; repetition < 2; repetition++) {
            resubmitRepair(repairId);
            assertValue(A, 1);
            assertValue(B, 1);
        }
    }

    @Test
    void restoresARequestOnlyAfterTheRepairThatMarkedItIsReverted() {
        forgeLimit(SECOND_FORGER, B);
        long requestId = runTainted(B, new Instruction.Get("limit"), add(1));
        removeAndResubmit(FORGER);
        long removalId = removeRequests(SECOND_FORGER);
        long markingId = removeRequest(requestId);

        resubmitRepair(removalId);
        resubmitRepair(markingId);
        assertAbsent(B);
        scenario.runRepair(RepairKind.REVERT, markingId);
        resubmitRepair(removalId);

        assertValue(B, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedChildFailsAgainBeforeAnOperatorCompletesIt(boolean removesSender) {
        sendTransfer(removesSender, new Instruction.Fail());
        scenario.runCommand(OPERATOR, B, add(100));

        removeAndResubmit(FORGER);

        assertValue(A, -100);
        assertValue(B, 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAnInterruptedChildThatAnOperatorMayHaveCompleted(boolean removesSender) {
        checksPromises = false; // The invariants allow no interruption.
        sendTransfer(removesSender, new Instruction.Compute(TimeUnit.DAYS.toMicros(365)));
        scenario.runFor(150_000);
        assertThat(scenario.listDurableRecords(B, StreamRecord.RequestInterrupted.class))
                .hasSize(1);
        scenario.runCommand(OPERATOR, B, add(100));

        removeAndResubmit(FORGER);

        assertAbsent(A);
        assertValue(B, 100);
        assertThat(getLastCounts().replay().stoppedRequests()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesAChildThatTheRemovalHasAborted(boolean removesSender) {
        sendTransfer(removesSender, sleepFor(5_000));

        removeAndResubmit(FORGER);

        assertValue(A, -100);
        assertValue(B, 100);
    }

    @Test
    void restoresRequestsThatWereRemovedDuringAMove() {
        runTainted(A, add(100));
        scenario.runCommand(SECOND_FORGER, A, add(1_000));
        scenario.runCommand(USER, A, requireAtLeast(70), add(-70));
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(0, 1)));
        scenario.waitUntil("the move has started", getState()::hasTransfer);
        long firstId = removeRequests(FORGER);
        long secondId = removeRequests(SECOND_FORGER);
        scenario.waitUntil("the move is complete", () -> !getState().hasTransfer());

        resubmitRepair(secondId);
        assertAbsent(A);
        resubmitRepair(firstId);

        assertValue(A, 30);
    }

    /** The moment of a backup, relative to the first resubmit. */
    enum BackupTime {
        WITHOUT_RESUBMIT,
        BEFORE_CREATION,
        AFTER_CREATION,
        AFTER_COMMIT
    }

    static Stream<Arguments> listLosses() {
        return Stream.of(BackupTime.values())
                .flatMap(time -> IntStream.range(0, 4).mapToObj(index -> Arguments.of(time, index % 2, index / 2 - 1)));
    }

    /** A loss of group 0 also removes the metadata group's record of the resubmit. */
    @ParameterizedTest
    @MethodSource("listLosses")
    void appliesATransferOnceIfTheResubmitIsRepeatedAfterALoss(BackupTime time, int group, long delayMillis) {
        checksPromises = false; // The invariants allow no loss.
        ServiceKey caller = group == 0 ? A : B;
        ServiceKey callee = group == 0 ? B : A;
        runTainted(caller, add(-10), sleepFor(500), callOrSend(callee, delayMillis, add(10)));
        scenario.runFor(500);
        long repairId = removeRequests(FORGER);
        scenario.runFor(2_000);
        if (time == BackupTime.AFTER_CREATION || time == BackupTime.AFTER_COMMIT) {
            startResubmit(repairId);
        }
        if (time == BackupTime.AFTER_COMMIT) {
            scenario.waitUntil("the resubmit commits", () -> getState().getEpoch() == 2);
        }
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), group);
        if (time == BackupTime.BEFORE_CREATION) {
            startResubmit(repairId);
        }
        waitForLastRepair();
        scenario.runCommand(OPERATOR, new ServiceKey(caller.service(), "other"), add(1));

        scenario.restoreAndAcceptLoss(backup);
        if (time != BackupTime.WITHOUT_RESUBMIT) {
            assertValue(caller, -10);
            assertValue(callee, 10);
        }

        resubmitRepair(repairId);

        assertValue(caller, -10);
        assertValue(callee, 10);
    }

    /** The callee is down from before the resubmit until after the acceptance, and only an unrelated write is lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishesAResubmitThatWaitsForACalleeDuringALoss(boolean isContained) {
        checksPromises = false; // The invariants allow no loss.
        runTainted(B, add(-10), sleepFor(500), callKey(A, add(10)));
        long repairId = removeRequests(FORGER);
        scenario.getShard(A).getProcess().crash();
        startResubmit(repairId);
        scenario.runFor(2_000);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(OPERATOR, createKey("other"), add(1));
        if (isContained) {
            scenario.getSimulation().getResponder().containPrincipal(USER, () -> {});
        }

        backup.restore();
        scenario.runFor(20_000);
        backup.acceptLoss();
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        waitForLastRepair();

        if (isContained) {
            liftContainment(USER);
        }
        assertValue(B, -10);
        assertValue(A, 10);
    }

    @Test
    void restoresHundredsOfRequests() {
        List<ServiceKey> keys = IntStream.range(0, 600)
                .mapToObj(index -> createKey("k" + index))
                .toList();
        keys.forEach(key -> runTainted(key, add(1)));

        removeAndResubmit(FORGER);

        keys.forEach(key -> assertValue(key, 1));
    }

    /** Sends a child that debits {@code A}, runs {@code beforeCredit}, and credits {@code B}. */
    private void sendTransfer(boolean isSenderTainted, Instruction beforeCredit) {
        Instruction send = sendChild(A, 0, add(-100), READ_RATE, beforeCredit, callKey(B, add(100)));
        scenario.runCommand(USER, B, isSenderTainted ? READ_RATE : sleepFor(1), send);
        scenario.runFor(500);
    }

    private void liftContainment(String principal) {
        scenario.getSimulation().getResponder().liftContainment(principal);
        scenario.runFor(5_000);
    }

    private TraceCounts getLastCounts() {
        return Objects.requireNonNull(getState().getRepairs().getLast().findCommit())
                .counts();
    }
}
