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
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.record.Value;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A shard evaluates a surviving operation for the tracer, so that later requests join only if they saw a difference.
 */
class OperationEvaluationTest {
    private final Scenario scenario = new Scenario();

    @BeforeEach
    void writeHistory() {
        scenario.runCommand(USER, B, set(100));
        scenario.runCommand(FORGER, B, set(1));
        scenario.runCommand(USER, B, new Instruction.Apply(FIELD, ServiceOperation.KEEP_MAXIMUM, 500));
        scenario.runCommand(USER, B, GET, add(1));
        scenario.runCommand(USER, B, add(10));
    }

    @Test
    void repeatsAnEvaluationWhoseResponseIsLost() {
        var responses = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Evaluated);
        scenario.startRepair();
        responses.waitForMessage();
        responses.discard();

        assertHonestRequestsSurvive();
    }

    @Test
    void waitsForTheShardAndNamesIt() {
        scenario.getShard(B).getProcess().crash();
        scenario.startRepair();
        scenario.runFor(10_000);
        assertThat(getBlockedOn())
                .singleElement()
                .asString()
                .startsWith(scenario.getShard(B).getInfo().getName());
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);

        assertHonestRequestsSurvive();
    }

    @Test
    void waitsForAnOperationThatADeploymentRemoved() {
        scenario.getSimulation().getDeployedOperations().remove(ServiceOperation.KEEP_MAXIMUM);
        restartShard();
        scenario.startRepair();
        scenario.runFor(10_000);
        assertThat(getBlockedOn()).singleElement().asString().contains("KEEP_MAXIMUM");
        scenario.getSimulation().getDeployedOperations().add(ServiceOperation.KEEP_MAXIMUM);
        restartShard();

        assertHonestRequestsSurvive();
    }

    @Test
    void commitsNoPlanWhoseOperationADeploymentHasRemovedSince() {
        Administrator administrator = scenario.getSimulation().getAdministrator();
        scenario.runFor(10);
        administrator.createRepair(now -> new Selector(FORGER, now - 60_000, now, null, null), false, _ -> {});
        scenario.runFor(3_000);
        scenario.getSimulation().getDeployedOperations().remove(ServiceOperation.KEEP_MAXIMUM);
        restartShard();

        administrator.submitAfter(0, new MetadataCommand.Apply(1, Long.MAX_VALUE));
        scenario.runFor(10_000);

        assertThat(scenario.getCluster().getDurableState().getEpoch()).isZero();
        assertThat(getBlockedOn()).singleElement().asString().contains("KEEP_MAXIMUM");
        scenario.getSimulation().getDeployedOperations().add(ServiceOperation.KEEP_MAXIMUM);
        restartShard();
        assertHonestRequestsSurvive();
    }

    @Test
    void needsNoOperationOfARequestThatJoinsLater() {
        var otherKey = new ServiceKey(B.service(), "other");
        scenario.runCommand(FORGER, otherKey, set(1));
        scenario.runCommand(FORGER, A, set(1));
        var operation = new Instruction.Apply(FIELD, ServiceOperation.MIX, 7);
        scenario.runCommand(USER, A, GET, call(Program.createCommand(otherKey, operation)));
        scenario.runCommand(USER, otherKey, GET);
        scenario.getSimulation().getDeployedOperations().remove(ServiceOperation.MIX);
        restartShard();
        var members = scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.Members);

        scenario.startRepair();
        scenario.runFor(10_000);
        assertThat(getBlockedOn()).anyMatch(description -> description.contains("MIX"));
        members.release();

        assertHonestRequestsSurvive();
    }

    private void restartShard() {
        scenario.getShard(B).getProcess().crash();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
    }

    private List<String> getBlockedOn() {
        return scenario.getCluster()
                .getMetadataLog()
                .findLeader()
                .getStateMachine()
                .findStatus(1)
                .blockedOn();
    }

    private void assertHonestRequestsSurvive() {
        scenario.waitForDone();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(511));
        scenario.assertPromisesHold();
    }
}
