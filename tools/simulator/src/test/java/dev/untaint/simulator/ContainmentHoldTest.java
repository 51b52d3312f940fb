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

import dev.untaint.control.coordinator.ContainmentStatus;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.cluster.Node;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ReconcilerExecution;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A hold ends only by a person's confirmed act, or by a trace that proves the request clean. */
class ContainmentHoldTest {
    private static final Instruction EMIT = new Instruction.Emit(EffectType.PAYOUT, 0);
    private static final Instruction GET_A = call(Program.createQuery(A, GET));
    private static final Instruction SLEEP = new Instruction.Sleep(2_000);
    private static final Instruction LONG_SLEEP = new Instruction.Sleep(15_000);
    private static final long SHORT_RETENTION_MILLIS = 4_000;
    private static final String ACCOMPLICE = "accomplice";

    private final List<String> containedPrincipals = new ArrayList<>();
    private Scenario scenario;
    private Responder responder;
    private DurableState durableState;

    @Test
    void refusedTraceHoldsAllEffectsAndRecovers() {
        holdTaintedEffect(ClusterOptions.LONG_RETENTION_MILLIS);
        List<MemoryBudget.Reservation> reservations = limitMemory(0);
        scenario.runCommand(USER, B, GET_A, EMIT);
        scenario.runCommand(USER, B, EMIT);
        scenario.runFor(20_000);

        assertEffects(0, 3);
        assertThat(getStatus().holdingAll()).isTrue();
        assertThat(getError()).contains("memory budget");

        reservations.forEach(MemoryBudget.Reservation::close);
        scenario.runFor(20_000);

        assertEffects(1, 2);
        assertThat(getStatus().holdingAll()).isFalse();
        assertThat(getError()).isEmpty();
        liftAndVerify(3);
    }

    @Test
    void repairGetsTheMemoryOfAClosureThatFitsOnlyOnce() {
        holdTaintedEffect(ClusterOptions.LONG_RETENTION_MILLIS);
        limitMemory(1.5);

        scenario.startRepair();
        scenario.waitForDone();
        scenario.runCommand(USER, B, GET_A, EMIT);

        assertEffects(1, 0);
        assertThat(scenario.listEffectStatuses(B)).containsExactly(EffectStatus.CANCELLED);
        liftAndVerify(1);
    }

    @Test
    void planThatNobodyReadsReturnsTheMemory() {
        holdTaintedEffect(ClusterOptions.LONG_RETENTION_MILLIS);
        limitMemory(1.5);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(now -> new Selector(FORGER, 0, now, null, null), false, _ -> {});
        scenario.runFor(3_000);
        scenario.runCommand(USER, B, EMIT);

        assertEffects(0, 2);
        assertThat(getError()).contains("repair 1");

        scenario.runFor(30_000);

        assertEffects(1, 1);
        assertThat(durableState.getRepairs().getFirst().state()).isInstanceOf(Repair.Unapplied.class);
        liftAndVerify(2);
    }

    @Test
    void effectThatDependsOnAReconcilerOfAForgedPayloadIsHeldUntilTheLift() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.runCommand(USER, A, set(80));
        runAsForger(A, set(1_000_000));
        scenario.runCommand(ACCOMPLICE, A, set(99));
        scenario.runCommand(USER, A, GET, new Instruction.PlusRegister(new Instruction.Emit(EffectType.TRANSFER, 0)));
        scenario.runFor(1_000);
        containPrincipal(FORGER);
        containPrincipal(ACCOMPLICE);

        scenario.runRepair(RepairKind.REPLAY, ACCOMPLICE);
        scenario.runCommand(USER, A, new Instruction.Get(ReconcilerExecution.FIELD), EMIT);
        scenario.runCommand(USER, B, EMIT);
        assertEffects(2, 1);

        scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertEffects(2, 1);
        liftAndVerify(3);
    }

    @Test
    void effectThatDependsOnAReconcilerOfAnHonestPayloadRuns() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.runCommand(USER, A, set(80));
        runAsForger(A, set(99));
        scenario.runCommand(USER, A, GET, new Instruction.PlusRegister(new Instruction.Emit(EffectType.TRANSFER, 0)));
        scenario.runFor(1_000);
        containPrincipal(FORGER);

        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.runCommand(USER, A, new Instruction.Get(ReconcilerExecution.FIELD), EMIT);

        assertEffects(2, 0);
        liftAndVerify(2);
    }

    @Test
    void effectOfAReconciledEffectsConsequenceIsHeldUntilTheDifferenceIsBooked() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        List<Cause> causes = new ArrayList<>();
        scenario.getSimulation().getSink().setCauseListener(causes::add);
        scenario.runCommand(USER, A, set(80));
        runAsForger(A, set(99));
        scenario.runCommand(USER, A, GET, new Instruction.PlusRegister(new Instruction.Emit(EffectType.TRANSFER, 0)));
        scenario.runFor(1_000);
        containPrincipal(FORGER);

        runConsequence(causes.getFirst());
        assertEffects(1, 1);

        scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertEffects(2, 0);
        runConsequence(causes.getFirst());
        assertEffects(3, 0);
        liftAndVerify(3);
    }

    @Test
    void holdOutlastsTheRetentionAndRestarts() {
        holdTaintedEffect(SHORT_RETENTION_MILLIS);
        for (int restart = 0; restart < 3; restart++) {
            scenario.runFor(3 * SHORT_RETENTION_MILLIS);
            restartAllNodes();
        }
        scenario.runCommand(USER, B, GET_A, EMIT);
        scenario.runCommand(USER, B, EMIT);

        assertEffects(1, 2);
        assertThat(getStatus().pinnedMillis()).isNotNull();
        liftAndVerify(3);
        waitForExpiry();
    }

    @Test
    void containmentWithoutMembersLetsHistoryExpire() {
        startScenario(SHORT_RETENTION_MILLIS);
        containPrincipal(FORGER);
        scenario.runCommand(USER, A, set(1));
        scenario.runFor(2 * SHORT_RETENTION_MILLIS);
        restartAllNodes();

        waitForExpiry();
        assertThat(getStatus().pinnedMillis()).isNull();
        liftAndVerify(0);
    }

    @Test
    void ownDelayedEffectIsHeldAlthoughItsRequestHasExpired() {
        startScenario(SHORT_RETENTION_MILLIS);
        scenario.runCommand(FORGER, A, new Instruction.Emit(EffectType.PAYOUT, 20_000));
        waitForExpiry();
        containPrincipal(FORGER);
        scenario.runFor(20_000);

        assertEffects(0, 1);
        liftAndVerify(1);
    }

    @Test
    void holdSurvivesMovesOfBothStreams() {
        holdTaintedEffect(SHORT_RETENTION_MILLIS);
        for (int shardId = 0; shardId < 2; shardId++) {
            scenario.runFor(2 * SHORT_RETENTION_MILLIS);
            int version = durableState.getTopology().getVersion();
            scenario.getSimulation()
                    .getAdministrator()
                    .submitAfter(
                            0, new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(shardId, 1 - shardId)));
            scenario.waitUntil(
                    "the stream has moved", () -> durableState.getTopology().getVersion() > version);
        }
        scenario.runFor(2 * SHORT_RETENTION_MILLIS);
        restartAllNodes();
        scenario.runCommand(USER, B, EMIT);

        assertEffects(1, 1);
        liftAndVerify(2);
    }

    @Test
    void laterStartReleasesOnlyWithAConfirmation() {
        holdTaintedEffect(ClusterOptions.LONG_RETENTION_MILLIS);
        responder.containAgain(FORGER, () -> {});
        assertEffects(0, 1);

        responder.confirmContainment(FORGER, getStatus().findContainment(FORGER).createdMillis(), () -> {});
        assertEffects(1, 0);
        liftAndVerify(1);
    }

    @Test
    void effectThatTwoPrincipalsTaintOnlyTogetherIsHeld() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.runCommand(FORGER, A, add(100));
        scenario.runCommand(ACCOMPLICE, A, add(100));
        containPrincipal(FORGER);
        containPrincipal(ACCOMPLICE);
        scenario.runCommand(USER, A, new Instruction.AtLeast(FIELD, 100, true), EMIT);

        assertEffects(0, 1);
        liftAndVerify(1);
    }

    @Test
    void liftOfOnePrincipalKeepsTheHoldsOfAnother() {
        holdTaintedEffect(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.runCommand(ACCOMPLICE, B, set(7));
        containPrincipal(ACCOMPLICE);
        scenario.runCommand(USER, B, GET, EMIT);
        assertEffects(0, 2);

        responder.liftContainment(containedPrincipals.removeLast());

        assertEffects(1, 1);
        liftAndVerify(2);
    }

    @Test
    void exclusionReleasesOnceItsRepairIsApplied() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        long forgedId = runAsForger(A, set(99));
        long honestId = runAsForger(B, set(5));
        containPrincipal(FORGER);
        scenario.runCommand(USER, A, GET, EMIT);
        scenario.runCommand(USER, B, GET, EMIT);
        planRepair(forgedId, honestId);
        assertEffects(0, 2);

        applyPlan();
        scenario.runCommand(USER, B, GET, EMIT);

        assertEffects(2, 0);
        assertThat(scenario.listEffectStatuses(A)).containsExactly(EffectStatus.CANCELLED);
        liftAndVerify(2);
    }

    @Test
    void excludedRequestIsStillTaintedByAnUnrepairedOne() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        long repairedId = runAsForger(A, set(98));
        runAsForger(A, set(99));
        long honestId = runAsForger(B, GET_A, set(5));
        containPrincipal(FORGER);
        scenario.runCommand(USER, B, GET, EMIT);
        planRepair(repairedId, honestId);
        applyPlan();

        assertEffects(0, 1);
        liftAndVerify(1);
    }

    @Test
    void statusNamesAShardThatIsMissingFromTheCounts() {
        holdTaintedEffect(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.getShard(B).getProcess().crash();
        scenario.runFor(6_000);
        assertThat(getStatus().uncounted()).containsExactly("s1-0");

        scenario.getShard(B).restart(SimulatedStore.Recovery.WIPED);
        for (int poll = 0; poll < 500; poll++) {
            scenario.runFor(10);
            assertThat(getStatus())
                    .matches(status ->
                            status.heldEffects() == 1 || !status.uncounted().isEmpty());
        }
        assertEffects(0, 1);
        liftAndVerify(1);
    }

    @Test
    void effectHasNoAttemptIfARunningWriterTaintsItsRequest() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        runAsForger(A, set(99));
        containPrincipal(FORGER);
        ClientRequest writer = scenario.startCommand(USER, B, set(1), SLEEP, GET_A);
        scenario.runFor(100);
        scenario.runCommand(USER, B, GET, EMIT);
        scenario.waitForOutcome(writer);

        assertEffects(0, 1);
        liftAndVerify(1);
    }

    @Test
    void effectHasNoAttemptIfAWriterThatStartsLaterTaintsItsRequest() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        runAsForger(A, set(99));
        containPrincipal(FORGER);
        var relayKey = new ServiceKey(A.service(), "relay");
        scenario.startCommand(USER, B, set(1), SLEEP, EffectScenario.callKey(relayKey, GET));
        scenario.runFor(100);
        scenario.runCommand(USER, B, GET, EMIT);
        scenario.runFor(1_000);
        scenario.runCommand(USER, relayKey, set(2), SLEEP, SLEEP, GET_A);

        assertEffects(0, 1);
        liftAndVerify(1);
    }

    @Test
    void failedEffectIsNotRetriedOnceItsRequestIsTainted() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        runAsForger(A, set(99));
        containPrincipal(ACCOMPLICE);
        EffectSink sink = scenario.getSimulation().getSink();
        sink.setFailureProbability(1);
        scenario.runCommand(USER, B, EMIT, GET_A);
        scenario.runFor(2_000);
        containPrincipal(FORGER);
        int attemptCount = sink.getDeliveries().size();
        sink.setFailureProbability(0);

        assertThat(attemptCount).isPositive();
        assertEffects(attemptCount, 1);
        liftAndVerify(attemptCount + 1);
    }

    @Test
    void effectIsHeldIfItsRequestReadsTheForgeryLater() {
        holdTaintedEffect(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.runCommand(USER, B, EMIT, SLEEP, GET_A);
        scenario.runCommand(USER, A, call(Program.createCommand(B, EMIT)), SLEEP, GET);
        scenario.runCommand(USER, A, createSend(0, createSend(0, EMIT)), SLEEP, GET);

        assertEffects(0, 4);
        liftAndVerify(4);
    }

    @Test
    void effectOfARunningRequestCountsAsHeldAndDelaysNoOther() {
        holdTaintedEffect(ClusterOptions.LONG_RETENTION_MILLIS);
        ClientRequest request = scenario.startCommand(USER, A, EMIT, createSend(0, EMIT), LONG_SLEEP);
        scenario.runCommand(USER, B, EMIT);
        assertEffects(1, 3);
        for (int poll = 0; poll < 500; poll++) {
            scenario.runFor(10);
            assertThat(getStatus().heldEffects()).isEqualTo(3);
        }

        scenario.waitForOutcome(request);
        assertEffects(3, 1);
        liftAndVerify(4);
    }

    @Test
    void crashOfTheRootCallReleasesAnEffectOnlyIfNoCalleeRuns() {
        holdTaintedEffect(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.startCommand(USER, B, EMIT, LONG_SLEEP, GET_A);
        scenario.startCommand(USER, B, EMIT, call(Program.createCommand(A, LONG_SLEEP, GET)));
        restartShardOfB();
        assertEffects(1, 2);

        scenario.runFor(15_000);
        assertEffects(1, 2);
        liftAndVerify(3);
    }

    @Test
    void effectIsHeldWhileAnIdempotencyKeyCanResumeItsRequest() {
        holdTaintedEffect(ClusterOptions.LONG_RETENTION_MILLIS);
        Program tainted = Program.createCommand(B, EMIT, SLEEP, GET_A);
        Program clean = Program.createCommand(B, EMIT, SLEEP, GET);
        submitWithKey(tainted, "tainted");
        submitWithKey(clean, "clean");
        restartShardOfB();
        assertEffects(0, 3);

        scenario.waitForOutcome(submitWithKey(tainted, "tainted"));
        scenario.waitForOutcome(submitWithKey(clean, "clean"));
        assertEffects(1, 2);
        liftAndVerify(3);
    }

    @Test
    void childrenWaitForTheLiftAndBlockNoOthers() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        int childCount = 600; // More than a window of deliveries.
        runAsForger(
                A, Collections.nCopies(childCount, createSend(2_000, add(1))).toArray(Instruction[]::new));
        containPrincipal(FORGER);
        scenario.runCommand(USER, A, createSend(3_000, add(1_000)));
        scenario.runFor(4_000);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1_000));

        restartAllNodes();
        assertChildren(1_000, childCount);

        liftAndVerify(0);
        assertChildren(1_000 + childCount, 0);
    }

    @Test
    void childIsHeldAlthoughItsSenderHasExpired() {
        startScenario(SHORT_RETENTION_MILLIS);
        scenario.runCommand(USER, B, set(0));
        runAsForger(A, createSend(20_000, add(1)));
        waitForExpiry();
        containPrincipal(FORGER);
        scenario.runFor(20_000);

        assertChildren(0, 1);
        liftAndVerify(0);
    }

    @Test
    void repairDropsAHeldChildAndRunsTheDescendantsOfAnExcludedRequest() {
        startScenario(ClusterOptions.LONG_RETENTION_MILLIS);
        scenario.runCommand(USER, B, set(0));
        long forgedId = runAsForger(A, createSend(2_000, add(100)));
        long honestId = runAsForger(A, createSend(2_000, add(1), createSend(0, add(1), createSend(0, add(1), EMIT))));
        containPrincipal(FORGER);
        planRepair(forgedId, honestId);
        assertChildren(0, 2);

        applyPlan();

        assertChildren(3, 0);
        assertEffects(1, 0);
        liftAndVerify(1);
        assertChildren(3, 0);
    }

    private static Instruction createSend(long delayMillis, Instruction... instructions) {
        return new Instruction.Send(Program.createCommand(B, instructions), delayMillis);
    }

    private ClientRequest submitWithKey(Program program, String idempotencyKey) {
        return scenario.getSimulation()
                .getClients()
                .submit(scenario.getShard(B).getNewestInstance(), USER, program, idempotencyKey);
    }

    private void restartShardOfB() {
        scenario.runFor(500);
        scenario.getShard(B).getProcess().crash();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntilServing(B);
    }

    private void assertChildren(long expectedValue, int heldCount) {
        scenario.runFor(10_000);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(expectedValue));
        assertThat(getStatus().heldChildren()).isEqualTo(heldCount);
    }

    private void startScenario(long retentionMillis) {
        scenario = new Scenario(retentionMillis);
        responder = scenario.getSimulation().getResponder();
        durableState = scenario.getCluster().getDurableState();
    }

    private void holdTaintedEffect(long retentionMillis) {
        startScenario(retentionMillis);
        runAsForger(A, set(99));
        containPrincipal(FORGER);
        scenario.runCommand(USER, B, GET_A, EMIT);
        assertEffects(0, 1);
    }

    private long runAsForger(ServiceKey key, Instruction... instructions) {
        return scenario.runCommand(FORGER, key, instructions).getResponse().requestId();
    }

    private void runConsequence(Cause cause) {
        scenario.waitForOutcome(scenario.getSimulation()
                .getClients()
                .submit(scenario.getShard(B).getNewestInstance(), USER, Program.createCommand(B, EMIT), null, cause));
    }

    private void containPrincipal(String principal) {
        scenario.runFor(100);
        containedPrincipals.add(principal);
        responder.containPrincipal(principal, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(principal));
    }

    private void planRepair(long markedId, long excludedId) {
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        now -> new Selector(null, 0, now, new long[] {markedId}, null, new long[] {excludedId}),
                        false,
                        _ -> {});
        scenario.runFor(1_000);
    }

    private void applyPlan() {
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Apply(1, Long.MAX_VALUE));
        scenario.waitForDone();
    }

    /** Leaves each log node's tracers {@code factor} times the memory that they use now. */
    private List<MemoryBudget.Reservation> limitMemory(double factor) {
        List<MemoryBudget.Reservation> reservations = scenario.getCluster().getLogNodes().stream()
                .map(node -> node.reserveTracerMemory(0))
                .toList();
        reservations.forEach(reservation ->
                reservation.resize(reservation.getMaxBytes() - (long) (factor * reservation.getOtherBytes())));
        return reservations;
    }

    private void restartAllNodes() {
        List<Node> nodes = new ArrayList<>(scenario.getCluster().getLogNodes());
        nodes.addAll(scenario.getCluster().getShardNodes());
        nodes.forEach(node -> node.getProcess().crash());
        nodes.forEach(node -> node.restart(SimulatedStore.Recovery.INTACT));
        scenario.waitUntilServing(A);
        scenario.waitUntilServing(B);
    }

    private void waitForExpiry() {
        long endOffset = durableState.getHistory(0).getEndOffset();
        scenario.waitUntil(
                "the history has expired", () -> durableState.getHistory(0).getStartOffset() >= endOffset);
    }

    private ContainmentStatus getStatus() {
        return responder.listContainmentStatuses().getFirst();
    }

    private String getError() {
        return getStatus().entries().getFirst().problem();
    }

    private void assertEffects(int executedCount, int heldCount) {
        scenario.runFor(3_000);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(executedCount);
        assertThat(getStatus().heldEffects()).isEqualTo(heldCount);
        assertThat(getStatus().uncounted()).isEmpty();
    }

    private void liftAndVerify(int executedCount) {
        containedPrincipals.forEach(responder::liftContainment);
        scenario.assertPromisesHold();
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(executedCount);
    }
}
