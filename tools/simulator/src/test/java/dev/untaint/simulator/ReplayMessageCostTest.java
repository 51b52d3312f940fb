package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.repair.RepairKind;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.HealthMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Counts the messages of a replay on twelve log groups, whose first round lasts for seconds. */
class ReplayMessageCostTest {
    private static final int GROUP_COUNT = 12;
    private static final int REQUEST_COUNT = 400;
    private static final int KEY_COUNT = 48;

    private final Scenario scenario = new Scenario(new ClusterOptions(
            GROUP_COUNT, 2, GROUP_COUNT / 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Map<Class<?>, Integer> counts = new HashMap<>();

    @Test
    void longRoundSendsFewMessagesBesideItsBatches() {
        scenario.runCommand(FORGER, A, set(99));
        for (int index = 0; index < REQUEST_COUNT; index++) {
            var callee = new ServiceKey("s" + index % 2, "k" + index % KEY_COUNT);
            Instruction credit = call(createCommand(callee, GET, new Instruction.PlusRegister(set(1))));
            scenario.runCommand(USER, A, GET, new Instruction.PlusRegister(set(1)), credit);
        }
        scenario.getCluster().getNetwork().addFilter(this::countAndDelay);

        EventQueue events = scenario.getCluster().getEvents();
        long startMillis = events.getMillis();
        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(getCount(ControlMessage.MembersAck.class))
                .isLessThan(0.45 * getCount(ControlMessage.ReplayBatch.class));
        assertThat(getCount(StreamMessage.RevisionChunk.class))
                .isLessThan(0.45 * getCount(StreamMessage.RunTask.class));
        assertThat(getCount(HealthMessage.Probe.class)).isLessThan(0.7 * (events.getMillis() - startMillis));
        scenario.assertPromisesHold();
    }

    private @Nullable Envelope countAndDelay(Envelope envelope) {
        counts.merge(envelope.message().getClass(), 1, Integer::sum);
        if (!(envelope.message() instanceof StreamMessage.TaskResult)) {
            return envelope;
        }
        EventQueue events = scenario.getCluster().getEvents();
        events.schedule(
                events.drawMicros(20, 150),
                () -> scenario.getCluster().getNetwork().inject(envelope));
        return null;
    }

    private double getCount(Class<?> type) {
        return counts.getOrDefault(type, 0);
    }
}
