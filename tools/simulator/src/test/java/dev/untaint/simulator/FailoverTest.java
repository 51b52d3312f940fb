package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.Move;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedNetwork;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two services of two processes each. Requests enter at {@link Scenario#A}'s process, and call {@link Scenario#B}. */
class FailoverTest {
    private static final long REQUEST_INTERVAL_MILLIS = 20;
    private static final long SETTLE_MILLIS = 4_000;

    private final Scenario scenario =
            new Scenario(new ClusterOptions(2, 2, 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Cluster cluster = scenario.getCluster();
    private final ShardNode home = scenario.getShard(B);
    private final Map<ClientRequest, Long> startMillisByRequest = new LinkedHashMap<>();

    enum Failure {
        KILL,
        FREEZE,
        PARTITION,
        LOG_PARTITION,
        ACKNOWLEDGEMENT_LOSS
    }

    @BeforeEach
    void waitForStandbys() {
        scenario.runFor(SETTLE_MILLIS);
    }

    @ParameterizedTest
    @EnumSource
    void servesTheKeysAgainWithinTwoSeconds(Failure failure) {
        sendCommands(500);
        scenario.runFor(500);
        Runnable heal = startFailure(failure);
        long failureMillis = cluster.getEvents().getMillis();
        ClientRequest query = scenario.startQuery(A, call(Program.createQuery(B, GET)));
        // Until the caller notices the failure, a command is in flight on the failed machine.
        scenario.runFor(failure == Failure.LOG_PARTITION || failure == Failure.ACKNOWLEDGEMENT_LOSS ? 1_050 : 250);
        sendCommands(400);
        waitForResponses();

        assertThat(Scenario.getLastResult(query)).isNotEqualTo(Value.ABSENT);
        assertThat(startMillisByRequest.keySet())
                .allMatch(ClientRequest::isAcknowledged)
                .allMatch(request -> request.getEndMillis() < failureMillis + 2_000);
        assertThat(getOwnerId()).isNotEqualTo(home.getNodeId());

        heal.run();
        // The old owner is asked first, and must not answer from its own store.
        ClientRequest read = scenario.startQuery(B, GET);
        scenario.waitForOutcome(read);
        assertThat(Scenario.getLastResult(read)).isEqualTo(new Value.Int(startMillisByRequest.size()));
        scenario.waitUntil("the shard is back home", () -> getOwnerId() == home.getNodeId());
        scenario.assertPromisesHold();
        assertThat(listMoves()).extracting(Move::failover).containsExactly(true, false);
    }

    @Test
    void takesOverWithinFourSecondsWhenTheLogLeaderFailsToo() {
        scenario.runCommand(USER, B, add(5));
        cluster.getNode(cluster.getGroupLog(home.getInfo().group()).findLeader().getNodeId())
                .getProcess()
                .crash();
        home.getProcess().crash();
        long failureMillis = cluster.getEvents().getMillis();
        ClientRequest query = scenario.startQuery(A, call(Program.createQuery(B, GET)));
        scenario.waitForOutcome(query);

        assertThat(Scenario.getLastResult(query)).isEqualTo(new Value.Int(5));
        assertThat(query.getEndMillis() - failureMillis).isLessThan(4_000);
    }

    @Test
    void takesOverWithoutTheCoordinator() {
        scenario.runCommand(USER, B, add(5));
        scenario.holdMessages(envelope -> envelope.message() instanceof PlacementMessage);
        home.getProcess().crash();
        ClientRequest query = scenario.startQuery(A, call(Program.createQuery(B, GET)));
        scenario.runFor(2_000);

        assertThat(Scenario.getLastResult(query)).isEqualTo(new Value.Int(5));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesAnOwnerWhoseDiskIsFullOrBroken(boolean broken) {
        SimulatedStore store = home.getNewestInstance().store();
        store.setFull(true);
        store.setBroken(broken);
        scenario.runCommand(USER, A, add(1));
        scenario.waitForOutcome(scenario.startCommand(USER, B, add(0)));
        scenario.runFor(6_000);

        assertThat(getOwnerId()).isNotIn(home.getNodeId(), Member.NONE);
        assertThat(home.getNewestInstance().host().findReadinessError()).isPresent();
        sendCommands(10_000);
        waitForResponses();
        assertThat(startMillisByRequest.keySet()).allMatch(ClientRequest::isAcknowledged);

        store.setFull(false);
        store.setBroken(false);
        scenario.waitUntil("the shard is back home", () -> getOwnerId() == home.getNodeId());
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(startMillisByRequest.size()));
        scenario.assertPromisesHold();
    }

    @Test
    void leavesAnOwnerWhoseDiskHangs() {
        home.getNewestInstance().store().hangWrites();
        scenario.runCommand(USER, B, add(1));
        scenario.runFor(60_000);

        assertThat(getOwnerId())
                .as("the owner after 60 s without a write to its store")
                .isNotIn(home.getNodeId(), Member.NONE);
        assertThat(home.getNewestInstance().host().findReadinessError()).isPresent();
        assertThat(scenario.waitForOutcome(scenario.startQuery(A, call(Program.createQuery(B, GET)))))
                .isEqualTo(Outcome.OK);
    }

    @Test
    void handsOverFromAHungDiskLateAndWithoutFailingACall() {
        home.getNewestInstance().store().hangWrites();
        sendCommands(40_000);
        assertThat(listMoves()).isEmpty();
        assertThat(home.getNewestInstance().host().findReadinessError()).isEmpty();

        sendCommands(20_000);
        waitForResponses();

        assertThat(listMoves()).extracting(Move::failover).containsExactly(false);
        assertThat(startMillisByRequest.keySet()).allMatch(ClientRequest::isAcknowledged);
        ClientRequest read = scenario.startQuery(B, GET);
        scenario.waitForOutcome(read);
        assertThat(Scenario.getLastResult(read)).isEqualTo(new Value.Int(startMillisByRequest.size()));
    }

    @Test
    void leavesAnOwnerThatOnlyItsLogGroupReaches() {
        Runnable heal = cutOffFromServices();
        sendCommands(6_000);
        waitForResponses();

        assertThat(getOwnerId()).isNotIn(home.getNodeId(), Member.NONE);
        scenario.runCommand(USER, A, call(Program.createCommand(B, add(1))));
        scenario.waitForOutcome(scenario.startQuery(B, GET));
        assertThat(home.getNewestInstance().host().findReadinessError()).isPresent();
        heal.run();
        scenario.runFor(1_000);
        assertThat(home.getNewestInstance().host().findReadinessError()).isEmpty();
        scenario.assertPromisesHold();
    }

    @Test
    void keepsAnOwnerThatHasAsManyCallersAsAreCutOff() {
        Runnable heal = cutOffFromServices();
        for (int round = 0; round < 40; round++) {
            sendCommands(200);
            scenario.runCommand(USER, B, add(1));
        }

        assertThat(getOwnerId()).isEqualTo(home.getNodeId());
        heal.run();
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsCallersOfKeyedCommandsAndChildRequests(boolean sendsChild) {
        ShardNode.Instance cutOffCaller = scenario.getShard(A).getNewestInstance();
        ShardNode otherNode = cluster.getShardNodes("s0").stream()
                .filter(node -> node.getNodeId() != cutOffCaller.nodeId())
                .findFirst()
                .orElseThrow();
        ServiceKey otherKey = IntStream.range(0, 100)
                .mapToObj(index -> new ServiceKey("s0", "k" + index))
                .filter(key -> scenario.getShard(key).getNodeId() == otherNode.getNodeId())
                .findFirst()
                .orElseThrow();
        Program callee = Program.createCommand(B, add(1));
        Runnable heal = cutOffFrom(cutOffCaller.nodeId());
        for (int round = 0; round < 40; round++) {
            Program program =
                    Program.createCommand(otherKey, sendsChild ? new Instruction.Send(callee, 0) : call(callee));
            scenario.getSimulation().getClients().submit(otherNode.getNewestInstance(), USER, program, "key" + round);
            sendCommands(200);
        }

        assertThat(listMoves()).isEmpty();
        heal.run();
        scenario.assertPromisesHold();
    }

    @Test
    void returnsAShardToACutOffProcessOnlyAfterThePartition() {
        Runnable heal = cutOffFrom(scenario.getShard(A).getNodeId());
        sendCommands(6_000);
        scenario.runFor(60_000);

        assertThat(listMoves()).extracting(Move::fromNodeId).containsExactly(home.getNodeId());
        heal.run();
        scenario.waitUntil("the shard is back home", () -> getOwnerId() == home.getNodeId());
        scenario.assertPromisesHold();
    }

    private Runnable cutOffFrom(int callerNodeId) {
        int nodeId = home.getNodeId();
        return cluster.getNetwork()
                .addPartition((sender, receiver) -> (sender == nodeId && receiver == callerNodeId)
                        || (sender == callerNodeId && receiver == nodeId));
    }

    private Runnable cutOffFromServices() {
        int nodeId = home.getNodeId();
        return cluster.getNetwork()
                .addPartition((sender, receiver) -> (sender == nodeId) != (receiver == nodeId)
                        && !NodeIds.isLogNode(sender)
                        && !NodeIds.isLogNode(receiver));
    }

    @Test
    void restartedProcessFindsItsShardWithoutTheCoordinator() {
        scenario.runCommand(USER, B, add(5));
        scenario.holdMessages(envelope -> envelope.message() instanceof PlacementMessage);
        home.getProcess().crash();
        scenario.runFor(3_000);
        home.restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntil(
                "the process is ready",
                () -> home.getNewestInstance().host().findReadinessError().isEmpty());

        assertThat(Scenario.getLastResult(scenario.runCommand(USER, B, add(1), GET)))
                .isEqualTo(new Value.Int(6));
    }

    @Test
    void failsAndDelaysNoRequestInARollingRestart() {
        for (ShardNode node : cluster.getShardNodes("s1")) {
            ShardNode.Instance instance = node.getNewestInstance();
            instance.process().execute(() -> instance.host().stop(instance.process()::crash));
            while (!instance.process().isCrashed()) {
                sendCommands(100);
            }
            node.restart(SimulatedStore.Recovery.INTACT);
            while (node.getNewestInstance().host().findReadinessError().isPresent()) {
                sendCommands(100);
            }
        }
        sendCommands(8_000);
        waitForResponses();

        assertThat(startMillisByRequest).allSatisfy((request, startMillis) -> {
            assertThat(request.isAcknowledged()).as("%s", request).isTrue();
            assertThat(request.getEndMillis() - startMillis).isLessThan(Leases.DURATION_MILLIS);
        });
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(startMillisByRequest.size()));
        assertThat(listMoves()).hasSize(4).noneMatch(Move::failover);
        scenario.assertPromisesHold();
    }

    @Test
    void keepsServingWhileALongCallDelaysTheHandover() {
        ClientRequest sleeper =
                scenario.startCommand(USER, A, call(Program.createCommand(B, new Instruction.Sleep(2_000), add(1))));
        scenario.runFor(100);
        ShardNode.Instance instance = home.getNewestInstance();
        instance.process().execute(() -> instance.host().stop(instance.process()::crash));
        sendCommands(4_000);
        waitForResponses();

        assertThat(sleeper.isAcknowledged()).isTrue();
        assertThat(startMillisByRequest)
                .allSatisfy((request, startMillis) ->
                        assertThat(request.getEndMillis() - startMillis).isLessThan(Leases.DURATION_MILLIS));
        assertThat(startMillisByRequest.keySet()).allMatch(ClientRequest::isAcknowledged);
        assertThat(listMoves()).extracting(Move::failover).containsExactly(false);
    }

    @Test
    void movesNothingWhenTheLogStallsOrIsCutOff() {
        cluster.getGroupLog(home.getInfo().group()).setStalled(true);
        sendCommands(3_000);
        cluster.getGroupLog(home.getInfo().group()).setStalled(false);
        waitForResponses();
        Runnable heal = cluster.getNetwork()
                .addPartition((sender, receiver) -> NodeIds.isLogNode(sender) != NodeIds.isLogNode(receiver));
        scenario.runFor(20_000);
        heal.run();
        scenario.runFor(20_000);

        assertThat(listMoves()).isEmpty();
        scenario.assertPromisesHold();
    }

    @Test
    void finishesARepairWhileTheHomeProcessStaysDown() {
        scenario.runCommand(USER, B, add(5));
        scenario.runCommand(FORGER, B, add(100));
        home.getProcess().crash();
        scenario.startRepair();
        scenario.waitForDone();
        home.restart(SimulatedStore.Recovery.WIPED);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(5));
        scenario.assertPromisesHold();
    }

    @Test
    void stopsAGroupThatLacksWhatOnlyAStandbyHasSeen() {
        GroupBackup backup = GroupBackup.create(cluster, 1);
        ServiceKey key = findKeyInGroup(1);
        scenario.runCommand(USER, key, add(5));
        scenario.runFor(1_000);
        scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.LineageEnvelope);
        cluster.getShardNodes().stream()
                .filter(node -> node.getInfo().group() == 1)
                .forEach(node -> node.getProcess().crash());
        Scenario.Hold stops =
                scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.GroupStopped);
        backup.restore();

        assertThat(stops.waitForMessage().message().toString()).contains("has acknowledgements that this log lacks");
        scenario.runFor(20_000);
        assertThat(cluster.listServingInstances(scenario.getShard(key).getInfo()))
                .isEmpty();
    }

    @Test
    void invariantsDetectAGrantBeforeTheLeaseHasEnded() {
        Runnable removeFilter = cluster.getNetwork()
                .addFilter(envelope -> envelope.sender() == home.getNodeId()
                                && envelope.message() instanceof StreamMessage.Append append
                        ? envelope.withMessage(new StreamMessage.Append(
                                append.writerEpoch(),
                                append.sequence(),
                                append.firstPosition(),
                                append.recordCount(),
                                append.records(),
                                append.idLimitMillis(),
                                append.summary(),
                                true))
                        : envelope);
        scenario.runFor(300);
        removeFilter.run();

        assertThat(scenario.getSimulation().finish())
                .anyMatch(violation -> violation.toString().contains("had a lease"));
    }

    @Test
    void repairsAServiceThatWasAddedAfterAnEarlierRepair() {
        scenario.startRepair();
        scenario.waitForDone();
        ServiceKey added = new ServiceKey("added", "k");
        ShardNode addedNode = cluster.startShard(added.service(), 1);
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(
                        0,
                        new MetadataCommand.ChangeLayout(
                                new LayoutChange.AddService(added.service(), List.of(addedNode.getInfo()))));
        scenario.runFor(2_000);
        scenario.runCommand(FORGER, A, call(Program.createCommand(added, add(100))));
        // The sender recovers this child request in a process whose cluster file lacks the receiver.
        scenario.runCommand(USER, B, new Instruction.Send(Program.createCommand(added, add(5)), 1_000));
        scenario.holdMessages(envelope -> envelope.message() instanceof PlacementMessage);
        Scenario.Hold directives =
                scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.ShardDirective);
        for (ShardNode node : cluster.getShardNodes("s1")) {
            node.getProcess().crash();
            node.restart(SimulatedStore.Recovery.WIPED);
        }
        scenario.runFor(3_000);
        directives.discard();
        scenario.startRepair();

        scenario.assertPromisesHold();
        assertThat(scenario.readField(added)).isEqualTo(new Value.Int(5));
    }

    @Test
    void doesNotForwardACommandAgainThatHasRecordedARead() {
        ShardNode.Instance owner =
                cluster.listServingInstances(scenario.getShard(A).getInfo()).getFirst();
        Program program = Program.createCommand(A, GET, new Instruction.Sleep(4_000), add(1));
        ClientRequest request = scenario.getSimulation().getClients().submit(owner, USER, program);
        scenario.runFor(500);
        int nodeId = owner.nodeId();
        Runnable heal = cluster.getNetwork().addPartition((sender, _) -> sender == nodeId);
        scenario.runFor(2_000);
        heal.run();

        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(scenario.listDurableRecords(A, StreamRecord.Step.class)).hasSize(1);
        scenario.assertPromisesHold();
    }

    private ServiceKey findKeyInGroup(int group) {
        return IntStream.range(0, 100)
                .mapToObj(index -> new ServiceKey("s1", "k" + index))
                .filter(key -> scenario.getShard(key).getInfo().group() == group)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the action that ends the failure. */
    private Runnable startFailure(Failure failure) {
        int nodeId = home.getNodeId();
        SimulatedNetwork network = cluster.getNetwork();
        return switch (failure) {
            case KILL -> {
                home.getProcess().crash();
                yield () -> home.restart(SimulatedStore.Recovery.UNFLUSHED_LOST);
            }
            case FREEZE -> {
                home.getProcess().pause();
                yield home.getProcess()::resume;
            }
            case PARTITION -> network.addPartition((sender, receiver) -> sender == nodeId || receiver == nodeId);
            case LOG_PARTITION ->
                network.addPartition((sender, receiver) -> (sender == nodeId && NodeIds.isLogNode(receiver))
                        || (receiver == nodeId && NodeIds.isLogNode(sender)));
            case ACKNOWLEDGEMENT_LOSS ->
                network.addPartition((sender, receiver) -> receiver == nodeId && NodeIds.isLogNode(sender));
        };
    }

    private void sendCommands(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += REQUEST_INTERVAL_MILLIS) {
            startMillisByRequest.put(
                    scenario.startCommand(USER, A, call(Program.createCommand(B, add(1)))),
                    cluster.getEvents().getMillis());
            scenario.runFor(REQUEST_INTERVAL_MILLIS);
        }
    }

    private void waitForResponses() {
        startMillisByRequest.keySet().forEach(scenario::waitForOutcome);
    }

    private int getOwnerId() {
        return cluster.listServingInstances(home.getInfo()).stream()
                .mapToInt(ShardNode.Instance::nodeId)
                .findFirst()
                .orElse(Member.NONE);
    }

    private List<Move> listMoves() {
        return cluster.getDurableState().getMoves();
    }
}
