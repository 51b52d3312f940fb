package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.health.HealthFinding;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.Counter;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A healthy copy serves whenever the owner cannot, and a graceful stop fails nothing. */
class StandbyTest {
    @Test
    void reportsAndReplacesAStandbyThatIsCutOffFromItsLeader() {
        var run = new AvailabilityRun(1, 3);
        ServiceKey key = run.keys.getFirst();
        ShardNode standby = run.getStandby(key);
        int leaderId = run.getLeaderId(key);
        run.cutLink(standby.getNodeId(), leaderId, true, true);
        run.sendCommands(6_000);

        assertThat(run.getRole(standby, key)).isNotEqualTo(ShardReport.Role.STANDBY);
        assertThat(((LogNode) run.cluster.getNode(leaderId))
                        .getHealth()
                        .listFindings(run.getShard(key).group()))
                .containsExactly(new HealthFinding(HealthFinding.Kind.BROKEN_LINK, leaderId, standby.getNodeId(), 0));
        run.sendCommands(14_000);

        assertThat(run.getLeaderId(key)).isEqualTo(leaderId);
        assertThat(run.getStandby(key)).isNotEqualTo(standby);
        assertThat(run.getRole(run.getStandby(key), key)).isEqualTo(ShardReport.Role.STANDBY);
    }

    /** Without a third process, the leadership must move. */
    @ParameterizedTest
    @CsvSource({"2,true,true", "2,true,false", "2,false,true", "3,true,true", "3,true,false", "3,false,true"})
    void failsOverBesideACutOffStandby(int processCount, boolean blocksOutgoing, boolean blocksIncoming) {
        var run = new AvailabilityRun(1, processCount);
        ServiceKey key = run.keys.getFirst();
        ShardNode owner = run.getOwner(key);
        run.cutLink(run.getStandby(key).getNodeId(), run.getLeaderId(key), blocksOutgoing, blocksIncoming);
        run.sendCommands(5_000);

        owner.getProcess().crash();

        run.assertTakeover(key, owner, processCount == 2 ? 8_000 : 4_000);
    }

    /** A copy of 100 s outlasts any stop, so only the readiness protects the next process. */
    @ParameterizedTest
    @CsvSource({"INTACT,18000", "WIPED,18000", "WIPED,1000"})
    void failsNoCommandInARollingRestartWithSlowCopies(SimulatedStore.Recovery recovery, long downtimeMillis) {
        var run = new AvailabilityRun(1, 3);
        run.delayCopies(100_000);
        ServiceKey key = run.keys.getFirst();
        ShardNode owner = run.getOwner(key);
        ShardNode standby = run.getStandby(key);

        run.stopGracefully(standby);
        run.sendCommands(downtimeMillis);
        long restartMillis = run.cluster.getEvents().getMillis();
        run.restartUntilReady(standby, recovery);
        long startupMillis = run.cluster.getEvents().getMillis() - restartMillis;
        run.stopGracefully(owner);
        run.sendCommands(12_000);

        run.assertNoFailure();
        assertThat(startupMillis).isLessThan(recovery == SimulatedStore.Recovery.INTACT ? 3_000 : 105_000);
    }

    enum ShortFault {
        OWNER_PAUSE,
        OWNER_RESTART,
        GROUP_OUTAGE
    }

    @ParameterizedTest
    @EnumSource(ShortFault.class)
    void copyingProcessStaysUnreadyAcrossAShortFault(ShortFault fault) {
        var run = new AvailabilityRun(1, 2);
        ServiceKey key = run.keys.getFirst();
        ShardNode owner = run.getOwner(key);
        ShardNode standby = run.getStandby(key);
        run.stopGracefully(standby);
        holdFetches(run, standby, key);
        standby.restart(SimulatedStore.Recovery.WIPED);
        run.sendCommands(4_000);

        switch (fault) {
            case OWNER_PAUSE -> {
                owner.getProcess().pause();
                run.sendCommands(4_000);
                owner.getProcess().resume();
            }
            case OWNER_RESTART -> {
                owner.getProcess().crash();
                run.sendCommands(1_000);
                owner.restart(SimulatedStore.Recovery.INTACT);
            }
            case GROUP_OUTAGE -> {
                Runnable removeFilter = run.cluster
                        .getNetwork()
                        .addFilter(envelope -> envelope.message() instanceof StreamMessage ? null : envelope);
                run.sendCommands(6_000);
                removeFilter.run();
            }
        }
        run.sendCommands(8_000);

        assertThat(run.getRole(standby, key)).isEqualTo(ShardReport.Role.CATCHING_UP);
        assertThat(standby.getNewestInstance().host().findReadinessError()).isPresent();
    }

    /** The peer is absent briefly at the start of the process, or later for longer than 15 s. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @ExpectedFailure(message = "readiness error while copying")
    void copyingProcessStaysUnreadyAcrossAnAbsenceOfItsPeer(boolean isAbsentAtStart) {
        var run = new AvailabilityRun(1, 2);
        ServiceKey key = run.keys.getFirst();
        ShardNode owner = run.getOwner(key);
        ShardNode standby = run.getStandby(key);
        run.stopGracefully(standby);
        holdFetches(run, standby, key);
        if (isAbsentAtStart) {
            owner.getProcess().pause();
            run.sendCommands(3_000);
        }
        standby.restart(SimulatedStore.Recovery.WIPED);
        run.sendCommands(4_000);
        if (!isAbsentAtStart) {
            owner.getProcess().pause();
            run.sendCommands(18_000);
        }
        owner.getProcess().resume();
        run.sendCommands(8_000);

        assertThat(run.getRole(standby, key)).isEqualTo(ShardReport.Role.CATCHING_UP);
        assertThat(standby.getNewestInstance().host().findReadinessError())
                .as("readiness error while copying")
                .isPresent();
    }

    private static void holdFetches(AvailabilityRun run, ShardNode node, ServiceKey key) {
        run.scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Fetch
                && envelope.sender() == node.getNodeId()
                && envelope.toSentMessage() instanceof Routed routed
                && routed.senderId() == run.getShard(key).id());
    }

    /** Each takes its shard over from a process that ends, and then copies the other's. */
    @Test
    void startingProcessesDoNotWaitForEachOther() {
        var run = new AvailabilityRun(1, 3);
        List<ShardNode> nodes = run.nodes.subList(1, 3);
        ShardNode first = run.nodes.getFirst();
        nodes.forEach(run::stopGracefully);
        run.scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Fetch
                && envelope.toSentMessage() instanceof Routed routed
                && routed.senderId() != envelope.sender());
        nodes.forEach(node -> node.restart(SimulatedStore.Recovery.WIPED));
        run.sendCommands(3_000);
        first.getProcess().crash();
        run.sendCommands(25_000);

        assertThat(nodes)
                .anyMatch(node ->
                        node.getNewestInstance().host().findReadinessError().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(longs = {700, 1_700, 2_400})
    void standbyOnASlowLinkRequestsEachPageOnce(long pageMillis) {
        var run = new AvailabilityRun(1, 2);
        ServiceKey key = run.keys.getFirst();
        ShardNode standby = run.getStandby(key);
        int leaderId = run.getLeaderId(key);
        run.limitBandwidth(standby, pageMillis);
        List<Long> fetchIds = new ArrayList<>();
        run.cluster.getNetwork().addFilter(envelope -> {
            if (envelope.sender() == standby.getNodeId() && envelope.message() instanceof StreamMessage.Fetch fetch) {
                fetchIds.add(fetch.fetchId());
            }
            return envelope;
        });

        for (int second = 0; second < 20; second++) {
            run.sendCommands(1_000);
            assertThat(run.getRole(standby, key)).isNotEqualTo(ShardReport.Role.DISCONNECTED);
        }

        assertThat(fetchIds).hasSizeGreaterThan(4).doesNotHaveDuplicates();
        assertThat(run.getLeaderId(key)).isEqualTo(leaderId);
    }

    @Test
    void stopWaitsForAStandbyThatIsDisconnected() {
        var run = new AvailabilityRun(1, 2);
        ShardNode owner = run.getOwner(run.keys.getFirst());
        int standbyId = run.getStandby(run.keys.getFirst()).getNodeId();
        Scenario.Hold responses = run.scenario.holdMessages(envelope -> envelope.receiver() == standbyId
                && (envelope.message() instanceof StreamMessage.Followed
                        || envelope.message() instanceof StreamMessage.Fetched));
        run.sendCommands(4_000);
        run.cluster.getEvents().schedule(15_000_000, responses::release);

        run.stopGracefully(owner);
        run.sendCommands(12_000);

        run.assertNoFailure();
    }

    @Test
    void stopWaitsForASuccessorThatCopies() {
        var run = new AvailabilityRun(1, 3);
        run.delayCopies(30_000);
        ServiceKey key = run.keys.getFirst();
        run.stopGracefully(run.getStandby(key));

        run.stopGracefully(run.getOwner(key));
        run.sendCommands(12_000);

        run.assertNoFailure();
    }

    /** A caller that is idle meanwhile learns of the new owner only from the placement table. */
    @Test
    void stopWaitsUntilTheCallersKnowTheNewOwner() {
        var run = new AvailabilityRun(1, 2);
        ShardNode.Instance owner = run.getOwner(run.keys.getFirst()).getNewestInstance();
        Scenario.Hold updates =
                run.scenario.holdMessages(envelope -> envelope.message() instanceof PlacementMessage.Update);
        run.cluster.getEvents().schedule(1_500_000, updates::release);

        owner.process().execute(() -> owner.host().stop(owner.process()::crash));
        run.scenario.waitUntil("the process has stopped", owner.process()::isCrashed);
        run.sendCommands(1_000);

        run.assertNoFailure();
    }

    /** The simulated log has no votes, so this drops its messages for as long as an election on slow disks takes. */
    @Test
    @ExpectedFailure(message = "failed commands")
    void failsNoCommandInAChangeOfLeaderOnSlowDisks() {
        var run = new AvailabilityRun(1, 2);
        Runnable removeFilter = run.cluster
                .getNetwork()
                .addFilter(envelope -> envelope.message() instanceof StreamMessage.FromGroup ? null : envelope);
        run.sendCommands(6_800);
        removeFilter.run();
        run.sendCommands(3_000);

        run.assertNoFailure();
    }

    @Test
    void stopFinishesTheWorkOfARepairFirst() {
        endOwnerInRepair(AvailabilityRun::stopGracefully);
    }

    @Test
    @ExpectedFailure(message = "failed commands")
    void standbyServesWithoutTheFeedAfterACrashInARepair() {
        endOwnerInRepair((_, owner) -> owner.getProcess().crash());
    }

    /** The feed takes too long to reach a new owner, and a failing compensator prolongs the work of the repair. */
    private static void endOwnerInRepair(BiConsumer<AvailabilityRun, ShardNode> endProcess) {
        var run = new AvailabilityRun(1, 2);
        ServiceKey key = run.keys.getFirst();
        ShardNode owner = run.getOwner(key);
        run.scenario.runCommand(FORGER, key, add(100), new Instruction.Emit(EffectType.RESERVATION, 0));
        run.sendCommands(1_000);
        run.scenario.holdMessages(envelope ->
                envelope.message() instanceof StreamMessage.FeedChunk && envelope.receiver() != owner.getNodeId());
        run.scenario.getSimulation().getSink().setFailureProbability(1);
        run.scenario.startRepair();
        run.scenario.waitForCommit();
        run.cluster
                .getEvents()
                .schedule(
                        1_000_000, () -> run.scenario.getSimulation().getSink().setFailureProbability(0));

        endProcess.accept(run, owner);
        run.scenario.runFor(2_000);
        run.sendCommands(12_000);

        run.assertNoFailure();
    }

    @Test
    void handsACorruptShardOverInsteadOfRebuildingIt() {
        var run = new AvailabilityRun(1, 2);
        run.delayCopies(40_000);
        ServiceKey key = run.keys.getFirst();
        ShardNode owner = run.getOwner(key);

        owner.getNewestInstance().store().corrupt();
        run.scenario.startQuery(key, GET);

        run.assertTakeover(key, owner, 2_000);
        run.sendCommandsUntil("the shard is back home", () -> owner.equals(run.findOwner(key)), 60_000);
        run.assertNoFailure();
        run.scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(longs = {1_030, 1_250, 2_000, 3_000})
    void leavesAnOwnerThatRunsRarely(long periodMillis) {
        var run = new AvailabilityRun(1, 3);
        ServiceKey key = run.keys.getFirst();
        ShardNode owner = run.getOwner(key);

        owner.getProcess().slowDown(periodMillis, false);

        run.assertTakeover(key, owner, 10 * periodMillis);
    }

    @Test
    @ExpectedFailure(message = "owner after the stalls")
    void leavesAnOwnerWhoseTicksArePunctualBetweenItsStalls() {
        var run = new AvailabilityRun(1, 3);
        ServiceKey key = run.keys.getFirst();
        ShardNode owner = run.getOwner(key);

        for (int stallIndex = 0; stallIndex < 30; stallIndex++) {
            Runnable endStall = owner.getProcess().slowDown(1_030, false);
            run.sendCommands(1_000);
            run.scenario.runFor(10);
            endStall.run();
            run.scenario.runFor(200);
        }

        assertThat(run.getOwner(key)).as("owner after the stalls").isNotEqualTo(owner);
    }

    /** The client is a caller whose connection closes before the owner has read its call. */
    @Test
    @ExpectedFailure(message = "calls after the client has disconnected")
    void stalledOwnerDropsTheCallOfAClientThatHasDisconnected() {
        var run = new AvailabilityRun(1, 2);
        ServiceKey key = run.keys.getFirst();
        ShardNode owner = run.getOwner(key);
        run.scenario.runFor(200);
        Scenario.Hold renewals = run.scenario.holdMessages(envelope ->
                envelope.receiver() == owner.getNodeId() && envelope.message() instanceof StreamMessage.AppendAck);
        owner.getProcess().pause();
        run.scenario.runFor(20);
        long callCountBefore = countCalls(owner);
        run.scenario.startQuery(Scenario.A, Scenario.call(Program.createQuery(key, GET)));
        run.scenario.runFor(20);
        run.scenario.getShard(Scenario.A).getProcess().crash();
        run.scenario.runFor(1_000);

        owner.getProcess().resume();
        run.scenario.runFor(20);
        assertThat(countCalls(owner)).as("calls without a lease").isEqualTo(callCountBefore);
        renewals.release();
        run.scenario.runFor(2_000);

        assertThat(countCalls(owner))
                .as("calls after the client has disconnected")
                .isEqualTo(callCountBefore);
    }

    private static long countCalls(ShardNode node) {
        return node.getNewestInstance().shard().getMetrics().counters().getOrDefault(Counter.CALLS, 0L);
    }

    /** As on a saturated cluster, no standby would get more CPU time than its owner. */
    @ParameterizedTest
    @ValueSource(longs = {10, 400, 1_030})
    void keepsAnOwnerThatRunsRarelyIfAllAreStarved(long standbyPeriodMillis) {
        var run = new AvailabilityRun(1, 3);
        ShardNode owner = run.nodes.getFirst();
        run.nodes.forEach(node -> node.getProcess().slowDown(node.equals(owner) ? 1_030 : standbyPeriodMillis, false));

        run.sendCommands(30_000);

        assertThat(run.cluster.getDurableState().getMoves()).isEmpty();
    }
}
