package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.requireFlag;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.EffectScenario.setFlag;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.change.ChangeSummary;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.invariant.SimulatedReports;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The emits of a new run are executed or listed after their steps, once all shards of the service have answered. */
class DeferredEffectsTest {
    private static final String FIRST = "first";
    private static final String SECOND = "second";
    private static final Instruction READ_FIRST = new Instruction.Get(FIRST);
    private static final Instruction READ_SECOND = new Instruction.Get(SECOND);
    private static final Instruction SLEEP = new Instruction.Sleep(3_000);

    /** What happens while an emit has no decision. */
    enum Event {
        NONE,
        RESTART,
        MOVE,
        SPLIT,
        UNRELATED_REPAIR
    }

    private final EffectScenario incidents = new EffectScenario();
    private final Scenario scenario = incidents.scenario;

    /** A split of its shard moves this key. */
    private final ServiceKey key = IntStream.range(0, 100)
            .mapToObj(index -> new ServiceKey(B.service(), "k" + index))
            .filter(candidate -> Topology.getSplitHash(candidate.key()) > Integer.MAX_VALUE / 2)
            .findFirst()
            .orElseThrow();

    @BeforeEach
    void forgeValues() {
        scenario.runCommand(USER, key, setFlag("honest", true));
        scenario.runCommand(FIRST, key, setFlag("honest", false), setFlag(FIRST, true));
        scenario.runCommand(FIRST, A, setFlag(FIRST, true));
        scenario.runCommand(SECOND, A, setFlag(SECOND, true));
    }

    @ParameterizedTest
    @EnumSource(Event.class)
    void newRunEndsWithoutAShardAndExecutesItsEffectOnceThatAnswers(Event event) {
        Program program = Program.createCommand(
                A, READ_FIRST, callKey(key, emitPayout("deposit", 0)), SLEEP, callKey(key, emitPayout("rest", 0)));
        incidents.abortRun(program, FIRST);
        Scenario.Hold responses = holdResponsesOfOtherShard();

        ClientRequest request = incidents.submitWithKey(program, "key");
        scenario.runFor(3_500);
        assertThat(request.isAcknowledged()).as("the new run has ended").isTrue();
        runEvent(event);
        scenario.runFor(70_000);
        assertThat(incidents.listExecutedPayloads()).containsExactly("deposit");
        responses.release();

        incidents.assertEffects(List.of("deposit", "rest"), List.of());
    }

    @ParameterizedTest
    @EnumSource(Event.class)
    void changedEffectIsListedOnceAllShardsAnswer(Event event) {
        Program program = Program.createCommand(
                A,
                callKey(key, requireFlag(FIRST), emitPayout("88", 0)),
                callKey(key, requireFlag("honest"), emitPayout("80", 0)),
                SLEEP);
        incidents.abortRun(program, FIRST);
        Scenario.Hold responses = holdResponsesOfOtherShard();
        incidents.completeRun(program);
        runEvent(event);
        responses.release();
        scenario.runFor(10_000);

        assertThat(incidents.listWorklistPayloads()).containsExactly("80");
        incidents.assertEffects(List.of("88"), List.of("80"));
    }

    @Test
    void delayedChildExecutesItsEffectDespiteAnOutageOfAnotherShard() {
        Program program = Program.createCommand(A, READ_FIRST, SLEEP, sendChild(key, 10_000, emitPayout("pay", 0)));
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);
        Scenario.Hold responses = holdResponsesOfOtherShard();
        scenario.runFor(15_000);
        responses.release();

        incidents.assertEffects(List.of("pay"), List.of());
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "RESTART", "MOVE", "SPLIT"})
    void repairCancelsAnEmitThatHasNoDecisionAndAResubmitHoldsIt(Event event) {
        Program program = Program.createCommand(A, READ_FIRST, READ_SECOND, SLEEP, callKey(key, emitPayout("pay", 0)));
        incidents.abortRun(program, FIRST);
        Scenario.Hold responses = holdResponsesOfOtherShard();
        incidents.completeRun(program);
        runEvent(event);
        scenario.waitUntilServing(key);

        int repairId = incidents.runRepair(SECOND);
        assertThat(listStatuses()).containsExactly(EffectStatus.CANCELLED);
        assertResubmitStopsNoRequest(repairId);
        responses.release();
        scenario.runFor(10_000);
        assertThat(incidents.listExecutedPayloads()).isEmpty();

        scenario.releaseHeldWork();
        incidents.assertEffects(List.of("pay"), List.of());
    }

    @Test
    void replayRerunsANewRunWithADeferredEmit() {
        Program program = Program.createCommand(A, READ_FIRST, READ_SECOND, SLEEP, callKey(key, emitPayout("pay", 0)));
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);
        scenario.runFor(10_000);

        scenario.runRepair(RepairKind.REPLAY, SECOND);

        incidents.assertEffects(List.of("pay"), List.of());
        assertThat(getLastCounts().replay().stoppedRequests())
                .as("the stopped requests")
                .isZero();
    }

    @Test
    void replayPairsTheListedEmitOfANewRunLikeAHeldOne() {
        Program program = createChangedPayout();
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);
        scenario.runFor(10_000);

        scenario.runRepair(RepairKind.REPLAY, SECOND);

        assertThat(getLastCounts().replay().stoppedRequests()).isZero();
        assertThat(incidents.listExecutedPayloads()).containsExactly("88");
        scenario.releaseHeldWork();
        incidents.assertEffects(List.of("88", "80"), List.of("80"));
    }

    @Test
    void revertHoldsTheListedEmitThatARemovalHasCancelled() {
        Program program = createChangedPayout();
        incidents.abortRun(program, FIRST);
        incidents.completeRun(program);
        scenario.runFor(10_000);

        scenario.runRepair(RepairKind.REVERT, incidents.runRepair(SECOND));

        assertThat(incidents.listExecutedPayloads()).containsExactly("88");
        scenario.releaseHeldWork();
        incidents.assertEffects(List.of("88", "80"), List.of("80"));
    }

    @Test
    void countOfARepairIncludesTheDeferredEmitThatItCancels() throws Exception {
        Program program = Program.createCommand(A, READ_FIRST, READ_SECOND, SLEEP, callKey(key, emitPayout("pay", 0)));
        incidents.abortRun(program, FIRST);
        holdResponsesOfOtherShard();
        incidents.completeRun(program);

        incidents.runRepair(SECOND);

        assertThat(listStatuses()).containsExactly(EffectStatus.CANCELLED);
        DurableState state = scenario.getCluster().getDurableState();
        ChangeSummary summary = ChangeSummary.build(
                new SimulatedReports(state).readPart(ReportPart.PREVIEW, state.getDoneEpoch(), true), _ -> {});
        assertThat(summary.effects())
                .as("the counts of effects")
                .extracting(ChangeSummary.EffectCount::status, ChangeSummary.EffectCount::count)
                .containsExactly(tuple("cancelled", 1L));
    }

    @Test
    void resubmitExecutesNoCancelledEmitThatMayRepeatAnAttemptedEffect() {
        Program program = createChangedPayout();
        incidents.abortRun(program, FIRST);
        Scenario.Hold responses = holdResponsesOfOtherShard();
        incidents.completeRun(program);

        assertResubmitStopsNoRequest(incidents.runRepair(SECOND));
        responses.release();

        incidents.assertEffects(List.of("88"), List.of());
    }

    @Test
    void shardThatWasDownDuringTheRepairCancelsItsEmit() {
        undoRequestWhileItsShardIsDown();

        assertThat(listStatuses()).as("the statuses").containsExactly(EffectStatus.CANCELLED);
        incidents.assertEffects(List.of(), List.of());
    }

    private void undoRequestWhileItsShardIsDown() {
        Program program = Program.createCommand(A, READ_FIRST, READ_SECOND, SLEEP, callKey(key, emitPayout("pay", 0)));
        incidents.abortRun(program, FIRST);
        Scenario.Hold responses = holdResponsesOfOtherShard();
        incidents.completeRun(program);
        scenario.getShard(key).getProcess().crash();
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(now -> new Selector(SECOND, 0, now, null, null), true, _ -> {});
        scenario.runFor(10_000);
        scenario.getShard(key).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntil(
                "the repair is done",
                () -> scenario.getCluster().getDurableState().getDoneEpoch() == 2);
        scenario.waitUntilServing(key);
        responses.release();
    }

    @Test
    void thirdRunListsACancelledEmitThatMayRepeatAnAttemptedEffect() {
        Program program = createChangedPayout();
        incidents.abortRun(program, FIRST);
        incidents.abortRun(program, SECOND);

        incidents.completeRun(program);

        assertThat(listStatuses()).containsExactly(EffectStatus.IRREVERSIBLE, EffectStatus.CANCELLED);
        incidents.assertEffects(List.of("88"), List.of("80"));
    }

    private void assertResubmitStopsNoRequest(long repairId) {
        scenario.runRepair(RepairKind.RESUBMIT, repairId);
        assertThat(getLastCounts().replay().stoppedRequests()).isZero();
    }

    private TraceCounts getLastCounts() {
        Repair repair = scenario.getCluster().getDurableState().getRepairs().getLast();
        return repair.findCommit().counts();
    }

    private Program createChangedPayout() {
        return Program.createCommand(
                A,
                READ_SECOND,
                callKey(key, requireFlag(FIRST), emitPayout("88", 0)),
                callKey(key, requireFlag("honest"), emitPayout("80", 0)),
                SLEEP);
    }

    private List<EffectStatus> listStatuses() {
        List<EffectStatus> statuses = new ArrayList<>();
        incidents
                .streamRecords(StreamRecord.class)
                .forEach(record -> EffectBatch.forEachStatus(record, resolved -> statuses.add(resolved.status())));
        return statuses;
    }

    @Test
    void stepOfAnAcknowledgedNewRunHasItsEmitInProgramOrder() {
        Program program = Program.createCommand(
                A, READ_FIRST, SLEEP, callKey(key, READ_FIRST, emitPayout("pay", 0), setFlag("paid", true)));
        incidents.abortRun(program, FIRST);
        holdResponsesOfOtherShard();
        incidents.completeRun(program);

        assertThat(incidents
                        .streamRecords(StreamRecord.Step.class)
                        .filter(step -> step.callPath().equals("0"))
                        .flatMap(step -> step.listProgramOps().stream()))
                .hasExactlyElementsOfTypes(Op.Get.class, Op.Emit.class, Op.Put.class);
    }

    @Test
    void containmentCountsAnEmitThatHasNoDecision() {
        Program program = Program.createCommand(A, READ_FIRST, READ_SECOND, SLEEP, callKey(key, emitPayout("pay", 0)));
        incidents.abortRun(program, FIRST);
        holdResponsesOfOtherShard();
        incidents.completeRun(program);
        Responder responder = scenario.getSimulation().getResponder();

        responder.confirmContainment(SECOND, 0, () -> {});
        scenario.runFor(5_000);

        assertThat(responder.listContainmentStatuses().getFirst().heldEffects()).isOne();
    }

    /** With one scan for each child's question, the shard would read each of the run's effects hundreds of times. */
    @Test
    void questionsAboutTheChildrenOfOneRunShareTheirScans() {
        int childCount = 500;
        List<Instruction> instructions = new ArrayList<>(List.of(READ_FIRST, SLEEP));
        IntStream.range(0, childCount)
                .forEach(index -> instructions.add(
                        sendChild(new ServiceKey(key.service(), "seller" + index), 0, emitPayout("pay " + index, 0))));
        Program program = new Program(A, false, instructions);
        incidents.abortRun(program, FIRST);
        Scenario.Hold responses = holdResponsesOfOtherShard();
        incidents.completeRun(program);
        scenario.runFor(2_000);
        responses.release();
        scenario.waitUntil(
                "all payouts are executed",
                () -> scenario.getSimulation().getSink().getDeliveries().size() >= childCount);

        for (ShardNode node : scenario.getCluster().getShardNodes(key.service())) {
            assertThat(node.getNewestInstance().store().getScannedEntryCount())
                    .as("the entries that shard %d has scanned", node.getNodeId())
                    .isLessThan(50L * childCount);
        }
        scenario.assertPromisesHold();
        assertThat(incidents.listExecutedPayloads()).hasSize(childCount).doesNotHaveDuplicates();
    }

    /** The root call is on another service. The aborted run has executed only the receipt. */
    @ParameterizedTest
    @ValueSource(longs = {20_000, 70_000})
    void additionalEffectWaitsAMinuteForTheRepetitionOfAnAttemptedOne(long sleepMillis) {
        Program program = Program.createCommand(
                A,
                callKey(
                        key,
                        requireFlag("honest"),
                        emitPayout("voucher", 0),
                        new Instruction.Sleep(sleepMillis / 2),
                        new Instruction.Sleep(sleepMillis / 2)),
                callKey(incidents.findKeyOnOtherShard(key), emitPayout("receipt", 0)),
                SLEEP);
        incidents.abortRun(program, FIRST);
        incidents.submitWithKey(program, "key");
        scenario.runFor(sleepMillis + 5_000);

        if (sleepMillis < 60_000) {
            incidents.assertEffects(List.of("receipt", "voucher"), List.of());
        } else {
            incidents.assertEffects(List.of("receipt"), List.of("voucher"));
        }
    }

    private void runEvent(Event event) {
        int shardId = scenario.getShard(key).getNodeId();
        Topology topology = scenario.getCluster().getDurableState().getTopology();
        switch (event) {
            case NONE -> {}
            case RESTART -> {
                scenario.getShard(key).getProcess().crash();
                scenario.getShard(key).restart(SimulatedStore.Recovery.INTACT);
            }
            case MOVE ->
                changeLayout(new LayoutChange.MoveStream(
                        shardId, 1 - topology.getShard(shardId).group()));
            case SPLIT -> {
                changeLayout(topology.createSplit(
                        shardId,
                        scenario.getCluster().startShard(key.service(), 1).getInfo()));
                assertThat(scenario.getShard(key).getNodeId()).isNotEqualTo(shardId);
            }
            case UNRELATED_REPAIR -> incidents.runRepair(SECOND);
        }
    }

    private void changeLayout(LayoutChange change) {
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.ChangeLayout(change));
        scenario.waitUntil(
                change + " is complete",
                () -> scenario.getCluster().getDurableState().getTopology().getVersion() > 0);
    }

    private Scenario.Hold holdResponsesOfOtherShard() {
        int nodeId = scenario.getShard(incidents.findKeyOnOtherShard(key)).getNodeId();
        return scenario.holdMessages(
                envelope -> envelope.sender() == nodeId && envelope.message() instanceof CallMessage.UnpairedEffects);
    }
}
