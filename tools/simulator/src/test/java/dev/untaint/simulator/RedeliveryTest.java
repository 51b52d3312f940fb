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

import dev.untaint.analysis.report.worklist.MissingConsequences.State;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.invariant.MissingConsequenceInvariant;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A refused message is missing until one of its deliveries succeeds in the current history. */
class RedeliveryTest {
    private static final String ACCOMPLICE = "accomplice";
    private static final String CONSUMER = "consumer";
    private static final long SHORT_RETENTION_MILLIS = 10_000;
    private static final Instruction CALL = call(Program.createQuery(A, GET));

    /** Fails if the field is odd. */
    private static final Instruction FAIL_IF_ODD =
            new Instruction.Choose(List.of(List.of(), List.of(new Instruction.Fail())));

    private final List<Cause> causes = new ArrayList<>();
    private Scenario scenario;
    private ServiceKey target = B;

    @Test
    void deliveryThatFailsAfterACallDoesNotCountEvenAfterAReplayOfItsFailure() {
        refuseMessage(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.runCommand(ACCOMPLICE, B, set(1));

        assertThat(deliverMessage(CALL, new Instruction.Load(0), GET, FAIL_IF_ODD, add(8)))
                .isEqualTo(Outcome.HANDLER_FAILED);
        assertThat(countMissingMessages()).isOne();

        scenario.runRepair(RepairKind.REPLAY, ACCOMPLICE);

        assertThat(scenario.readField(B))
                .as("no replay reruns a failed command")
                .isEqualTo(Value.ABSENT);
        assertThat(countMissingMessages()).isOne();
        scenario.assertPromisesHold();
    }

    @Test
    void deliveryThatIsAbortedAfterItsFirstStepDoesNotCount() {
        refuseMessage(ClusterOptions.LONG_RETENTION_MILLIS);

        startDelivery(null, GET, new Instruction.Sleep(2_000), add(8));
        scenario.runFor(1_000);
        scenario.getShard(B).getProcess().crash();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntilServing(B);
        assertThat(countMissingMessages()).isOne();

        assertThat(deliverMessage(CALL, add(8))).isEqualTo(Outcome.OK);
        assertThat(countMissingMessages()).isZero();
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliveryThatFailsInAReplayCountsOnlyAfterItsRevertAlsoOnceItHasExpired(boolean isReverted) {
        refuseMessage(SHORT_RETENTION_MILLIS);
        scenario.runCommand(USER, B, set(1));
        scenario.runCommand(ACCOMPLICE, B, set(2));
        assertThat(deliverMessage(CALL, new Instruction.Load(0), GET, FAIL_IF_ODD, add(8)))
                .isEqualTo(Outcome.OK);
        assertThat(countMissingMessages()).isZero();

        long replayId = scenario.runRepair(RepairKind.REPLAY, ACCOMPLICE);
        assertThat(countMissingMessages()).isOne();
        if (isReverted) {
            scenario.runRepair(RepairKind.REVERT, replayId);
            assertThat(countMissingMessages()).isZero();
        }

        waitForExpiry();
        assertThat(countMissingMessages()).isEqualTo(isReverted ? 0 : 1);
        scenario.assertPromisesHold();
    }

    @Test
    void repetitionOfAFailedAndUndoneDeliveryIsARefusal() {
        emitMessage(ClusterOptions.LONG_RETENTION_MILLIS);
        Instruction[] instructions = {GET, new Instruction.Fail()};
        assertThat(scenario.waitForOutcome(startDelivery("key", instructions))).isEqualTo(Outcome.HANDLER_FAILED);
        long removalId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        assertThat(countMissingMessages())
                .as("while the consumer has the message")
                .isZero();

        assertThat(scenario.waitForOutcome(startDelivery("key", instructions))).isEqualTo(Outcome.REQUEST_UNDONE);
        scenario.runRepair(RepairKind.REVERT, removalId);

        assertThat(countMissingMessages()).isOne();
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredFailureMakesTheRowUncertainIfItHasCommittedAStep(boolean hasCommittedStep) {
        emitMessage(ClusterOptions.LONG_RETENTION_MILLIS);
        Instruction[] instructions = {GET, add(8), hasCommittedStep ? CALL : GET, new Instruction.Fail()};
        assertThat(scenario.waitForOutcome(startDelivery("key", instructions))).isEqualTo(Outcome.HANDLER_FAILED);
        long removalId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        assertThat(scenario.waitForOutcome(startDelivery("key", instructions))).isEqualTo(Outcome.REQUEST_UNDONE);

        scenario.runRepair(RepairKind.REVERT, removalId);

        scenario.assertPromisesHold();
        assertThat(listStates()).containsExactly(hasCommittedStep ? State.UNCERTAIN : State.MISSING);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void failureInAReplayMakesTheRowUncertainIfItKeepsAStep(boolean hasCommittedStep, boolean hasExpired) {
        emitMessage(hasExpired ? SHORT_RETENTION_MILLIS : ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.runCommand(USER, B, set(1));
        scenario.runCommand(ACCOMPLICE, B, set(2));
        assertThat(deliverMessage(add(8), hasCommittedStep ? CALL : GET, new Instruction.Load(0), GET, FAIL_IF_ODD))
                .isEqualTo(Outcome.OK);

        scenario.runRepair(RepairKind.REPLAY, ACCOMPLICE);
        if (hasExpired) {
            waitForExpiry();
        }

        scenario.assertPromisesHold();
        assertThat(listStates()).containsExactly(hasCommittedStep ? State.UNCERTAIN : State.MISSING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repetitionOfAFailedAndSelectedDeliveryHasAnUncertainRow(boolean hasExpired) {
        emitMessage(hasExpired ? SHORT_RETENTION_MILLIS : ClusterOptions.LONG_RETENTION_MILLIS);
        Instruction[] instructions = {GET, new Instruction.Fail()};
        assertThat(scenario.waitForOutcome(startDelivery("key", instructions))).isEqualTo(Outcome.HANDLER_FAILED);
        scenario.runRepair(RepairKind.REMOVE, CONSUMER);

        assertThat(scenario.waitForOutcome(startDelivery("key", instructions))).isEqualTo(Outcome.REQUEST_UNDONE);
        if (hasExpired) {
            waitForExpiry();
        }

        assertThat(listStates()).containsExactly(State.UNCERTAIN);
        scenario.assertPromisesHold();
    }

    @Test
    @ExpectedFailure(message = "the rows of the selected principal's input")
    void refusedInputOfASelectedPrincipalIsNoMissingConsequence() {
        emitMessage(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.runCommand(ACCOMPLICE, B, set(1));
        long removalId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        Program forgedCredit = Program.createCommand(B, add(1_000_000));
        ClientRequest request = scenario.getSimulation()
                .getClients()
                .submit(scenario.getShard(B).getNewestInstance(), ACCOMPLICE, forgedCredit, null, causes.getFirst());
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.REQUEST_UNDONE);

        scenario.runRepair(RepairKind.REVERT, removalId);
        scenario.runRepair(RepairKind.REMOVE, ACCOMPLICE);

        assertThat(listStates())
                .as("the rows of the selected principal's input")
                .doesNotContain(State.MISSING);
    }

    @Test
    void rowIsUncertainAfterASplitHasMovedItsKeyToAnotherGroup() {
        splitAfterRedelivery();

        assertThat(listStates()).containsExactly(State.UNCERTAIN);
    }

    @Test
    @ExpectedFailure(message = "the open rows after the split")
    void rowThatARedeliveryHasClosedStaysClosedAfterASplit() {
        splitAfterRedelivery();

        assertThat(listStates()).as("the open rows after the split").isEmpty();
    }

    private void splitAfterRedelivery() {
        target = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> new ServiceKey(A.service(), "k" + index))
                .filter(key -> Topology.getSplitHash(key.key()) > Integer.MAX_VALUE / 2)
                .findFirst()
                .orElseThrow();
        refuseMessage(ClusterOptions.LONG_RETENTION_MILLIS);
        assertThat(deliverMessage(add(8))).isEqualTo(Outcome.OK);
        assertThat(listStates()).isEmpty();
        DurableState state = scenario.getCluster().getDurableState();
        int version = state.getTopology().getVersion();

        ShardInfo shard = scenario.getCluster().startShard(A.service(), 1).getInfo();
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(
                        0, new MetadataCommand.ChangeLayout(state.getTopology().createSplit(0, shard)));
        scenario.waitUntil("the split is complete", () -> state.getTopology().getVersion() > version);
        scenario.runFor(1_000);
    }

    private void waitForExpiry() {
        DurableState state = scenario.getCluster().getDurableState();
        for (int group = 0; group < state.getTopology().getGroupCount(); group++) {
            int index = group;
            long endOffset = state.getHistory(group).getEndOffset();
            scenario.waitUntil(
                    "the history has expired", () -> state.getHistory(index).getStartOffset() >= endOffset);
        }
    }

    private void emitMessage(long retentionMillis) {
        scenario = new Scenario(retentionMillis);
        scenario.getSimulation().getSink().setCauseListener(causes::add);
        scenario.runCommand(FORGER, A, new Instruction.Emit(EffectType.PAYOUT, 0));
        scenario.waitUntil("the effect is attempted", () -> !causes.isEmpty());
    }

    private void refuseMessage(long retentionMillis) {
        emitMessage(retentionMillis);
        long removalId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        assertThat(deliverMessage(add(8))).isEqualTo(Outcome.REQUEST_UNDONE);
        scenario.runRepair(RepairKind.REVERT, removalId);
        assertThat(countMissingMessages()).isOne();
    }

    private ClientRequest startDelivery(@Nullable String idempotencyKey, Instruction... instructions) {
        Program program = Program.createCommand(target, instructions);
        return scenario.getSimulation()
                .getClients()
                .submit(
                        scenario.getShard(target).getNewestInstance(),
                        CONSUMER,
                        program,
                        idempotencyKey,
                        causes.getFirst());
    }

    private Outcome deliverMessage(Instruction... instructions) {
        return scenario.waitForOutcome(startDelivery(null, instructions));
    }

    private int countMissingMessages() {
        return listStates().size();
    }

    private Collection<State> listStates() {
        return MissingConsequenceInvariant.listMissingMessages(
                        scenario.getCluster().getDurableState())
                .values();
    }
}
