package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.repair.Selector;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Responder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair without {@code from} meets pending work of a request that is past the retention. */
class ExpiredSenderTest {
    private static final long RETENTION_MILLIS = 20_000;
    private static final long DELAY_MILLIS = 40_000;
    private static final Instruction EMIT = emitPayout("receipt", 0);

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);
    private final Responder responder = scenario.getSimulation().getResponder();

    /** At the repair, the child is not yet due, due, or due for longer than the retention. */
    @ParameterizedTest
    @ValueSource(longs = {0, 15_000, 60_000})
    void repairDropsAHeldChild(long containmentMillis) {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();
        scenario.runFor(containmentMillis);

        repairForger(true);

        assertThat(responder.listContainmentStatuses().getFirst().heldChildren())
                .as("the held children after the repair")
                .isZero();
        assertThat(liftAndCountDeliveries()).isZero();
    }

    @Test
    void senderThatWasDownDuringTheRepairDropsItsChild() {
        scenario.runCommand(FORGER, A, sendChild(B, 2 * DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();
        scenario.getShard(A).getProcess().crash();

        repairForger(true);
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);

        assertThat(liftAndCountDeliveries()).isZero();
    }

    @Test
    void deliveryFromBeforeTheRepairDoesNotStartADroppedChild() {
        Scenario.Hold deliveries = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Deliver);
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        deliveries.waitForMessage();

        repairForger(true);
        deliveries.release();
        scenario.runFor(5_000);

        assertThat(countDeliveries()).isZero();
    }

    @Test
    void repairKeepsTheChildOfAnotherPrincipal() {
        scenario.runCommand(USER, A, sendChild(B, DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();

        repairForger(true);

        assertThat(liftAndCountDeliveries()).isOne();
    }

    @Test
    void repairKeepsAChildThatWasSentBeforeAnExplicitStart() {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();

        repairForger(false);

        assertThat(liftAndCountDeliveries()).isOne();
    }

    @Test
    void heldChildWhoseFirstStepHasExpiredIsResumed() {
        scenario.runCommand(FORGER, A, sendChild(B, 0, EffectScenario.callKey(A), new Instruction.Sleep(20_000), EMIT));
        scenario.runFor(1_000);
        scenario.getShard(B).getProcess().crash();
        containForgerAfterTheRetention(() -> scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT));
        scenario.waitUntil(
                "the child is held",
                () -> responder.listContainmentStatuses().getFirst().heldChildren() == 1);

        repairForger(true);

        assertThat(liftAndCountDeliveries()).isOne();
    }

    @Test
    @ExpectedFailure(message = "the executed effects")
    void repairCancelsADelayedEffect() {
        scenario.runCommand(FORGER, A, emitPayout("receipt", DELAY_MILLIS));
        containForgerAfterTheRetention();

        repairForger(true);

        assertThat(liftAndCountDeliveries()).as("the executed effects").isZero();
    }

    private void containForgerAfterTheRetention() {
        containForgerAfterTheRetention(() -> {});
    }

    private void containForgerAfterTheRetention(Runnable onDurable) {
        scenario.runFor(RETENTION_MILLIS + 10_000);
        responder.confirmContainment(FORGER, 0, onDurable);
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(FORGER));
    }

    private void repairForger(boolean hasDefaultStart) {
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        nowMillis -> {
                            long fromMillis = nowMillis - RETENTION_MILLIS + 1_000;
                            return new Selector(
                                    FORGER,
                                    fromMillis,
                                    nowMillis,
                                    null,
                                    null,
                                    null,
                                    null,
                                    hasDefaultStart ? fromMillis : 0);
                        },
                        true,
                        _ -> {});
        scenario.waitForDone();
        scenario.runFor(1_000);
    }

    private int liftAndCountDeliveries() {
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Lift(FORGER));
        scenario.runFor(2 * DELAY_MILLIS);
        return countDeliveries();
    }

    private int countDeliveries() {
        return scenario.getSimulation().getSink().getDeliveries().size();
    }
}
