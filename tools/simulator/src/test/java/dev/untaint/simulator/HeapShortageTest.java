package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.HeapShortage;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A service's code runs out of memory while a repair computes a clean value. */
class HeapShortageTest {
    private final Scenario scenario = new Scenario();

    @Test
    void removalResumesByItself() {
        assertRepairResumes(RepairKind.REMOVE);
    }

    @Test
    void replayResumesByItself() {
        assertRepairResumes(RepairKind.REPLAY);
    }

    @Test
    void taskThatEndsItsProcessEachTimeRefusesTheReplay() {
        scenario.runCommand(FORGER, A, Scenario.set(99));
        scenario.runCommand(USER, A, Scenario.GET);
        scenario.runFor(10);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, 0, now, null, null),
                        0,
                        List.of(),
                        false,
                        _ -> {});
        for (int count = 0; count < 3; count++) {
            var results = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.TaskResult);
            results.waitForMessage();
            scenario.getShard(A).getProcess().crash();
            results.discard();
            scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        }
        scenario.runFor(10_000);

        assertThat(scenario.getCluster().getDurableState().getRepairs())
                .singleElement()
                .extracting(Repair::state)
                .isInstanceOfSatisfying(
                        Repair.Cancelled.class,
                        state -> assertThat(state.reason()).contains("has failed 3 times"));
    }

    @Test
    void taskThatIsLostInTransitIsNoFailureOfItsShard() {
        scenario.runCommand(FORGER, A, Scenario.set(99));
        scenario.runCommand(USER, A, Scenario.GET, Scenario.add(1));
        scenario.runFor(10);
        var tasks = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.RunTask);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, 0, now, null, null),
                        0,
                        List.of(),
                        true,
                        _ -> {});
        tasks.waitForMessage();
        scenario.runFor(500);
        for (int count = 0; count < 2; count++) {
            scenario.getShard(A).getProcess().crash();
            scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
            scenario.waitUntilServing(A);
            scenario.runFor(500);
        }
        tasks.discard();
        scenario.runFor(5_000);

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
        scenario.assertPromisesHold();
    }

    @Test
    @ExpectedFailure(message = "has failed 3 times")
    void gracefulRestartsDuringOneTaskAreNoFailuresOfItsShard() {
        scenario.runCommand(FORGER, A, Scenario.set(99));
        scenario.runCommand(USER, A, Scenario.GET, Scenario.add(1));
        scenario.runFor(10);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, 0, now, null, null),
                        0,
                        List.of(),
                        true,
                        _ -> {});
        for (int count = 0; count < 3; count++) {
            var results = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.TaskResult);
            results.waitForMessage();
            var instance = scenario.getShard(A).getNewestInstance();
            instance.process().executeAfter(0, () -> instance.host().stop(instance.process()::crash));
            scenario.waitUntil("the process has stopped", instance.process()::isCrashed);
            results.discard();
            scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        }
        scenario.runFor(10_000);

        assertThat(scenario.getCluster().getDurableState().getRepairs())
                .singleElement()
                .extracting(Repair::state)
                .satisfies(state -> assertThat(state.toString()).doesNotContain("has failed"));
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
    }

    private void assertRepairResumes(RepairKind kind) {
        scenario.runCommand(FORGER, A, Scenario.set(99));
        scenario.runCommand(USER, A, new Instruction.Apply(FIELD, ServiceOperation.KEEP_MAXIMUM, 5));
        HeapShortage shortage = scenario.getSimulation().getHeapShortage();
        shortage.start(0, 1);

        scenario.runRepair(kind, FORGER);

        assertThat(shortage.getErrorCount()).isPositive();
        shortage.stop();
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(5));
        scenario.assertPromisesHold();
    }
}
