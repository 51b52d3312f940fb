package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Outcome;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.simulator.cluster.Node;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ContainmentTest {
    private static final Instruction EMIT = new Instruction.Emit(EffectType.PAYOUT, 0);

    private final Scenario scenario = new Scenario();
    private final Responder responder = scenario.getSimulation().getResponder();

    @BeforeEach
    void containForger() {
        scenario.runCommand(FORGER, A, set(99));
        responder.containPrincipal(FORGER, () -> {});
        scenario.runFor(2_000);
        assertThat(responder.isInForce(FORGER)).isTrue();
    }

    @Test
    void refusesCommandsAfterARestartWithoutTheCoordinator() {
        Scenario.Hold hold =
                scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.GroupDirective);
        restartShardAndGroupOfB();

        assertThat(scenario.waitForOutcome(scenario.startCommand(FORGER, B, set(1))))
                .isEqualTo(Outcome.PRINCIPAL_CONTAINED);
        scenario.runCommand(USER, B, set(2));
        hold.discard();
        responder.liftContainment(FORGER);
        scenario.assertPromisesHold();
    }

    @Test
    void holdsAnEffectThatIsTaintedThroughAnotherGroupUntilTheLift() {
        scenario.runCommand(USER, B, call(Program.createQuery(A, GET)), EMIT);
        scenario.runCommand(USER, B, EMIT);
        scenario.runFor(2_000);
        assertThat(countDeliveredEffects()).isEqualTo(1);

        restartShardAndGroupOfB();
        scenario.runFor(10_000);
        assertThat(countDeliveredEffects()).isEqualTo(1);

        responder.liftContainment(FORGER);
        scenario.assertPromisesHold();
        assertThat(countDeliveredEffects()).isEqualTo(2);
    }

    @Test
    void cancelsAHeldEffectInARepair() {
        scenario.runCommand(USER, A, GET, EMIT);
        scenario.runFor(2_000);
        scenario.startRepair();
        scenario.waitForDone();
        responder.liftContainment(FORGER);

        scenario.assertPromisesHold();
        assertThat(scenario.listEffectStatuses(A)).containsExactly(EffectStatus.CANCELLED);
    }

    private void restartShardAndGroupOfB() {
        List<Node> nodes = new ArrayList<>(scenario.getCluster().getLogNodes().subList(3, 6));
        nodes.add(scenario.getShard(B));
        nodes.forEach(node -> node.getProcess().crash());
        nodes.forEach(node -> node.restart(SimulatedStore.Recovery.WIPED));
        scenario.waitUntilServing(B);
    }

    private long countDeliveredEffects() {
        return scenario.getSimulation().getSink().getDeliveries().size();
    }
}
