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
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.GrowthWorkload;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Adds log groups and shards and moves streams, at random and on scripted schedules. */
class GrowthTest {
    private static final int SEED_COUNT = 1_000;
    private static final long SHORT_RETENTION_MILLIS = 2_000;

    /** The shards' estimates of the cluster time differ by the delays of messages. */
    private static final long MAX_LEAD_MILLIS = 20;

    private Scenario scenario;
    private DurableState durableState;

    @Test
    void everyPromiseHoldsForEverySeed() {
        List<RunResult> results =
                SimulatorMain.runSeeds(0, SEED_COUNT, RandomRun.Scale.GROWING).toList();

        assertThat(results).filteredOn(result -> !result.violations().isEmpty()).isEmpty();
        assertThat(results.stream()
                        .flatMap(result -> result.layoutChanges().stream())
                        .collect(Collectors.groupingBy(Object::getClass, Collectors.counting())))
                .hasSize(4)
                .allSatisfy((_, count) -> assertThat(count).isGreaterThan(SEED_COUNT / 4));
    }

    @Test
    void noRequestFailsWithoutFaults() {
        assertThat(LongStream.range(0, 100)
                        .parallel()
                        .map(GrowthTest::runWithoutFaults)
                        .sum())
                .isGreaterThan(200);
    }

    /** Returns the number of layout changes. */
    private static long runWithoutFaults(long seed) {
        EventQueue events = new EventQueue(seed, null);
        var simulation = new Simulation(
                events, new ClusterOptions(2, 2, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        List<ServiceKey> keys = IntStream.range(0, 12)
                .mapToObj(key -> new ServiceKey(ClusterOptions.getServiceName(key % 2), "k" + key))
                .toList();
        for (int request = 0; request < 400; request++) {
            Program callee = Program.createCommand(events.drawElement(keys), add(1));
            Program program = Program.createCommand(
                    events.drawElement(keys),
                    add(1),
                    call(callee),
                    new Instruction.Sleep(events.getRandom().nextLong(50)),
                    new Instruction.Send(callee, 0),
                    new Instruction.Emit(EffectType.RESERVATION, 0));
            events.schedule(events.getRandom().nextLong(4_000_000), () -> {
                ShardNode server = events.drawElement(
                        simulation.getCluster().getShardNodes(program.target().service()));
                simulation.getClients().submit(server.getNewestInstance(), USER, program);
            });
        }
        GrowthWorkload growth = new GrowthWorkload(simulation.getCluster(), simulation.getAdministrator());
        growth.start(3_000_000);
        events.runFor(5_000);
        growth.stop();

        assertThat(simulation.finish()).as("seed %d", seed).isEmpty();
        assertThat(simulation.getClients().getRequests()).as("seed %d", seed).allMatch(ClientRequest::isAcknowledged);
        assertThat(simulation.getCluster().getDurableState().getRecords())
                .as("steps of seed %d with a timestamp ahead of their time", seed)
                .noneMatch(durable -> durable.record() instanceof StreamRecord.Step step
                        && Timestamps.getTimeMillis(step.timestamp()) > step.timeMillis() + MAX_LEAD_MILLIS);
        return simulation.getCluster().getDurableState().getTopology().getVersion();
    }

    @Test
    void repairReachesBackAcrossAMoveThereAndBack() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.runCommand(USER, A, set(10));
        scenario.runCommand(FORGER, A, add(100));
        completeChange(new LayoutChange.MoveStream(0, 1));
        scenario.runCommand(USER, A, add(1));
        completeChange(new LayoutChange.MoveStream(0, 0));
        scenario.runCommand(USER, A, add(1));

        scenario.startRepair();
        scenario.waitForDone();

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(12));
        scenario.assertPromisesHold();
    }

    @Test
    void changeFeedIsCompleteOnceALaggingGroupHasTheMove() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.getCluster().startGroup();
        completeChange(new LayoutChange.AddGroup(2));
        Scenario.Hold directives =
                scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.GroupDirective directive
                        && NodeIds.getGroup(envelope.receiver()) == 2
                        && directive.layout().changes().size() == 2);
        completeChange(new LayoutChange.MoveStream(0, 1));
        scenario.runCommand(USER, A, set(10));
        assertThat(durableState.hasTransfer()).isFalse();
        assertThat(durableState.findCommonTopology()).isNull();

        scenario.getCluster().getEvents().schedule(3_000_000, directives::discard);

        scenario.assertPromisesHold();
    }

    @Test
    void storeFromBeforeTheCopiedBaseStateIsRebuilt() {
        startScenario(SHORT_RETENTION_MILLIS);
        scenario.runCommand(USER, A, set(10));
        scenario.runFor(1_000);
        ShardNode node = scenario.getShard(A);
        SimulatedStore store = node.getNewestInstance().store();
        store.setFull(true);
        scenario.runCommand(USER, A, new Instruction.Put(Scenario.FIELD, Value.ABSENT));
        waitForExpiry();
        completeChange(new LayoutChange.MoveStream(0, 1));

        node.getProcess().crash();
        store.setFull(false);
        node.restart(SimulatedStore.Recovery.INTACT);

        assertThat(scenario.readField(A)).isEqualTo(Value.ABSENT);
        scenario.assertPromisesHold();
    }

    @Test
    void baseStateWithMorePagesThanPositionsIsCopied() {
        startScenario(SHORT_RETENTION_MILLIS);
        scenario.runCommand(
                USER,
                A,
                IntStream.range(0, 1_000)
                        .mapToObj(index -> new Instruction.Put("field-" + index, new Value.Int(index)))
                        .toArray(Instruction[]::new));
        waitForExpiry();
        completeChange(new LayoutChange.MoveStream(0, 1));

        scenario.getShard(A).getProcess().crash();
        scenario.getShard(A).restart(SimulatedStore.Recovery.WIPED);

        scenario.assertPromisesHold();
    }

    @Test
    void stalledCopyKeepsTheRecordsThatItHasYetToRead() {
        startScenario(SHORT_RETENTION_MILLIS);
        // Without these reports no handover starts, so the source still takes appends.
        Scenario.Hold reports =
                scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.GroupReport report
                        && report.layout().progress() == ControlMessage.TransferProgress.READY);
        Scenario.Hold pages = scenario.holdMessages(
                envelope -> envelope.message() instanceof ControlMessage.CopyReply reply && reply.pageIndex() > 1);
        submitCommand(new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(0, 1)));
        pages.waitForMessage();
        scenario.runCommand(USER, A, set(10));
        scenario.runFor(5 * SHORT_RETENTION_MILLIS);
        pages.discard();
        reports.discard();
        scenario.waitUntil("the move is complete", () -> !durableState.hasTransfer());

        scenario.getShard(A).getProcess().crash();
        scenario.getShard(A).restart(SimulatedStore.Recovery.WIPED);

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(10));
    }

    @Test
    void shardWithAnotherInitialLayoutGetsNoStream() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        Runnable removeFilter = scenario.getCluster()
                .getNetwork()
                .addFilter(envelope -> envelope.message() instanceof StreamMessage.OpenStream open
                        ? new Envelope(
                                envelope.sender(),
                                envelope.receiver(),
                                new StreamMessage.OpenStream(
                                        open.processId(), open.openSequence(), open.layoutDigest() + 1))
                        : envelope);
        scenario.getShard(A).getProcess().crash();
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);

        scenario.runFor(10_000);
        assertThat(scenario.getShard(A).getNewestInstance().shard().isServing()).isFalse();
        removeFilter.run();
        scenario.waitUntilServing(A);
    }

    @Test
    void splitWaitsForALongCallAndLetsARepairPass() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        ServiceKey key = findKeyOfNewShard();
        scenario.runCommand(FORGER, A, add(100));
        ClientRequest longCall = scenario.startCommand(USER, key, add(1), new Instruction.Sleep(8_000), add(1));
        submitSplit();
        scenario.waitUntil("a handover starts", durableState::isHandingOver);
        ClientRequest heldCall = scenario.startQuery(key, GET);
        scenario.startRepair();

        assertThat(scenario.waitForOutcome(heldCall)).isEqualTo(Outcome.OK);
        scenario.waitForDone();
        assertThat(longCall.isPending()).isTrue();
        assertThat(durableState.getTopology().getVersion()).isZero();

        scenario.waitUntil("the split is complete", () -> !durableState.hasTransfer());
        assertThat(longCall.isAcknowledged()).isTrue();
        assertThat(scenario.getShard(key).getNodeId()).isEqualTo(2);
        scenario.assertPromisesHold();
    }

    @Test
    void splitBehindALongCallNamesItsShardAndCanBeCancelled() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        ClientRequest longCall =
                scenario.startCommand(USER, findKeyOfNewShard(), add(1), new Instruction.Sleep(8_000), add(1));
        submitSplit();
        scenario.waitUntil("a handover starts", durableState::isHandingOver);
        scenario.waitUntil("the handover is aborted", () -> !durableState.isHandingOver());
        scenario.runFor(2_000);

        assertThat(scenario.getCluster().getMetadataNodes().stream()
                        .map(node -> node.getCoordinator())
                        .filter(coordinator -> coordinator.isLeader())
                        .map(coordinator -> coordinator.getLayoutStatus().waitingFor()))
                .singleElement()
                .asString()
                .contains("running calls", "s0-0", "cancel-change");

        submitCommand(new MetadataCommand.CancelLayoutChange());
        scenario.waitUntil("the split is cancelled", () -> !durableState.hasTransfer());
        assertThat(scenario.waitForOutcome(longCall)).isEqualTo(Outcome.OK);
    }

    /** The stream is idle for seconds between two records. */
    @Test
    void splitOfARarelyWrittenShardNamesTheNewShardOnlyIfThatIsDown() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        ShardNode newShard = submitSplit();
        List<String> waits = new ArrayList<>();
        for (int callIndex = 0; callIndex < 8; callIndex++) {
            scenario.startCommand(USER, findKeyOfNewShard(), add(1), new Instruction.Sleep(9_000), add(1));
            for (int sampleIndex = 0; sampleIndex < 30; sampleIndex++) {
                scenario.runFor(100);
                waits.add(getLayoutWait());
            }
        }

        assertThat(waits.stream()
                        .dropWhile(wait -> !wait.equals("the handover"))
                        .distinct())
                .anyMatch(wait -> wait.startsWith("running calls"))
                .doesNotContain("the new shard");
        scenario.waitUntil("a handover starts", durableState::isHandingOver);
        scenario.waitUntil("the handover is aborted", () -> !durableState.isHandingOver());
        newShard.getProcess().crash();
        scenario.runFor(2_000);
        assertThat(getLayoutWait()).isEqualTo("the new shard");
    }

    private String getLayoutWait() {
        return scenario.getCluster()
                .getMetadataLog()
                .findLeader()
                .getStateMachine()
                .getLayoutStatus()
                .waitingFor();
    }

    @Test
    void abortedHandoverOfASplitInterruptsNoChildThatHasFinished() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        ServiceKey key = findKeyOfNewShard();
        var drains =
                scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.ShardDirective directive
                        && directive.layout().drain() != null);
        scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.KeysDrained);
        submitSplit();
        drains.waitForMessage();
        var acks = scenario.holdMessages(
                envelope -> envelope.receiver() == 0 && envelope.message() instanceof StreamMessage.AppendAck);
        scenario.runCommand(USER, B, new Instruction.Send(Program.createCommand(key, add(1)), 0));
        scenario.runFor(50);

        drains.release();
        scenario.runFor(200);
        acks.release();
        scenario.waitUntil("the handover is aborted", () -> !durableState.isHandingOver());
        submitCommand(new MetadataCommand.CancelLayoutChange());
        scenario.runFor(5_000);

        assertThat(scenario.listDurableRecords(B, StreamRecord.SendCompleted.class))
                .extracting(StreamRecord.SendCompleted::outcome)
                .containsExactly(Outcome.OK);
        scenario.assertPromisesHold();
    }

    @Test
    void splitWaitsForTheNewShardAndCanBeCancelled() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        ShardNode node = submitSplit();
        node.getProcess().crash();
        scenario.runFor(5_000);
        assertThat(durableState.hasTransfer()).isTrue();
        assertThat(durableState.isHandingOver()).isFalse();

        submitCommand(new MetadataCommand.CancelLayoutChange());
        scenario.waitUntil("the split is cancelled", () -> !durableState.hasTransfer());

        assertThat(durableState.getTopology().getVersion()).isZero();
        scenario.runCommand(USER, findKeyOfNewShard(), add(1));
    }

    private void startScenario(long retentionMillis) {
        scenario = new Scenario(retentionMillis);
        durableState = scenario.getCluster().getDurableState();
    }

    private void waitForExpiry() {
        long endOffset = durableState.getHistory(0).getEndOffset();
        scenario.waitUntil(
                "the history has expired", () -> durableState.getHistory(0).getStartOffset() >= endOffset);
    }

    private static ServiceKey findKeyOfNewShard() {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> new ServiceKey(A.service(), "k" + index))
                .filter(key -> Topology.getSplitHash(key.key()) > Integer.MAX_VALUE / 2)
                .findFirst()
                .orElseThrow();
    }

    private ShardNode submitSplit() {
        ShardNode node = scenario.getCluster().startShard(A.service(), 1);
        submitCommand(
                new MetadataCommand.ChangeLayout(durableState.getTopology().createSplit(0, node.getInfo())));
        return node;
    }

    private void completeChange(LayoutChange change) {
        int version = durableState.getTopology().getVersion();
        submitCommand(new MetadataCommand.ChangeLayout(change));
        scenario.waitUntil(
                change + " is complete", () -> durableState.getTopology().getVersion() > version);
    }

    private void submitCommand(MetadataCommand command) {
        scenario.getSimulation().getAdministrator().submitAfter(0, command);
    }
}
