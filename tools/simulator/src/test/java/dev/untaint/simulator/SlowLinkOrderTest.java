package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A's shard gets its log group's acknowledgements late, and with them the cluster time. */
class SlowLinkOrderTest {
    private static final long DELAY_MICROS = 200_000;

    private final Scenario scenario = new Scenario();

    @Test
    @ExpectedFailure(message = "the later request's value")
    void newCallFollowsAWriteThatWasAcknowledgedBeforeItsRequest() {
        scenario.runCommand(FORGER, A, set(-1));
        Cluster cluster = scenario.getCluster();
        int nodeId = scenario.getShard(A).getNodeId();
        Runnable removeDelay = cluster.getNetwork().addFilter(envelope -> {
            if (envelope.receiver() != nodeId || !(envelope.message() instanceof StreamMessage.AppendAck)) {
                return envelope;
            }
            cluster.getEvents()
                    .schedule(DELAY_MICROS, () -> cluster.getNetwork().inject(envelope));
            return null;
        });
        scenario.runFor(6_000);
        scenario.runCommand(USER, B, set(1));
        scenario.runFor(50);
        scenario.runCommand(
                USER,
                A,
                new Instruction.Get(Scenario.FIELD),
                new Instruction.Choose(List.of(List.of(call(Program.createCommand(B, set(2)))), List.of())));
        removeDelay.run();

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(B)).as("the later request's value").isEqualTo(new Value.Int(2));
    }
}
