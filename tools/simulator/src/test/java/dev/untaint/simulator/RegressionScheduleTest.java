package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.record.Value;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Administrator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Schedules in which random runs found a forged value that survived its repair. */
class RegressionScheduleTest {
    private final Scenario scenario = new Scenario();

    @AfterEach
    void checkForgeryIsUndone() {
        scenario.waitForDone();
        assertThat(scenario.readField(A)).isEqualTo(Value.ABSENT);
        scenario.assertPromisesHold();
    }

    @Test
    void prepareOfAnAbortedRunIsAppliedJustBeforeThatOfTheNext() {
        scenario.runCommand(FORGER, A, set(110));
        scenario.getShard(A).getProcess().crash();
        scenario.startRepair();
        deliverPrepare(() -> scenario.getCluster().getGroupLog(0).setStalled(true));

        scenario.getCluster().getGroupLog(1).electLeader(); // The coordinator starts a new run.
        scenario.runFor(1);
        deliverPrepare(() -> {});
        scenario.getCluster().getGroupLog(0).setStalled(false);

        scenario.waitForCommit();
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
    }

    /** A run of the same repair keeps its predecessor's tracer. That of another repair has its own. */
    @Test
    void prepareOfACancelledRepairIsAppliedJustBeforeThatOfTheNext() {
        scenario.runCommand(FORGER, A, set(110));
        scenario.getShard(A).getProcess().crash();
        scenario.startRepair();
        deliverPrepare(() -> scenario.getCluster().getGroupLog(0).setStalled(true));

        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.Cancel(1, Administrator.CANCEL_REASON));
        scenario.runFor(100);
        scenario.startRepair();
        deliverPrepare(() -> {});
        scenario.getCluster().getGroupLog(0).setStalled(false);

        scenario.waitForCommit();
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
    }

    @Test
    void shardReopensItsStreamRightAfterItTookOverAnIdReservation() {
        scenario.getShard(A).getProcess().crash();
        var opened = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.StreamOpened);
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        var grant = (StreamMessage.StreamOpened) opened.waitForMessage().message();
        opened.discard();
        // The previous owner's ids reach 3 s into the future, and the first session ends as soon as it starts.
        scenario.getShard(A).getNewestInstance().store().corrupt();
        scenario.getCluster()
                .getNetwork()
                .inject(opened.waitForMessage()
                        .withMessage(new StreamMessage.StreamOpened(
                                grant.term(),
                                grant.processId(),
                                grant.openSequence(),
                                grant.writerEpoch(),
                                grant.endPosition(),
                                grant.clusterTimeMillis() + 3_000,
                                grant.clusterTimeMillis(),
                                grant.lineage(),
                                grant.layoutChanges(),
                                grant.copyId())));
        scenario.waitUntilServing(A);

        scenario.runCommand(FORGER, A, set(110));
        scenario.startRepair();
    }

    @Test
    void restartedCoordinatorHasHeardOnlyOfAClockThatIsBehind() {
        scenario.runCommand(FORGER, A, set(110));
        List<LogNode> nodes = scenario.getCluster().getMetadataNodes();
        nodes.forEach(node -> node.getProcess().crash());
        nodes.get(0).getClock().setWallOffsetMillis(-30_000);
        nodes.get(0).restart(SimulatedStore.Recovery.INTACT);
        nodes.get(1).restart(SimulatedStore.Recovery.INTACT);

        scenario.startRepair();
        scenario.runFor(5_000);
        assertThat(scenario.getCluster().getDurableState().getRepairs()).isEmpty();

        nodes.get(2).restart(SimulatedStore.Recovery.INTACT);
    }

    private void deliverPrepare(Runnable beforeDelivery) {
        var prepare = scenario.holdMessages(envelope -> Scenario.isInPhase(envelope, ControlMessage.RunPhase.PREPARE));
        prepare.waitForMessage();
        beforeDelivery.run();
        prepare.release();
        scenario.runFor(5);
    }
}
