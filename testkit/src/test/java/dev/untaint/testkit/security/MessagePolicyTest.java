package dev.untaint.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.ContextMessage;
import dev.untaint.core.message.InspectionMessage;
import dev.untaint.core.message.Message;
import dev.untaint.core.message.MessagePolicy;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.testkit.fuzz.RandomValues;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The message types that a shard may send. A new type that is missing here is refused in a cluster with TLS. */
class MessagePolicyTest {
    private static final int SENDER_ID = NodeIds.MAX_SHARDS - 1;

    @Test
    void aLogNodeTakesOnlyMessagesAboutTheSendersStream() {
        assertThat(listPermittedTypes(NodeIds.ofLogNode(0, 0)))
                .allMatch(type -> StreamMessage.FromShard.class.isAssignableFrom(type)
                        || type == InspectionMessage.Inspected.class)
                .contains(StreamMessage.Append.class, InspectionMessage.Inspected.class);
    }

    @Test
    void aShardOfAnotherServiceTakesOnlyCallsThatItDidNotStart() {
        assertThat(listPermittedTypes(0))
                .containsExactlyInAnyOrder(
                        CallMessage.Invoke.class,
                        CallMessage.Deliver.class,
                        CallMessage.Confirm.class,
                        CallMessage.CallerConfirm.class,
                        CallMessage.Probe.class,
                        CallMessage.ProbeReply.class,
                        ContextMessage.Join.class,
                        ContextMessage.JoinReply.class);
    }

    /**
     * The receiver waits for every id, from shard 0. Only an empty confirmation, or what concerns the sender's own call
     * or child, can pass.
     */
    private static Set<Class<?>> listPermittedTypes(int receiverId) {
        MessagePolicy policy = new MessagePolicy(receiverId, shardId -> "service-" + shardId, (_, _, _) -> 0);
        RandomGenerator random = new SplittableRandom(1);
        return Stream.generate(() -> RandomValues.createValue(Message.class, random))
                .limit(10_000)
                .filter(message -> policy.isPermitted(SENDER_ID, message))
                .map(Message::getClass)
                .collect(Collectors.toSet());
    }
}
