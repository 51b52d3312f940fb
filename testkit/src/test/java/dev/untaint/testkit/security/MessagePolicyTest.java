package dev.untaint.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.ContextMessage;
import dev.untaint.protocol.message.HealthMessage;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.MessagePolicy;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.testkit.fuzz.RandomValues;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The message types that a shard may send. A new type that is missing here is refused in a cluster with TLS. */
class MessagePolicyTest {
    private static final int SENDER_ID = NodeIds.MAX_SHARDS - 1;

    @Test
    void aLogNodeTakesOnlyMessagesAboutTheSendersStream() {
        assertThat(listPermittedTypes(NodeIds.ofLogNode(0, 0)))
                .allMatch(type -> StreamMessage.FromShard.class.isAssignableFrom(type)
                        || InspectionMessage.Response.class.isAssignableFrom(type)
                        || type == PlacementMessage.Heartbeat.class
                        || type == HealthMessage.Probe.class)
                .contains(StreamMessage.Append.class, InspectionMessage.Inspected.class);
    }

    @Test
    void aShardOfAnotherServiceTakesOnlyCallsThatItDidNotStart() {
        assertThat(listPermittedTypes(0))
                .containsExactlyInAnyOrder(
                        CallMessage.Invoke.class,
                        CallMessage.PollCalls.class,
                        CallMessage.MissingCalls.class,
                        CallMessage.ResumableInvoke.class,
                        CallMessage.CheckOwners.class,
                        CallMessage.CheckCallers.class,
                        CallMessage.CallersChecked.class,
                        CallMessage.Deferred.class,
                        CallMessage.OwnersEnded.class,
                        CallMessage.FindUnpairedEffects.class,
                        CallMessage.UnpairedEffects.class,
                        CallMessage.Confirm.class,
                        CallMessage.CallerConfirm.class,
                        CallMessage.Probe.class,
                        CallMessage.ProbeReply.class,
                        PlacementMessage.OwnerUnreachable.class,
                        ContextMessage.Join.class,
                        ContextMessage.JoinReply.class);
    }

    @Test
    void aShardDeliversOnlyTheChildRequestsOfItsService() {
        MessagePolicy policy = new MessagePolicy(0, shardId -> "service-" + shardId / 2, (_, _, _) -> 0);
        IntFunction<Message> createDelivery = shardId -> new CallMessage.Deliver(
                new RequestInfo(Ids.create(Ids.START_MILLIS + 1, shardId, false, 0), 1, "", TraceId.NONE),
                0,
                "k",
                "h",
                new byte[0],
                0,
                0,
                0,
                null);

        assertThat(IntStream.range(0, 6).filter(shardId -> policy.isPermitted(2, createDelivery.apply(shardId))))
                .containsExactly(2, 3);
    }

    @Test
    void aProcessSendsOnlyForItselfAndTheShardsOfItsService() {
        int logNodeId = NodeIds.ofLogNode(0, 0);
        IntFunction<String> findService = id -> NodeIds.isShard(id) ? "service-" + id / 2 : null;
        MessagePolicy ofLogNode = new MessagePolicy(logNodeId, findService, (_, _, _) -> 0);
        MessagePolicy ofProcess = new MessagePolicy(0, findService, (_, _, _) -> 0);
        List<Integer> senderIds = List.of(1, 2, 3, 4, logNodeId + 1, NodeIds.ofForwarder(2), NodeIds.ofForwarder(3));

        assertThat(senderIds)
                .filteredOn(id -> ofProcess.isPermitted(2, new Routed(id, 0, 0, new CallMessage.Probe())))
                .containsExactly(2, 3, NodeIds.ofForwarder(2));
        assertThat(senderIds)
                .noneMatch(id -> ofProcess.isPermitted(2, new Routed(id, 0, 0, new StreamMessage.StreamOffered())));
        assertThat(senderIds)
                .filteredOn(id -> NodeIds.isShard(id)
                        && ofLogNode.isPermitted(
                                2, new Routed(id, logNodeId, 0, new StreamMessage.Lookup(1, 0, List.of()))))
                .containsExactly(2, 3);
        assertThat(senderIds)
                .filteredOn(id -> ofProcess.isPermitted(id, new PlacementMessage.PrepareTakeover(0)))
                .containsExactly(1);
    }

    /**
     * The receiver waits for every id, from shard 0. Only an empty confirmation, or what concerns the sender's own call
     * , can pass. Deliveries and envelopes have their own tests.
     */
    private static Set<Class<?>> listPermittedTypes(int receiverId) {
        MessagePolicy policy = new MessagePolicy(receiverId, shardId -> "service-" + shardId, (_, _, _) -> 0);
        RandomGenerator random = new SplittableRandom(1);
        return Stream.generate(() -> RandomValues.createValue(Message.class, random))
                .limit(50_000)
                .filter(message -> policy.isPermitted(SENDER_ID, message))
                .filter(message -> !(message instanceof CallMessage.Deliver || message instanceof Routed))
                .map(Message::getClass)
                .collect(Collectors.toSet());
    }
}
