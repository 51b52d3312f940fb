package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.requireFlag;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.EffectScenario.setFlag;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which effects a new run or a resubmission executes. Each of two forgers has written its own field of both keys. */
class RepeatedEffectsTest {
    private static final String FIRST = "first";
    private static final String SECOND = "second";
    private static final Instruction READ_FIRST = new Instruction.Get(FIRST);
    private static final Instruction READ_SECOND = new Instruction.Get(SECOND);
    /** A repair within this time cancels an effect, drops a child or aborts a command. */
    private static final long DELAY_MILLIS = 10_000;

    private static final Instruction SLEEP = new Instruction.Sleep(DELAY_MILLIS);

    private final EffectScenario incidents = new EffectScenario();
    private final Scenario scenario = incidents.scenario;

    @BeforeEach
    void forgeValues() {
        for (ServiceKey key : List.of(A, B)) {
            scenario.runCommand(FIRST, key, setFlag(FIRST, true));
            scenario.runCommand(SECOND, key, setFlag(SECOND, true));
        }
    }

    @Test
    void resubmissionRestoresANewRunThatRepeatedAnEffect() {
        Program program = Program.createCommand(
                A, READ_FIRST, READ_SECOND, emitPayout("deposit", 0), SLEEP, emitPayout("rest", DELAY_MILLIS));
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);
        removeAndResubmit(SECOND);

        assertThat(countStoppedRequests()).isZero();
        assertPayloads(List.of("deposit"), List.of("rest"));
    }

    @Test
    void resubmissionOfANewRunKnowsAnEffectThatOnlyTheAbortedRunEmitted() {
        scenario.runCommand(USER, B, setFlag("pays", true), setFlag("tips", false));
        scenario.runCommand(SECOND, B, setFlag("tips", true));
        Program program = Program.createCommand(
                A,
                callKey(B, requireFlag("tips"), emitPayout("tip", 3 * DELAY_MILLIS)),
                callKey(B, requireFlag("pays"), emitPayout("pay", 0)),
                READ_FIRST,
                SLEEP);
        incidents.abortRun(program, FIRST);
        scenario.runCommand(SECOND, B, setFlag("pays", false));
        incidents.completeRun(program);
        removeAndResubmit(SECOND);

        assertPayloads(List.of("pay"), List.of());
    }

    /** The second repair undoes the new run's child before it has repeated the payout. */
    @Test
    void resubmittedChildOfANewRunRecognizesTheEffectOfTheAbortedRun() {
        Program program = Program.createCommand(
                A, READ_FIRST, sendChild(B, 0, READ_SECOND, new Instruction.Sleep(1_000), emitPayout("pay", 0)), SLEEP);
        incidents.abortRun(program, FIRST);
        ClientRequest newRun = incidents.submitWithKey(program, "key");
        scenario.runFor(100);
        removeAndResubmit(SECOND);

        assertThat(scenario.waitForOutcome(newRun)).isEqualTo(Outcome.OK);
        assertPayloads(List.of("pay"), List.of());
    }

    @Test
    void resubmittedChildOfANewRunRecognizesTheEffectOfTheAbortedRunDaysLater() {
        Program program = Program.createCommand(
                A, READ_FIRST, sendChild(B, 0, READ_SECOND, new Instruction.Sleep(1_000), emitPayout("pay", 0)), SLEEP);
        incidents.abortRun(program, FIRST);
        ClientRequest newRun = incidents.submitWithKey(program, "key");
        scenario.runFor(100);
        long repairId = scenario.runRepair(RepairKind.REMOVE, SECOND);
        assertThat(scenario.waitForOutcome(newRun)).isEqualTo(Outcome.OK);
        scenario.advanceClocks(Duration.ofHours(49));
        scenario.runRepair(RepairKind.RESUBMIT, repairId);
        scenario.releaseHeldWork();
        scenario.runFor(DELAY_MILLIS);

        assertThat(incidents.listExecutedPayloads()).containsExactly("pay");
        assertThat(incidents.listWorklistPayloads())
                .as("on a worklist after 49 hours")
                .isEmpty();
    }

    /** The forgery has made the child pay 99 at once. */
    @Test
    void lateChildOfANewRunListsItsChangedEffectAndExecutesOneOfAnotherType() {
        scenario.runCommand(USER, A, setFlag("honest", true));
        scenario.runCommand(FIRST, A, setFlag("honest", false));
        Instruction lateChild = sendChild(
                B,
                Duration.ofHours(49).toMillis(),
                emitPayout("80", 0),
                new Instruction.Emit(EffectType.RESERVATION, 0, "seat"));
        Program program = Program.createCommand(
                A,
                callKey(A, requireFlag(FIRST), sendChild(B, 0, emitPayout("99", 0))),
                callKey(A, requireFlag("honest"), lateChild),
                SLEEP);
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);

        scenario.advanceClocks(Duration.ofHours(49));

        assertThat(incidents.listExecutedPayloads()).containsExactly("99", "seat");
        assertThat(incidents.listWorklistPayloads()).containsExactly("80");
    }

    @Test
    void resubmissionHoldsTheCancelledEffectOfANewRun() {
        Program program = Program.createCommand(
                A,
                READ_FIRST,
                SLEEP,
                callKey(B, requireFlag(SECOND), emitPayout("88", DELAY_MILLIS)),
                callKey(B, emitPayout("fee", DELAY_MILLIS)));
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);
        removeAndResubmit(SECOND);

        assertThat(countStoppedRequests()).isZero();
        assertPayloads(List.of(), List.of("fee"));
    }

    @Test
    void newRunDoesNotRepeatTheEffectOfAResubmittedChild() {
        Program program = Program.createCommand(
                A,
                READ_SECOND,
                sendChild(B, 0, READ_FIRST, emitPayout("pay", 5_000)),
                new Instruction.Sleep(4 * DELAY_MILLIS));
        ClientRequest aborted = incidents.submitWithKey(program, "key");
        scenario.runFor(500);
        removeAndResubmit(FIRST);
        scenario.releaseHeldWork();
        scenario.runFor(6_000);
        assertThat(incidents.listExecutedPayloads()).containsExactly("pay");
        incidents.runRepair(SECOND);
        assertThat(scenario.waitForOutcome(aborted)).isEqualTo(Outcome.REQUEST_UNDONE);
        incidents.completeRun(program);

        incidents.assertEffects(List.of("pay"), List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"500", "80"})
    void thirdRunListsAnEffectThatReplacesThatOfTheSecond(String lastAmount) {
        Program program = Program.createCommand(
                A,
                callKey(B, requireFlag("500"), emitPayout("500", DELAY_MILLIS)),
                callKey(B, requireFlag("88"), emitPayout("88", 0)),
                callKey(B, requireFlag("80"), emitPayout("80", 0)),
                SLEEP);
        selectAmount(USER, lastAmount);
        selectAmount(SECOND, "88");
        selectAmount(FIRST, "500");
        incidents.abortRun(program, FIRST);
        incidents.abortRun(program, SECOND);
        incidents.completeRun(program);

        incidents.assertEffects(List.of("88"), List.of(lastAmount));
    }

    @Test
    void newRunListsAnEffectThatHasMovedToAKeyOfAnotherShard() {
        ServiceKey other = incidents.findKeyOnOtherShard(B);
        scenario.runCommand(USER, other, setFlag("pays", true));
        scenario.runCommand(FIRST, other, setFlag("pays", false));
        Program program = Program.createCommand(
                A,
                callKey(B, requireFlag(FIRST), emitPayout("pay", 0)),
                callKey(other, requireFlag("pays"), emitPayout("pay", 0)),
                SLEEP);
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);

        incidents.assertEffects(List.of("pay"), List.of("pay"));
    }

    @Test
    void newRunExecutesWhatTheAbortedRunDidNotReach() {
        ServiceKey other = incidents.findKeyOnOtherShard(B);
        Instruction pay = emitPayout("pay", 0);
        Program program =
                Program.createCommand(A, READ_FIRST, callKey(B, pay), SLEEP, callKey(other, pay), callKey(B, pay));
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);

        incidents.assertEffects(List.of("pay", "pay", "pay"), List.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalEffectsThatWerePartlyCancelledAreNotExecutedAgain(boolean runsAnew) {
        Program program = Program.createCommand(
                A, READ_FIRST, emitPayout("charge", 3 * DELAY_MILLIS), emitPayout("charge", 0), SLEEP);
        if (runsAnew) {
            incidents.abortRun(program, FIRST);
            incidents.completeRun(program);
            incidents.assertEffects(List.of("charge"), List.of("charge"));
        } else {
            incidents.completeRun(program);
            removeAndResubmit(FIRST);
            assertPayloads(List.of("charge"), List.of("charge"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newRunListsAChangedPayoutThatFollowsAnAdditionalEffect(boolean changesKey) {
        ServiceKey other = changesKey ? incidents.findKeyOnOtherShard(B) : B;
        for (ServiceKey key : List.of(B, other)) {
            scenario.runCommand(USER, key, setFlag("honest", true));
        }
        for (ServiceKey key : List.of(B, other)) {
            scenario.runCommand(FIRST, key, setFlag("honest", false));
        }
        Program program = Program.createCommand(
                A,
                callKey(B, requireFlag("honest"), emitPayout("voucher", 0)),
                callKey(B, requireFlag(FIRST), emitPayout("88", 0)),
                callKey(other, requireFlag("honest"), emitPayout("80", 0)),
                SLEEP);
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);

        scenario.assertPromisesHold();
        assertThat(incidents.listExecutedPayloads()).containsExactly("88");
        assertThat(incidents.listWorklistPayloads()).containsExactlyInAnyOrder("voucher", "80");
    }

    /** The forgery raises the immediate instalment from 40 to 88. */
    @ParameterizedTest
    @ValueSource(strings = {"40", "41"})
    void resubmissionHoldsOnlyTheCancelledInstalmentAfterAChangedCharge(String delayedPayload) {
        incidents.completeRun(createInstalments(delayedPayload, 3 * DELAY_MILLIS));
        removeAndResubmit(FIRST);

        assertPayloads(List.of("88"), List.of(delayedPayload));
    }

    @Test
    void resubmissionHoldsACancelledInstalmentThatEqualsAForgedCharge() {
        incidents.completeRun(Program.createCommand(
                A,
                callKey(B, requireFlag(FIRST), emitPayout("40", 0)),
                callKey(B, emitPayout("40", 3 * DELAY_MILLIS)),
                SLEEP));
        removeAndResubmit(FIRST);

        assertPayloads(List.of("40"), List.of("40"));
    }

    /** The forgery raises the immediate instalment from 40 to 88. The second instalment is due after an hour. */
    @ParameterizedTest
    @ValueSource(strings = {"40", "41"})
    void newRunListsAChangedChargeBesideACancelledInstalment(String delayedPayload) {
        Program program = createInstalments(delayedPayload, 3_600_000);
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);
        scenario.runFor(DELAY_MILLIS);

        assertThat(incidents.listExecutedPayloads())
                .as("the charges before the second instalment is due")
                .containsExactly("88");
        assertThat(incidents.listWorklistPayloads()).containsExactly("40");
        assertThat(incidents.streamRecords(StreamRecord.Step.class).flatMap(step -> step.ops().stream()))
                .filteredOn(op -> op instanceof Op.Emit emit && emit.delayMillis() > 0)
                .as("the cancelled instalment and its replacement")
                .hasSize(2);
    }

    @Test
    void newRunsExecuteAnAdditionalEffectOnlyOnce() {
        scenario.runCommand(USER, A, setFlag("points", true));
        scenario.runCommand(FIRST, A, setFlag("points", false));
        Program program = Program.createCommand(
                A,
                READ_SECOND,
                callKey(A, requireFlag("points"), emitPayout("voucher", 0)),
                emitPayout("receipt", 0),
                SLEEP);
        incidents.abortRun(program, FIRST);
        incidents.abortRun(program, SECOND);
        incidents.completeRun(program);

        incidents.assertEffects(List.of("receipt", "voucher"), List.of());
    }

    @Test
    void resubmissionsHoldTheEqualEffectOfADroppedChildOnlyOnce() {
        Instruction pay = emitPayout("instalment", 0);
        scenario.runCommand(USER, A, READ_FIRST, READ_SECOND, pay, sendChild(A, DELAY_MILLIS, pay));
        scenario.runFor(1_000);
        removeAndResubmit(FIRST);
        scenario.runFor(2 * DELAY_MILLIS);
        removeAndResubmit(SECOND);

        assertPayloads(List.of("instalment"), List.of("instalment"));
    }

    /** The first call takes over the attempted effect, and the second call still emits one if it {@code addsEffect}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resubmissionCountsTheEqualEffectsOfAKey(boolean addsEffect) {
        scenario.runCommand(USER, B, setFlag("new", true), setFlag("old", addsEffect));
        scenario.runCommand(FIRST, B, setFlag("new", false), setFlag("old", true));
        scenario.runCommand(
                USER,
                A,
                callKey(B, requireFlag("new"), emitPayout("voucher", 0)),
                callKey(B, requireFlag("old"), emitPayout("voucher", 0)));
        scenario.runFor(1_000);
        removeAndResubmit(FIRST);

        assertPayloads(List.of("voucher"), addsEffect ? List.of("voucher") : List.of());
    }

    @Test
    void resubmissionDoesNotGiveAChildTheCancelledEffectOfItsSibling() {
        scenario.runCommand(USER, B, setFlag("large", true));
        scenario.runCommand(FIRST, B, setFlag("large", false));
        scenario.runCommand(
                USER,
                A,
                READ_FIRST,
                sendChild(B, 0, requireFlag("large"), emitPayout("900", 0)),
                sendChild(B, 200, emitPayout("50", DELAY_MILLIS)));
        scenario.runFor(1_000);
        removeAndResubmit(FIRST);

        assertPayloads(List.of(), List.of("50", "900"));
    }

    @Test
    void secondResubmissionRecognizesTheEffectThatWasReleasedAfterTheFirst() {
        scenario.runCommand(USER, A, READ_FIRST, READ_SECOND, emitPayout("pay", DELAY_MILLIS));
        removeAndResubmit(FIRST);
        scenario.releaseHeldWork();
        scenario.runFor(2 * DELAY_MILLIS);
        removeAndResubmit(SECOND);

        assertPayloads(List.of("pay"), List.of());
    }

    private Program createInstalments(String delayedPayload, long delayMillis) {
        scenario.runCommand(USER, B, setFlag("honest", true));
        scenario.runCommand(FIRST, B, setFlag("honest", false));
        return Program.createCommand(
                A,
                callKey(B, requireFlag(FIRST), emitPayout("88", 0)),
                callKey(B, requireFlag("honest"), emitPayout("40", 0)),
                callKey(B, emitPayout(delayedPayload, delayMillis)),
                SLEEP);
    }

    private long countStoppedRequests() {
        Repair repair = scenario.getCluster().getDurableState().getRepairs().getLast();
        return Objects.requireNonNull(repair.findCommit()).counts().replay().stoppedRequests();
    }

    private void removeAndResubmit(String forger) {
        scenario.runRepair(RepairKind.RESUBMIT, scenario.runRepair(RepairKind.REMOVE, forger));
    }

    /** Checks the effects that are executed without an operator, and those that a release of all held work adds. */
    private void assertPayloads(List<String> executedPayloads, List<String> heldPayloads) {
        scenario.runFor(4 * DELAY_MILLIS);
        assertThat(incidents.listExecutedPayloads()).as("before the release").isEqualTo(executedPayloads);
        scenario.releaseHeldWork();
        scenario.runFor(4 * DELAY_MILLIS);
        assertThat(incidents.listExecutedPayloads())
                .as("after the release")
                .containsExactlyInAnyOrderElementsOf(Stream.concat(executedPayloads.stream(), heldPayloads.stream())
                        .toList());
        scenario.assertPromisesHold();
    }

    private void selectAmount(String principal, String amount) {
        scenario.runCommand(
                principal,
                B,
                Stream.of("500", "88", "80")
                        .map(field -> setFlag(field, field.equals(amount)))
                        .toArray(Instruction[]::new));
    }
}
