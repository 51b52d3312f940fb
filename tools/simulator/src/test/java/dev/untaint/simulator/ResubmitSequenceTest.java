package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.untaint.model.id.Ids;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.workload.Instruction;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several removals, resubmitted in any order, end in the history without all marked requests. */
class ResubmitSequenceTest extends ResubmitTestBase {
    private static final Instruction READ_A = callKey(A, GET);

    @BeforeEach
    void forgeSecondValue() {
        scenario.runCommand(SECOND_FORGER, A, set(1));
    }

    /** The payout survives the first removal through a forged credit. */
    @ParameterizedTest
    @CsvSource({"-1, false", "1500, false", "-1, true"})
    void restoresAPayoutOnceTheCreditOfAnEarlierRemovalIsRestored(long delayMillis, boolean removesCreditFirst) {
        runTainted(A, callOrSend(B, delayMillis, add(100)));
        scenario.runFor(2_000);
        if (removesCreditFirst) {
            removeRequests(FORGER);
            runPayoutOfForgedCredit();
        } else {
            runPayoutOfForgedCredit();
            removeRequests(FORGER);
        }

        removeAndResubmit(SECOND_FORGER);
        assertAbsent(B);
        resubmitRepair(1);

        assertValue(B, 30);
    }

    @Test
    void restoresAPayoutOnceTheCreditOfALaterRemovalIsRestored() {
        scenario.runCommand(USER, A, GET, callKey(B, add(100)));
        runTainted(B, requireAtLeast(70), add(-70));
        removeRequests(FORGER);
        removeRequests(SECOND_FORGER);

        resubmitRepair(1);
        assertAbsent(B);
        resubmitRepair(2);

        assertValue(B, 30);
    }

    @Test
    void doesNotRestoreACreditThatALaterRepairHasMarked() {
        long creditId = runTainted(B, add(100));
        runPayoutOfForgedCredit();
        removeRequests(FORGER);
        removeRequest(creditId);

        removeAndResubmit(SECOND_FORGER);
        resubmitRepair(1);

        assertAbsent(B);
    }

    @ParameterizedTest
    @CsvSource({"-1, false", "-1, true", "0, false"})
    void restoresADebitThatFollowsARestoredCredit(long delayMillis, boolean removesCreditAgain) {
        scenario.runCommand(USER, B, add(60));
        forgeLimit(THIRD_FORGER, B);
        runTainted(CONFIG, callOrSend(B, delayMillis, new Instruction.GetAll(), add(100)));
        scenario.runFor(500);
        scenario.runCommand(USER, A, GET, createDebit(50));

        removeAndResubmit(FORGER);
        long repairId = removesCreditAgain ? removeRequests(THIRD_FORGER) : 1;
        removeAndResubmit(SECOND_FORGER);
        assertValue(B, removesCreditAgain ? 10 : 110);
        resubmitRepair(repairId);

        assertValue(B, 110);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void restoresAPayoutAfterACreditThatReadsTheFieldOfALaterSale(int creditDepth) {
        Instruction[] credit = {new Instruction.Get("sales"), add(100)};
        for (int depth = 0; depth < creditDepth; depth++) {
            credit = new Instruction[] {sendChild(B, 0, credit)};
        }
        runTainted(B, credit);
        scenario.runFor(500);
        runTainted(B, new Instruction.Add("stock", 5));
        runPayoutOfForgedCredit();
        scenario.runCommand(SECOND_FORGER, B, new Instruction.Add("stock", 50));
        scenario.runCommand(USER, B, new Instruction.AtLeast("stock", 3, true), new Instruction.Add("sales", 1));

        removeAndResubmit(FORGER);
        removeAndResubmit(SECOND_FORGER);

        assertValue(B, 30);
    }

    @Test
    void restoredSetIsVisibleOnceItsSuccessorIsRemoved() {
        runTainted(B, set(5));
        scenario.runCommand(SECOND_FORGER, B, set(6));

        removeAndResubmit(FORGER);
        assertValue(B, 6);
        removeRequests(SECOND_FORGER);

        assertValue(B, 5);
    }

    @Test
    void restoredChildSurvivesTheRemovalOfALaterSet() {
        runTainted(A, sleepFor(1_000), sendChild(B, 0, GET, add(100)));
        scenario.runFor(500);
        startResubmit(removeRequests(FORGER));
        scenario.runCommand(SECOND_FORGER, B, set(7));
        waitForLastRepair();
        assertValue(B, 7);

        removeAndResubmit(SECOND_FORGER);

        assertValue(B, 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheLaterWriteOfAChildThatAnEarlierResubmitRestored(boolean adds) {
        runTainted(B, adds ? add(1) : set(1), sendChild(B, 1_000, set(3)));
        scenario.runCommand(USER, A, GET, add(5), callKey(B, adds ? add(2) : set(2)));
        scenario.runFor(2_000);
        removeRequests(FORGER);
        removeRequests(SECOND_FORGER);

        resubmitRepair(1);
        resubmitRepair(2);

        assertValue(A, 5);
        assertValue(B, 3);
    }

    /** Each case has a program for a key, and the expected value of B. The second forger taints the readers of A. */
    static Stream<Arguments> listTrees() {
        Instruction third = sendChild(B, 1_000, callKey(A, new Instruction.Get("limit")), set(3));
        Instruction sibling = sendChild(B, 1_500, set(3));
        Instruction reader = sendChild(B, 1_000, READ_A, set(2));
        Instruction newWriter = sendChild(A, 1_000, GET, setIfClean(2));
        Instruction readLimit = callKey(A, new Instruction.Get("limit"));
        return Stream.of(
                argumentSet("second period", List.of(set(1), reader), 2),
                argumentSet("third period", List.of(set(1), sendChild(B, 1_000, READ_A, set(2), third)), 3),
                argumentSet("surviving sibling", List.of(set(1), reader, sibling), 3),
                argumentSet("new write before a surviving sibling", List.of(newWriter, sibling), 3),
                argumentSet(
                        "new write before a removed sibling",
                        List.of(newWriter, sendChild(B, 1_500, READ_A, set(3))),
                        3),
                argumentSet("parent's new write first", List.of(setIfClean(3), reader), 2),
                argumentSet(
                        "child with two steps", List.of(setIfClean(2), sendChild(B, 1_000, set(3), READ_A, set(4))), 4),
                argumentSet("new writes, child last", List.of(newWriter, sleepFor(10), setIfClean(3)), 2),
                argumentSet("new writes, parent last", List.of(newWriter, sleepFor(2_000), setIfClean(3)), 3),
                argumentSet(
                        "removed thrice, child last", List.of(readLimit, newWriter, sleepFor(10), setIfClean(3)), 2),
                argumentSet(
                        "removed thrice, parent last",
                        List.of(readLimit, newWriter, sleepFor(2_000), setIfClean(3)),
                        3),
                argumentSet(
                        "first child writes last",
                        List.of(
                                sendChild(A, 0, GET, sleepFor(3_000), setIfClean(3)),
                                sendChild(A, 2_000, setIfClean(2))),
                        3),
                argumentSet(
                        "parent's racing add",
                        List.of(sendChild(B, 1_000, READ_A, requireAtLeast(1), add(4)), sleepFor(10), add(1)),
                        5),
                argumentSet("parent's racing read", List.of(reader, sleepFor(10), GET), 2),
                argumentSet(
                        "300 children",
                        Stream.concat(Stream.of(READ_A), Collections.nCopies(300, sendChild(B, 0, add(1))).stream())
                                .toList(),
                        300));
    }

    @ParameterizedTest
    @MethodSource("listTrees")
    void eachResubmitRestoresTheOrderWithinATree(List<Instruction> program, long expected) {
        forgeLimit(THIRD_FORGER, A);
        runTainted(B, program.toArray(Instruction[]::new));
        scenario.runFor(4_000);

        for (String principal : List.of(FORGER, THIRD_FORGER, SECOND_FORGER)) {
            removeAndResubmit(principal);
            assertValue(B, expected);
        }
        assertHeldCounts(0, 0);
    }

    /** Only the corrected history of both repairs has the first write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newWritePrecedesTheWriteOfALaterRequest(boolean isLaterWriteNew) {
        forgeLimit(SECOND_FORGER, B);
        scenario.runCommand(USER, A, add(5), callIfClean(callKey(B, REQUIRE_CLEAN_LIMIT, add(2), set(2))));
        scenario.runFor(2_000);
        scenario.runCommand(USER, A, GET, isLaterWriteNew ? setIfClean(3) : callKey(B, set(3)));

        removeAndResubmit(FORGER);
        removeAndResubmit(SECOND_FORGER);

        assertValue(A, 5);
        assertValue(B, 3);
    }

    @Test
    void executesAnEffectOnceAcrossTwoResubmits() {
        runTainted(A, GET, callKey(B, add(1), CHARGE));
        assertExecutedCount(1);

        removeAndResubmit(FORGER);
        removeAndResubmit(SECOND_FORGER);

        assertValue(B, 1);
        assertHeldCounts(0, 0);
        assertExecutedCount(1);
    }

    @Test
    void releasedEffectIsUnchangedInASecondResubmit() {
        runTainted(A, GET, callKey(B, emitPayout("charge", 3_000)));
        removeAndResubmit(FORGER);
        releaseAndRunFor(3_000);
        assertExecutedCount(1);

        removeAndResubmit(SECOND_FORGER);
        releaseAndRunFor(3_000);

        assertHeldCounts(1, 0);
        assertExecutedCount(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksATwiceRestoredForgeryByItsIdOrTime(boolean selectsId) {
        long forgedId = runTainted(A, GET, callKey(B, add(1_000)));
        removeAndResubmit(FORGER);
        removeAndResubmit(SECOND_FORGER);
        assertValue(B, 1_000);

        resubmitRepair(
                selectsId
                        ? removeRequest(forgedId)
                        : removeRequests(_ -> new Selector(USER, 0, Ids.getTimeMillis(forgedId), null, null)));
        resubmitRepair(1);

        assertAbsent(B);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void restoresTheSenderAndTheSiblingOfAMarkedChild(int resubmitCount) {
        runTainted(A, GET, set(7), sendChild(B, 0, add(1_000)), sendChild(B, 100, add(5)));
        scenario.runFor(500);
        long childId = getFirstRequestId(B);
        removeRequests(FORGER);
        if (resubmitCount > 0) {
            resubmitRepair(1);
        }
        if (resubmitCount > 1) {
            removeAndResubmit(SECOND_FORGER);
        }

        removeRequest(childId);
        resubmitRepair(1);

        assertValue(A, 7);
        assertValue(B, 5);
    }

    @Test
    void doesNotRestoreAMarkedGrandchild() {
        runTainted(A, sendChild(A, 10_000, sendChild(B, 0, set(1))));
        scenario.runFor(11_000);
        removeAndResubmit(FORGER);
        assertValue(B, 1);

        removeRequest(getFirstRequestId(B));
        releaseAndRunFor(15_000);

        assertAbsent(B);
    }

    @Test
    void markingOneChildKeepsTheLaterChildOfItsReleasedSibling() {
        runTainted(A, sendChild(B, 0, set(1)), sendChild(A, 10_000, sendChild(A, 0, set(2))));
        scenario.runFor(1_000);
        removeAndResubmit(FORGER);
        scenario.releaseHeldWork();

        removeRequest(getFirstRequestId(B));
        assertValue(A, 1);
        scenario.runFor(10_000);

        assertValue(A, 2);
        assertAbsent(B);
    }

    @Test
    void removesARestoredChildWithItsSender() {
        scenario.runCommand("buyer", B, sendChild(A, 0, READ_RATE, callKey(B, add(3))));
        scenario.runFor(1_000);
        removeAndResubmit(FORGER);
        assertValue(B, 3);

        removeRequests("buyer");

        assertAbsent(B);
    }

    @Test
    void marksARestoredRequestOnlyUnderItsOriginalId() {
        long requestId = runTainted(B, add(1));
        removeAndResubmit(FORGER);

        removeRequests(USER);

        assertThat(getState().getClosures(0).getLast().batches().stream()
                        .flatMapToLong(batch -> Arrays.stream(batch.ids())))
                .containsExactly(requestId);
        assertAbsent(B);
    }

    private static Instruction setIfClean(int value) {
        return callIfClean(callKey(B, set(value)));
    }

    private void runPayoutOfForgedCredit() {
        scenario.runCommand(SECOND_FORGER, B, add(1_000));
        scenario.runCommand(USER, B, requireAtLeast(70), add(-70));
    }
}
