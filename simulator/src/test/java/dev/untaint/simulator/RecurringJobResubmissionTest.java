package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each period of a job resets a field, charges, and sends the next one. The repair drops the first period. */
class RecurringJobResubmissionTest extends ResubmissionTestBase {
    private static final long PERIOD_MILLIS = 5_000;
    private static final int PERIOD_COUNT = 10;
    private static final Instruction READ_A = Scenario.call(createCommand(A, Scenario.GET));
    private static final Instruction REQUIRE_CLEAN_LIMIT = new Instruction.AtLeast("limit", 0, true);
    private static final Instruction COUNT_ATTEMPT = new Instruction.Add("attempts", 1);

    @Test
    void runsThePeriodsAfterTheDroppedOneAsOrdinaryRequests() {
        resubmitJob(B, B, PERIOD_MILLIS + 1_000);
        scenario.runFor(PERIOD_MILLIS + 1_000);

        scenario.runCommand(USER, B, set(7));

        scenario.runFor(PERIOD_COUNT * PERIOD_MILLIS);
        assertValue(B, 0);
        assertThat(listWithheld()).containsExactly(WithheldKind.NEW_EFFECT);
        assertThat(countDeliveries()).isEqualTo(PERIOD_COUNT - 1);
        scenario.assertPromisesHold();
    }

    @Test
    void keepsAWriteThatFollowedTheDueTimeOfAnOverduePeriod() {
        Program expiry = createCommand(B, set(0));
        runTainted(CONFIG, sendNext(createCommand(B, COUNT_ATTEMPT, sendNext(expiry))));
        repairAndWait(2 * PERIOD_MILLIS + 1_000);
        scenario.runCommand(USER, B, set(7));

        resubmitRepair(1);

        scenario.runFor(3 * PERIOD_MILLIS);
        assertValue(B, 7);
        assertThat(listWithheld()).containsExactly(WithheldKind.CONFLICTING_WRITE);
        scenario.assertPromisesHold();
    }

    @Test
    void keepsAWriteThatFollowedTheDueTimeOfASecondTimerWithAnotherTarget() {
        Program expiry = createCommand(B, set(0));
        runTainted(CONFIG, sendNext(createCommand(A, COUNT_ATTEMPT, sendNext(expiry))));
        repairAndWait(PERIOD_MILLIS + 1_000);
        resubmitRepair(1);
        scenario.runFor(PERIOD_MILLIS);

        scenario.runCommand(USER, B, set(7));

        scenario.runFor(2 * PERIOD_MILLIS);
        assertValue(B, 7);
        assertThat(listWithheld()).containsExactly(WithheldKind.CONFLICTING_WRITE);
        scenario.assertPromisesHold();
    }

    @Test
    void withholdsTheNewEffectOfARequestThatOnlyPolls() {
        runTainted(B, sendNext(createCommand(B, sendNext(createCommand(B, CHARGE)))));
        repairAndWait(0);

        resubmitRepair(1);

        scenario.runFor(3 * PERIOD_MILLIS);
        assertThat(countDeliveries()).isZero();
        assertThat(listWithheld()).containsExactly(WithheldKind.NEW_EFFECT);
        scenario.assertPromisesHold();
    }

    /** The first run charges at once because of the forged value, and the new run only in its second period. */
    @Test
    void withholdsALaterPeriodsEmitIfTheNewRunOmittedAnExecutedEffect() {
        Instruction poll = sendNext(createCommand(CONFIG, COUNT_ATTEMPT, sendNext(createCommand(CONFIG, CHARGE))));
        scenario.runCommand(USER, CONFIG, poll, new Instruction.AtLeast(Scenario.FIELD, 1, true), CHARGE);
        scenario.runFor(1_000);
        repairAndWait(0);

        resubmitRepair(1);

        scenario.runFor(3 * PERIOD_MILLIS);
        assertThat(countDeliveries()).isOne();
        assertThat(listWithheld()).containsExactly(WithheldKind.CHANGED_EFFECT);
        scenario.assertPromisesHold();
    }

    @Test
    void runsLaterPeriodsOnceTheExecutedEffectsOfAllEarlierStepsAndPeriodsAreRepeated() {
        runTainted(B, CHARGE, new Instruction.Sleep(10), sendNext(createJob(B, B, CHARGE)));
        scenario.runFor(2 * PERIOD_MILLIS + 1_000);
        repairAndWait(0);

        resubmitRepair(1);

        scenario.runFor((PERIOD_COUNT + 1) * PERIOD_MILLIS);
        assertThat(listWithheld()).filteredOn(WithheldKind::needsSignOff).containsExactly(WithheldKind.CHANGED_EFFECT);
        assertThat(countDeliveries()).isEqualTo(PERIOD_COUNT);
        scenario.assertPromisesHold();
    }

    @Test
    void executesTheLaterChargesOfAJobWhoseCalleeEmitsThem() {
        runTainted(B, sendNext(createJob(B, B, Scenario.call(createCommand(A, CHARGE)))));
        scenario.runFor(PERIOD_MILLIS + 1_000);
        repairAndWait(0);

        resubmitRepair(1);

        scenario.runFor((PERIOD_COUNT + 1) * PERIOD_MILLIS);
        scenario.assertPromisesHold();
        assertThat(countDeliveries()).as("the number of executed charges").isEqualTo(PERIOD_COUNT - 1);
    }

    /** The first attempt of the first period loses its callee's reply, so the second gets the recorded one. */
    @Test
    void countsThePairedEmitOfACalleeWhoseReplyIsRepeated() {
        runTainted(B, sendNext(createJob(B, B, Scenario.call(createCommand(A, CHARGE)))));
        scenario.runFor(PERIOD_MILLIS + 1_000);
        repairAndWait(0);
        resubmitRepair(1);
        Scenario.Hold reply = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Reply);
        reply.waitForMessage();

        scenario.getShard(B).getProcess().crash();
        reply.discard();
        scenario.runFor(1_000);
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);

        scenario.runFor((PERIOD_COUNT + 1) * PERIOD_MILLIS);
        scenario.assertPromisesHold();
        assertThat(countDeliveries()).isEqualTo(PERIOD_COUNT - 1);
    }

    @Test
    void runsTheLaterPeriodsOfAJobThatWritesOnlyInACalleeAsOrdinaryRequests() {
        Instruction work = Scenario.call(createCommand(B, Scenario.call(createCommand(A, set(0)))));
        runTainted(CONFIG, sendNext(createCommand(B, work, sendNext(createCommand(B, work, CHARGE)))));
        repairAndWait(0);

        resubmitRepair(1);

        scenario.runFor(3 * PERIOD_MILLIS);
        assertThat(countDeliveries()).isOne();
        assertThat(listWithheld()).isEmpty();
        scenario.assertPromisesHold();
    }

    @Test
    void withholdsTheNewEffectOfARequestThatPollsThroughACommandHandler() {
        Instruction poll = Scenario.call(createCommand(A, Scenario.GET));
        runTainted(B, sendNext(createCommand(B, poll, sendNext(createCommand(B, CHARGE)))));
        repairAndWait(0);

        resubmitRepair(1);

        scenario.runFor(3 * PERIOD_MILLIS);
        assertThat(countDeliveries()).isZero();
        assertThat(listWithheld()).containsExactly(WithheldKind.NEW_EFFECT);
        scenario.assertPromisesHold();
    }

    /** The callee charges twice in the first run, because of the forged value, and once in the new run. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withholdsALaterPeriodsEmitIfACalleeOmittedAnExecutedEffect(boolean sendsFirst) {
        Program payment = createCommand(CONFIG, CHARGE, new Instruction.AtLeast(Scenario.FIELD, 1, true), CHARGE);
        Instruction send = sendNext(createCommand(B, CHARGE));
        Instruction poll = sendNext(
                sendsFirst
                        ? createCommand(B, send, Scenario.call(createCommand(A, COUNT_ATTEMPT)))
                        : createCommand(B, COUNT_ATTEMPT, send));
        scenario.runCommand(USER, B, Scenario.call(payment), poll);
        scenario.runFor(1_000);
        repairAndWait(0);

        resubmitRepair(1);

        scenario.runFor(3 * PERIOD_MILLIS);
        assertThat(countDeliveries()).isEqualTo(2);
        assertThat(listWithheld()).containsExactly(WithheldKind.UNCHANGED_EFFECT, WithheldKind.NEW_EFFECT);
        scenario.assertPromisesHold();
    }

    @Test
    @ExpectedFailure(message = "the number of executed charges")
    void executesTheLaterChargesOfAJobThatSendsBeforeItsCalleeEmits() {
        Instruction charge = Scenario.call(createCommand(A, CHARGE));
        Program job = createCommand(B, charge);
        for (int period = PERIOD_COUNT - 1; period > 0; period--) {
            job = createCommand(B, sendNext(job), charge);
        }
        runTainted(B, sendNext(job));
        scenario.runFor(PERIOD_MILLIS + 1_000);
        repairAndWait(0);

        resubmitRepair(1);

        scenario.runFor((PERIOD_COUNT + 1) * PERIOD_MILLIS);
        scenario.assertPromisesHold();
        assertThat(countDeliveries()).as("the number of executed charges").isEqualTo(PERIOD_COUNT - 1);
    }

    /** The second stage of this deadline would have been due 4 s after the resubmission, and runs after 10 s. */
    @Test
    @ExpectedFailure(message = "the write that followed the first due time")
    void keepsAWriteThatFollowedTheDueTimeOfALastPeriodAfterTheResubmission() {
        Program expiry = createCommand(B, set(0));
        runTainted(CONFIG, sendNext(createCommand(B, COUNT_ATTEMPT, sendNext(expiry))));
        repairAndWait(PERIOD_MILLIS + 1_000);
        resubmitRepair(1);
        scenario.runFor(PERIOD_MILLIS + 1_000);

        scenario.runCommand(USER, B, set(7));

        scenario.runFor(2 * PERIOD_MILLIS);
        scenario.assertPromisesHold();
        assertThat(scenario.readField(B))
                .as("the write that followed the first due time")
                .isEqualTo(new Value.Int(7));
    }

    @Test
    @ExpectedFailure(message = "the number of executed charges")
    void continuesAJobAfterAWriteThatConflictsWithAnOverduePeriod() {
        resubmitJob(B, B, 2 * PERIOD_MILLIS + 1_000);
        scenario.runFor(PERIOD_MILLIS + 1_000);

        scenario.runCommand(USER, B, set(7));

        scenario.runFor(PERIOD_COUNT * PERIOD_MILLIS);
        scenario.assertPromisesHold();
        assertThat(countDeliveries()).as("the number of executed charges").isGreaterThanOrEqualTo(PERIOD_COUNT - 2);
    }

    /** The second repair undoes the second of two restored periods. */
    @Test
    void resubmitsARestoredPeriodThatFollowsItsOwnJobsWrite() {
        Program second = createCommand(B, Scenario.call(createCommand(A, Scenario.GET)), set(2));
        runTainted(B, set(1), sendNext(second));
        scenario.runFor(PERIOD_MILLIS + 1_000);
        scenario.runCommand("eve", A, set(1));
        repairAndResubmit(FORGER);
        scenario.runFor(PERIOD_MILLIS + 1_000);
        assertValue(B, 2);

        repairAndResubmit("eve");

        scenario.runFor(PERIOD_MILLIS + 1_000);
        assertThat(scenario.readField(B))
                .as("the result of the second resubmission")
                .isEqualTo(new Value.Int(2));
        scenario.assertPromisesHold();
    }

    /** The second repair undoes the last two of three restored periods, and the third repair the last one. */
    @Test
    void resubmitsTheLastPeriodsOfARestoredJobAfterEachRepair() {
        Program third = createCommand(B, Scenario.call(createCommand(A, new Instruction.Get("fee"))), set(3));
        Program second = createCommand(B, Scenario.call(createCommand(A, Scenario.GET)), set(2), sendNext(third));
        runTainted(B, set(1), sendNext(second));
        scenario.runFor(2 * PERIOD_MILLIS + 1_000);
        scenario.runCommand("eve", A, set(1));
        scenario.runCommand("trudy", A, new Instruction.Add("fee", 1));

        for (String principal : List.of(FORGER, "eve", "trudy")) {
            repairAndResubmit(principal);
            scenario.runFor(2 * PERIOD_MILLIS + 1_000);
            assertValue(B, 3);
        }

        assertThat(listWithheld()).isEmpty();
        scenario.assertPromisesHold();
    }

    @Test
    void skipsARestoredPeriodThatPrecedesASurvivingWriteOfItsOwnJob() {
        Program second = createCommand(B, Scenario.call(createCommand(A, Scenario.GET)), set(2));
        runTainted(B, set(1), sendNext(second), new Instruction.Send(createCommand(B, set(3)), PERIOD_MILLIS + 500));

        resubmitTreesThenChildren();

        assertValue(B, 3);
        assertThat(scenario.listDurableRecords(B, StreamRecord.Resubmitted.class)
                        .getLast()
                        .result())
                .isInstanceOf(ResubmissionResult.Skipped.class);
    }

    /** The forged limit keeps the first child from writing in the first run. */
    @Test
    void skipsARestoredChildWhoseNewWritePrecedesASurvivingWriteOfItsSibling() {
        scenario.runCommand(FORGER, A, new Instruction.Add("limit", -1));
        Program setIfClean = createCommand(
                A, Scenario.GET, new Instruction.AtLeast("limit", 0, true), Scenario.call(createCommand(B, set(2))));
        runTainted(B, sendNext(setIfClean), new Instruction.Send(createCommand(B, set(3)), PERIOD_MILLIS + 500));

        resubmitTreesThenChildren();

        assertValue(B, 3);
    }

    @Test
    void skipsARestoredRequestWhoseNewWritePrecedesASurvivingWriteOfAnotherRequest() {
        scenario.runCommand(FORGER, B, new Instruction.Add("limit", -1));
        scenario.runCommand(USER, B, READ_A, REQUIRE_CLEAN_LIMIT, set(2));
        scenario.runFor(2_000);
        runTainted(B, set(3));

        resubmitTreesThenChildren();

        assertThat(scenario.readField(B)).as("the surviving write").isEqualTo(new Value.Int(3));
    }

    @Test
    void resubmitsARestoredChildAfterTheNewWriteOfItsUndoneSibling() {
        scenario.runCommand(FORGER, B, new Instruction.Add("limit", -1));
        runTainted(
                B,
                sendNext(createCommand(B, READ_A, REQUIRE_CLEAN_LIMIT, set(2))),
                new Instruction.Send(createCommand(B, READ_A, set(3)), PERIOD_MILLIS + 500));

        resubmitTreesThenChildren();

        assertThat(scenario.readField(B)).as("the write of the second child").isEqualTo(new Value.Int(3));
    }

    @Test
    @ExpectedFailure(message = "the skipped requests.*WRITE_CONFLICT")
    void resubmitsAChildWithTwoWritingStepsAfterTheNewWriteOfItsSurvivingParent() {
        scenario.runCommand(FORGER, B, new Instruction.Add("limit", -1));
        runTainted(
                CONFIG,
                Scenario.call(createCommand(B, REQUIRE_CLEAN_LIMIT, set(2))),
                sendNext(createCommand(B, set(3), READ_A, set(4))));

        resubmitTreesThenChildren();

        assertNoWriteConflict();
        assertValue(B, 4);
    }

    /** The first runs do not visit {@code B}. The earlier request writes it only in the second resubmission. */
    @Test
    @ExpectedFailure(message = "the skipped requests.*WRITE_CONFLICT")
    void resubmitsAWriteToAnUnvisitedKeyAfterTheNewWriteOfAnEarlierRequest() {
        scenario.runCommand(FORGER, CONFIG, new Instruction.Add("limit", -1));
        scenario.runCommand("eve", A, new Instruction.Add("limit", -1));
        scenario.runCommand(USER, A, set(5), REQUIRE_CLEAN_LIMIT, Scenario.call(createCommand(B, set(2))));
        scenario.runFor(2_000);
        scenario.runCommand(USER, A, Scenario.GET, setIfClean(3));
        repairAndResubmit(FORGER);
        assertValue(B, 3);

        repairAndResubmit("eve");

        scenario.assertPromisesHold();
        assertNoWriteConflict();
        assertValue(B, 3);
    }

    @Test
    void resubmitsARestoredChildAfterTheNewWriteOfItsSurvivingParent() {
        scenario.runCommand(FORGER, B, new Instruction.Add("limit", -1));
        runTainted(
                CONFIG,
                Scenario.call(createCommand(B, REQUIRE_CLEAN_LIMIT, set(2))),
                sendNext(createCommand(B, READ_A, set(3))));

        resubmitTreesThenChildren();

        assertThat(scenario.readField(B)).as("the write of the child").isEqualTo(new Value.Int(3));
    }

    /** The first run writes nothing. The second repair undoes the child, whose write is 1 s after its send. */
    @ParameterizedTest
    @CsvSource({"false, 10, 2", "true, 10, 2", "false, 2000, 3", "true, 2000, 3"})
    void keepsTheOrderOfTheNewWritesOfAChildAndItsSurvivingParent(
            boolean visitsKey, long parentDelayMillis, int expectedValue) {
        scenario.runCommand(FORGER, CONFIG, new Instruction.Add("limit", -1));
        runTainted(
                visitsKey ? B : A,
                new Instruction.Send(createCommand(A, Scenario.GET, setIfClean(2)), 1_000),
                new Instruction.Sleep(parentDelayMillis),
                setIfClean(3));

        resubmitTreesThenChildren();

        assertValue(B, expectedValue);
    }

    /** The first two repairs undo the whole tree, and the third only the child. */
    @ParameterizedTest
    @CsvSource({"10, 2", "2000, 3"})
    void keepsTheOrderOfNewWritesInAThirdResubmission(long parentDelayMillis, int expectedValue) {
        scenario.runCommand(FORGER, CONFIG, new Instruction.Add("limit", -1));
        scenario.runCommand("trudy", B, new Instruction.Add("fee", 1));
        scenario.runCommand("eve", A, set(1));
        runTainted(
                B,
                new Instruction.Get("fee"),
                new Instruction.Send(createCommand(A, Scenario.GET, setIfClean(2)), 1_000),
                new Instruction.Sleep(parentDelayMillis),
                setIfClean(3));

        for (String principal : List.of(FORGER, "trudy", "eve")) {
            scenario.runFor(PERIOD_MILLIS);
            repairAndResubmit(principal);
        }

        scenario.assertPromisesHold();
        assertValue(B, expectedValue);
    }

    /** The second repair undoes only the child that is sent first, and writes last. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resubmitsAChildWhoseNewWriteFollowedThatOfALaterSibling(boolean visitsKey) {
        scenario.runCommand(FORGER, CONFIG, new Instruction.Add("limit", -1));
        runTainted(
                visitsKey ? B : A,
                new Instruction.Send(createCommand(A, Scenario.GET, new Instruction.Sleep(3_000), setIfClean(3)), 0),
                new Instruction.Send(createCommand(A, setIfClean(2)), 2_000));

        resubmitTreesThenChildren();

        assertValue(B, 3);
    }

    /** The first run does not visit {@code B}, the second only reads it, and the third writes it. */
    @Test
    void keepsALiveWriteToAKeyThatOnlyTheResubmissionsVisit() {
        scenario.runCommand(FORGER, CONFIG, new Instruction.Add("limit", -1));
        scenario.runCommand("eve", B, new Instruction.Add("limit", -1));
        scenario.runCommand(
                USER, CONFIG, REQUIRE_CLEAN_LIMIT, Scenario.call(createCommand(B, REQUIRE_CLEAN_LIMIT, set(2))));
        scenario.runFor(2_000);
        scenario.runCommand(USER, B, set(3));

        resubmitTreesThenChildren();

        assertValue(B, 3);
        assertThat(listWithheld()).containsExactly(WithheldKind.CONFLICTING_WRITE);
    }

    private static Instruction setIfClean(int value) {
        return Scenario.call(createCommand(CONFIG, REQUIRE_CLEAN_LIMIT, Scenario.call(createCommand(B, set(value)))));
    }

    @Test
    void doesNotWaitForARacingAddOfAParentThatSurvives() {
        Program child = createCommand(
                B, Scenario.call(createCommand(A, Scenario.GET)), new Instruction.AtLeast("count", -1, false));
        for (int count = 0; count < 2; count++) {
            runTainted(B, sendNext(child), new Instruction.Sleep(10), new Instruction.Add("count", 1));
        }

        resubmitTreesThenChildren();

        assertThat(listWithheld()).isEmpty();
    }

    /** The second repair undoes only the restored children that read {@code A}. */
    private void resubmitTreesThenChildren() {
        scenario.runFor(PERIOD_MILLIS + 1_000);
        scenario.runCommand("eve", A, set(1));
        repairAndResubmit(FORGER);
        scenario.runFor(PERIOD_MILLIS + 1_000);
        repairAndResubmit("eve");
        scenario.assertPromisesHold();
    }

    /** The parent reads the field after its send, so that the child's write can race with that read. */
    @Test
    void doesNotWaitForARacingReadOfAPeriodThatSurvives() {
        Program second = createCommand(B, Scenario.call(createCommand(A, Scenario.GET)), set(2));
        runTainted(B, sendNext(second), new Instruction.Sleep(10), Scenario.GET);

        resubmitTreesThenChildren();

        assertValue(B, 2);
        assertThat(listWithheld()).isEmpty();
    }

    @Test
    void runsThePeriodsOnAlternatingKeysAsOrdinaryRequestsOnceTheyAreDueAfterTheResubmission() {
        resubmitJob(B, A, 2 * PERIOD_MILLIS + 1_000);
        scenario.runFor(4 * PERIOD_MILLIS);

        scenario.runCommand(USER, B, set(7));

        scenario.runFor(PERIOD_COUNT * PERIOD_MILLIS);
        assertValue(B, 0);
        assertThat(listWithheld()).containsExactly(WithheldKind.NEW_EFFECT, WithheldKind.NEW_EFFECT);
        assertThat(countDeliveries()).isEqualTo(PERIOD_COUNT - 2);
        scenario.assertPromisesHold();
    }

    @Test
    void repeatsNoChargeOfAnOrdinaryPeriodAfterAnotherRepair() {
        scenario.runCommand("eve", CONFIG, new Instruction.Add("fee", 1));
        resubmitJob(B, B, PERIOD_MILLIS + 1_000);
        scenario.runFor(4 * PERIOD_MILLIS);

        repairAndResubmit("eve");

        scenario.runFor((PERIOD_COUNT + 1) * PERIOD_MILLIS);
        // The charge of the period that each repair dropped goes on its worklist.
        assertThat(listWithheld())
                .contains(WithheldKind.UNCHANGED_EFFECT)
                .filteredOn(WithheldKind::needsSignOff)
                .hasSize(2);
        assertThat(countDeliveries()).isEqualTo(PERIOD_COUNT - 2);
        scenario.assertPromisesHold();
    }

    private void resubmitJob(ServiceKey oddPeriodKey, ServiceKey evenPeriodKey, long waitMillis) {
        runTainted(CONFIG, new Instruction.Get("fee"), sendNext(createJob(oddPeriodKey, evenPeriodKey, CHARGE)));
        repairAndWait(waitMillis);
        resubmitRepair(1);
    }

    private void repairAndWait(long waitMillis) {
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        scenario.runFor(waitMillis);
    }

    private static Program createJob(ServiceKey oddPeriodKey, ServiceKey evenPeriodKey, Instruction charge) {
        Program job = createCommand(evenPeriodKey, set(0), charge);
        for (int period = PERIOD_COUNT - 1; period > 0; period--) {
            job = createCommand(period % 2 == 1 ? oddPeriodKey : evenPeriodKey, set(0), charge, sendNext(job));
        }
        return job;
    }

    private static Instruction sendNext(Program period) {
        return new Instruction.Send(period, PERIOD_MILLIS);
    }

    private int countDeliveries() {
        return scenario.getSimulation().getSink().getDeliveries().size();
    }

    private void assertNoWriteConflict() {
        assertThat(getDurableState().getRecords().stream()
                        .map(DurableRecord::record)
                        .filter(record -> record instanceof StreamRecord.Resubmitted resubmitted
                                && resubmitted.result() instanceof ResubmissionResult.Skipped skipped
                                && skipped.reason() == ResubmissionResult.SkipReason.WRITE_CONFLICT))
                .as("the skipped requests")
                .isEmpty();
    }

    private List<WithheldKind> listWithheld() {
        return getDurableState().getRecords().stream()
                .map(DurableRecord::record)
                .filter(StreamRecord.Withheld.class::isInstance)
                .map(record -> ((StreamRecord.Withheld) record).kind())
                .toList();
    }
}
