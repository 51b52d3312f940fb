package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.EffectScenario.setFlag;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.Value;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first repair drops a reminder's timer. The second undoes a closing, which wrote after that timer's due time. */
class RestoredTimerOrderTest {
    private static final String FIRST = "first";
    private static final String SECOND = "second";
    private static final String THIRD = "third";
    private static final Instruction READ_SECOND = new Instruction.Get(SECOND);
    private static final long REMINDED = 1;
    private static final long CLOSED = 2;
    private static final long REMINDER_DELAY_MILLIS = 3_000;
    private static final long CLOSING_DELAY_MILLIS = 10_000;

    private final EffectScenario incidents = new EffectScenario();
    private final Scenario scenario = incidents.scenario;

    @BeforeEach
    void forgeValues() {
        scenario.runCommand(FIRST, A, setFlag(FIRST, true));
        scenario.runCommand(SECOND, A, setFlag(SECOND, true));
    }

    @Test
    void closingTimerFollowsTheRestoredTimerOfAnEarlierRequest() {
        sendReminder();
        sendClosing();

        assertClosedAfterConsecutiveIncidents();
    }

    @Test
    void closingTimerFollowsTheRestoredTimerOfALaterRequest() {
        sendClosing();
        sendReminder();

        assertClosedAfterConsecutiveIncidents();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closingTimerFollowsTheDroppedTimer(boolean resubmitsNewestFirst) {
        sendReminder();
        ClientRequest closing = sendClosing();

        assertClosedAfterOverlappingIncidents(closing, resubmitsNewestFirst);
    }

    @Test
    void restoredTimerDoesNotBlockAWriteThatFollowedASleep() {
        sendReminder();
        ClientRequest closing = startSleepingClosing();

        assertClosedAfterOverlappingIncidents(closing, false);
    }

    @Test
    void restoredTimerDoesNotOverwriteAWriteThatFollowedASleep() {
        sendReminder();
        ClientRequest closing = startSleepingClosing();

        assertClosedAfterOverlappingIncidents(closing, true);
    }

    /** The reminder is due after the closing only if its sender's sleep counts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timerSentAfterASleepFollowsAnEarlierWrite(boolean resubmitsNewestFirst) {
        sendReminderAfterSleep();
        scenario.runCommand(USER, A, READ_SECOND, callKey(B, set(CLOSED)));
        int firstId = incidents.runRepair(FIRST);
        int secondId = incidents.runRepair(SECOND);

        runResubmission(resubmitsNewestFirst ? secondId : firstId);
        runResubmission(resubmitsNewestFirst ? firstId : secondId);

        assertState("the final state", REMINDED);
    }

    @Test
    void timerSentAfterASleepFollowsAnEarlierLiveWrite() {
        sendReminderAfterSleep();
        scenario.runCommand(USER, B, set(CLOSED));

        runResubmission(incidents.runRepair(FIRST));

        assertState("the final state", REMINDED);
    }

    @Test
    void timerThatIsRestoredTwiceKeepsItsDueTime() {
        scenario.runCommand(THIRD, A, setFlag(THIRD, true));
        scenario.runCommand(
                USER,
                A,
                new Instruction.Get(FIRST),
                new Instruction.Get(THIRD),
                sendChild(B, REMINDER_DELAY_MILLIS, set(REMINDED)));
        ClientRequest closing = startSleepingClosing();
        int firstId = incidents.runRepair(FIRST);
        scenario.waitForOutcome(closing);
        int secondId = incidents.runRepair(SECOND);
        runResubmission(firstId);
        int thirdId = incidents.runRepair(THIRD);

        runResubmission(secondId);
        runResubmission(thirdId);

        assertState("the final state", CLOSED);
    }

    private void sendReminderAfterSleep() {
        scenario.runCommand(
                USER,
                A,
                new Instruction.Get(FIRST),
                new Instruction.Sleep(2 * REMINDER_DELAY_MILLIS),
                sendChild(B, REMINDER_DELAY_MILLIS, set(REMINDED)));
    }

    private void sendReminder() {
        scenario.runCommand(USER, A, new Instruction.Get(FIRST), sendChild(B, REMINDER_DELAY_MILLIS, set(REMINDED)));
        scenario.runFor(100);
    }

    private ClientRequest sendClosing() {
        ClientRequest closing =
                scenario.runCommand(USER, A, READ_SECOND, sendChild(B, CLOSING_DELAY_MILLIS, set(CLOSED)));
        scenario.runFor(100);
        return closing;
    }

    private ClientRequest startSleepingClosing() {
        return scenario.startCommand(
                USER, A, READ_SECOND, new Instruction.Sleep(CLOSING_DELAY_MILLIS), callKey(B, set(CLOSED)));
    }

    private void assertClosedAfterConsecutiveIncidents() {
        runResubmission(incidents.runRepair(FIRST));
        assertState("the state before the second repair", CLOSED);
        runResubmission(incidents.runRepair(SECOND));

        assertState("the final state", CLOSED);
    }

    private void assertClosedAfterOverlappingIncidents(ClientRequest closing, boolean resubmitsNewestFirst) {
        int firstId = incidents.runRepair(FIRST);
        assertThat(scenario.waitForOutcome(closing)).isEqualTo(Outcome.OK);
        scenario.runFor(CLOSING_DELAY_MILLIS);
        assertState("the state before the second repair", CLOSED);
        int secondId = incidents.runRepair(SECOND);
        runResubmission(resubmitsNewestFirst ? secondId : firstId);
        runResubmission(resubmitsNewestFirst ? firstId : secondId);

        assertState("the final state", CLOSED);
    }

    /** Returns after the restored timers have run. */
    private void runResubmission(int repairId) {
        incidents.runResubmission(repairId);
        scenario.runFor(2 * CLOSING_DELAY_MILLIS);
    }

    private void assertState(String description, long expected) {
        assertThat(scenario.readField(B)).as(description).isEqualTo(new Value.Int(expected));
    }
}
