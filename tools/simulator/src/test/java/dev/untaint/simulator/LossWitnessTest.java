package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.CommandResult;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.lineage.Branch;
import dev.untaint.model.lineage.HistoryMark;
import dev.untaint.model.lineage.StreamReceipt;
import dev.untaint.model.placement.Member;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.ReplicaSet;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which witnesses a log waits for, and which of two histories wins. The cluster starts with one log group. */
class LossWitnessTest {
    private final Scenario scenario =
            new Scenario(new ClusterOptions(1, 2, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Cluster cluster = scenario.getCluster();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptanceKeepsAGroupWhoseAdditionWasLost(boolean isEmpty) {
        scenario.runCommand(USER, B, set(100));
        scenario.runCommand(FORGER, B, add(1));
        GroupBackup old = isEmpty ? GroupBackup.createEmpty(cluster, 0) : GroupBackup.create(cluster, 0);
        moveStreamToNewGroup();
        scenario.runCommand(USER, B, add(400));
        scenario.startRepair();
        scenario.waitForDone();
        scenario.getSimulation().getResponder().containPrincipal(FORGER, () -> {});
        scenario.runFor(3_000);

        old.restore();
        scenario.runFor(5_000);
        old.acceptLoss();
        scenario.runFor(5_000);
        restartShard(B, getStore(B).copy());

        assertThat(cluster.getDurableState().getTopology().getShard(1).group()).isEqualTo(1);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(500));
        assertThat(cluster.getDurableState().getDoneEpoch()).isEqualTo(1);
        assertThat(scenario.waitForOutcome(scenario.startCommand(FORGER, B, add(1))))
                .isEqualTo(Outcome.PRINCIPAL_CONTAINED);
    }

    @Test
    void restartedMetadataGroupWaitsForAGroupWhoseAdditionWasLost() {
        scenario.runCommand(USER, B, set(100));
        GroupBackup old = GroupBackup.create(cluster, 0);
        InMemoryStore oldStoreOfA = getStore(A).copy();
        InMemoryStore oldStoreOfB = getStore(B).copy();
        moveStreamToNewGroup();
        scenario.runCommand(USER, B, set(500));
        var messages = scenario.holdMessages(
                envelope -> NodeIds.isLogNode(envelope.sender()) && NodeIds.getGroup(envelope.sender()) == 1);

        old.restore();
        restartShard(A, oldStoreOfA);
        restartShard(B, oldStoreOfB);

        assertThat(cluster.getEvents().runUntil(() -> isServing(B), 8_000)).isFalse();
        messages.discard();
        scenario.waitUntil("the group stops", () -> hasGroupStopped(cluster));
    }

    @Test
    void groupThatNeverStartedDelaysARestartOnlyBriefly() {
        scenario.runCommand(USER, B, set(100));
        cluster.startGroup();
        crashGroup(1);

        GroupBackup.create(cluster, 0).restore();
        scenario.runFor(3_000);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(100));
    }

    @Test
    void restartedReplicaCoordinatesWhileAGroupIsDown() {
        moveStreamToNewGroup();
        scenario.runFor(15_000);
        crashGroup(1);

        for (LogNode node : cluster.getMetadataNodes()) {
            node.getProcess().crash();
            node.restart(SimulatedStore.Recovery.INTACT);
            scenario.runFor(2_500);
        }
        cluster.getMetadataLog().electLeader();
        scenario.runFor(3_000);

        submit(new MetadataCommand.Barrier());
    }

    @Test
    void processWithoutAStoreWaitsForTheOwnerOfAnOldLog() {
        scenario.runCommand(USER, B, set(100));
        scenario.runFor(15_000);
        GroupBackup old = GroupBackup.create(cluster, 0);
        scenario.runCommand(USER, B, set(500));
        scenario.getShard(A).getProcess().crash();

        old.restore();
        restartShard(B, new InMemoryStore());

        assertThat(cluster.getEvents().runUntil(() -> isServing(B), 5_000)).isFalse();
        scenario.waitUntilServing(B);
    }

    @Test
    void storeOfAHistoryWithoutStepsDoesNotStopTheRestoredLog() {
        scenario.runCommand(USER, B, set(500));
        scenario.getShard(A).getProcess().crash();
        GroupBackup complete = startEmptyHistory();
        scenario.runFor(3_000);

        complete.restore();
        scenario.runFor(3_000);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(500));
    }

    @Test
    void historyWithoutStepsSetsNoStoreAside() {
        scenario.runCommand(USER, B, set(500));
        scenario.runFor(2_000);
        InMemoryStore store = getStore(B).copy();
        scenario.getShard(A).getProcess().crash();
        startEmptyHistory();

        restartShard(B, store);

        scenario.waitUntil("the group stops", () -> hasGroupStopped(cluster));
        assertThat(getStore(B).findSetAsideCopy()).isNull();
    }

    @Test
    void runningStandbyStopsALaterHistoryThatAnotherProcessHasWritten() {
        var replicated = new Scenario(
                new ClusterOptions(1, 2, 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        Cluster nodes = replicated.getCluster();
        replicated.runCommand(USER, B, set(500));
        replicated.runFor(8_000);
        ShardNode home = replicated.getShard(B);
        ShardNode witness = nodes.getShardNodes(B.service()).stream()
                .filter(node -> !node.equals(home))
                .findFirst()
                .orElseThrow();
        // Only the standby's polls for the shard of B get through later, so that no other stream witnesses the loss.
        replicated.holdMessages(envelope -> envelope.sender() == witness.getNodeId() && envelope.route() == null);
        var polls = replicated.holdMessages(envelope -> envelope.sender() == witness.getNodeId());
        nodes.getShardNodes().stream()
                .filter(node -> !node.equals(witness))
                .forEach(node -> node.getProcess().crash());
        GroupBackup.createEmpty(nodes, 0).restore();
        home.restart(SimulatedStore.Recovery.WIPED);
        replicated.waitUntilServing(B);
        replicated.runCommand(USER, B, set(1));

        polls.discard();

        replicated.waitUntil("the group stops", () -> hasGroupStopped(nodes));
    }

    @Test
    void falseClaimOfALossStopsNoGroupWhoseLeaderHasAcceptedTheShard() {
        claimLoss(false);

        assertThat(hasGroupStopped(cluster)).isFalse();
    }

    @Test
    @ExpectedFailure(message = "the group has stopped")
    void falseClaimOfALossStopsNoGroupAfterAnElection() {
        claimLoss(true);

        assertThat(hasGroupStopped(cluster)).as("the group has stopped").isFalse();
    }

    @Test
    void emptyLogServesNothingBeforeARunningProcessHasReportedTheLoss() {
        scenario.runCommand(USER, A, set(500));
        scenario.runCommand(USER, B, set(500));
        int witnessId = scenario.getShard(A).getNodeId();
        var reports = scenario.holdMessages(envelope -> envelope.sender() == witnessId);

        GroupBackup.createEmpty(cluster, 0).restore();
        restartShard(B, new InMemoryStore());
        boolean hasServed = cluster.getEvents().runUntil(() -> isServing(B), 5_000);
        reports.discard();

        scenario.waitUntil("the group stops", () -> hasGroupStopped(cluster));
        assertThat(hasServed).as("a process with an empty store serves").isFalse();
    }

    @Test
    void oldLogServesNothingBeforeTheLatestOwnerHasReportedTheLoss() {
        var replicated = new Scenario(
                new ClusterOptions(1, 2, 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        Cluster nodes = replicated.getCluster();
        replicated.runCommand(USER, B, set(100));
        replicated.runFor(8_000);
        ShardNode home = replicated.getShard(B);
        nodes.getShardNodes(A.service()).forEach(node -> node.getProcess().crash());
        home.getProcess().crash();
        GroupBackup old = GroupBackup.create(nodes, 0);
        replicated.waitUntil(
                "the standby serves",
                () -> !nodes.listServingInstances(home.getInfo()).isEmpty());
        int ownerId = nodes.listServingInstances(home.getInfo()).getFirst().nodeId();
        replicated.runFor(2_000);

        // The log nodes ignore a joined process until it has registered again.
        var reports = replicated.holdMessages(envelope -> envelope.sender() == ownerId);
        old.restore();
        home.restart(SimulatedStore.Recovery.INTACT);
        boolean hasServed = nodes.getEvents()
                .runUntil(() -> home.getNewestInstance().shard().isServing(), 5_000);
        reports.discard();

        replicated.waitUntil("the group stops", () -> hasGroupStopped(nodes));
        assertThat(hasServed).as("a process with an old store serves").isFalse();
    }

    @Test
    void firstStartWaitsOnlyForAProcessThatIsDown() {
        assertThat(cluster.getEvents().getMillis()).isLessThan(2_000);
        scenario.getShard(A).getProcess().crash();

        GroupBackup.createEmpty(cluster, 0).restore();
        restartShard(B, new InMemoryStore());

        assertThat(cluster.getEvents().runUntil(() -> isServing(B), 8_000)).isTrue();
    }

    @Test
    void runningOwnerWaitsForNoWitnessAfterARestartOfItsLog() {
        scenario.runCommand(USER, B, set(500));
        scenario.getShard(A).getProcess().crash();
        long restartMillis = cluster.getEvents().getMillis();

        GroupBackup.create(cluster, 0).restore();

        assertThat(scenario.runCommand(USER, B, add(1)).getEndMillis()).isLessThan(restartMillis + 3_000);
    }

    /** One restored peer is enough to elect the replica that was paused, so the other need never reach it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void trueClaimStopsALeaderThatWasPausedDuringTheLoss(int restartedPeerCount) {
        LogNode survivor = cluster.getLogNodes().getFirst();
        List<LogNode> peers = cluster.getLogNodes().subList(1, NodeIds.REPLICA_COUNT);
        electLeader(cluster.getGroupLog(0), peers.getFirst());
        electLeader(cluster.getMetadataLog(), peers.getFirst());
        scenario.runCommand(USER, B, set(1));
        scenario.runFor(2_000);
        survivor.getProcess().pause();
        scenario.runCommand(USER, B, set(100));
        // Only the owner of B witnesses the loss: the metadata group's receipts are restored with the log.
        scenario.getShard(A).getProcess().crash();
        GroupBackup old = GroupBackup.create(cluster, 0);
        scenario.runCommand(USER, B, set(500));

        peers.forEach(node -> node.getProcess().crash());
        old.restoreNodes(peers.subList(0, restartedPeerCount));
        survivor.getProcess().resume();
        cluster.getGroupLog(0).deliverDelayedEntries();
        electLeader(cluster.getGroupLog(0), survivor);
        scenario.runFor(5_000);

        assertThat(hasGroupStopped(cluster)).as("the group has stopped").isTrue();
    }

    @Test
    @ExpectedFailure(message = "the group has stopped")
    void falseClaimOfALossStopsNoGroupAfterARestart() {
        claimLoss(false);

        GroupBackup.create(cluster, 0).restore();
        scenario.runFor(5_000);

        assertThat(hasGroupStopped(cluster)).as("the group has stopped").isFalse();
    }

    @Test
    void claimUnderTheIdOfAJoinedProcessStopsNoGroup() {
        scenario.runCommand(USER, B, set(500));
        var mark = new HistoryMark(1, new Branch(1, Long.MAX_VALUE, 0), 1);
        var claim = new StreamMessage.CheckReceipt(new StreamReceipt(mark, 0, Long.MAX_VALUE));

        cluster.getLogNodes()
                .forEach(node ->
                        cluster.getNetwork().inject(new Envelope(NodeIds.FIRST_JOINED_NODE, node.getNodeId(), claim)));
        scenario.runFor(1_000);

        assertThat(hasGroupStopped(cluster)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptanceKeepsARemovalThatARunningProcessRemembers(boolean isJoinLost) {
        GroupBackup beforeJoin = GroupBackup.create(cluster, 0);
        Member member = cluster.startJoinedNode(B.service()).createMember();
        submit(new MetadataCommand.SaveMember(member));
        GroupBackup old = isJoinLost ? beforeJoin : GroupBackup.create(cluster, 0);
        submit(new MetadataCommand.SetMemberState(member.name(), Member.State.REMOVED));
        scenario.runCommand(USER, B, set(500));
        scenario.runFor(2_000);

        old.restore();
        scenario.waitUntil("the group stops", () -> hasGroupStopped(cluster));
        scenario.runFor(1_000);
        old.acceptLoss();
        scenario.runFor(10_000);

        assertThat(cluster.getMetadataNodes().getFirst().getCoordinator().findMemberConflict(member))
                .contains("has been removed");
    }

    @Test
    @ExpectedFailure(message = "the write that only the store has")
    void acceptanceAdoptsAStoreThatIsAheadOfTheLog() {
        GroupBackup old = GroupBackup.create(cluster, 0);
        scenario.runCommand(USER, B, set(500));
        scenario.runFor(2_000);

        scenario.restoreAndAcceptLoss(old);

        assertThat(scenario.readField(B))
                .as("the write that only the store has")
                .isEqualTo(new Value.Int(500));
    }

    @Test
    void acceptanceKeepsTheRemovalOfAProcessThatOwnsAShardAgain() {
        ShardNode home = scenario.getShard(B);
        ShardNode joined = cluster.startJoinedNode(B.service());
        Member member = joined.createMember();
        submit(new MetadataCommand.SaveMember(member));
        scenario.runFor(5_000);
        submit(new MetadataCommand.SetMemberState(home.getInfo().getName(), Member.State.DRAINING));
        scenario.runFor(5_000);
        submit(new MetadataCommand.SetMemberState(home.getInfo().getName(), Member.State.ACTIVE));
        scenario.runFor(2_000);
        GroupBackup old = GroupBackup.create(cluster, 0);
        submit(new MetadataCommand.SetMemberState(member.name(), Member.State.DRAINING));
        scenario.runFor(5_000);
        submit(new MetadataCommand.SetMemberState(member.name(), Member.State.REMOVED));
        scenario.runCommand(USER, B, set(500));
        scenario.runFor(2_000);
        // As in the transport, a process that knows of the removal refuses the removed one.
        Set<Integer> separatedIds = Set.of(home.getNodeId(), joined.getNodeId());
        cluster.getNetwork()
                .addPartition((sender, receiver) ->
                        sender != receiver && separatedIds.containsAll(List.of(sender, receiver)));

        old.restore();
        scenario.waitUntil("the group stops", () -> hasGroupStopped(cluster));
        scenario.runFor(1_000);
        home.getProcess().pause();
        old.acceptLoss();
        scenario.runFor(10_000);
        assertThat(cluster.listServingInstances(home.getInfo())).containsExactly(joined.getNewestInstance());
        home.getProcess().resume();
        scenario.runFor(5_000);

        assertThat(cluster.getMetadataNodes().getFirst().getCoordinator().findMemberConflict(member))
                .contains("has been removed");
        cluster.getNetwork()
                .addPartition((sender, receiver) -> sender == member.nodeId() || receiver == member.nodeId());
        scenario.runFor(10_000);
        assertThat(cluster.listServingInstances(home.getInfo())).containsExactly(home.getNewestInstance());
    }

    /** The lost entries have either activated the home again, or added another process. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptanceKeepsTheRemovalOfTheLastActiveProcess(boolean isSuccessorJoined) {
        ShardNode home = scenario.getShard(B);
        Member member = cluster.startJoinedNode(B.service()).createMember();
        submit(new MetadataCommand.SaveMember(member));
        scenario.runFor(5_000);
        submit(new MetadataCommand.SetMemberState(home.getInfo().getName(), Member.State.DRAINING));
        scenario.runFor(5_000);
        GroupBackup old = GroupBackup.create(cluster, 0);
        ShardNode successor = isSuccessorJoined ? cluster.startJoinedNode(B.service()) : home;
        submit(
                isSuccessorJoined
                        ? new MetadataCommand.SaveMember(successor.createMember())
                        : new MetadataCommand.SetMemberState(home.getInfo().getName(), Member.State.ACTIVE));
        submit(new MetadataCommand.SetMemberState(member.name(), Member.State.DRAINING));
        scenario.runFor(5_000);
        submit(new MetadataCommand.SetMemberState(member.name(), Member.State.REMOVED));
        scenario.runCommand(USER, B, set(500));
        scenario.runFor(2_000);
        cluster.getNetwork()
                .addPartition((sender, receiver) -> sender == member.nodeId() || receiver == member.nodeId());

        old.restore();
        scenario.waitUntil("the group stops", () -> hasGroupStopped(cluster));
        scenario.runFor(1_000);
        old.acceptLoss();
        scenario.runFor(1_000);
        // A real process registers again twice a second.
        submit(new MetadataCommand.SaveMember(successor.createMember()));
        scenario.runFor(30_000);

        Coordinator coordinator = cluster.getMetadataNodes().getFirst().getCoordinator();
        assertThat(coordinator.findMemberConflict(member)).contains("has been removed");
        assertThat(coordinator.getPlacementStatus().state().table().members())
                .contains(
                        home.createMember().withState(isSuccessorJoined ? Member.State.DRAINING : Member.State.ACTIVE));
        assertThat(cluster.listServingInstances(home.getInfo())).containsExactly(successor.getNewestInstance());
    }

    /** Neither drained process runs at the acceptance, and only one of them returns. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorThatIsDownAtTheAcceptanceServesAfterItsRestart(boolean isSuccessorJoined) {
        ShardNode home = scenario.getShard(B);
        ShardNode removed = cluster.startJoinedNode(B.service());
        Member member = removed.createMember();
        ShardNode joined = cluster.startJoinedNode(B.service());
        submit(new MetadataCommand.SaveMember(member));
        submit(new MetadataCommand.SaveMember(joined.createMember()));
        scenario.runFor(5_000);
        for (ShardNode node : List.of(home, joined)) {
            submit(new MetadataCommand.SetMemberState(node.createMember().name(), Member.State.DRAINING));
        }
        scenario.runFor(5_000);
        GroupBackup old = GroupBackup.create(cluster, 0);
        ShardNode successor = isSuccessorJoined ? joined : home;
        submit(new MetadataCommand.SetMemberState(successor.createMember().name(), Member.State.ACTIVE));
        submit(new MetadataCommand.SetMemberState(member.name(), Member.State.DRAINING));
        scenario.runFor(5_000);
        submit(new MetadataCommand.SetMemberState(member.name(), Member.State.REMOVED));
        scenario.runCommand(USER, A, set(500));
        scenario.runFor(2_000);
        home.getProcess().crash();
        joined.getProcess().crash();

        old.restore();
        scenario.waitUntil("the group stops", () -> hasGroupStopped(cluster));
        scenario.runFor(1_000);
        old.acceptLoss();
        scenario.runFor(15_000);
        Coordinator coordinator = cluster.getMetadataNodes().getFirst().getCoordinator();
        assertThat(coordinator.findMemberConflict(member)).contains("has been removed");
        // It has reported its own removal. The simulated network, unlike the real one, would still accept it.
        removed.getProcess().crash();
        successor.restart(SimulatedStore.Recovery.INTACT);
        scenario.runFor(30_000);

        assertThat(cluster.listServingInstances(home.getInfo())).containsExactly(successor.getNewestInstance());
    }

    /** The joined process is the only witness, and the log nodes ignore it until it has registered again. */
    @Test
    @ExpectedFailure(message = "a home with an empty store serves")
    void emptyLogAndHomesServeNothingBeforeAJoinedProcessHasReportedTheLoss() {
        scenario.runCommand(USER, B, set(500));
        ShardNode standby = cluster.startJoinedNode(B.service());
        submit(new MetadataCommand.SaveMember(standby.createMember()));
        scenario.runFor(5_000);

        GroupBackup.createEmpty(cluster, 0).restore();
        restartShard(A, new InMemoryStore());
        restartShard(B, new InMemoryStore());
        boolean hasServed = cluster.getEvents().runUntil(() -> isServing(B), 4_000);
        submit(new MetadataCommand.SaveMember(standby.createMember()));

        scenario.waitUntil("the group stops", () -> hasGroupStopped(cluster));
        assertThat(hasServed).as("a home with an empty store serves").isFalse();
    }

    /** Replaces the messages of the shard of {@link Scenario#B} with a receipt that the log has never given. */
    private void claimLoss(boolean electsLeader) {
        scenario.runCommand(USER, B, set(500));
        int nodeId = scenario.getShard(B).getNodeId();
        var claim = new StreamMessage.CheckReceipt(
                new StreamReceipt(HistoryMark.EMPTY.withPosition(1_000_000), 0, Long.MAX_VALUE));
        cluster.getNetwork().addFilter(envelope -> {
            if (envelope.sender() == nodeId && envelope.message() instanceof StreamMessage.FromShard) {
                return envelope.withMessage(claim);
            }
            return envelope;
        });
        scenario.runFor(300);
        if (electsLeader) {
            cluster.getGroupLog(0).electLeader();
        }
        scenario.runFor(5_000);
    }

    /** Restarts the log and the shard of {@link Scenario#B} on empty disks, and returns the log's earlier ones. */
    private GroupBackup startEmptyHistory() {
        GroupBackup complete = GroupBackup.create(cluster, 0);
        GroupBackup.createEmpty(cluster, 0).restore();
        restartShard(B, new InMemoryStore());
        scenario.waitUntilServing(B);
        return complete;
    }

    private void moveStreamToNewGroup() {
        cluster.startGroup();
        for (LayoutChange change : List.of(new LayoutChange.AddGroup(1), new LayoutChange.MoveStream(1, 1))) {
            submit(new MetadataCommand.ChangeLayout(change));
            scenario.waitUntil(
                    change + " is complete", () -> !cluster.getDurableState().hasTransfer());
        }
    }

    private static void electLeader(ReplicaSet<?> log, LogNode node) {
        do {
            log.electLeader();
        } while (Objects.requireNonNull(log.findLeader()).getNodeId() != node.getNodeId());
    }

    private void crashGroup(int group) {
        cluster.getLogNodes().stream()
                .filter(node -> NodeIds.getGroup(node.getNodeId()) == group)
                .forEach(node -> node.getProcess().crash());
    }

    private void submit(MetadataCommand command) {
        List<CommandResult> results = new ArrayList<>();
        Coordinator coordinator =
                Objects.requireNonNull(cluster.getMetadataLog().findLeader()).getStateMachine();
        coordinator.submit(command, results::add);
        scenario.waitUntil(command + " is applied", () -> !results.isEmpty());
        assertThat(results).singleElement().isInstanceOf(CommandResult.Accepted.class);
    }

    private static boolean hasGroupStopped(Cluster cluster) {
        var leader = cluster.getGroupLog(0).findLeader();
        return leader != null && leader.getStateMachine().getLineage().isStopped();
    }

    private boolean isServing(ServiceKey key) {
        return scenario.getShard(key).getNewestInstance().shard().isServing();
    }

    private InMemoryStore getStore(ServiceKey key) {
        return scenario.getShard(key).getNewestInstance().store().getContents();
    }

    private void restartShard(ServiceKey key, InMemoryStore store) {
        scenario.getShard(key).getProcess().crash();
        scenario.getShard(key).getNewestInstance().store().replaceContents(store);
        scenario.getShard(key).restart(SimulatedStore.Recovery.INTACT);
    }
}
