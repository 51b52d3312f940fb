package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.History;
import dev.untaint.control.coordinator.AdminToken;
import dev.untaint.control.coordinator.CommandResult;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.Shard;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that has lost acknowledged entries stops, and goes on only with its data or an operator's acceptance. */
class LossTest {
    private final Scenario scenario = new Scenario();
    private final Cluster cluster = scenario.getCluster();

    @BeforeEach
    void writeInitialValues() {
        scenario.runCommand(USER, A, set(10));
        scenario.runCommand(USER, B, set(10));
        scenario.runFor(2_000);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void groupStopsUntilItsDisksAreBack(boolean isEmpty, boolean shardRestarts) {
        GroupBackup old = isEmpty ? GroupBackup.createEmpty(cluster, 0) : GroupBackup.create(cluster, 0);
        scenario.runCommand(USER, A, set(500));
        scenario.runFor(1_500);
        GroupBackup complete = GroupBackup.create(cluster, 0);

        old.restore();
        if (shardRestarts) {
            restartShard(A, getStore(A));
        }
        assertStopped(A, 0);
        assertThat(readStoredValue(getStore(A), A)).isEqualTo(new Value.Int(500));

        complete.restore();
        assertValue(A, 500);
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptanceSetsAsideAStoreThatIsAhead(boolean shardIsDown) {
        GroupBackup old = GroupBackup.create(cluster, 1);
        scenario.runCommand(USER, B, set(500));
        old.restore();
        assertStopped(B, 1);
        scenario.runCommand(USER, A, add(1));

        if (shardIsDown) {
            scenario.getShard(B).getProcess().crash();
        }
        old.acceptLoss();
        scenario.runFor(2_000);
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);

        assertValue(B, 10);
        assertSetAside(B, 500);
        assertThat(getCoordinator().getAdminRecords().listAuditEntries(Long.MAX_VALUE, 10))
                .extracting(
                        entry -> entry.action().name() + " " + entry.action().target())
                .containsExactly("loss.accept log group 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void metadataGroupWitnessesALossThatNoShardRemembers(boolean isEmpty) {
        GroupBackup old = isEmpty ? GroupBackup.createEmpty(cluster, 1) : GroupBackup.create(cluster, 1);
        scenario.runCommand(USER, B, set(500));
        scenario.runFor(6_000);

        GroupBackup.create(cluster, 0).restore();
        old.restore();
        restartShard(B, new InMemoryStore());

        assertStopped(B, 1);
    }

    @Test
    void committedRepairWitnessesALossThatNoReceiptCovers() {
        scenario.runCommand(FORGER, B, add(100));
        GroupBackup old = GroupBackup.create(cluster, 1);
        var checks = scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.LineageEnvelope);
        runRepair(1_000, 1);

        old.restore();
        checks.discard();
        restartShard(B, new InMemoryStore());

        assertStopped(B, 1);
    }

    @Test
    void oldGroupWaitsForTheMetadataGroupAcrossElections() {
        GroupBackup old = GroupBackup.create(cluster, 1);
        scenario.runCommand(USER, B, set(500));
        scenario.runFor(3_000);
        var checks = scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.LineageEnvelope);

        old.restore();
        restartShard(B, new InMemoryStore());
        scenario.runFor(15_000);
        cluster.getGroupLog(1).electLeader();
        scenario.runFor(15_000);

        assertThat(scenario.waitForOutcome(scenario.startQuery(B, GET))).isEqualTo(Outcome.UNAVAILABLE);
        checks.discard();
        assertStopped(B, 1);
    }

    @Test
    void emptyGroupWaitsForTheMetadataGroup() {
        var checks = scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.LineageEnvelope);
        GroupBackup.createEmpty(cluster, 1).restore();
        restartShard(B, new InMemoryStore());
        scenario.runFor(10_000);

        assertThat(scenario.waitForOutcome(scenario.startQuery(B, GET))).isEqualTo(Outcome.UNAVAILABLE);
        checks.discard();
        assertStopped(B, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void storeOfACopyThatRanOnIsSetAsideAtAnyPosition(int writeCount) {
        InMemoryStore otherStore = runOtherHistory(writeCount).store;

        restartShard(B, otherStore);

        assertValue(B, 12);
        assertSetAside(B, 10 + 100L * writeCount);
    }

    @Test
    void runningShardTakesNoAcknowledgementFromTheLogOfACopyThatRanOn() {
        runOtherHistory(3).group.restore();

        ClientRequest command = scenario.startCommand(USER, B, add(1));

        assertStopped(B, 1);
        assertThat(command.isAcknowledged()).isFalse();
    }

    @Test
    void resumedGroupAppliesTheRepairsThatItLost() {
        scenario.runCommand(FORGER, A, add(100));
        scenario.runCommand(
                USER, B, call(Program.createQuery(A, GET)), add(100), new Instruction.Emit(EffectType.PAYOUT, 15_000));
        scenario.runFor(3_000);
        scenario.runCommand(FORGER, B, add(1_000));
        scenario.runCommand(USER, B, add(1));
        GroupBackup old = GroupBackup.create(cluster, 1);
        runRepair(2_000, 1);
        runRepair(20_000, 2);

        old.restore();
        assertStopped(B, 1);
        scenario.runFor(15_000);
        old.acceptLoss();
        scenario.waitUntilServing(B);
        scenario.runCommand(USER, A, call(Program.createCommand(B, add(1))));

        assertValue(B, 12);
        scenario.runCommand(FORGER, B, add(7));
        runRepair(1_000, 3);
        assertValue(B, 12);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).isEmpty();
    }

    @Test
    void resumedMetadataGroupTakesOverRepairsAndContainmentsAndRevokesTokens() {
        submit(new MetadataCommand.AddToken(new AdminToken("stolen", AdminToken.Role.OPERATOR, "hash", "root", 0)));
        scenario.runCommand(FORGER, A, add(100), call(Program.createCommand(B, add(100))));
        GroupBackup old = GroupBackup.create(cluster, 0);
        submit(new MetadataCommand.RevokeToken("stolen"));
        scenario.getSimulation().getResponder().containPrincipal(FORGER, () -> {});
        for (int election = 0; election < 3; election++) {
            cluster.getMetadataLog().electLeader();
            scenario.runFor(500);
        }
        runRepair(20_000, 1);

        old.restore();
        assertStopped(A, 0);
        assertThat(getCoordinator().isLeader()).isFalse();
        old.acceptLoss();

        assertValue(A, 10);
        assertThat(scenario.waitForOutcome(scenario.startCommand(FORGER, A, add(1))))
                .isEqualTo(Outcome.PRINCIPAL_CONTAINED);
        assertThat(getCoordinator().getAdminRecords().listTokens()).isEmpty();
        runRepair(1_000, 2);
        assertThat(cluster.getDurableState().getRepairs())
                .extracting(Repair::id)
                .containsExactly(1L, 2L);
        assertThat(scenario.runCommand(USER, A, call(Program.createCommand(B, add(1))))
                        .getResponse()
                        .epoch())
                .isEqualTo(2);
        assertValue(B, 11);
    }

    @Test
    void effectWhoseAttemptMayBeLostIsUnknown() {
        scenario.runCommand(
                FORGER,
                B,
                new Instruction.Emit(EffectType.PAYOUT, 2_000),
                new Instruction.Emit(EffectType.PAYOUT, 600_000));
        GroupBackup old = GroupBackup.create(cluster, 1);
        scenario.runFor(4_000);
        runRepair(10_000, 1);
        int statusCount = scenario.listEffectStatuses(B).size();

        old.restore();
        assertStopped(B, 1);
        old.acceptLoss();
        scenario.waitUntilServing(B);
        scenario.runFor(3_000);

        assertThat(scenario.listEffectStatuses(B).stream().skip(statusCount))
                .containsExactlyInAnyOrder(EffectStatus.UNKNOWN, EffectStatus.CANCELLED);
    }

    @Test
    void childWhoseCompletionIsLostEndsWithoutRunningAgain() {
        scenario.runCommand(USER, B, new Instruction.Send(Program.createCommand(A, add(1)), 1_000));
        GroupBackup old = GroupBackup.create(cluster, 1);
        scenario.runFor(3_000);
        scenario.runCommand(USER, B, new Instruction.Send(Program.createCommand(A, add(100)), 0));
        scenario.runFor(3_000);

        old.restore();
        assertStopped(B, 1);
        old.acceptLoss();
        scenario.waitUntilServing(B);
        scenario.runFor(5_000);

        assertThat(Objects.requireNonNull(cluster.getGroupLog(1).findLeader())
                        .getStateMachine()
                        .getStreams())
                .extracting(stream -> stream.summary().pendingSends())
                .containsExactly(0L);
        assertValue(A, 111);
    }

    @Test
    void logGroupWitnessesALostRevocation() {
        submit(new MetadataCommand.AddToken(new AdminToken("stolen", AdminToken.Role.OPERATOR, "hash", "root", 0)));
        GroupBackup old = GroupBackup.create(cluster, 0);
        submit(new MetadataCommand.RevokeToken("stolen"));
        scenario.runFor(500);

        old.restore();
        restartShard(A, new InMemoryStore());

        assertStopped(A, 0);
        assertThat(getCoordinator().isLeader()).isFalse();
        assertThat(getCoordinator().getLineage().getError()).contains("log group 1 has seen", "--group 0");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void groupThatLostTheMoveOfAStreamDoesNotServeItAgain(int sourceGroup) {
        ServiceKey key = sourceGroup == 0 ? A : B;
        GroupBackup old = GroupBackup.create(cluster, sourceGroup);
        submit(new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(sourceGroup, 1 - sourceGroup)));
        scenario.waitUntil(
                "the move is complete", () -> !cluster.getDurableState().hasTransfer());
        scenario.runCommand(USER, key, set(500));
        scenario.runFor(1_000);

        old.restore();
        restartShard(key, getStore(key));
        scenario.runFor(9_000);
        assertThat(Objects.requireNonNull(cluster.getGroupLog(sourceGroup).findLeader())
                        .getStateMachine()
                        .getLineage()
                        .isStopped())
                .isTrue();
        old.acceptLoss();

        assertValue(key, 500);
        scenario.runCommand(FORGER, key, add(1));
        runRepair(1_000, 1);
        assertValue(key, 500);
    }

    @Test
    void lostMoveRevivesNoEarlierCopyOfTheStream() {
        scenario.runCommand(FORGER, B, set(999), new Instruction.Emit(EffectType.PAYOUT, 15_000));
        moveStreamOfB(0);
        runRepair(10_000, 1);
        GroupBackup old = GroupBackup.create(cluster, 1);
        moveStreamOfB(1);
        scenario.runFor(2_000);

        old.restore();
        assertStopped(B, 1);
        old.acceptLoss();

        scenario.waitUntilServing(B);
        scenario.runCommand(USER, B, add(1));
        scenario.runCommand(FORGER, B, add(7));
        runRepair(1_000, 2);
        assertValue(B, 1);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).isEmpty();
    }

    @Test
    void acceptanceFollowsAStreamIntoAnotherGroup() {
        GroupBackup old = GroupBackup.create(cluster, 1);
        scenario.runCommand(USER, B, set(500));
        scenario.runFor(3_000);
        InMemoryStore storeAhead = getStore(B).copy();
        old.restore();
        assertStopped(B, 1);
        old.acceptLoss();
        scenario.waitUntilServing(B);
        moveStreamOfB(0);
        GroupBackup.create(cluster, 0).restore();

        restartShard(B, storeAhead);

        assertValue(B, 10);
        assertValue(A, 10);
        assertSetAside(B, 500);
    }

    @Test
    void streamMovesOnlyAfterItsShardHasAppliedALostRepairAgain() {
        scenario.runCommand(FORGER, B, add(100));
        GroupBackup old = GroupBackup.create(cluster, 1);
        runRepair(1_000, 1);
        old.restore();
        assertStopped(B, 1);
        scenario.getShard(B).getProcess().crash();
        old.acceptLoss();
        scenario.runFor(2_000);

        submit(new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(1, 0)));
        scenario.runFor(3_000);
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntil(
                "the move is complete", () -> !cluster.getDurableState().hasTransfer());

        assertValue(B, 10);
    }

    @Test
    void coordinatorKnowsWhetherAGroupRuns() {
        GroupBackup old = GroupBackup.create(cluster, 1);
        scenario.runCommand(USER, B, set(500));
        assertThat(getCoordinator().isGroupRunning(1)).isTrue();

        old.restore();
        assertStopped(B, 1);

        assertThat(getCoordinator().isGroupRunning(0)).isTrue();
        assertThat(getCoordinator().isGroupRunning(1)).isFalse();
    }

    @Test
    void lostMoveHidesTheRecordsInItsSource() {
        GroupBackup old = GroupBackup.create(cluster, 1);
        moveStreamOfB(0);
        scenario.runFor(2_000);

        old.restore();
        scenario.runFor(5_000);
        old.acceptLoss();
        scenario.runFor(5_000);

        History history = Objects.requireNonNull(cluster.getGroupLog(1).findLeader())
                .getStateMachine()
                .getHistory();
        List<StoredRecord> records = new ArrayList<>();
        history.scan(0, history.getEndOffset(), records::add);
        assertThat(records).isEmpty();
        assertValue(B, 10);
    }

    @Test
    void splitInProgressForgetsWhatItsSourceHasLost() {
        List<ServiceKey> keys = IntStream.range(0, 8)
                .mapToObj(index -> new ServiceKey(B.service(), "k" + index))
                .toList();
        GroupBackup old = GroupBackup.create(cluster, 1);
        keys.forEach(key -> scenario.runCommand(USER, key, set(500)));
        var reports = scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.GroupReport);
        ShardInfo added = cluster.startShard(B.service(), 0).getInfo();
        submit(new MetadataCommand.ChangeLayout(cluster.getTopology().createSplit(1, added)));
        scenario.runFor(2_000);

        var copies = scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.CopyRequest);
        old.restore();
        assertStopped(B, 1);
        old.acceptLoss();
        scenario.waitUntilServing(B);
        keys.forEach(key -> scenario.runCommand(USER, key, set(1)));
        copies.discard();
        reports.discard();
        scenario.waitUntil(
                "the split is complete", () -> !cluster.getDurableState().hasTransfer());

        assertThat(keys).anyMatch(key -> scenario.getShard(key).getInfo().equals(added));
        keys.forEach(key -> assertValue(key, 1));
    }

    /** A delayed report starts the handover before the new shard knows that the copy has started again. */
    @Test
    void newShardDiscardsAStoreThatItPrefetchedFromALostCopy() {
        List<ServiceKey> keys = IntStream.range(0, 8)
                .mapToObj(index -> new ServiceKey(B.service(), "k" + index))
                .toList();
        GroupBackup old = GroupBackup.create(cluster, 1);
        keys.forEach(key -> scenario.runCommand(USER, key, set(500)));
        var readyReports =
                scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.GroupReport report
                        && report.layout().progress() == ControlMessage.TransferProgress.READY);
        ShardInfo added = cluster.startShard(B.service(), 0).getInfo();
        submit(new MetadataCommand.ChangeLayout(cluster.getTopology().createSplit(1, added)));
        int targetLeaderId = readyReports.waitForMessage().sender();
        var laterReports = scenario.holdMessages(envelope ->
                envelope.message() instanceof ControlMessage.GroupReport && envelope.sender() == targetLeaderId);
        var _ = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.StreamPending);

        old.restore();
        assertStopped(B, 1);
        old.acceptLoss();
        scenario.waitUntilServing(B);
        keys.forEach(key -> scenario.runCommand(USER, key, set(1)));
        readyReports.release();
        scenario.runFor(100);
        laterReports.discard();
        scenario.waitUntil(
                "the split is complete", () -> !cluster.getDurableState().hasTransfer());

        assertThat(keys).anyMatch(key -> scenario.getShard(key).getInfo().equals(added));
        keys.forEach(key -> assertValue(key, 1));
    }

    private record OtherHistory(GroupBackup group, InMemoryStore store) {}

    /** Runs a copy of the cluster that adds 100 to B {@code writeCount} times. Then the original adds 1 twice. */
    private OtherHistory runOtherHistory(int writeCount) {
        List<GroupBackup> backups = List.of(GroupBackup.create(cluster, 0), GroupBackup.create(cluster, 1));
        InMemoryStore storeOfA = getStore(A).copy();
        InMemoryStore storeOfB = getStore(B).copy();
        for (int write = 0; write < writeCount; write++) {
            scenario.runCommand(USER, B, add(100));
        }
        scenario.runFor(20_000);
        var other = new OtherHistory(GroupBackup.create(cluster, 1), getStore(B).copy());

        cluster.getLogNodes().forEach(node -> node.getProcess().crash());
        cluster.getShardNodes().forEach(node -> node.getProcess().crash());
        scenario.runFor(1_000);
        backups.forEach(GroupBackup::restore);
        restartShard(A, storeOfA);
        restartShard(B, storeOfB);
        scenario.waitUntilServing(B);
        scenario.runCommand(USER, B, add(1));
        scenario.runCommand(USER, B, add(1));
        return other;
    }

    private void assertStopped(ServiceKey key, int group) {
        Shard shard = scenario.getShard(key).getNewestInstance().shard();
        cluster.getEvents().runUntil(() -> !shard.isServing(), Leases.EXPIRY_MILLIS);
        assertThat(cluster.getEvents().runUntil(shard::isServing, 15_000))
                .as("%s is served", key)
                .isFalse();
        ClientRequest query = scenario.startQuery(key, GET);
        assertThat(scenario.waitForOutcome(query)).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(query.getResponse().output().getMessage()).contains("accept-loss --dir DIR --group " + group);
    }

    private void assertValue(ServiceKey key, long expected) {
        assertThat(scenario.readField(key)).isEqualTo(new Value.Int(expected));
    }

    private void assertSetAside(ServiceKey key, long expected) {
        assertThat(readStoredValue(Objects.requireNonNull(getStore(key).findSetAsideCopy()), key))
                .isEqualTo(new Value.Int(expected));
    }

    private void moveStreamOfB(int group) {
        submit(new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(1, group)));
        scenario.waitUntil(
                "the move is complete", () -> !cluster.getDurableState().hasTransfer());
    }

    private void runRepair(long windowMillis, int expectedEpoch) {
        scenario.startRepair(windowMillis);
        scenario.waitUntil(
                "epoch " + expectedEpoch + " is done",
                () -> cluster.getDurableState().getRepairs().stream()
                        .anyMatch(repair -> repair.state() instanceof Repair.Done done
                                && done.commit().epoch() == expectedEpoch));
    }

    private void submit(MetadataCommand command) {
        List<CommandResult> results = new ArrayList<>();
        getCoordinator().submit(command, results::add);
        scenario.waitUntil(command + " is applied", () -> !results.isEmpty());
        assertThat(results).singleElement().isInstanceOf(CommandResult.Accepted.class);
    }

    private void restartShard(ServiceKey key, InMemoryStore store) {
        scenario.getShard(key).getProcess().crash();
        scenario.getShard(key).getNewestInstance().store().replaceContents(store);
        scenario.getShard(key).restart(SimulatedStore.Recovery.INTACT);
    }

    private Coordinator getCoordinator() {
        return Objects.requireNonNull(cluster.getMetadataLog().findLeader()).getStateMachine();
    }

    private InMemoryStore getStore(ServiceKey key) {
        return scenario.getShard(key).getNewestInstance().store().getContents();
    }

    private static Value readStoredValue(InMemoryStore store, ServiceKey key) {
        return StoreLayout.readField(store, key.key(), FIELD).value();
    }
}
