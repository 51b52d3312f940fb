package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.ContainmentStatus;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which effects wait for an unfinished request while shards stop, recover or split. The forger has written {@code C},
 * and {@code B} is the only shard of its log group.
 */
class DependencyCheckTest {
    private static final ServiceKey C = new ServiceKey("s2", "c");
    private static final Instruction EMIT = emitPayout("receipt", 0);
    private static final Instruction SLEEP = new Instruction.Sleep(120_000);
    private static final Instruction APPLY = new Instruction.Apply(Scenario.FIELD, ServiceOperation.MIX, 1);

    private final Scenario scenario =
            new Scenario(new ClusterOptions(2, 3, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Responder responder = scenario.getSimulation().getResponder();

    @BeforeEach
    void containForger() {
        scenario.waitUntilServing(C);
        scenario.runCommand(FORGER, C, set(99));
        responder.containPrincipal(FORGER, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(FORGER));
    }

    @Test
    void effectWaitsForAChildThatASplitHasSuspended() {
        ServiceKey movedKey = IntStream.range(0, 100)
                .mapToObj(index -> new ServiceKey(B.service(), "k" + index))
                .filter(key -> Topology.getSplitHash(key.key()) > Integer.MAX_VALUE / 2)
                .findFirst()
                .orElseThrow();
        int shardId = scenario.getShard(movedKey).getNodeId();
        scenario.runCommand(USER, C, sendChild(movedKey, 0, callKey(A, set(5)), SLEEP));
        runDependentCommand();

        scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Deliver);
        var split = scenario.getCluster()
                .getDurableState()
                .getTopology()
                .createSplit(
                        shardId,
                        scenario.getCluster().startShard(B.service(), 1).getInfo());
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.ChangeLayout(split));
        scenario.waitUntil("the split", () -> scenario.getShard(movedKey).getNodeId() != shardId);

        assertExecutedCount(0);
    }

    @Test
    void effectWaitsForAChildThatIsNotDeliveredAgainYet() {
        scenario.runCommand(USER, C, sendChild(B, 0, callKey(A, set(5)), SLEEP));
        scenario.runFor(500);
        scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Deliver);
        scenario.getShard(B).getProcess().crash();
        restartShard(B);
        runDependentCommand();

        assertExecutedCount(0);
    }

    @Test
    void heldEffectStaysHeldWhenTheShardOfTheRunningChildStops() {
        scenario.runCommand(USER, C, sendChild(B, 0, callKey(A, set(5)), SLEEP));
        runDependentCommand();
        scenario.getShard(B).getProcess().crash();

        assertExecutedCount(0);
    }

    @Test
    void effectWaitsForAKeyedCommandUntilItsClientHasRepeatedIt() {
        Program program = Program.createCommand(A, set(5), callKey(B, GET));
        scenario.getShard(B).getProcess().crash();
        assertThat(scenario.waitForOutcome(submitWithKey(program))).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        restartShard(B);
        runDependentCommand();
        assertExecutedCount(0);

        assertThat(scenario.waitForOutcome(submitWithKey(program))).isEqualTo(Outcome.OK);
        assertExecutedCount(1);
    }

    @Test
    void effectDoesNotWaitForAKeyedCommandThatARepairHasUndone() {
        ClientRequest request =
                submitWithKey(Program.createCommand(A, callKey(C, GET), set(5), new Instruction.Sleep(10_000), GET));
        scenario.runFor(500);
        scenario.startRepair();
        scenario.waitForDone();
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.REQUEST_UNDONE);
        runDependentCommand();

        assertExecutedCount(1);
    }

    @Test
    void clearanceWaitsForAShardThatHasRecovered() {
        scenario.getShard(B).getProcess().crash();
        scenario.runCommand(USER, A, EMIT);
        assertExecutedCount(1);
        restartShard(B);
        scenario.startCommand(USER, B, callKey(A, set(5)), SLEEP);
        scenario.runFor(500);

        int shardId = scenario.getShard(B).getNodeId();
        Scenario.Hold responses = scenario.holdMessages(envelope ->
                envelope.sender() == shardId && envelope.message() instanceof StreamMessage.RunningRequests);
        scenario.runCommand(USER, A, GET, EMIT);
        scenario.runFor(1_000);
        responses.release();

        assertExecutedCount(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 15_000})
    void effectWaitsForARunningRequestWhoseLogGroupIsUnreachable(long outageMillis) {
        scenario.runCommand(USER, C, sendChild(B, 0, callKey(A, set(5)), SLEEP));
        scenario.runFor(500);
        Scenario.Hold outage = scenario.holdMessages(
                envelope -> NodeIds.isLogNode(envelope.sender()) && NodeIds.getGroup(envelope.sender()) == 1);
        scenario.waitUntil(
                "the lease expires",
                () -> !scenario.getShard(B).getNewestInstance().shard().isServing());

        runDependentCommand();
        scenario.runFor(outageMillis);
        outage.discard();

        assertExecutedCount(0);
        scenario.runCommand(USER, A, EMIT);
        assertExecutedCount(1);
    }

    @Test
    void unrelatedEffectIsExecutedWhileAllShardsOfAGroupAreDown() {
        scenario.getShard(B).getProcess().crash();
        scenario.startCommand(USER, A, set(5), SLEEP);
        runDependentCommand();
        scenario.runCommand(USER, A, EMIT);

        assertExecutedCount(1);
        assertThat(getStatus().heldEffects()).isOne();
    }

    @Test
    void statusNamesTheUnfinishedRequestWhileAnEffectWaitsForIt() {
        ClientRequest writer = scenario.startCommand(USER, A, set(5), new Instruction.Sleep(30_000));
        runDependentCommand();

        assertExecutedCount(0);
        assertThat(getStatus().holdingAll()).isFalse();
        List<Long> blockingIds = getStatus().blockingRequestIds();

        scenario.waitForOutcome(writer);
        assertThat(blockingIds).containsExactly(writer.getResponse().requestId());
        assertExecutedCount(1);
        assertThat(getStatus().blockingRequestIds()).isEmpty();
    }

    @Test
    void effectIsExecutedAlthoughAnotherServiceNeverListsItsRunningRequests() {
        int shardId = scenario.getShard(B).getNodeId();
        scenario.holdMessages(envelope ->
                envelope.sender() == shardId && envelope.message() instanceof StreamMessage.RunningRequests);
        scenario.runCommand(USER, A, EMIT);
        scenario.runFor(10_000);

        assertExecutedCount(1);
    }

    @Test
    void unrelatedEffectIsExecutedWhileARunningRequestHasManyDependents() {
        Instruction[] instructions = new Instruction[MemberBatch.MAX_SIZE + 2];
        Arrays.fill(instructions, sendChild(C, 3_600_000));
        instructions[instructions.length - 1] = SLEEP;
        scenario.startCommand(USER, A, instructions);
        scenario.runFor(2_000);
        scenario.runCommand(USER, B, EMIT);

        assertExecutedCount(1);
    }

    @Test
    void effectWaitsIfTaintedRequestsHaveOverwrittenTheFieldWithAnEqualValue() {
        scenario.startCommand(USER, A, set(5), SLEEP, callKey(C, GET));
        scenario.runFor(500);
        IntStream.range(0, 20).forEach(_ -> scenario.runCommand(USER, A, callKey(C, GET), set(5)));
        runDependentCommand();

        assertExecutedCount(0);
    }

    @Test
    void effectWaitsIfATaintedOverwriteKeepsTheResultOfItsAtLeast() {
        scenario.startCommand(USER, A, set(5), SLEEP, callKey(C, GET));
        scenario.runFor(500);
        scenario.runCommand(USER, A, callKey(C, GET), set(6));
        scenario.runCommand(USER, A, new Instruction.AtLeast(Scenario.FIELD, 3, true), EMIT);
        assertExecutedCount(0);

        scenario.runCommand(USER, A, set(6));
        runDependentCommand();
        assertExecutedCount(1);
    }

    @Test
    void operationIsNoReadButPassesTheDependencyOn() {
        scenario.startCommand(USER, A, set(5), SLEEP);
        scenario.runFor(500);
        scenario.runCommand(USER, A, APPLY, EMIT);
        assertExecutedCount(1);

        runDependentCommand();
        assertExecutedCount(1);
    }

    @Test
    void addDependsOnTheOperationOfARunningRequest() {
        scenario.startCommand(USER, A, APPLY, SLEEP, callKey(C, GET));
        scenario.runFor(500);
        scenario.runCommand(USER, A, Scenario.add(1), EMIT);

        assertExecutedCount(0);
    }

    static List<Arguments> listWritesAroundAPut() {
        Instruction putBytes = new Instruction.Put(Scenario.FIELD, new Value.Bytes(new byte[1]));
        return List.of(
                Arguments.of(putBytes, set(5), false, 0),
                Arguments.of(putBytes, set(5), true, 0),
                Arguments.of(set(Long.MAX_VALUE), set(5), false, 0),
                Arguments.of(set(Long.MAX_VALUE), set(5), true, 0),
                Arguments.of(set(1), APPLY, false, 0),
                Arguments.of(set(1), set(5), true, 1),
                Arguments.of(set(1), Scenario.add(1), false, 1));
    }

    @ParameterizedTest
    @MethodSource("listWritesAroundAPut")
    void addFollowsAPutThatIsDependentThroughAnotherGroup(
            Instruction initialWrite, Instruction runningWrite, boolean hasSecondPut, int expected) {
        scenario.runCommand(USER, A, initialWrite);
        Instruction putFlag = new Instruction.Put("flag", new Value.Int(1));
        Instruction getFlag = new Instruction.Get("flag");
        scenario.startCommand(USER, A, runningWrite, putFlag, callKey(B, set(1)), SLEEP, callKey(C, GET));
        scenario.runFor(500);
        scenario.runCommand(USER, A, getFlag, Scenario.add(1));
        scenario.runCommand(USER, A, callKey(B, GET), set(7));
        if (hasSecondPut) {
            scenario.runCommand(USER, A, getFlag, set(8));
        }
        scenario.runCommand(USER, A, Scenario.add(1), EMIT);

        assertExecutedCount(expected);
    }

    static List<Arguments> listOverflowCases() {
        return List.of(
                Arguments.of(Long.MAX_VALUE, set(5), 1, 0),
                Arguments.of(Long.MAX_VALUE, Scenario.add(-1), 1, 0),
                Arguments.of(Long.MIN_VALUE, Scenario.add(1), -1, 0),
                Arguments.of(Long.MAX_VALUE, Scenario.add(-Long.MAX_VALUE), 1, 0),
                Arguments.of(5, set(0), Long.MAX_VALUE, 0),
                Arguments.of(Long.MAX_VALUE, Scenario.add(-1), -1, 1),
                Arguments.of(100, set(5), 1, 1));
    }

    @ParameterizedTest
    @MethodSource("listOverflowCases")
    void addDependsOnAWriteWithoutWhichItOverflows(long initialValue, Instruction write, long delta, int expected) {
        scenario.runCommand(USER, A, set(initialValue));
        scenario.startCommand(USER, A, write, SLEEP, callKey(C, GET));
        scenario.runFor(500);
        scenario.runCommand(USER, A, Scenario.add(delta), EMIT);

        assertExecutedCount(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addWaitsIfItOverflowsWithoutATaintedAndARunningRequest(boolean isPut) {
        scenario.runCommand(USER, A, set(Long.MAX_VALUE));
        scenario.runCommand(USER, A, callKey(C, GET), set(5));
        scenario.runCommand(USER, A, Scenario.add(-1));
        scenario.startCommand(USER, A, isPut ? set(3) : Scenario.add(-1), SLEEP, callKey(C, GET));
        scenario.runFor(500);
        scenario.runCommand(USER, A, Scenario.add(2), EMIT);

        assertExecutedCount(0);
    }

    @Test
    void addDependsOnARunningRequestThatHasOverwrittenATaintedOperation() {
        scenario.runCommand(USER, A, callKey(C, GET), APPLY);
        scenario.startCommand(USER, A, set(5), SLEEP, callKey(C, GET));
        scenario.runFor(500);
        scenario.runCommand(USER, A, Scenario.add(1), EMIT);

        assertExecutedCount(0);
    }

    @Test
    void effectIsExecutedOnceAnAbandonedKeyedCommandIsAborted() {
        Program program = Program.createCommand(A, set(5), callKey(B, GET), callKey(C, GET));
        scenario.getShard(B).getProcess().crash();
        scenario.waitForOutcome(submitWithKey(program));
        restartShard(B);
        runDependentCommand();
        assertExecutedCount(0);

        var abort = new InspectionMessage.AbortCommand(
                1, getStatus().blockingRequestIds().getFirst());
        Scenario.Hold results =
                scenario.holdMessages(envelope -> envelope.message() instanceof InspectionMessage.AbortResult);
        scenario.getCluster()
                .getNetwork()
                .inject(new Envelope(
                        NodeIds.ofLogNode(0, 0), scenario.getShard(A).getNodeId(), abort));

        assertThat(results.waitForMessage().message()).isEqualTo(new InspectionMessage.AbortResult(1, true, ""));
        assertExecutedCount(1);
        assertThat(scenario.waitForOutcome(submitWithKey(program))).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(scenario.listDurableRecords(B, StreamRecord.Step.class)).isEmpty();
    }

    @Test
    void callThatArrivesAfterItsCallerHasTimedOutIsRefused() {
        Scenario.Hold calls = holdCallsFor(C);
        scenario.waitForOutcome(scenario.startCommand(USER, A, EMIT, callKey(C, GET)));

        assertLateCallIsRefused(calls);
    }

    @Test
    void callThatArrivesAfterItsCallerHasCrashedIsRefused() {
        Scenario.Hold calls = holdCallsFor(C);
        scenario.startCommand(USER, A, EMIT, callKey(C, GET));
        scenario.runFor(500);
        scenario.getShard(A).getProcess().crash();
        restartShard(A);

        assertLateCallIsRefused(calls);
    }

    @Test
    void attemptThatArrivesAfterItsKeyedCommandHasEndedIsRefused() {
        Scenario.Hold calls = holdCallsFor(C);
        var query = new Instruction.Call(List.of(Program.createQuery(C, GET)), true);
        assertThat(scenario.waitForOutcome(submitWithKey(Program.createCommand(A, EMIT, query))))
                .isEqualTo(Outcome.OK);

        assertLateCallIsRefused(calls);
    }

    /** A caller without a record can start and end between two listings, so it does not vouch for its callee. */
    @Test
    void callIsRefusedIfItsCallerRunsAndItsRootHasEnded() {
        Scenario.Hold calls = holdCallsFor(C);
        scenario.startCommand(USER, A, EMIT, callKey(B, callKey(C, GET)));
        scenario.runFor(500);
        scenario.getShard(A).getProcess().crash();
        restartShard(A);

        assertLateCallIsRefused(calls);
    }

    @Test
    void effectWaitsForALateCallWhoseCheckPrecedesTheEndOfItsRoot() {
        Scenario.Hold responses =
                scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.CallersChecked);
        scenario.startCommand(USER, A, EMIT, call(Program.createQuery(C, GET)));
        scenario.runFor(500);
        scenario.getShard(A).getProcess().crash();
        restartShard(A);
        scenario.runFor(2_000);
        responses.release();

        assertExecutedCount(0);
        assertThat(scenario.listDurableRecords(C, StreamRecord.Step.class)).hasSize(2);
    }

    @Test
    void lostCheckIsRepeated() {
        Scenario.Hold checks =
                scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.CheckCallers);
        ClientRequest request = scenario.startCommand(USER, A, callKey(B, set(1)));
        checks.waitForMessage();
        checks.discard();

        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OK);
    }

    @Test
    void effectIsExecutedWhileAnotherServiceReportsFalseRunningRequests() {
        int shardId = scenario.getShard(B).getNodeId();
        long[] ids = new long[MemberBatch.MAX_SIZE + 1];
        Arrays.setAll(ids, index -> index + 1L);
        var network = scenario.getCluster().getNetwork();
        network.addFilter(envelope -> {
            if (envelope.sender() == shardId && envelope.message() instanceof StreamMessage.RunningRequests running) {
                return envelope.withMessage(
                        new StreamMessage.RunningRequests(running.clearance(), running.writerEpoch(), ids));
            }
            return envelope;
        });
        scenario.runCommand(USER, A, EMIT);

        assertExecutedCount(1);
    }

    private Scenario.Hold holdCallsFor(ServiceKey key) {
        int nodeId = scenario.getShard(key).getNodeId();
        return scenario.holdMessages(
                envelope -> envelope.receiver() == nodeId && envelope.message() instanceof CallMessage.Request);
    }

    private void assertLateCallIsRefused(Scenario.Hold calls) {
        scenario.runFor(2_000);
        calls.release();

        assertExecutedCount(1);
        assertThat(scenario.listDurableRecords(C, StreamRecord.Step.class))
                .extracting(step -> step.request().principal())
                .containsExactly(FORGER);
    }

    private void runDependentCommand() {
        scenario.runFor(500);
        scenario.runCommand(USER, A, GET, EMIT);
        scenario.runFor(2_000);
    }

    private ClientRequest submitWithKey(Program program) {
        return scenario.getSimulation()
                .getClients()
                .submit(scenario.getShard(program.target()).getNewestInstance(), USER, program, "key");
    }

    private void restartShard(ServiceKey key) {
        scenario.getShard(key).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntilServing(key);
    }

    private ContainmentStatus getStatus() {
        return responder.listContainmentStatuses().getFirst();
    }

    private void assertExecutedCount(int expected) {
        scenario.runFor(15_000);
        assertThat(scenario.getSimulation().getSink().getDeliveries())
                .as("executed effects")
                .hasSize(expected);
    }
}
