package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Program;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The log group of A stalls, while commands that have read A update B. Local commands use only B and its group. */
class StalledGroupTest {
    private static final int WARM_UP_COUNT = 8;
    private static final long INTERVAL_MILLIS = 100;
    /** The timeout of a reservation, and the interval of the scan that enforces it. */
    private static final long RESERVATION_MILLIS = 2_250;

    private final Scenario scenario = new Scenario();

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @Test
    void handlerThatUsuallyWritesDoesNotDelayLocalCommands() {
        for (int index = 0; index < WARM_UP_COUNT; index++) {
            scenario.waitForOutcome(startRemoteUpdate());
        }
        var stall = stallGroup();
        List<ClientRequest> remoteUpdates = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            remoteUpdates.add(startRemoteUpdate());
            assertLocalUpdateEndsWithin(INTERVAL_MILLIS);
        }

        stall.release();
        assertThat(remoteUpdates).map(scenario::waitForOutcome).containsOnly(Outcome.OK);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(WARM_UP_COUNT + 20));
    }

    @Test
    void stepAfterAnUnconfirmedReplyDoesNotDelayLocalCommands() {
        Program update = Program.createCommand(B, call(Program.createQuery(A, GET)), GET, add(1));
        for (int index = 0; index < WARM_UP_COUNT; index++) {
            scenario.waitForOutcome(scenario.getSimulation().submit(USER, update));
        }
        var stall = stallGroup();
        scenario.getSimulation().submit(USER, update);
        assertLocalUpdateEndsWithin(INTERVAL_MILLIS);
        stall.release();
    }

    @Test
    void unpredictedWritesDelayLocalCommandsByOneReservation() {
        var stall = stallGroup();
        for (int index = 0; index < 5; index++) {
            startRemoteUpdate();
        }
        assertLocalUpdateEndsWithin(RESERVATION_MILLIS);

        startRemoteUpdate();
        assertLocalUpdateEndsWithin(INTERVAL_MILLIS);
        stall.release();
    }

    @Test
    void contendedKeyIsNotReservedAgain() {
        var shortStall = stallGroup();
        List<ClientRequest> remoteUpdates = List.of(startRemoteUpdate(), startRemoteUpdate());
        scenario.runFor(INTERVAL_MILLIS);
        shortStall.release();
        assertThat(remoteUpdates).map(scenario::waitForOutcome).containsOnly(Outcome.OK);

        var stall = stallGroup();
        startRemoteUpdate();
        assertLocalUpdateEndsWithin(INTERVAL_MILLIS);
        stall.release();
    }

    private Scenario.Hold stallGroup() {
        return scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Append
                && envelope.sender() == scenario.getShard(A).getInfo().id());
    }

    private ClientRequest startRemoteUpdate() {
        return scenario.startCommand(USER, A, GET, call(Program.createCommand(B, GET, add(1))));
    }

    /** Starts the update after the calls in transit have reached B. */
    private void assertLocalUpdateEndsWithin(long timeoutMillis) {
        scenario.runFor(INTERVAL_MILLIS / 2);
        ClientRequest update = scenario.startCommand(USER, B, GET, add(1));
        scenario.runFor(timeoutMillis);
        assertThat(update.isAcknowledged())
                .as("%s is acknowledged within %d ms", update, timeoutMillis)
                .isTrue();
    }
}
