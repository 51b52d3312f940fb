package dev.untaint.simulator;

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

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A containment holds what any repair of its principal may undo, whatever happens to the retention. */
class ContainmentScopeTest {
    private static final long RETENTION_MILLIS = 20_000;
    private static final Instruction EMIT = emitPayout("receipt", 0);

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);
    private final Responder responder = scenario.getSimulation().getResponder();

    @Test
    void lowerRetentionReleasesNothing() {
        scenario.runCommand(FORGER, A, set(99));
        scenario.runFor(10_000);
        containForger(0);

        changeRetention(1_000);

        assertThat(isEffectExecuted(GET)).isFalse();
    }

    @Test
    void higherRetentionReleasesNoOwnWorkWhoseRecordHasExpired() {
        scenario.runCommand(FORGER, A, emitPayout("receipt", 50_000), sendChild(B, 50_000, EMIT));
        scenario.runFor(RETENTION_MILLIS + 10_000);
        changeRetention(3_600_000);
        containForger(0);
        scenario.runFor(30_000);

        assertThat(scenario.getSimulation().getSink().getDeliveries()).isEmpty();
        assertThat(responder.listContainmentStatuses().getFirst())
                .extracting("heldEffects", "heldChildren")
                .containsExactly(1L, 1L);
    }

    @Test
    void lowerRetentionReleasesNothingOfAContainmentOfAnEarlierRelease() {
        long forgeryId = scenario.runCommand(FORGER, A, set(99)).getResponse().requestId();
        scenario.runFor(10_000);
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(
                        0, new MetadataCommand.Contain(FORGER, 0, Ids.getTimeMillis(forgeryId) + 10_000, false, 0));
        scenario.runFor(3_000);

        changeRetention(1_000);

        assertThat(isEffectExecuted(GET)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {-1_000, 50})
    void otherStartBeforeTheForgeryReleasesNothingAfterTheRetention(long shiftMillis) {
        long forgeryId = scenario.runCommand(FORGER, A, set(99)).getResponse().requestId();
        long fromMillis = Ids.getTimeMillis(forgeryId) - 100;
        containForger(fromMillis);
        scenario.runFor(2 * RETENTION_MILLIS);

        containForger(fromMillis + shiftMillis);

        assertThat(isEffectExecuted(GET)).isFalse();
    }

    @Test
    void newChildThatWasSentBeforeTheStartTaintsNothing() {
        scenario.runCommand(USER, B, set(1));
        scenario.runCommand("intruder", B, set(0));
        scenario.runCommand(FORGER, B, createAtLeast(1), sendChild(A, 0, set(7)));
        scenario.runRepair(RepairKind.REPLAY, "intruder");
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(7));
        scenario.runFor(100);
        containForger(Ids.getTimeMillis(
                scenario.runCommand(USER, B, GET).getResponse().requestId()));

        assertThat(isEffectExecuted(GET)).isTrue();
        responder.liftContainment(FORGER);
        scenario.assertPromisesHold();
    }

    /** The field is 99 before the two writes of the contained principal. */
    static List<Arguments> listWritePairs() {
        return List.of(
                Arguments.of(set(80), set(99), GET, false),
                Arguments.of(set(80), set(99), new Instruction.GetAll(), false),
                Arguments.of(set(80), set(99), createAtLeast(90), false),
                Arguments.of(set(80), set(99), createAtLeast(80), true),
                Arguments.of(add(-19), add(19), GET, false),
                Arguments.of(add(-19), add(19), createAtLeast(90), false),
                Arguments.of(add(-19), add(19), createAtLeast(80), true),
                Arguments.of(new Instruction.Put(FIELD, new Value.Bytes(new byte[1])), set(99), add(-1), false),
                Arguments.of(set(Long.MAX_VALUE), set(99), add(1), false),
                Arguments.of(set(200), set(99), add(Long.MAX_VALUE - 199), false),
                Arguments.of(set(200), set(99), add(Long.MAX_VALUE - 200), true),
                Arguments.of(set(80), set(99), add(1), true),
                Arguments.of(set(99), set(99), GET, true));
    }

    @ParameterizedTest
    @MethodSource("listWritePairs")
    void readIsTaintedIfUndoingOneOfTwoWritesChangesIt(
            Instruction first, Instruction second, Instruction read, boolean isExecuted) {
        scenario.runCommand(USER, A, set(99));
        scenario.runCommand(FORGER, A, first);
        scenario.runCommand(FORGER, A, second);
        containForger(0);

        assertThat(isEffectExecuted(read)).isEqualTo(isExecuted);
    }

    @Test
    void atLeastIsTaintedIfAnOperationFollowsARevertedWrite() {
        scenario.runCommand(USER, A, set(10));
        scenario.runCommand(FORGER, A, set(1));
        scenario.runCommand(FORGER, A, set(10));
        // The result is 310, or 31 without the revert.
        scenario.runCommand(USER, A, new Instruction.Apply(FIELD, ServiceOperation.MIX, 0));
        containForger(0);

        assertThat(isEffectExecuted(createAtLeast(100))).isFalse();
    }

    private static Instruction createAtLeast(long threshold) {
        return new Instruction.AtLeast(FIELD, threshold, true);
    }

    private void changeRetention(long retentionMillis) {
        scenario.getCluster().setRetentionMillis(retentionMillis);
        scenario.getCluster()
                .getMetadataNodes()
                .forEach(node -> node.getProcess().crash());
        scenario.getCluster().getMetadataNodes().forEach(node -> node.restart(SimulatedStore.Recovery.INTACT));
        scenario.runFor(5_000);
    }

    private void containForger(long fromMillis) {
        scenario.runFor(100);
        responder.confirmContainment(FORGER, fromMillis, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(FORGER));
        scenario.runFor(3_000);
    }

    private boolean isEffectExecuted(Instruction read) {
        scenario.runCommand(USER, A, read, EMIT);
        scenario.runFor(5_000);
        int deliveryCount = scenario.getSimulation().getSink().getDeliveries().size();
        assertThat(responder.listContainmentStatuses().getFirst().heldEffects()).isEqualTo(1 - deliveryCount);
        return deliveryCount > 0;
    }
}
