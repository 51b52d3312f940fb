package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Value;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A repair of a chain between groups 0 and 1 keeps its progress, and holds no command for long, when nodes fail. */
class RepairFailoverTest {
    private static final int LINK_COUNT = 100;
    private static final ServiceKey C = new ServiceKey("s2", "c");
    private static final long MAX_HOLD_MILLIS = 400;

    private final Scenario scenario =
            new Scenario(new ClusterOptions(3, 3, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final List<Envelope> sent = new ArrayList<>();

    @AfterEach
    void checkRepair() {
        scenario.getCluster().getLogNodes().forEach(node -> node.restart(SimulatedStore.Recovery.INTACT));
        scenario.waitForDone();
        assertThat(scenario.readField(getKey(LINK_COUNT))).isEqualTo(Value.ABSENT);
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @EnumSource(names = {"STAGE", "FENCE", "PREPARE"})
    void newCoordinatorRepeatsNoMemberAndNoChunk(ControlMessage.RunPhase phase) {
        createChain(set(1));
        var directives = scenario.holdMessages(
                envelope -> Scenario.isInPhase(envelope, phase) && NodeIds.getGroup(envelope.receiver()) == 2);
        scenario.startRepair();
        int coordinatorId = directives.waitForMessage().sender();
        scenario.runFor(100);
        crashNode(coordinatorId);
        directives.discard();
        scenario.waitForDone();

        // The coordinator may have led group 0 too.
        assertThat(streamSent(ControlMessage.Members.class)).noneMatch(envelope -> isBetween(envelope, 1, 2));
        assertThat(streamSent(StreamMessage.FeedChunk.class)).noneMatch(envelope -> envelope.receiver() == 1);
    }

    @Test
    void planSurvivesItsCoordinator() {
        createChain(set(1));
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(now -> new Selector(FORGER, 0, now, null, null), false, _ -> {});
        scenario.runFor(3_000);
        crashNode(streamSent(ControlMessage.GroupDirective.class)
                .toList()
                .getLast()
                .sender());
        scenario.runFor(5_000);
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Apply(1, Long.MAX_VALUE));
        scenario.waitForDone();

        assertThat(streamSent(ControlMessage.Members.class)).noneMatch(envelope -> isBetween(envelope, 1, 2));
    }

    @Test
    void membersOfAFailedLeaderReachTheGroupsThatMissedThem() {
        // The tracers follow a chain of adds with a message per link, and one of sets without.
        createChain(add(1));
        var lost = scenario.holdMessages(
                envelope -> envelope.message() instanceof ControlMessage.Members && isBetween(envelope, 1, 2));
        var late = scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.Members members
                && isBetween(envelope, 1, 0)
                && members.index() == LINK_COUNT / 2 - 5);
        scenario.startRepair();
        Envelope last = late.waitForMessage();
        crashNode(last.sender());
        lost.discard();
        late.discard();
        scenario.waitForDone();

        var endedSource = ((ControlMessage.Members) last.message()).source();
        assertThat(streamSent(ControlMessage.Members.class)
                        .filter(envelope -> isBetween(envelope, 0, 1))
                        .map(envelope -> (ControlMessage.Members) envelope.message())
                        .filter(members -> members.source().equals(endedSource)))
                .hasSize(LINK_COUNT / 2 - 5);
        assertThat(streamSent(StreamMessage.FeedChunk.class))
                .noneMatch(envelope ->
                        envelope.receiver() == 0 && ((StreamMessage.FeedChunk) envelope.message()).index() == 0);
    }

    @Test
    void shardsThatFailInSuccessiveFencesHoldNoCommandForALease() {
        createChain(set(1));
        scenario.startRepair();
        for (ServiceKey failing : List.of(B, C, B)) {
            sent.clear();
            scenario.waitUntil(
                    "a fence starts",
                    () -> sent.stream()
                            .anyMatch(envelope -> Scenario.isInPhase(envelope, ControlMessage.RunPhase.FENCE)));
            scenario.getShard(failing).getProcess().crash();
            assertCommandsAreBarelyHeld();
            scenario.getShard(failing).restart(SimulatedStore.Recovery.INTACT);
        }
    }

    @Test
    void leaderThatFailsInTheFenceHoldsNoCommandOfOtherGroupsForAnElection() {
        createChain(set(1));
        var fence = scenario.holdMessages(envelope -> Scenario.isInPhase(envelope, ControlMessage.RunPhase.FENCE)
                && NodeIds.getGroup(envelope.receiver()) == 1);
        scenario.startRepair();
        crashNode(fence.waitForMessage().receiver());
        fence.discard();
        assertCommandsAreBarelyHeld();
    }

    private void createChain(Instruction write) {
        scenario.waitUntilServing(C);
        scenario.runCommand(FORGER, getKey(0), write);
        for (int link = 1; link <= LINK_COUNT; link++) {
            scenario.runCommand(USER, getKey(link), call(Program.createQuery(getKey(link - 1), GET)), write);
        }
        scenario.getCluster().getNetwork().addFilter(envelope -> {
            sent.add(envelope);
            return envelope;
        });
    }

    private void assertCommandsAreBarelyHeld() {
        long endMillis = getMillis() + 2 * MAX_HOLD_MILLIS;
        while (getMillis() < endMillis) {
            long startMillis = getMillis();
            scenario.runCommand(USER, A, add(1));
            assertThat(getMillis() - startMillis).isLessThan(MAX_HOLD_MILLIS);
        }
    }

    private long getMillis() {
        return scenario.getCluster().getEvents().getMillis();
    }

    private void crashNode(int nodeId) {
        scenario.getCluster().getNode(nodeId).getProcess().crash();
        sent.clear();
    }

    private Stream<Envelope> streamSent(Class<?> type) {
        return sent.stream().filter(envelope -> type.isInstance(envelope.message()));
    }

    private static boolean isBetween(Envelope envelope, int senderGroup, int receiverGroup) {
        return NodeIds.getGroup(envelope.sender()) == senderGroup
                && NodeIds.getGroup(envelope.receiver()) == receiverGroup;
    }

    private static ServiceKey getKey(int link) {
        return new ServiceKey("s" + link % 2, "k" + link);
    }
}
