package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A resubmit runs the restored requests at their original timestamps, between the surviving ones. */
class ResubmitOrderTest extends ResubmitTestBase {
    private static final long RELEASE_DELAY_MILLIS = 5_000;

    @Test
    void keepsTheOrderOfWritesFromRootsInDifferentLogGroups() {
        List<ServiceKey> orders = IntStream.range(0, 20)
                .mapToObj(index -> createKey("order" + index))
                .toList();
        for (ServiceKey order : orders) {
            runTainted(
                    new ServiceKey(A.service(), "buyer of " + order.key()), sleepFor(20), callKey(order, GET, set(1)));
            runTainted(createKey("ticket of " + order.key()), callKey(order, set(2)));
        }

        removeAndResubmit(FORGER);

        orders.forEach(order -> assertValue(order, 2));
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 1_500, 70_000})
    void runsAPayoutAfterItsCreditFromAnotherService(long delayMillis) {
        runTainted(A, callOrSend(B, delayMillis, sleepFor(100), add(100)));
        scenario.runFor(delayMillis + 500);
        runTainted(createKey("payout"), createDebit(70));

        removeAndResubmit(FORGER);

        assertValue(B, 30);
        assertHeldCounts(0, 0);
    }

    /** The payout follows the send by 2 s. So it fails its balance check if the corrected delay is longer. */
    @ParameterizedTest
    @CsvSource({"1501, 0, 30", "121500, 1, 100"})
    void runsACreditAfterItsCorrectedDelay(long delayMillis, int expectedHeldCount, long expectedBalance) {
        runTainted(A, callIfForged(sendChild(B, 1_500, add(100))), callIfClean(sendChild(B, delayMillis, add(100))));
        scenario.runFor(2_000);
        runTainted(B, requireAtLeast(70), add(-70));

        removeAndResubmit(FORGER);
        assertHeldCounts(0, expectedHeldCount);
        releaseAndRunFor(delayMillis);

        assertValue(B, expectedBalance);
    }

    @ParameterizedTest
    @ValueSource(longs = {30_000, 604_800_000})
    void restoresOrdersAndHoldsTheirChildrenWhoseDelayWasShortened(long delayMillis) {
        for (int number = 1; number <= 2; number++) {
            runTainted(
                    A,
                    GET,
                    set(number),
                    callIfForged(sendChild(B, 100, add(1))),
                    callIfClean(sendChild(B, delayMillis, add(1))));
        }
        scenario.runFor(1_000);

        removeAndResubmit(FORGER);

        assertValue(A, 2);
        assertAbsent(B);
        assertHeldCounts(0, 2);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 6000", "50, 0"})
    void restoresReservationsWithTheirDelayedReleases(int accountCount, long intervalMillis) {
        List<ServiceKey> accounts = IntStream.range(0, accountCount)
                .mapToObj(index -> new ServiceKey(A.service(), "account" + index))
                .toList();
        for (ServiceKey account : accounts) {
            scenario.runCommand(USER, account, add(1_000));
            // Each release adds 1 more than its reservation subtracts, so that an omitted pair changes the balance.
            Instruction release = sendChild(account, RELEASE_DELAY_MILLIS, add(6));
            for (int index = 0; index < 4; index++) {
                runTainted(
                        createKey(account.key() + "-" + index), callKey(account, requireAtLeast(5), add(-5), release));
                scenario.runFor(intervalMillis);
            }
        }
        scenario.runFor(RELEASE_DELAY_MILLIS + 1_000);

        removeAndResubmit(FORGER);

        accounts.forEach(account -> assertValue(account, 1_004));
    }

    @Test
    void restoresATransferWithItsDelayedReceipt() {
        scenario.runCommand(USER, B, add(1_000));
        runTainted(createKey("transfer"), sendChild(B, 0, add(6)), sendChild(A, RELEASE_DELAY_MILLIS, add(1)));
        scenario.runFor(1_000);
        runTainted(B, requireAtLeast(5), add(-5));
        scenario.runFor(RELEASE_DELAY_MILLIS);

        removeAndResubmit(FORGER);

        assertValue(A, 1);
        assertValue(B, 1_001);
    }

    @Test
    void restoresTheDelayedDebitsOfConsecutiveOrders() {
        scenario.runCommand(USER, B, add(1_000));
        for (int index = 0; index < 4; index++) {
            runTainted(
                    createKey("order" + index),
                    callKey(B, requireAtLeast(5)),
                    sendChild(B, RELEASE_DELAY_MILLIS, add(-5)));
            scenario.runFor(RELEASE_DELAY_MILLIS + 1_000);
        }

        removeAndResubmit(FORGER);

        assertValue(B, 980);
    }

    static Stream<Arguments> listCredits() {
        Instruction newCredit = callIfClean(sendChild(B, 1_000, add(99)));
        return Stream.of(
                argumentSet("call", callKey(B, sleepFor(100), add(100))),
                argumentSet("child", sendChild(B, 0, sleepFor(100), add(100))),
                argumentSet("delayed child", sendChild(B, 1_500, sleepFor(100), add(100))),
                argumentSet("child of a delayed child", sendChild(A, 1_500, sendChild(B, 0, add(100)))),
                argumentSet("new child", callKey(A, sendChild(B, 0, add(1), newCredit), sendChild(A, 1_500, add(1)))));
    }

    @ParameterizedTest
    @MethodSource("listCredits")
    void runsAPurchaseWithAForgedPriceAfterItsCredit(Instruction credit) {
        scenario.runCommand(USER, B, add(10));
        runTainted(A, credit);
        scenario.runFor(2_000);
        runPurchase(70, 1);

        removeAndResubmit(FORGER);

        assertValue(B, 40);
    }

    @Test
    void givesTheBalanceToTheFirstOfTwoPurchasesWithAForgedPrice() {
        scenario.runCommand(USER, B, add(100));
        runPurchase(70, 500);
        runPurchase(60, 1);

        removeAndResubmit(FORGER);

        assertValue(B, 30);
    }

    @ParameterizedTest
    @CsvSource({"10, true, 0, 100, 61", "1000, true, -1, -990, 11", "10, false, 0, 100, 60", "1000, false, -1, -990, 10"
    })
    void runsAWithdrawalAfterADelayedAddWithAForgedAmount(
            int balance, boolean hasCredit, int forgedAmount, int cleanAmount, int expectedBalance) {
        scenario.runCommand(USER, B, add(balance));
        forgeLimit(FORGER, B);
        Instruction delayedAdd =
                sendChild(B, 3_000, add(forgedAmount), REQUIRE_CLEAN_LIMIT, add(cleanAmount - forgedAmount));
        runTainted(A, hasCredit ? sendChild(B, 0, add(1)) : GET, delayedAdd);
        scenario.runFor(4_000);
        runTainted(createKey("withdrawal"), createDebit(50));

        removeAndResubmit(FORGER);

        assertValue(B, expectedBalance);
    }

    @Test
    void restoresARequestThatChecksABalanceBeforeAndAfterACredit() {
        scenario.runCommand(USER, B, add(10));
        Instruction check = callKey(B, requireAtLeast(1));
        ClientRequest first = scenario.startCommand(USER, A, READ_RATE, check, sleepFor(1_000), check, add(1));
        scenario.runFor(200);
        runTainted(createKey("second"), callKey(B, add(5)));
        scenario.waitForOutcome(first);

        removeAndResubmit(FORGER);

        assertValue(A, 1);
        assertValue(B, 15);
    }

    @Test
    void restoresRequestsWhoseStepsWereInterleaved() {
        ClientRequest first = scenario.startCommand(USER, A, READ_RATE, set(1), sleepFor(1_000), callKey(B, set(1)));
        scenario.runFor(200);
        runTainted(A, set(2), callKey(B, set(2)));
        scenario.waitForOutcome(first);
        runTainted(B, add(30));

        removeAndResubmit(FORGER);

        assertValue(A, 2);
        assertValue(B, 31);
    }

    @Test
    void givesTheLastItemToTheFirstOfTwoRequestsThatOnlyCheckedIt() {
        scenario.runCommand(USER, B, set(10));
        scenario.runCommand(FORGER, B, set(0));
        runTainted(A, sleepFor(100), callKey(B, requireAtLeast(10), add(-1)));
        runTainted(createKey("second"), callKey(B, requireAtLeast(10), add(-2)));

        removeAndResubmit(FORGER);

        assertValue(B, 9);
    }

    @Test
    void runsAnAddBeforeALaterSetAndAReaderAfterIt() {
        runTainted(B, add(-3));
        scenario.runCommand(USER, B, set(7));
        runTainted(A, callKey(B, GET), new Instruction.PlusRegister(set(0)));

        removeAndResubmit(FORGER);

        assertValue(A, 7);
        assertValue(B, 7);
    }

    @ParameterizedTest
    @EnumSource(names = {"MIX", "KEEP_MAXIMUM"})
    void appliesAnOperationBeforeALaterOne(ServiceOperation operation) {
        runTainted(B, new Instruction.Apply(FIELD, operation, 5));
        scenario.runCommand(USER, B, new Instruction.Apply(FIELD, operation, 3));

        removeAndResubmit(FORGER);

        assertThat(scenario.readField(B))
                .isEqualTo(operation.apply(operation.apply(Value.ABSENT, new Value.Int(5)), new Value.Int(3)));
    }

    @Test
    void runsARequestAndItsChildAroundASurvivingAdd() {
        runTainted(B, add(1), callKey(A, add(1)), sendChild(B, 1_000, set(3)));
        scenario.runCommand(USER, B, add(20));
        scenario.runFor(2_000);

        removeAndResubmit(FORGER);

        assertValue(A, 1);
        assertValue(B, 3);
    }

    @Test
    void pairsTheChargeOfAFailedRequestWithTheEmitOfItsIdempotentRetry() {
        scenario.runCommand(USER, B, set(1));
        Instruction chargeOnce = callKey(B, requireAtLeast(1), set(0), CHARGE);
        ClientRequest failed = scenario.startCommand(USER, A, READ_RATE, add(10), chargeOnce, new Instruction.Fail());
        assertThat(scenario.waitForOutcome(failed)).isEqualTo(Outcome.HANDLER_FAILED);
        runTainted(A, add(1), chargeOnce);
        assertExecutedCount(1);

        removeAndResubmit(FORGER);

        assertValue(A, 1);
        assertValue(B, 0);
        assertHeldCounts(0, 0);
        assertExecutedCount(1);
    }

    @Test
    void holdsACancelledEffectAndThatOfAnAdditionalChildOnTheSameKey() {
        forgeLimit(FORGER, B);
        Instruction send = sendChild(A, 0, emitPayout("charge", 30_000));
        runTainted(B, send, sleepFor(1), REQUIRE_CLEAN_LIMIT, send);

        removeAndResubmit(FORGER);
        scenario.runFor(30_000);

        assertHeldCounts(2, 0);
        assertExecutedCount(0);
        releaseAndRunFor(0);
        assertExecutedCount(2);
    }

    @Test
    void holdsAnEffectThatTheOriginalDidNotEmit() {
        runTainted(B, callIfClean(CHARGE));

        removeAndResubmit(FORGER);

        assertHeldCounts(1, 0);
        assertExecutedCount(0);
    }

    @Test
    void holdsOnlyTheEffectThatWasCancelled() {
        runTainted(A, callKey(B, CHARGE, new Instruction.Emit(EffectType.RESERVATION, 5_000, "reservation")));
        scenario.runFor(1_000);

        removeAndResubmit(FORGER);
        assertHeldCounts(1, 0);
        releaseAndRunFor(5_000);

        assertThat(scenario.listDeliveredPayloads()).containsExactly("charge", "reservation");
    }

    /** The original only checks for a balance of 1. The rerun also debits {@code price}. */
    private void runPurchase(int price, long sleepMillis) {
        ServiceKey order = createKey("order" + price);
        forgeLimit(FORGER, order);
        runTainted(
                order,
                sleepFor(sleepMillis),
                callKey(B, requireAtLeast(1), add(0)),
                REQUIRE_CLEAN_LIMIT,
                createDebit(price));
    }
}
