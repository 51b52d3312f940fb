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
import static dev.untaint.simulator.Scenario.getLastResult;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static dev.untaint.simulator.workload.Program.createQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.Table;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Clients;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The schedules that broke earlier drafts of the repair protocol. Each ends with a check of all five promises. */
class CutoverScheduleTest {
    private static final int SHARD_A = 0;
    private static final Value CLEAN = new Value.Int(10);

    private final Scenario scenario = new Scenario();

    @BeforeEach
    void forgeBothBalances() {
        scenario.runCommand(USER, A, set(10));
        scenario.runCommand(USER, B, set(10));
        scenario.runCommand(FORGER, A, add(100), call(createCommand(B, add(100))));
    }

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @Test
    void reopenedShardDoesNotActivateStaleCompensations() {
        var fence = scenario.holdMessages(envelope -> Scenario.isInPhase(envelope, ControlMessage.RunPhase.FENCE));
        scenario.startRepair();
        fence.waitForMessage();
        scenario.getShard(A).getProcess().crash();
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntil("the reopened shard has the first round's feed", () -> {
            ClientRequest query = scenario.startQuery(A, GET);
            return scenario.waitForOutcome(query) == OK && query.getResponse().underRepair();
        });

        var toShard = scenario.holdMessages(envelope -> envelope.receiver() == SHARD_A
                && (envelope.message() instanceof StreamMessage.FeedChunk
                        || envelope.message() instanceof StreamMessage.ShardDirective));
        scenario.runCommand(USER, B, GET, call(createCommand(A, add(1_000))));
        scenario.runCommand(USER, A, add(1));
        var fromShard = scenario.holdMessages(
                envelope -> envelope.sender() == SHARD_A && envelope.message() instanceof StreamMessage);
        fence.discard();
        scenario.waitForCommit();
        ClientRequest newEpochQuery = scenario.startQuery(B, new Instruction.Sleep(100), call(createQuery(A, GET)));
        scenario.runFor(500);
        assertThat(newEpochQuery.isAcknowledged()).isFalse();

        toShard.release();
        fromShard.release();
        scenario.waitForDone();
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(11));
    }

    @Test
    void shardDoesNotActivateBeforeItsGroupKnowsOfTheCommit() {
        ClientRequest member = scenario.startCommand(USER, A, GET, new Instruction.Sleep(1_000), add(1_000));
        var decision = scenario.holdMessages(
                envelope -> Scenario.isCommitDecision(envelope) && NodeIds.getGroup(envelope.receiver()) == 0);
        scenario.startRepair();
        scenario.waitUntil("B activates", () -> !listActivations(B).isEmpty());

        ClientRequest newEpochQuery = scenario.startQuery(B, call(createQuery(A, GET)));
        scenario.runFor(2_000);
        assertThat(listActivations(A)).isEmpty();
        assertThat(List.of(member, newEpochQuery)).allMatch(ClientRequest::isPending);

        decision.release();
        assertThat(scenario.waitForOutcome(member)).isEqualTo(REQUEST_UNDONE);
        scenario.waitForOutcome(newEpochQuery);
        assertThat(getLastResult(newEpochQuery)).isEqualTo(CLEAN);
    }

    @Test
    void crashBetweenActivationAndSweepSkipsNoCompensation() {
        // Long keys make the sweep too large for one append.
        List<ServiceKey> keys = IntStream.range(0, 3_000)
                .mapToObj(key -> new ServiceKey("s0", "k".repeat(900) + key))
                .toList();
        for (int first = 0; first < keys.size(); first += 20) {
            List<Program> writes = keys.subList(first, first + 20).stream()
                    .map(key -> createCommand(key, add(1)))
                    .toList();
            scenario.runCommand(FORGER, A, new Instruction.Call(writes, false));
        }
        scenario.startRepair();
        scenario.waitUntil("A activates", () -> !listActivations(A).isEmpty());
        var sweep = scenario.holdMessages(
                envelope -> envelope.sender() == SHARD_A && envelope.message() instanceof StreamMessage.Append);
        Store store = scenario.getShard(A).getNewestInstance().store();
        byte[] epochKey = Table.REPAIR.createKey(StoreLayout.REPAIR_EPOCH);
        scenario.waitUntil("the store has passed the activation", () -> store.get(epochKey) != null);

        scenario.getShard(A).getProcess().crash();
        sweep.discard();
        scenario.runFor(100);
        assertThat(scenario.listDurableRecords(A, StreamRecord.Compensated.class))
                .hasSizeLessThan(keys.size());
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);

        scenario.waitForDone();
        assertThat(scenario.listDurableRecords(A, StreamRecord.Compensated.class))
                .hasSize(keys.size() + 1);
    }

    @Test
    void payoutWhoseOutcomeWasLostIsUnknownRatherThanCancelled() {
        scenario.runCommand(USER, A, GET, new Instruction.Emit(EffectType.PAYOUT, 100));
        scenario.waitUntil("the payout is executed", () -> !listDeliveries().isEmpty());
        scenario.getShard(A).getProcess().crash();

        scenario.startRepair();
        scenario.waitForCommit();
        scenario.getShard(A).restart(SimulatedStore.Recovery.WIPED);

        scenario.waitForDone();
        assertThat(scenario.listEffectStatuses(A)).containsExactly(EffectStatus.UNKNOWN);
        assertThat(listDeliveries()).hasSize(1);
    }

    @Test
    void activationDoesNotReleaseThePendingPayoutOfAnOldMember() {
        scenario.runCommand(USER, A, GET, new Instruction.Emit(EffectType.PAYOUT, 31_000));
        scenario.runFor(30_000);
        var decision = scenario.holdMessages(Scenario::isCommitDecision);
        scenario.startRepair();
        decision.waitForMessage();

        scenario.runFor(2_000); // The payout becomes due behind the fence.
        decision.release();

        scenario.waitForDone();
        assertThat(scenario.listEffectStatuses(A)).containsExactly(EffectStatus.CANCELLED);
        assertThat(listDeliveries()).isEmpty();
    }

    @Test
    void forgedRequestThatFirstWritesAfterTheRepairFails() {
        var invocation = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Invoke);
        ClientRequest stalled = scenario.startCommand(FORGER, A, call(createCommand(B, set(666))));
        invocation.waitForMessage();

        scenario.startRepair();
        scenario.waitForDone();
        invocation.release();

        assertThat(scenario.waitForOutcome(stalled)).isEqualTo(REQUEST_UNDONE);
        assertThat(scenario.readField(B)).isEqualTo(CLEAN);
    }

    @Test
    void supersededOwnerServesNothingAfterDone() {
        ShardNode.Instance superseded = scenario.getShard(A).getNewestInstance();
        long writerEpoch =
                scenario.getCluster().getDurableState().getStreams().getFirst().writerEpoch();
        var oldOwner = scenario.holdMessages(envelope -> switch (envelope.message()) {
            case StreamMessage.Append append -> envelope.sender() == SHARD_A && append.writerEpoch() == writerEpoch;
            case StreamMessage.StreamClosed closed ->
                envelope.receiver() == SHARD_A && closed.writerEpoch() == writerEpoch;
            case StreamMessage.ShardDirective directive ->
                envelope.receiver() == SHARD_A && directive.writerEpoch() == writerEpoch;
            case CallMessage.Forward _ -> true; // An answer must come from the old owner's store, not its successor's.
            default -> false;
        });
        scenario.getShard(A).startReplacement();
        scenario.startRepair();
        Clients clients = scenario.getSimulation().getClients();
        ClientRequest duringLease = clients.submit(superseded, USER, createQuery(A, GET));
        scenario.waitForOutcome(duringLease);
        assertThat(getLastResult(duringLease)).isEqualTo(new Value.Int(110));

        scenario.waitForDone();
        ClientRequest afterDone = clients.submit(superseded, USER, createQuery(A, GET));
        assertThat(scenario.waitForOutcome(afterDone)).isEqualTo(Outcome.UNAVAILABLE);

        superseded.process().crash();
        oldOwner.discard();
        assertThat(scenario.readField(A)).isEqualTo(CLEAN);
    }

    @Test
    void queryWaitsForTheOverwriteThatMadeACompensationUnnecessary() {
        var appends = scenario.holdMessages(envelope -> envelope.sender() == SHARD_A
                && envelope.message() instanceof StreamMessage.Append append
                && append.recordCount() > 0);
        scenario.startCommand(USER, A, set(7));
        appends.waitForMessage();
        scenario.startRepair();
        ClientRequest query = scenario.startQuery(A, GET);

        scenario.runFor(1_500);
        assertThat(query.isPending()).isTrue();
        assertThat(listActivations(B)).isEmpty();

        appends.release();
        scenario.waitForDone();
        scenario.waitForOutcome(query);
        assertThat(getLastResult(query)).isEqualTo(new Value.Int(7));
        assertThat(scenario.listDurableRecords(A, StreamRecord.Compensated.class))
                .isEmpty();
    }

    @Test
    void memberDoesNotTakeTheNewEpochFromAResponse() {
        var reply = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Reply);
        ClientRequest member = scenario.startCommand(USER, A, GET, call(createCommand(B)), add(1_000));
        Envelope envelope = reply.waitForMessage();
        scenario.startRepair();
        scenario.waitForDone();

        reply.discard();
        scenario.getCluster().getNetwork().inject(Tampering.setEpoch(envelope, 1));

        assertThat(scenario.waitForOutcome(member)).isEqualTo(REQUEST_UNDONE);
        assertThat(scenario.readField(A)).isEqualTo(CLEAN);
    }

    @Test
    void delayedDirectiveDoesNotLiftTheFence() {
        var directives = scenario.holdMessages(envelope ->
                envelope.receiver() == SHARD_A && envelope.message() instanceof StreamMessage.ShardDirective);
        Envelope beforeFence = directives.waitForMessage();
        directives.discard();
        var decision = scenario.holdMessages(Scenario::isCommitDecision);
        scenario.startRepair();
        decision.waitForMessage();

        scenario.getCluster().getNetwork().inject(beforeFence);
        scenario.runFor(5);
        ClientRequest command = scenario.startCommand(USER, A, GET);
        scenario.runFor(1_000);
        assertThat(command.isPending()).isTrue();

        decision.release();
        scenario.waitForOutcome(command);
        assertThat(getLastResult(command)).isEqualTo(CLEAN);
    }

    private List<StreamRecord.Activation> listActivations(ServiceKey key) {
        return scenario.listDurableRecords(key, StreamRecord.Activation.class);
    }

    private List<EffectSink.Delivery> listDeliveries() {
        return scenario.getSimulation().getSink().getDeliveries();
    }
}
