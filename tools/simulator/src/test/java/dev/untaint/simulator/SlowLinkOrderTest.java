package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A's shard gets the cluster time late. */
class SlowLinkOrderTest {
    private static final long DELAY_MICROS = 200_000;

    private final Scenario scenario = new Scenario();

    @Test
    void newCallFollowsAWriteThatWasAcknowledgedBeforeItsRequest() {
        int nodeId = scenario.getShard(A).getNodeId();
        checkOrder(
                6_000,
                envelope -> envelope.receiver() == nodeId && envelope.message() instanceof StreamMessage.AppendAck);
    }

    @Test
    @ExpectedFailure(message = "the later request's value")
    void newCallKeepsThatOrderIfItsLogGroupGetsTheTimeLate() {
        int group = Objects.requireNonNull(
                        scenario.getCluster().getDurableState().getTopology().findOwner(A.service(), A.key()))
                .group();
        checkOrder(
                12_000,
                envelope -> envelope.message() instanceof ControlMessage.TimeSample
                        && NodeIds.getGroup(envelope.receiver()) == group);
    }

    /** Each estimate of a clock keeps its best sample for 4 s, so {@code durationMillis} must outlast those. */
    private void checkOrder(long durationMillis, Predicate<Envelope> isDelayed) {
        scenario.runCommand(FORGER, A, set(-1));
        Cluster cluster = scenario.getCluster();
        Runnable removeDelay = cluster.getNetwork().addFilter(envelope -> {
            if (!isDelayed.test(envelope)) {
                return envelope;
            }
            cluster.getEvents()
                    .schedule(DELAY_MICROS, () -> cluster.getNetwork().inject(envelope));
            return null;
        });
        scenario.runFor(durationMillis);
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
