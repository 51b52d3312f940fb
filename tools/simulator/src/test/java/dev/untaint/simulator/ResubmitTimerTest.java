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

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dropped child comes back as a new one. It runs at its due time if that precedes the cutover, or is held. */
class ResubmitTimerTest extends ResubmitTestBase {
    private static final long PERIOD_MILLIS = 5_000;

    private static final int PERIOD_COUNT = 10;

    private static final Instruction COUNT_ATTEMPT = new Instruction.Add("attempts", 1);

    private static final long REMINDED = 1;

    private static final long CLOSED = 2;

    /** How a period of a job charges and sends the next period. */
    enum Job {
        CHARGES_FIRST,
        ALTERNATES_KEYS,
        CALLEE_CHARGES,
        SENDS_BEFORE_CALLEE_CHARGES,
        ONLY_CALLEE_WRITES;

        /** Returns the send of period {@code number}, from 1. Each period resets {@code B}, and charges. */
        Instruction sendPeriod(int number) {
            Instruction next = number < PERIOD_COUNT ? sendPeriod(number + 1) : sleepFor(1);
            Instruction charge = emitPayout("period " + number, 0);
            return switch (this) {
                case CHARGES_FIRST -> sendNext(B, set(0), charge, next);
                case ALTERNATES_KEYS -> sendNext(number % 2 == 0 ? B : A, set(0), charge, next);
                case CALLEE_CHARGES -> sendNext(B, set(0), callKey(A, charge), next);
                case SENDS_BEFORE_CALLEE_CHARGES -> sendNext(B, set(0), next, callKey(A, charge));
                case ONLY_CALLEE_WRITES -> sendNext(A, callKey(A, callKey(B, set(0))), charge, next);
            };
        }
    }

    @ParameterizedTest
    @CsvSource({
        "CHARGES_FIRST, 0, 1",
        "CHARGES_FIRST, 0, 2",
        "CHARGES_FIRST, 2, 0",
        "ALTERNATES_KEYS, 0, 2",
        "CALLEE_CHARGES, 1, 0",
        "SENDS_BEFORE_CALLEE_CHARGES, 1, 0",
        "ONLY_CALLEE_WRITES, 0, 0"
    })
    void jobIsSuspendedUntilItsReleaseAndChargesEachPeriodOnce(Job job, int executedCount, int missedCount) {
        runTainted(CONFIG, job.sendPeriod(1));
        scenario.runFor(executedCount * PERIOD_MILLIS + 500);
        long repairId = removeRequests(FORGER);
        scenario.runFor(missedCount * PERIOD_MILLIS);

        resubmitRepair(repairId);
        scenario.runCommand(USER, B, set(7));
        scenario.runFor(PERIOD_MILLIS);

        assertValue(B, 7);
        assertHeldCounts(missedCount, 1);
        assertExecutedCount(executedCount);
        assertReleaseCompletesJob();
        assertValue(B, 0);
    }

    @Test
    void releasedPeriodChargesOnceIfItsCalleesReplyIsLost() {
        runTainted(B, Job.CALLEE_CHARGES.sendPeriod(1));
        scenario.runFor(PERIOD_MILLIS + 500);
        removeAndResubmit(FORGER);
        Scenario.Hold reply = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Reply);
        scenario.releaseHeldWork();

        reply.waitForMessage();
        scenario.getShard(B).getProcess().crash();
        reply.discard();
        scenario.runFor(1_000);
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);

        assertReleaseCompletesJob();
    }

    @Test
    void secondResubmitRepeatsNoChargeOfAReleasedPeriod() {
        forgeLimit(SECOND_FORGER, B);
        runTainted(B, new Instruction.Get("limit"), Job.CHARGES_FIRST.sendPeriod(1));
        long repairId = removeRequests(FORGER);
        scenario.runFor(PERIOD_MILLIS + 500);
        resubmitRepair(repairId);
        releaseAndRunFor(3 * PERIOD_MILLIS);

        removeAndResubmit(SECOND_FORGER);

        assertReleaseCompletesJob();
    }

    /** The second timer is due after 10 s. A live write follows the removal after {@code writeDelayMillis}. */
    @ParameterizedTest
    @CsvSource({"true, 11000, 0, 7", "false, 11000, 0, 7", "true, 6000, 5000, 0", "false, 6000, 5000, 0"})
    void overdueSecondTimerRunsAtItsDueTime(
            boolean sharesKey, long writeDelayMillis, long resubmitDelayMillis, long expected) {
        runTainted(CONFIG, sendNext(sharesKey ? B : A, COUNT_ATTEMPT, sendNext(B, set(0))));
        long repairId = removeRequests(FORGER);
        scenario.runFor(writeDelayMillis);
        scenario.runCommand(USER, B, set(7));
        scenario.runFor(resubmitDelayMillis);

        resubmitRepair(repairId);

        assertValue(B, expected);
        assertHeldCounts(0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void heldSecondTimerOverwritesNoWriteThatFollowsItsDueTime(boolean sharesKey) {
        runTainted(CONFIG, sendNext(sharesKey ? B : A, COUNT_ATTEMPT, sendNext(B, set(0))));
        long repairId = removeRequests(FORGER);
        scenario.runFor(PERIOD_MILLIS + 1_000);
        resubmitRepair(repairId);
        scenario.runFor(PERIOD_MILLIS + 1_000);

        scenario.runCommand(USER, B, set(7));
        scenario.runFor(2 * PERIOD_MILLIS);

        assertValue(B, 7);
        assertHeldCounts(0, 1);
    }

    /** Each case has a program whose second timer charges, and the number of its original's charges. */
    static Stream<Arguments> listPollingPrograms() {
        Instruction charge = sendNext(B, CHARGE);
        Instruction payment = callKey(CONFIG, CHARGE, requireAtLeast(1), CHARGE);
        return Stream.of(
                argumentSet("timer", List.of(sendNext(B, charge)), 0),
                argumentSet("timer with a call", List.of(sendNext(B, callKey(A, GET), charge)), 0),
                argumentSet("omitted charge", List.of(sendNext(B, COUNT_ATTEMPT, charge), callIfForged(CHARGE)), 1),
                argumentSet("callee's omitted charge", List.of(payment, sendNext(B, COUNT_ATTEMPT, charge)), 2),
                argumentSet("send before a call", List.of(payment, sendNext(B, charge, callKey(A, COUNT_ATTEMPT))), 2));
    }

    @ParameterizedTest
    @MethodSource("listPollingPrograms")
    void heldPollingTimerChargesOnlyAfterItsRelease(List<Instruction> program, int originalCount) {
        runTainted(B, program.toArray(Instruction[]::new));
        assertExecutedCount(originalCount);

        removeAndResubmit(FORGER);
        scenario.runFor(3 * PERIOD_MILLIS);

        assertHeldCounts(0, 1);
        assertExecutedCount(originalCount);
        releaseAndRunFor(PERIOD_MILLIS);
        assertExecutedCount(originalCount + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsTheDroppedSecondOfTwoEqualInstalments(boolean isOverdue) {
        runTainted(B, CHARGE, sendNext(B, CHARGE));
        assertExecutedCount(1);
        long repairId = removeRequests(FORGER);
        scenario.runFor(isOverdue ? PERIOD_MILLIS : 0);

        resubmitRepair(repairId);

        assertHeldCounts(isOverdue ? 1 : 0, isOverdue ? 0 : 1);
        releaseAndRunFor(PERIOD_MILLIS);
        assertExecutedCount(2);
    }

    @Test
    void holdsTheNewSecondOfTwoEqualEffects() {
        forgeLimit(FORGER, B);
        runTainted(B, CHARGE, REQUIRE_CLEAN_LIMIT, CHARGE);
        assertExecutedCount(1);

        removeAndResubmit(FORGER);

        assertHeldCounts(1, 0);
        releaseAndRunFor(0);
        assertExecutedCount(2);
    }

    @Test
    void effectOfADelayedChildIsUnchangedWhenTheResubmitIsDone() {
        runTainted(A, sendNext(B, CHARGE));
        scenario.runFor(8_000);

        removeAndResubmit(FORGER);

        assertThat(scenario.listDurableRecords(B, StreamRecord.EffectsPaired.class)
                        .getLast()
                        .pairings())
                .map(EffectPairing::status)
                .containsExactly(EffectStatus.UNCHANGED);
        assertHeldCounts(0, 0);
        assertExecutedCount(1);
    }

    /** Each case has a send, and the time until the live write. The last timer is due 7.5 to 8 s after that. */
    static Stream<Arguments> listPendingTimers() {
        Instruction timer = sendChild(B, 8_000, set(3));
        return Stream.of(
                argumentSet("sender on another key", timer, 0),
                argumentSet("sender on the same key", callKey(B, timer), 0),
                argumentSet("delayed sender", sendChild(A, 10_000, timer), 10_500),
                argumentSet("sender after a sleep", callKey(A, sleepFor(6_000), timer), 0));
    }

    @ParameterizedTest
    @MethodSource("listPendingTimers")
    void releasedTimerRunsAtItsOriginalDueTime(Instruction send, long writeDelayMillis) {
        runTainted(A, send);
        scenario.runFor(writeDelayMillis);
        scenario.runCommand(USER, B, set(2));

        removeAndResubmit(FORGER);
        releaseAndRunFor(2_000);
        assertValue(B, 2);
        scenario.runFor(5_000);

        assertValue(B, 3);
    }

    @Test
    void overdueTimerPrecedesALaterWrite() {
        runTainted(A, sendChild(B, 8_000, set(3), callKey(A, add(1))));
        long repairId = removeRequests(FORGER);
        scenario.runFor(9_000);
        scenario.runCommand(USER, B, set(4));

        resubmitRepair(repairId);

        assertValue(A, 1);
        assertValue(B, 4);
    }

    /** The reminder is due after 3 s, or 9 s if its sender sleeps. Each case also runs with the reverse order. */
    static Stream<Arguments> listRemindersAndClosings() {
        Instruction reminder = sendChild(B, 3_000, set(REMINDED));
        Instruction closing = callKey(B, set(CLOSED));
        Instruction closingTimer = sendChild(B, 10_000, set(CLOSED));
        return Stream.of(false, true)
                .flatMap(isReversed -> Stream.of(
                        argumentSet("closing timer", reminder, closingTimer, CLOSED, isReversed),
                        argumentSet(
                                "closing after a sleep",
                                reminder,
                                callKey(A, sleepFor(10_000), closing),
                                CLOSED,
                                isReversed),
                        argumentSet("immediate closing", reminder, closing, REMINDED, isReversed),
                        argumentSet(
                                "reminder after a sleep",
                                callKey(A, sleepFor(6_000), reminder),
                                closing,
                                REMINDED,
                                isReversed)));
    }

    @ParameterizedTest
    @MethodSource("listRemindersAndClosings")
    void overlappingRepairsOrderADroppedTimerByItsDueTime(
            Instruction reminder, Instruction closing, long expected, boolean resubmitsNewestFirst) {
        scenario.runCommand(SECOND_FORGER, A, set(1));
        runTainted(B, reminder);
        scenario.startCommand(USER, A, GET, closing);
        removeRequests(FORGER);
        scenario.runFor(11_000);
        removeRequests(SECOND_FORGER);

        resubmitRepair(resubmitsNewestFirst ? 2 : 1);
        resubmitRepair(resubmitsNewestFirst ? 1 : 2);

        assertValue(B, expected);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void closingTimerFollowsAReleasedReminder(boolean isClosingSentFirst, boolean hasOneSender) {
        scenario.runCommand(SECOND_FORGER, A, set(1));
        Instruction reminder = sendChild(B, 4_000, set(REMINDED));
        Instruction closing = sendChild(A, 10_000, GET, callKey(B, set(CLOSED)));
        if (isClosingSentFirst) {
            scenario.runCommand(USER, A, closing);
        }
        runTainted(B, reminder, hasOneSender ? closing : sleepFor(1));
        if (!isClosingSentFirst && !hasOneSender) {
            scenario.runCommand(USER, A, closing);
        }
        removeAndResubmit(FORGER);
        releaseAndRunFor(11_000);
        assertValue(B, CLOSED);

        long repairId = removeRequests(SECOND_FORGER);
        assertValue(B, REMINDED);
        resubmitRepair(repairId);

        assertValue(B, CLOSED);
    }

    @Test
    void timerThatIsRestoredTwiceKeepsItsDueTime() {
        scenario.runCommand(SECOND_FORGER, A, set(1));
        forgeLimit(THIRD_FORGER, B);
        runTainted(B, new Instruction.Get("limit"), sendChild(B, 3_000, set(REMINDED)));
        ClientRequest closing = scenario.startCommand(USER, A, GET, sleepFor(10_000), callKey(B, set(CLOSED)));
        long firstId = removeRequests(FORGER);
        scenario.waitForOutcome(closing);
        long secondId = removeRequests(SECOND_FORGER);

        resubmitRepair(firstId);
        assertValue(B, REMINDED);
        long thirdId = removeRequests(THIRD_FORGER);
        resubmitRepair(secondId);
        resubmitRepair(thirdId);

        assertValue(B, CLOSED);
    }

    /** A is 1 while the order is unpaid. The deadline then increments B. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadlineFollowsARestoredPayment(boolean paysInChild) {
        Instruction deadline = sendChild(A, 6_000, requireAtLeast(1), callKey(B, add(1)));
        runTainted(A, set(1), paysInChild ? sendChild(B, 4_000, callKey(A, set(0))) : GET, deadline);
        for (int index = 0; index < 10; index++) {
            scenario.runCommand(USER, A, GET, new Instruction.Add("views", 1));
        }
        if (!paysInChild) {
            scenario.runCommand(USER, A, GET, set(0));
        }

        removeAndResubmit(FORGER);
        releaseAndRunFor(10_000);

        assertValue(A, 0);
        assertAbsent(B);
    }

    private static Instruction sendNext(ServiceKey key, Instruction... period) {
        return sendChild(key, PERIOD_MILLIS, period);
    }

    private void assertReleaseCompletesJob() {
        releaseAndRunFor(PERIOD_COUNT * PERIOD_MILLIS);
        assertThat(scenario.listDeliveredPayloads())
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, PERIOD_COUNT)
                        .mapToObj(number -> "period " + number)
                        .toList());
    }
}
