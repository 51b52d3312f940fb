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
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.store.Table;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A transfer debits its root's key by 1, calls {@code B}, which adds 1 before and after a sleep, and debits 1 more. */
class ResumptionScheduleTest {
    private static final long SLEEP_MILLIS = 5_000;

    private Scenario scenario = new Scenario();
    private ServiceKey root = A;

    enum Kind {
        CHILD,
        KEYED_COMMAND
    }

    @ParameterizedTest
    @EnumSource
    void standbysFinishWhatTwoFailedProcessesBegan(Kind kind) {
        startWithStandbys();
        startTransfer(kind);
        List<ShardNode> nodes = List.of(scenario.getShard(A), scenario.getShard(B));

        nodes.forEach(node -> node.getProcess().crash());
        scenario.runFor(2_000);
        finishTransfer(kind);

        nodes.forEach(node -> node.restart(SimulatedStore.Recovery.WIPED));
        assertTransferred();
    }

    @Test
    void resumedChildRepeatsItsCallToAServiceThatWasRetiredSince() {
        startTransfer(Kind.CHILD);
        setRetired(true);

        scenario.getShard(A).getProcess().crash();
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        scenario.runFor(2 * SLEEP_MILLIS);

        setRetired(false);
        assertTransferred();
    }

    private void setRetired(boolean isRetired) {
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(new LayoutChange.SetRetired(B.service(), isRetired)));
        scenario.runFor(1_000);
    }

    @ParameterizedTest
    @EnumSource
    void handoverOfTheCalleeNeitherWaitsForItNorFailsIt(Kind kind) {
        startWithStandbys();
        ClientRequest request = startTransfer(kind);
        ShardNode.Instance instance = scenario.getShard(B).getNewestInstance();

        instance.process().execute(() -> instance.host().stop(instance.process()::crash));
        scenario.runFor(2_000);

        assertThat(instance.process().isCrashed()).isTrue();
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OK);
        finishTransfer(kind);
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        assertTransferred();
    }

    @ParameterizedTest
    @EnumSource
    void newShardFinishesWhatWasInterruptedBeforeItsSplitAndHasExpired(Kind kind) {
        scenario = new Scenario(2_000);
        root = IntStream.range(0, 100)
                .mapToObj(index -> new ServiceKey(A.service(), "k" + index))
                .filter(key -> Topology.getSplitHash(key.key()) > Integer.MAX_VALUE / 2)
                .findFirst()
                .orElseThrow();
        DurableState state = scenario.getCluster().getDurableState();
        startTransfer(kind);
        var deliveries = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Deliver);
        crashAndWipe(root);
        long endOffset = state.getHistory(0).getEndOffset();
        scenario.waitUntil("the history has expired", () -> state.getHistory(0).getStartOffset() >= endOffset);

        ShardNode added = scenario.getCluster().startShard(A.service(), 1);
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(
                        0, new MetadataCommand.ChangeLayout(state.getTopology().createSplit(0, added.getInfo())));
        scenario.waitUntil(
                "the split is complete", () -> scenario.getShard(root).equals(added));
        scenario.runFor(40_000);
        deliveries.discard();
        finishTransfer(kind);

        assertTransferred();
    }

    @ParameterizedTest
    @EnumSource
    void containmentHoldsTheResumptionUntilItIsLifted(Kind kind) {
        Responder responder = scenario.getSimulation().getResponder();
        startTransfer(kind);
        responder.containPrincipal(USER, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(USER));
        crashAndWipe(A);

        assertThat(scenario.waitForOutcome(submitWithKey(createTransfer())))
                .isEqualTo(kind == Kind.CHILD ? Outcome.PRINCIPAL_CONTAINED : Outcome.OUTCOME_UNKNOWN);
        scenario.runFor(3 * SLEEP_MILLIS);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(-1));
        responder.liftContainment(USER);
        scenario.runFor(1_000);
        finishTransfer(kind);

        assertTransferred();
    }

    @Test
    void repairUndoesInterruptedChildForGood() {
        scenario.runCommand(FORGER, B, new Instruction.Send(createTransfer(), 0));
        scenario.runFor(500);
        var deliveries = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Deliver);
        crashAndWipe(B);
        crashAndWipe(A);
        deliveries.waitForMessage();

        scenario.startRepair();
        scenario.waitForDone();
        deliveries.release();

        assertFinalState(Value.ABSENT, Value.ABSENT);
    }

    @Test
    void commandThatCutoverHasAbortedRunsAnewAndRepeatsOnlyItsCompensatedEffect() {
        Instruction payout = new Instruction.Emit(EffectType.PAYOUT, 0);
        Program program = Program.createCommand(
                A,
                GET,
                payout,
                new Instruction.Emit(EffectType.RESERVATION, 0),
                new Instruction.Send(Program.createCommand(B, payout), 0),
                call(Program.createCommand(B, add(1), payout)),
                new Instruction.Sleep(SLEEP_MILLIS),
                add(1));
        scenario.runCommand(FORGER, A, set(100));
        ClientRequest aborted = submitWithKey(program);
        scenario.runFor(1_000);
        scenario.startRepair();
        assertThat(scenario.waitForOutcome(aborted)).isEqualTo(Outcome.REQUEST_UNDONE);

        submitWithKey(program);
        scenario.runFor(2_000);
        crashAndWipe(A);

        assertThat(scenario.waitForOutcome(submitWithKey(program))).isEqualTo(Outcome.OK);
        scenario.assertPromisesHold();
        assertThat(List.of(scenario.readField(A), scenario.readField(B))).containsOnly(new Value.Int(1));
        assertThat(scenario.getSimulation().getSink().getDeliveries())
                .extracting(EffectSink.Delivery::isCompensation)
                .containsExactly(false, false, false, false, true, false);
    }

    @Test
    void forwardedCommandThatMayHaveRunIsNeverReportedAsRefused() {
        startWithStandbys();
        ShardNode owner = scenario.getShard(A);
        ShardNode sibling = scenario.getCluster().getShardNodes(A.service()).stream()
                .filter(node -> !node.equals(owner))
                .findFirst()
                .orElseThrow();
        ClientRequest request = scenario.getSimulation()
                .getClients()
                .submit(sibling.getNewestInstance(), USER, createTransfer(), "key");
        scenario.runFor(500);
        Responder responder = scenario.getSimulation().getResponder();
        responder.containPrincipal(USER, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(USER));

        owner.getProcess().crash();

        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(request.getResponse().output().getMessage()).contains("contained");
    }

    @Test
    void invariantDetectsCalleeThatIsDeletedBeforeItsCallerHasEnded() {
        startTransfer(Kind.CHILD);
        long childId = scenario.listDurableRecords(A, StreamRecord.Step.class)
                .getFirst()
                .request()
                .id();
        var replies = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Reply
                || envelope.message() instanceof CallMessage.MissingCalls);
        Runnable removeFilter = scenario.getCluster()
                .getNetwork()
                .addFilter(envelope -> envelope.message() instanceof CallMessage.OwnersEnded ended
                        ? envelope.withMessage(
                                new CallMessage.OwnersEnded(List.of(new CallId(childId, "0")), ended.timestamp()))
                        : envelope);
        scenario.runFor(3 * SLEEP_MILLIS);
        removeFilter.run();
        replies.discard();

        assertThat(scenario.getSimulation().finish())
                .anyMatch(violation -> violation.description().contains("a step ran twice"));
    }

    @Test
    void invariantDetectsChildThatIsNeverResumed() {
        startTransfer(Kind.CHILD);
        scenario.getCluster()
                .getNetwork()
                .addFilter(envelope -> envelope.message() instanceof CallMessage.ChildWaiting waiting
                        ? envelope.withMessage(new CallMessage.ChildEnded(waiting.childId(), Outcome.OK, false, ""))
                        : envelope);
        scenario.runFor(3_000);
        crashAndWipe(A);

        assertThat(scenario.getSimulation().finish())
                .anyMatch(violation -> violation.description().contains("never ran"));
    }

    private void startWithStandbys() {
        scenario = new Scenario(
                new ClusterOptions(2, 2, 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        scenario.runFor(4_000);
    }

    private Program createTransfer() {
        return Program.createCommand(
                root,
                add(-1),
                call(Program.createCommand(B, add(1), new Instruction.Sleep(SLEEP_MILLIS), add(1))),
                add(-1));
    }

    private ClientRequest startTransfer(Kind kind) {
        ClientRequest request = kind == Kind.CHILD
                ? scenario.startCommand(USER, B, new Instruction.Send(createTransfer(), 0))
                : submitWithKey(createTransfer());
        scenario.runFor(500);
        return request;
    }

    private void finishTransfer(Kind kind) {
        if (kind == Kind.KEYED_COMMAND) {
            assertThat(scenario.waitForOutcome(submitWithKey(createTransfer()))).isEqualTo(Outcome.OK);
        } else {
            scenario.waitUntil(
                    "the child has ended",
                    () -> !scenario.listDurableRecords(B, StreamRecord.SendCompleted.class)
                            .isEmpty());
        }
    }

    private ClientRequest submitWithKey(Program program) {
        ShardNode.Instance server = scenario.getCluster()
                .listServingInstances(scenario.getShard(program.target()).getInfo())
                .getFirst();
        return scenario.getSimulation().getClients().submit(server, USER, program, "key");
    }

    private void crashAndWipe(ServiceKey key) {
        scenario.getShard(key).getProcess().crash();
        scenario.getShard(key).restart(SimulatedStore.Recovery.WIPED);
        scenario.waitUntilServing(key);
    }

    private void assertTransferred() {
        assertFinalState(new Value.Int(-2), new Value.Int(2));
    }

    /** Also asserts that the journals of all callees and children are deleted. */
    private void assertFinalState(Value expectedAtRoot, Value expectedAtCallee) {
        scenario.runFor(40_000);
        assertThat(scenario.readField(root)).isEqualTo(expectedAtRoot);
        assertThat(scenario.readField(B)).isEqualTo(expectedAtCallee);
        List<byte[]> keys = new ArrayList<>();
        scenario.getCluster()
                .getShardNodes()
                .forEach(node ->
                        node.getNewestInstance().store().scan(Table.CALL.getPrefix(), (key, _) -> keys.add(key)));
        assertThat(keys).isEmpty();
        scenario.assertPromisesHold();
    }
}
