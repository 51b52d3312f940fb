package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.resubmission.Answer;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which undone requests run again, and in what order. Each is tainted by {@link #READ_RATE}. */
class ResubmissionOrderTest extends ResubmissionTestBase {
    private static final long RELEASE_DELAY_MILLIS = 5_000;

    @Test
    void keepsTheOrderOfWritesFromRootsInDifferentLogGroups() {
        for (int index = 0; index < 20; index++) {
            ServiceKey order = new ServiceKey("s1", "order-" + index);
            Instruction pay = call(createCommand(order, GET, set(1)));
            runTainted(new ServiceKey("s0", "buyer-" + index), new Instruction.Sleep(20), pay);
            runTainted(new ServiceKey("s1", "ticket-" + index), call(createCommand(order, set(2))));
        }
        repairAndResubmit(FORGER);

        for (int index = 0; index < 20; index++) {
            assertValue(new ServiceKey("s1", "order-" + index), 2);
        }
        scenario.assertPromisesHold();
    }

    /** A negative delay stands for a synchronous call. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 1_500})
    void runsAPayoutAfterItsCreditFromAnotherService(long delayMillis) {
        Program credit = createCommand(B, new Instruction.Sleep(100), add(100));
        runTainted(A, delayMillis < 0 ? call(credit) : new Instruction.Send(credit, delayMillis));
        scenario.runFor(2_000);
        Program debit = createCommand(B, new Instruction.AtLeast(FIELD, 70, true), add(-70));
        runTainted(new ServiceKey("s1", "payout"), call(debit));
        repairAndResubmit(FORGER);

        assertValue(B, 30);
        scenario.assertPromisesHold();
    }

    @Test
    void runsAPayoutAfterACreditWithALongerDelayThanTheOriginal() {
        assertPayoutFollowsCredit(1);
    }

    @Test
    @ExpectedFailure(message = "the balance after the payout")
    void runsAPayoutAfterACreditWithAMuchLongerDelayThanTheOriginal() {
        assertPayoutFollowsCredit(120_000);
    }

    private void assertPayoutFollowsCredit(long extraDelayMillis) {
        increaseReportedDelays(extraDelayMillis);
        runTainted(new ServiceKey("s1", "deposit"), new Instruction.Send(createCommand(B, add(100)), 1_500));
        scenario.runFor(2_000);
        runTainted(B, new Instruction.AtLeast(FIELD, 70, true), add(-70));
        repairAndResubmit(FORGER);
        if (extraDelayMillis > 60_000) {
            scenario.runFor(extraDelayMillis);
            resubmitRepair(1);
        }

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).as("the balance after the payout").isEqualTo(new Value.Int(30));
    }

    @Test
    void defersNoOrderForAChildWhoseForgedDelayWasMuchShorter() {
        increaseReportedDelays(7 * 86_400_000L);
        var payout = new Instruction.Send(createCommand(B, add(1)), 100);
        var shop = new ServiceKey("s1", "shop");
        runTainted(shop, GET, set(1), payout);
        long second = runTainted(shop, GET, set(2), payout);
        scenario.runFor(1_000);
        repairAndResubmit(FORGER);

        assertThat(getResult(second)).isEqualTo(COMPLETED);
        scenario.assertPromisesHold();
    }

    /** Programs have fixed delays, so a network filter adds {@code extraMillis} to those that the scheduler sees. */
    private void increaseReportedDelays(long extraMillis) {
        scenario.getCluster()
                .getNetwork()
                .addFilter(envelope -> envelope.message() instanceof ControlMessage.ResubmissionAnswer message
                                && message.answer() instanceof Answer.Tracked tracked
                        ? envelope.withMessage(new ControlMessage.ResubmissionAnswer(
                                message.id(), incrementDelays(tracked, extraMillis)))
                        : envelope);
    }

    private static Answer incrementDelays(Answer.Tracked tracked, long extraMillis) {
        return new Answer.Tracked(
                tracked.ended(),
                tracked.sent().stream()
                        .map(sent -> new Answer.Sent(
                                sent.senderId(),
                                sent.childId(),
                                sent.delayMillis() + extraMillis,
                                sent.replacesStarted()))
                        .toList(),
                tracked.conflictedIds());
    }

    @Test
    void waitsForNoDelayedReleaseOfOverlappingReservations() {
        runReservations(B, 0);
        assertResubmissionEndsWithin(RELEASE_DELAY_MILLIS);
        assertValue(B, 980);
        scenario.assertPromisesHold();
    }

    @Test
    @ExpectedFailure(message = "the duration of the resubmission")
    void waitsForNoDelayedReleaseOfConsecutiveReservations() {
        runReservations(B, RELEASE_DELAY_MILLIS + 1_000);
        assertResubmissionEndsWithin(RELEASE_DELAY_MILLIS);
    }

    @Test
    @ExpectedFailure(message = "the duration of the resubmission")
    void runsOverlappingReservationsOfUnrelatedAccountsConcurrently() {
        for (int index = 0; index < 50; index++) {
            runReservations(new ServiceKey("s0", "account-" + index), 0);
        }
        assertResubmissionEndsWithin(1_200);
    }

    @Test
    @ExpectedFailure(message = "the duration of the resubmission")
    void waitsForNoDelayedReceiptOfATransfer() {
        scenario.runCommand(USER, B, add(1_000));
        var receipt =
                new Instruction.Send(createCommand(new ServiceKey("s1", "receipt"), add(1)), RELEASE_DELAY_MILLIS);
        runTainted(new ServiceKey("s1", "transfer"), new Instruction.Send(createCommand(B, add(5)), 0), receipt);
        scenario.runFor(1_000);
        runTainted(B, new Instruction.AtLeast(FIELD, 5, true), add(-5));
        assertResubmissionEndsWithin(RELEASE_DELAY_MILLIS);
    }

    @Test
    @ExpectedFailure(message = "the duration of the resubmission")
    void waitsForNoChildWhoseForgedDelayWasUnderAMinuteShorter() {
        increaseReportedDelays(25_000);
        var payout = new Instruction.Send(createCommand(B, add(1)), RELEASE_DELAY_MILLIS);
        var shop = new ServiceKey("s1", "shop");
        runTainted(shop, GET, set(1), payout);
        runTainted(shop, GET, set(2), payout);
        assertResubmissionEndsWithin(RELEASE_DELAY_MILLIS);
    }

    private void runReservations(ServiceKey account, long intervalMillis) {
        scenario.runCommand(USER, account, add(1_000));
        var release = new Instruction.Send(createCommand(account, add(5)), RELEASE_DELAY_MILLIS);
        Program reserve = createCommand(account, new Instruction.AtLeast(FIELD, 5, true), add(-5), release);
        for (int index = 0; index < 4; index++) {
            runTainted(new ServiceKey("s1", account.key() + "-order-" + index), call(reserve));
            scenario.runFor(intervalMillis);
        }
    }

    private void assertResubmissionEndsWithin(long limitMillis) {
        scenario.runFor(RELEASE_DELAY_MILLIS + 1_000);
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        long startMillis = readClusterMillis();
        resubmitRepair(1);
        assertThat(readClusterMillis() - startMillis)
                .as("the duration of the resubmission")
                .isLessThan(limitMillis);
    }

    private long readClusterMillis() {
        return Ids.getTimeMillis(
                scenario.runCommand(USER, A, add(1)).getResponse().requestId());
    }

    /** The first run's check is true with or without the credit. A negative delay stands for a synchronous call. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 1_500})
    void runsAPurchaseWithAForgedPriceAfterItsCredit(long delayMillis) {
        scenario.runCommand(USER, B, add(10));
        Program credit = createCommand(B, new Instruction.Sleep(100), add(100));
        runTainted(A, delayMillis < 0 ? call(credit) : new Instruction.Send(credit, delayMillis));
        scenario.runFor(2_000);
        runPurchase(70, 1);
        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertValue(B, 40);
    }

    @Test
    void runsAPurchaseAfterTheCreditThatADelayedChildSends() {
        var credit = new Instruction.Send(createCommand(B, add(100)), 0);

        assertPurchaseFollowsCredit(new Instruction.Send(createCommand(A, credit), 1_500));
    }

    /** Only the new run sends the credit, and the first run's child adds 1. */
    @Test
    void runsAPurchaseAfterADelayedCreditWithoutACounterpart() {
        scenario.runCommand(FORGER, B, new Instruction.Add("bonus", -1));
        var credit = new Instruction.Send(createCommand(B, add(99)), 1_000);
        Program deposit = createCommand(B, add(1), new Instruction.AtLeast("bonus", 0, true), credit);

        assertPurchaseFollowsCredit(
                new Instruction.Send(deposit, 0), new Instruction.Send(createCommand(A, add(1)), 1_500));
    }

    private void assertPurchaseFollowsCredit(Instruction... sends) {
        scenario.runCommand(USER, B, add(10));
        runTainted(new ServiceKey("s1", "transfer"), sends);
        scenario.runFor(2_000);
        runPurchase(70, 1);
        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertValue(B, 40);
    }

    @ParameterizedTest
    @CsvSource({"10, 0, 100, 61", "1000, -1, -990, 11"})
    void runsAWithdrawalAfterACreditAndADelayedAddWithAForgedAmount(
            int balance, int forgedAmount, int cleanAmount, int expectedBalance) {
        scenario.runCommand(USER, B, add(balance));
        var credit = new Instruction.Send(createCommand(B, add(1)), 0);

        assertWithdrawalFollowsSends(expectedBalance, credit, forgeDelayedAdd(forgedAmount, cleanAmount));
    }

    @ParameterizedTest
    @CsvSource({"10, 0, 100, 60", "1000, -1, -990, 10"})
    @ExpectedFailure(message = "the balance after the withdrawal")
    void runsAWithdrawalAfterADelayedAddWithAForgedAmount(
            int balance, int forgedAmount, int cleanAmount, int expectedBalance) {
        scenario.runCommand(USER, B, add(balance));

        assertWithdrawalFollowsSends(expectedBalance, forgeDelayedAdd(forgedAmount, cleanAmount));
    }

    /** Returns a send whose child adds {@code forgedAmount} in the first run, and {@code cleanAmount} in a rerun. */
    private Instruction forgeDelayedAdd(int forgedAmount, int cleanAmount) {
        scenario.runCommand(FORGER, B, new Instruction.Add("amount", -1));
        var isClean = new Instruction.AtLeast("amount", 0, true);
        return new Instruction.Send(
                createCommand(B, add(forgedAmount), isClean, add(cleanAmount - forgedAmount)), 3_000);
    }

    private void assertWithdrawalFollowsSends(int expectedBalance, Instruction... sends) {
        runTainted(new ServiceKey("s1", "order"), sends);
        scenario.runFor(4_000);
        Program debit = createCommand(B, new Instruction.AtLeast(FIELD, 50, true), add(-50));
        runTainted(new ServiceKey("s1", "withdrawal"), call(debit));
        repairAndResubmit(FORGER);
        scenario.runFor(4_000);

        assertThat(scenario.readField(B))
                .as("the balance after the withdrawal")
                .isEqualTo(new Value.Int(expectedBalance));
        scenario.assertPromisesHold();
    }

    @Test
    void waitsForNoDelayedDebitOfConsecutiveOrders() {
        scenario.runCommand(USER, B, add(1_000));
        var debit = new Instruction.Send(createCommand(B, add(-5)), RELEASE_DELAY_MILLIS);
        Instruction check = call(createCommand(B, new Instruction.AtLeast(FIELD, 5, true)));
        for (int index = 0; index < 4; index++) {
            runTainted(new ServiceKey("s1", "order-" + index), check, debit);
            scenario.runFor(RELEASE_DELAY_MILLIS + 1_000);
        }
        assertResubmissionEndsWithin(RELEASE_DELAY_MILLIS);
    }

    @Test
    @ExpectedFailure(message = "the balance after the first purchase")
    void givesTheBalanceToTheFirstOfTwoPurchasesWithAForgedPrice() {
        scenario.runCommand(USER, B, add(100));
        runPurchase(70, 500);
        runPurchase(60, 1);
        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B))
                .as("the balance after the first purchase")
                .isEqualTo(new Value.Int(30));
    }

    @Test
    void skipsNoRequestOnACycleOfConstantChecks() {
        scenario.runCommand(USER, B, add(10));
        Instruction check = call(createCommand(B, new Instruction.AtLeast(FIELD, 1, true)));
        ClientRequest first = scenario.startCommand(USER, A, READ_RATE, check, new Instruction.Sleep(1_000), check);
        scenario.runFor(200);
        long second = runTainted(new ServiceKey("s1", "second"), call(createCommand(B, add(5))));
        scenario.waitForOutcome(first);
        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertThat(getResult(first.getResponse().requestId())).isEqualTo(COMPLETED);
        assertThat(getResult(second)).isEqualTo(COMPLETED);
    }

    /** The first run checks for a balance of 1. Only the new run checks for {@code price}, and debits it. */
    private void runPurchase(int price, long sleepMillis) {
        Program debit = createCommand(B, new Instruction.AtLeast(FIELD, price, true), add(-price));
        var order = new ServiceKey("s1", "order-" + price);
        scenario.runCommand(FORGER, order, new Instruction.Add("price", -1));
        runTainted(
                order,
                new Instruction.Sleep(sleepMillis),
                call(createCommand(B, new Instruction.AtLeast(FIELD, 1, true), add(0))),
                new Instruction.AtLeast("price", 0, true),
                call(debit));
    }

    @Test
    void defersAPayoutUntilItsDelayedCreditHasRun() {
        runTainted(A, new Instruction.Send(createCommand(B, add(100)), 70_000));
        scenario.runFor(71_000);
        long payout = runTainted(B, new Instruction.AtLeast(FIELD, 70, true), add(-70));
        repairAndResubmit(FORGER);
        assertThat(getResult(payout)).isEqualTo("DEPENDENCY_PENDING");

        scenario.runFor(71_000);
        resubmitRepair(1);
        assertValue(B, 30);
        scenario.assertPromisesHold();
    }

    @Test
    void skipsTheIdempotentRetryOfASkippedOriginal() {
        scenario.runCommand(USER, B, set(1));
        Instruction chargeOnce = call(createCommand(B, new Instruction.AtLeast(FIELD, 1, true), set(0), CHARGE));
        ClientRequest original = scenario.startCommand(USER, A, READ_RATE, chargeOnce, new Instruction.Fail());
        assertThat(scenario.waitForOutcome(original)).isEqualTo(Outcome.HANDLER_FAILED);
        long retry = runTainted(A, chargeOnce);
        scenario.runFor(1_000);
        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertThat(getResult(original.getResponse().requestId())).isEqualTo("ORIGINAL_FAILED");
        assertThat(getResult(retry)).isEqualTo("DEPENDENCY_SKIPPED");
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(1);
    }

    @Test
    void holdsTheEffectOfAnAdditionalChildOnTheSameKey() {
        scenario.runCommand(USER, B, set(1));
        scenario.runCommand(FORGER, B, set(0));
        var send = new Instruction.Send(Program.createCommand(A, new Instruction.Emit(EffectType.PAYOUT, 30_000)), 0);
        runTainted(B, send, new Instruction.Sleep(1), new Instruction.AtLeast(FIELD, 1, true), send);
        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(1);
        assertThat(scenario.listDurableRecords(A, StreamRecord.Withheld.class))
                .extracting(StreamRecord.Withheld::kind)
                .containsExactly(WithheldKind.NEW_EFFECT);
    }

    @Test
    void holdsAnEffectThatTheOriginalDidNotEmit() {
        scenario.runCommand(USER, B, set(1));
        scenario.runCommand(FORGER, B, set(0));
        runTainted(B, new Instruction.AtLeast(FIELD, 1, true), CHARGE);
        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertThat(scenario.getSimulation().getSink().getDeliveries()).isEmpty();
        assertThat(scenario.listDurableRecords(B, StreamRecord.Withheld.class))
                .extracting(StreamRecord.Withheld::kind)
                .containsExactly(WithheldKind.NEW_EFFECT);
    }

    @Test
    void givesTheLastItemToTheFirstOfTwoRequestsThatOnlyCheckedIt() {
        scenario.runCommand(USER, B, set(10));
        scenario.runCommand(FORGER, B, set(0));
        Instruction check = new Instruction.AtLeast(FIELD, 10, true);
        runTainted(A, new Instruction.Sleep(100), call(createCommand(B, check, add(-1))));
        runTainted(new ServiceKey("s1", "second"), call(createCommand(B, check, add(-2))));
        repairAndResubmit(FORGER);

        assertValue(B, 9);
        scenario.assertPromisesHold();
    }

    @Test
    void skipsAnAddThatALaterSetHasReplacedButNotAReaderOfThatSet() {
        long sale = runTainted(B, add(-3));
        scenario.runCommand(USER, B, set(7));
        long reader = runTainted(B, GET);
        repairAndResubmit(FORGER);

        assertValue(B, 7);
        assertThat(getResult(sale)).isEqualTo("WRITE_CONFLICT");
        assertThat(getResult(reader)).isEqualTo(COMPLETED);
        scenario.assertPromisesHold();
    }

    @Test
    void appliesOnlyACommutativeOperationAfterALaterOne() {
        long mix = runTainted(A, new Instruction.Apply(FIELD, ServiceOperation.MIX, 5));
        runTainted(B, new Instruction.Apply(FIELD, ServiceOperation.KEEP_MAXIMUM, 5));
        scenario.runCommand(USER, A, new Instruction.Apply(FIELD, ServiceOperation.MIX, 3));
        scenario.runCommand(USER, B, new Instruction.Apply(FIELD, ServiceOperation.KEEP_MAXIMUM, 3));
        repairAndResubmit(FORGER);

        assertThat(getResult(mix)).isEqualTo("WRITE_CONFLICT");
        assertValue(A, 3);
        assertValue(B, 5);
        scenario.assertPromisesHold();
    }

    @Test
    void restoresASetOnceItsSuccessorIsUndone() {
        long honest = runTainted(B, set(5));
        scenario.runCommand("eve", B, set(6));
        repairAndResubmit(FORGER);
        assertThat(getResult(honest)).isEqualTo("WRITE_CONFLICT");

        repairAndResubmit("eve");
        resubmitRepair(1);
        assertValue(B, 5);
        scenario.assertPromisesHold();
    }

    @Test
    void skipsRequestsWhoseStepsWereInterleaved() {
        ClientRequest first = scenario.startCommand(
                USER, A, READ_RATE, set(1), new Instruction.Sleep(1_000), call(createCommand(B, set(1))));
        scenario.runFor(200);
        long second = runTainted(A, set(2), call(createCommand(B, set(2))));
        scenario.waitForOutcome(first);
        long reader = runTainted(A, GET);
        runTainted(B, set(3));
        repairAndResubmit(FORGER);

        assertThat(getResult(first.getResponse().requestId())).isEqualTo("ORDER_CONFLICT");
        assertThat(getResult(second)).isEqualTo("ORDER_CONFLICT");
        assertThat(getResult(reader)).isEqualTo("DEPENDENCY_SKIPPED");
        assertValue(B, 3);
        scenario.assertPromisesHold();
    }

    @Test
    void waitsForACreditThatALaterRepairHasUndone() {
        scenario.runCommand("eve", A, set(1));
        scenario.runCommand(USER, A, GET, call(createCommand(B, add(100))));
        long payout = runTainted(B, new Instruction.AtLeast(FIELD, 70, true), add(-70));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        runRepair(now -> new Selector("eve", 0, now, null, null));
        resubmitRepair(1);
        assertThat(getResult(payout)).isEqualTo("DEPENDENCY_SKIPPED");

        resubmitRepair(2);
        resubmitRepair(1);
        assertValue(B, 30);
        scenario.assertPromisesHold();
    }

    @Test
    void runsTheRequestsOfAContainedPrincipalAndTheirSuccessorsAfterTheLift() {
        long contained = scenario.runCommand("operator", B, READ_RATE, set(5))
                .getResponse()
                .requestId();
        long successor = runTainted(B, add(1));
        Responder responder = scenario.getSimulation().getResponder();
        responder.containPrincipal("operator", () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce("operator"));
        repairAndResubmit(FORGER);
        assertThat(getResult(contained)).isEqualTo("PRINCIPAL_CONTAINED");
        assertThat(getResult(successor)).isEqualTo("DEPENDENCY_PENDING");

        responder.liftContainment("operator");
        scenario.runFor(500);
        resubmitRepair(1);
        assertValue(B, 6);
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksATwiceResubmittedForgeryByTheIdOrTimeOfItsOriginal(boolean byId) {
        scenario.runCommand("eve", A, set(1));
        long forged = runTainted(A, GET, call(createCommand(B, add(1_000))));
        repairAndResubmit(FORGER);
        repairAndResubmit("eve");
        assertValue(B, 1_000);

        runRepair(now -> byId
                ? new Selector(null, 0, now, new long[] {forged}, null)
                : new Selector(USER, 0, Ids.getTimeMillis(forged), null, null));
        resubmitRepair(3);
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverRestoresAMarkedChildThroughItsSender(boolean resubmitsFirst) {
        long sender = runTainted(A, add(1), new Instruction.Send(createCommand(B, add(1_000)), 0));
        scenario.runFor(500);
        long child = scenario.listDurableRecords(B, StreamRecord.Step.class)
                .getFirst()
                .request()
                .id();
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        if (resubmitsFirst) {
            resubmitRepair(1);
        }
        runRepair(now -> new Selector(null, 0, now, new long[] {child}, null));
        resubmitRepair(1);

        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        assertThat(scenario.readField(A)).isEqualTo(resubmitsFirst ? new Value.Int(1) : Value.ABSENT);
        assertThat(getResult(sender)).isEqualTo(resubmitsFirst ? COMPLETED : "DESCENDANT_MARKED");
        scenario.assertPromisesHold();
    }

    @Test
    void acknowledgesAResubmittableRequestOnlyOnceItsOutcomeIsDurable() {
        runTainted(B, add(1), call(createCommand(A, add(1))));

        assertThat(scenario.listDurableRecords(B, StreamRecord.Step.class)
                        .getLast()
                        .outcome())
                .isEqualTo(Outcome.OK);
    }
}
