package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.simulator.invariant.Violation;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Responder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An effect is held while an ancestor of its request runs. */
class RunningSenderHoldTest {
    private final Scenario scenario = new Scenario();
    private final Responder responder = scenario.getSimulation().getResponder();

    @Test
    void effectIsHeldIfTheSendersShardIsUnreachable() {
        assertThat(countExecutedEffects(true)).isZero();
        assertThat(liftAndFinish()).isEmpty();
    }

    @Test
    void effectIsHeldWhileTheSenderRuns() {

        assertThat(countExecutedEffects(false)).isZero();
        assertThat(liftAndFinish()).isEmpty();
    }

    @Test
    void unlistedSenderBreaksContainment() {
        scenario.getCluster().getNetwork().addFilter(Tampering::hideRunningRequests);

        assertThat(countExecutedEffects(false)).isOne();
        assertThat(liftAndFinish()).singleElement().satisfies(violation -> {
            assertThat(violation.promise()).isEqualTo("containment");
            assertThat(violation.description()).contains("the tainted effect");
        });
    }

    /** Runs a command that reads a forged value long after its grandchild has emitted an effect. */
    private int countExecutedEffects(boolean isSenderUnreachable) {
        scenario.runCommand(FORGER, A, set(99));
        responder.containPrincipal(FORGER, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(FORGER));
        Instruction sendGrandchild = sendChild(B, 1_000, emitPayout("receipt", 0));
        ClientRequest sender =
                scenario.startCommand(USER, A, sendChild(B, 0, sendGrandchild), new Instruction.Sleep(8_000), GET);
        scenario.runFor(500);
        int senderNodeId = scenario.getShard(A).getNodeId();
        int effectNodeId = scenario.getShard(B).getNodeId();
        Scenario.Hold outage = scenario.holdMessages(envelope ->
                isSenderUnreachable && envelope.sender() == senderNodeId && envelope.receiver() == effectNodeId);
        scenario.waitForOutcome(sender);
        outage.release();
        scenario.runFor(5_000);
        return scenario.getSimulation().getSink().getDeliveries().size();
    }

    private List<Violation> liftAndFinish() {
        responder.liftContainment(FORGER);
        return scenario.getSimulation().finish();
    }
}
