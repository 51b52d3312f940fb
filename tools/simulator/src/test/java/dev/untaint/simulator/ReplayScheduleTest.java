package dev.untaint.simulator;

import static dev.untaint.model.record.Outcome.OK;
import static dev.untaint.model.record.Outcome.REQUEST_UNDONE;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.RunPhase;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Deployment;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays with a fault in a particular phase. A's field is a rate that is forged from 80 to 99, and B's a balance. */
class ReplayScheduleTest {
    private static final Instruction ADD_RATE = new Instruction.PlusRegister(add(0));
    private static final Instruction CREDIT = call(createCommand(B, ADD_RATE));

    private Scenario scenario = new Scenario();

    @BeforeEach
    void creditTheForgedRate() {
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(FORGER, A, set(99));
        scenario.runCommand(USER, A, GET, CREDIT);
    }

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(longs = {80, 500})
    void drainOrALongerOneLetsARunningRequestEnd(long sleepMillis) {
        var drain = holdPhase(RunPhase.DRAIN);
        startReplay(true);
        drain.waitForMessage();
        ClientRequest running = scenario.startCommand(USER, A, GET, new Instruction.Sleep(sleepMillis), CREDIT);
        scenario.runFor(20);

        drain.release();

        assertThat(scenario.waitForOutcome(running)).isEqualTo(OK);
        assertBalanceWhenDone(160);
    }

    @Test
    void requestThatOutlastsTheDrainIsAbortedOnlyIfItSawADifference() {
        ClientRequest tainted = scenario.startCommand(USER, A, GET, CREDIT, new Instruction.Sleep(3_000), CREDIT);
        ClientRequest clean = scenario.startCommand(USER, B, add(1), new Instruction.Sleep(3_000), add(1));

        startReplay(true);

        assertThat(scenario.waitForOutcome(tainted)).isEqualTo(REQUEST_UNDONE);
        assertThat(scenario.waitForOutcome(clean)).isEqualTo(OK);
        assertBalanceWhenDone(82);
    }

    @Test
    void requestThatAnAbortedAttemptWouldHaveRemovedIsKeptOnceItEnds() {
        ClientRequest running = scenario.startCommand(USER, A, GET, CREDIT, new Instruction.Sleep(2_000), CREDIT);
        var prepare = holdPhase(RunPhase.PREPARE);
        startReplay(true);
        prepare.waitForMessage();

        assertThat(scenario.waitForOutcome(running)).isEqualTo(OK);
        prepare.discard();

        assertBalanceWhenDone(240);
    }

    @Test
    void abortedChildIsReplaced() {
        scenario.runCommand(
                USER,
                A,
                GET,
                new Instruction.Send(createCommand(B, ADD_RATE, new Instruction.Sleep(3_000), ADD_RATE), 0));
        scenario.runFor(200);

        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.runFor(5_000);

        assertBalanceWhenDone(240);
    }

    @Test
    void childInTransitRunsOnceWithItsCorrectedInputAndIsReverted() {
        var delivery = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Deliver);
        scenario.runCommand(USER, A, GET, new Instruction.Send(createCommand(B, ADD_RATE), 0));
        delivery.waitForMessage();

        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        delivery.release();
        scenario.runFor(3_000);
        assertBalanceWhenDone(160);

        scenario.runRepair(RepairKind.REVERT, repairId);
        assertBalanceWhenDone(198);
    }

    @Test
    void shardThatCrashesWithItsTasksAndRevisionsGetsThemAgain() {
        startReplay(true);
        for (Class<?> type : List.of(StreamMessage.TaskResult.class, StreamMessage.RevisionAck.class)) {
            var held = scenario.holdMessages(envelope -> envelope.sender() == 1 && type.isInstance(envelope.message()));
            held.waitForMessage();
            scenario.getShard(B).getProcess().crash();
            held.discard();
            scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        }

        assertBalanceWhenDone(80);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestIsAcknowledgedOnlyWithTheLastRecordOfItsCallee(boolean calleeCrashes) {
        var appends = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Append append
                && append.recordCount() > 0
                && envelope.sender() == scenario.getShard(B).getInfo().id());
        // B's only record has no ops.
        ClientRequest request =
                scenario.startCommand(USER, A, call(createCommand(B, call(createCommand(A, GET, ADD_RATE)))));
        scenario.runFor(200);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(198));
        assertThat(request.isPending()).isTrue();

        if (calleeCrashes) {
            scenario.getShard(B).getProcess().crash();
            appends.discard();
            scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        } else {
            appends.release();
        }

        assertThat(scenario.waitForOutcome(request)).isEqualTo(calleeCrashes ? Outcome.OUTCOME_UNKNOWN : OK);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(calleeCrashes ? 80 : 160));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestStopsIfACrashLosesTheRecordOfACalleeThatOnlyReadsTheTime(boolean passesRate) {
        var appends = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Append append
                && append.recordCount() > 0
                && envelope.sender() == scenario.getShard(B).getInfo().id());
        // The reply does not depend on the time, so a run without the record repeats it.
        var reset = new Instruction.Load(0);
        var readTime = call(createCommand(B, new Instruction.ReadInput(Instruction.ReadInput.Source.NOW), reset));
        ClientRequest request = scenario.startCommand(USER, A, GET, add(1), passesRate ? GET : reset, readTime, GET);
        scenario.runFor(200);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(100));
        scenario.getShard(B).getProcess().crash();
        appends.discard();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OUTCOME_UNKNOWN);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(80));
    }

    @Test
    void planHoldsNoCommandAndChangesNothing() {
        List<StreamMessage.ShardDirective> directives = recordDirectives();

        startReplay(false);
        scenario.runFor(5_000);

        assertThat(directives)
                .isNotEmpty()
                .allMatch(directive ->
                        directive.fence() == null && directive.replay().drain() == null);
        assertThat(scenario.listDurableRecords(B, StreamRecord.Revised.class)).isNotEmpty();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(99));
    }

    @Test
    void laterRemovalUsesTheEngineOnlyIfItReachesIntoTheCorrectedHistory() {
        scenario.runCommand("second", A, GET, CREDIT);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.runFor(5_000);
        scenario.runCommand("third", B, add(1));

        scenario.runRepair(RepairKind.REMOVE, "third");
        scenario.runRepair(RepairKind.REMOVE, "second");

        assertThat(scenario.getCluster().getDurableState().getClosures(0))
                .extracting(closure -> closure.engineRun() != null)
                .containsExactly(true, false, true);
        assertBalanceWhenDone(80);
    }

    @ParameterizedTest
    @EnumSource(names = {"STAGE", "DRAIN", "FENCE", "PREPARE"})
    void leaderThatFailsBeforeTheCommitCostsANewRun(RunPhase phase) {
        var directives = scenario.holdMessages(
                envelope -> Scenario.isInPhase(envelope, phase) && NodeIds.getGroup(envelope.receiver()) == 1);
        startReplay(true);

        crashNode(directives.waitForMessage().receiver());
        directives.discard();
        scenario.runCommand(USER, A, add(1));

        assertBalanceWhenDone(80);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(81));
    }

    @Test
    void newLeaderFeedsARestartedShardFromTheRevisions() {
        scenario.runCommand(USER, B, GET, new Instruction.Send(createCommand(B, ADD_RATE), 2_000));
        var decision = scenario.holdMessages(
                envelope -> Scenario.isCommitDecision(envelope) && NodeIds.getGroup(envelope.receiver()) == 1);
        startReplay(true);

        crashNode(decision.waitForMessage().receiver());
        scenario.getShard(B).getProcess().crash();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        var tasks = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.RunTask);
        decision.discard();
        scenario.waitForDone();
        scenario.releaseHeldWork();
        scenario.runFor(3_000);

        tasks.discard();
        assertBalanceWhenDone(160);
    }

    @Test
    void revisionsAndPendingChildrenFollowTheirKeyThroughSplitAndMove() {
        ServiceKey moving = findKeyMovedBySplit();
        scenario.runCommand(
                USER,
                A,
                GET,
                call(createCommand(moving, ADD_RATE, new Instruction.Send(createCommand(B, ADD_RATE), 10_000))));
        ShardNode node = scenario.getCluster().startShard(A.service(), 1);
        changeLayout(getTopology().createSplit(0, node.getInfo()));

        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.releaseHeldWork();
        scenario.runFor(10_000);
        assertBalanceWhenDone(160);
        changeLayout(new LayoutChange.MoveStream(node.getInfo().id(), 0));
        scenario.runRepair(RepairKind.REVERT, repairId);

        assertBalanceWhenDone(198);
        assertThat(scenario.readField(moving)).isEqualTo(new Value.Int(99));
    }

    @Test
    void versionThatASplitShardRecordsBeforeTheMetadataHasTheSplitCountsForItsKeys() {
        var state = scenario.getCluster().getDurableState();
        var reports = scenario.holdMessages(envelope -> envelope.message() instanceof ControlMessage.GroupReport
                && state.getTopology(0).getVersion() > 0);
        ShardNode node = scenario.getCluster().startShard(A.service(), 0);
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(getTopology().createSplit(0, node.getInfo())));
        reports.waitForMessage();
        Deployment deployment = scenario.getSimulation().getDeployment();
        deployment.deployVersion(
                scenario.getCluster(), new Deployment.Version(0, Map.of("command", 0, "query", 0), List.of(0)));
        scenario.waitUntil(
                "the new shard records v1",
                () -> state.getRecords().stream()
                        .anyMatch(durable ->
                                durable.shard().id() == node.getInfo().id()
                                        && durable.record() instanceof StreamRecord.CodeStarted started
                                        && started.version().equals("v1")));

        assertThat(getTopology().getVersion()).isZero();
        assertThat(deployment.listRecordedVersions(findKeyMovedBySplit())).containsValue("v1");
        reports.release();
    }

    @Test
    void repeatedIdempotencyKeyGetsTheOutputOfTheCorrectedHistory() {
        Program program = createCommand(A, GET, CREDIT);
        byte[] original = runIdempotently(program, "first");

        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        byte[] corrected = runIdempotently(program, "first");
        assertThat(corrected).isNotEqualTo(original).isEqualTo(runIdempotently(program, "second"));
        scenario.runRepair(RepairKind.REVERT, repairId);

        assertThat(runIdempotently(program, "first")).isEqualTo(original);
        assertBalanceWhenDone(297);
    }

    @Test
    void correctedOutputIsReturnedOnlyToTheServiceOfItsRootCall() {
        changeLayout(new LayoutChange.MoveStream(1, 0));
        runIdempotently(createCommand(A, GET, CREDIT), "first");
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        var lookups = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.OutputLookup);
        startIdempotently(createCommand(A, GET, CREDIT), "first");
        Envelope lookup = lookups.waitForMessage();
        lookups.discard();

        for (int sender : List.of(0, 1)) {
            var results = scenario.holdMessages(envelope ->
                    envelope.receiver() == sender && envelope.message() instanceof StreamMessage.OutputResult);
            scenario.getCluster().getNetwork().inject(new Envelope(sender, lookup.receiver(), lookup.message()));
            var result = (StreamMessage.OutputResult) results.waitForMessage().message();
            results.discard();

            assertThat(result.outputs().getFirst().output() != null).isEqualTo(sender == lookup.sender());
        }
    }

    @Test
    void resubmitCountsARequestWithoutARecordedEndAsStopped() {
        ClientRequest aborted = scenario.startCommand(USER, A, GET, CREDIT, new Instruction.Sleep(3_000), CREDIT);
        scenario.runFor(200);
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        assertThat(scenario.waitForOutcome(aborted)).isEqualTo(REQUEST_UNDONE);

        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertBalanceWhenDone(80);
        assertThat(scenario.getCluster()
                        .getDurableState()
                        .getRepairs()
                        .getLast()
                        .findCommit()
                        .counts()
                        .replay()
                        .stoppedRequests())
                .isEqualTo(1);
    }

    @Test
    void repeatedIdempotencyKeyFailsOnceItsCorrectedOutputHasExpired() {
        scenario = new Scenario(61_000);
        creditTheForgedRate();
        Program program = createCommand(A, GET, CREDIT);
        runIdempotently(program, "first");
        scenario.runRepair(RepairKind.REPLAY, FORGER);

        scenario.runFor(70_000);

        assertThat(scenario.waitForOutcome(startIdempotently(program, "first"))).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertBalanceWhenDone(160);
    }

    @Test
    void chainThatGrowsFasterThanItReplaysIsThrottledUntilAShortFenceSuffices() {
        List<ClientRequest> links = new ArrayList<>();
        List<StreamMessage.ShardDirective> directives = recordDirectives();
        startReplay(true);

        // Each link needs a task, and only one result per three links gets through.
        while (scenario.getCluster().getDurableState().getDoneEpoch() == 0 && links.size() < 6_000) {
            var results = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.TaskResult);
            for (int count = 0; count < 3; count++) {
                if (links.isEmpty() || !links.getLast().isPending()) {
                    boolean isEven = links.size() % 2 == 0;
                    links.add(scenario.startCommand(
                            USER,
                            isEven ? A : B,
                            call(Program.createQuery(isEven ? B : A, GET)),
                            new Instruction.PlusRegister(set(1))));
                }
                scenario.runFor(15);
            }
            results.release();
        }

        assertThat(links.size()).isBetween(100, 5_000);
        assertThat(directives)
                .anyMatch(directive -> !directive.replay().throttles().isEmpty());
        assertThat(scenario.getCluster().getDurableState().getClosures(0).getLast().batches().stream()
                        .mapToInt(MemberBatch::size)
                        .sum())
                .isEqualTo(1);
    }

    @Test
    void containmentHoldsAnEffectThatIsTaintedOnlyInTheCorrectedHistory() {
        ServiceKey other = new ServiceKey(B.service(), "other");
        // With the forged rate of 99, the second principal has written nothing.
        scenario.runCommand(
                "second",
                A,
                GET,
                new Instruction.Choose(List.of(List.of(call(createCommand(other, set(1)))), List.of())));
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(
                        0,
                        new MetadataCommand.Contain(
                                "second", 0, getNewestStepMillis(), false, ClusterOptions.LONG_RETENTION_MILLIS));
        scenario.runFor(5_000);

        scenario.runCommand(USER, other, GET, new Instruction.Emit(EffectType.PAYOUT, 0));
        scenario.runCommand(USER, B, GET, new Instruction.Emit(EffectType.PAYOUT, 0));
        scenario.runFor(5_000);

        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(1);
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Lift("second"));
        scenario.waitUntil(
                "the held effect is executed",
                () -> scenario.getSimulation().getSink().getDeliveries().size() == 2);
    }

    private static ServiceKey findKeyMovedBySplit() {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> new ServiceKey(A.service(), "k" + index))
                .filter(key -> Topology.getSplitHash(key.key()) > Integer.MAX_VALUE / 2)
                .findFirst()
                .orElseThrow();
    }

    private long getNewestStepMillis() {
        return scenario.listDurableRecords(A, StreamRecord.Step.class).getLast().timeMillis();
    }

    private byte[] runIdempotently(Program program, String idempotencyKey) {
        ClientRequest request = startIdempotently(program, idempotencyKey);
        assertThat(scenario.waitForOutcome(request)).isEqualTo(OK);
        return request.getResponse().output().body();
    }

    private ClientRequest startIdempotently(Program program, String idempotencyKey) {
        return scenario.getSimulation()
                .getClients()
                .submit(scenario.getShard(A).getNewestInstance(), USER, program, idempotencyKey);
    }

    private List<StreamMessage.ShardDirective> recordDirectives() {
        List<StreamMessage.ShardDirective> directives = new ArrayList<>();
        scenario.getCluster().getNetwork().addFilter(envelope -> {
            if (envelope.message() instanceof StreamMessage.ShardDirective directive) {
                directives.add(directive);
            }
            return envelope;
        });
        return directives;
    }

    private Topology getTopology() {
        return scenario.getCluster().getDurableState().getTopology();
    }

    private void changeLayout(LayoutChange change) {
        int version = getTopology().getVersion();
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.ChangeLayout(change));
        scenario.waitUntil(change + " is complete", () -> getTopology().getVersion() > version);
    }

    private void crashNode(int nodeId) {
        scenario.getCluster().getNode(nodeId).getProcess().crash();
    }

    private Scenario.Hold holdPhase(RunPhase phase) {
        return scenario.holdMessages(envelope -> Scenario.isInPhase(envelope, phase));
    }

    private void startReplay(boolean applies) {
        scenario.runFor(10);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, now - 60_000, now, null, null),
                        0,
                        List.of(),
                        applies,
                        _ -> {});
    }

    private void assertBalanceWhenDone(long expected) {
        scenario.waitForDone();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(expected));
    }
}
