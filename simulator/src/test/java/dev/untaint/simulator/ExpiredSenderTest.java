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
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Responder;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
        assertThat(streamRecords(StreamRecord.RequestInterrupted.class))
                .as("the children that are listed for an administrator")
                .hasSize(1);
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

    /** At the repair, the effect is not yet due, or held. */
    @ParameterizedTest
    @ValueSource(longs = {0, 15_000})
    void repairCancelsADelayedEffect(long containmentMillis) {
        scenario.runCommand(FORGER, A, emitPayout("receipt", DELAY_MILLIS));
        containForgerAfterTheRetention();
        scenario.runFor(containmentMillis);

        repairForger(true);

        assertThat(liftAndCountDeliveries()).as("the executed effects").isZero();
    }

    @Test
    void shardThatWasDownDuringTwoRepairsCancelsItsEffect() {
        scenario.runCommand(FORGER, A, emitPayout("receipt", DELAY_MILLIS));
        scenario.runFor(RETENTION_MILLIS + 10_000);
        scenario.getShard(A).getProcess().crash();
        repairForger(true);
        repairForger(true);
        scenario.runFor(5_000);

        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntilServing(A);
        scenario.runFor(DELAY_MILLIS);

        assertThat(countDeliveries()).isZero();
    }

    @Test
    void repairResolvesTheEffectsOfAnExpiredRequestAndOfItsRetainedChildOnce() {
        scenario.runCommand(
                FORGER,
                A,
                emitPayout("expired", 2 * DELAY_MILLIS),
                sendChild(B, RETENTION_MILLIS, emitPayout("member", DELAY_MILLIS)));
        containForgerAfterTheRetention();

        repairForger(true);

        assertThat(streamRecords(StreamRecord.EffectResolved.class))
                .extracting(StreamRecord.EffectResolved::status)
                .containsExactly(EffectStatus.CANCELLED, EffectStatus.CANCELLED);
        assertThat(streamRecords(StreamRecord.Withheld.class)).singleElement().satisfies(withheld -> {
            assertThat(withheld.kind()).isEqualTo(WithheldKind.EXPIRED_REQUEST_EFFECT);
            assertThat(withheld.payload()).asString(StandardCharsets.UTF_8).isEqualTo("expired");
        });
        assertThat(liftAndCountDeliveries()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairKeepsAnEffectOfAnotherPrincipalOrBeforeAnExplicitStart(boolean hasDefaultStart) {
        scenario.runCommand(hasDefaultStart ? USER : FORGER, A, emitPayout("receipt", DELAY_MILLIS));
        containForgerAfterTheRetention();

        repairForger(hasDefaultStart);

        assertThat(liftAndCountDeliveries()).isOne();
    }

    @Test
    void repairThatIsResolvedToIdsCancelsADelayedEffect() {
        scenario.runCommand(FORGER, A, emitPayout("receipt", DELAY_MILLIS));

        assertThat(countDeliveriesAfterResolvedRepair()).isZero();
    }

    @Test
    @ExpectedFailure(message = "the effects of the child")
    void repairThatIsResolvedToIdsDropsAHeldChild() {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));

        assertThat(countDeliveriesAfterResolvedRepair())
                .as("the effects of the child")
                .isZero();
    }

    @Test
    @ExpectedFailure(message = "the members")
    void planHasADroppedChild() {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();

        repairForger(true);

        assertThat(scenario.getCluster()
                        .getDurableState()
                        .getRepairs()
                        .getFirst()
                        .findCommit())
                .extracting(commit -> commit.counts().taintedRequests())
                .as("the members")
                .isEqualTo(1L);
    }

    private int countDeliveriesAfterResolvedRepair() {
        containForgerAfterTheRetention();
        createRepair(true, new long[0]);
        scenario.waitForDone();
        return liftAndCountDeliveries();
    }

    private <R extends StreamRecord> Stream<R> streamRecords(Class<R> type) {
        return scenario.getCluster().getDurableState().getRecords().stream()
                .map(DurableRecord::record)
                .filter(type::isInstance)
                .map(type::cast);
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
        int epoch = scenario.getCluster().getDurableState().getDoneEpoch() + 1;
        createRepair(hasDefaultStart, null);
        scenario.waitUntil(
                "the repair is done",
                () -> scenario.getCluster().getDurableState().getDoneEpoch() == epoch);
        scenario.runFor(1_000);
    }

    private void createRepair(boolean hasDefaultStart, long @Nullable [] requestIds) {
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        nowMillis -> {
                            long fromMillis = nowMillis - RETENTION_MILLIS + 1_000;
                            return new Selector(
                                    FORGER,
                                    fromMillis,
                                    nowMillis,
                                    requestIds,
                                    null,
                                    null,
                                    null,
                                    hasDefaultStart ? fromMillis : 0);
                        },
                        true,
                        _ -> {});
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
