package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Value;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs a taint chain whose links alternate between two log groups. */
class ChainTest {
    private static final int LINK_COUNT = 300;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linksShareFeedChunks(boolean usesAdds) {
        var write = usesAdds ? add(1) : set(1);
        Scenario scenario = new Scenario();
        scenario.runCommand(FORGER, getKey(0), write);
        for (int link = 1; link <= LINK_COUNT; link++) {
            scenario.runCommand(USER, getKey(link), call(Program.createQuery(getKey(link - 1), GET)), write);
        }
        List<Message> messages = new ArrayList<>();
        scenario.getCluster().getNetwork().addFilter(envelope -> {
            messages.add(envelope.message());
            return envelope;
        });

        scenario.startRepair();
        scenario.waitForDone();

        // A chain of sets is followed without a message per link.
        assertThat(countMessages(messages, ControlMessage.Members.class) >= LINK_COUNT)
                .isEqualTo(usesAdds);
        // A simulated link takes several milliseconds, so only some links fall into one flush interval.
        assertThat(countMessages(messages, StreamMessage.FeedChunk.class)).isLessThan(LINK_COUNT * 9 / 10);
        assertThat(scenario.readField(getKey(LINK_COUNT))).isEqualTo(Value.ABSENT);
        scenario.assertPromisesHold();
    }

    private static long countMessages(List<Message> messages, Class<? extends Message> type) {
        return messages.stream().filter(type::isInstance).count();
    }

    private static ServiceKey getKey(int link) {
        return new ServiceKey(ClusterOptions.getServiceName(link % 2), "k" + link);
    }
}
