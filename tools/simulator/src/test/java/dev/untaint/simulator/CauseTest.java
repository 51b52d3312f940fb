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

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Deployment;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Release;
import dev.untaint.simulator.workload.Responder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An effect on A causes a credit on B, through a consumer outside the cluster. */
class CauseTest {
    private static final long EFFECT_MILLIS = 1_000;
    private static final Value CREDIT = new Value.Int(7);

    private final Scenario scenario = new Scenario();
    private final List<Cause> causes = new ArrayList<>();

    @BeforeEach
    void forgeRate() {
        scenario.getSimulation().getSink().setCauseListener(causes::add);
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(FORGER, A, set(99));
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void repairUndoesAConsequenceAndRefusesALateOneUntilItIsReverted(RepairKind kind) {
        Cause cause = publishRate(EffectType.PAYOUT);
        assertThat(consume(cause)).isEqualTo(Outcome.OK);

        long repairId = scenario.runRepair(kind, FORGER);
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        ClientRequest late = startConsequence(cause);
        assertThat(scenario.waitForOutcome(late)).isEqualTo(Outcome.REQUEST_UNDONE);
        assertThat(late.getResponse().requestId())
                .as("the id, without which there is no epoch header")
                .isPositive();
        assertThat(late.getResponse().epoch()).isOne();

        scenario.runRepair(RepairKind.REVERT, repairId);
        assertThat(scenario.readField(B)).isEqualTo(CREDIT);
        assertThat(consume(cause)).isEqualTo(Outcome.OK);
        scenario.assertPromisesHold();
    }

    @Test
    void replayKeepsTheConsequencesOfTheUnchangedEffectOfAChangedRequest() {
        scenario.runCommand(
                USER, A, GET, emitRate(EffectType.PAYOUT), new Instruction.Emit(EffectType.PAYOUT, 0, "fixed"));
        scenario.runFor(EFFECT_MILLIS);
        causes.sort(Comparator.comparingLong(Cause::effectId));
        causes.forEach(this::consume);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(CREDIT);
        assertThat(causes).map(this::consume).containsExactly(Outcome.REQUEST_UNDONE, Outcome.OK);
        scenario.assertPromisesHold();
    }

    @Test
    void replayKeepsAConsequenceWhoseEmitAnEarlierCallOfItsRequestMakes() {
        // The calls emit 99 and 80. In the replay, only the first one emits, and that is 80.
        Program first = Program.createCommand(A, GET, emitRate(EffectType.PAYOUT));
        Program second = Program.createCommand(
                A, new Instruction.AtLeast(Scenario.FIELD, 90, true), new Instruction.Emit(EffectType.PAYOUT, 0, "80"));
        scenario.runCommand(USER, B, call(first), call(second));
        scenario.runFor(EFFECT_MILLIS);
        assertThat(scenario.listDeliveredPayloads()).containsExactlyInAnyOrder("99", "80");
        causes.sort(Comparator.comparingLong(Cause::timestamp));
        consume(causes.getLast());

        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertThat(scenario.readField(B)).isEqualTo(CREDIT);
        assertThat(causes).map(this::consume).containsExactly(Outcome.REQUEST_UNDONE, Outcome.OK);

        scenario.runRepair(RepairKind.REVERT, repairId);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(14));
        scenario.assertPromisesHold();
    }

    @Test
    void consequenceRunsInThePassThatStopsItsEmitterAfterTheEmit() {
        var emit = new Instruction.Emit(EffectType.PAYOUT, 0, "fixed");
        runUnreplayable(Program.createCommand(A, emit, emit, new Instruction.Sleep(1), GET));
        scenario.runFor(EFFECT_MILLIS);
        scenario.runCommand(USER, B, set(0));
        scenario.runCommand(FORGER, B, add(-7));
        consume(causes.getFirst());
        // It reads 0 in the original and in the last pass, but 7 in the first one.
        runUnreplayable(Program.createCommand(B, GET, add(1)));

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(0));
        scenario.assertPromisesHold();
    }

    @Test
    void consequenceOfARepeatedEmitStopsForItsUnreproducedCallee() {
        var emit = new Instruction.Emit(EffectType.PAYOUT, 0, "fixed");
        scenario.runCommand(USER, A, emit, emit);
        scenario.runFor(EFFECT_MILLIS);
        // The query adds its revision to this value.
        scenario.runCommand(FORGER, A, set(5));
        scenario.waitForOutcome(startConsequence(causes.getFirst(), call(Program.createQuery(A, GET)), add(7)));
        var version = new Deployment.Version(0, Map.of("command", 0, "query", 10), List.of());
        scenario.getSimulation().getDeployment().deployVersion(scenario.getCluster(), version);
        scenario.waitUntilServing(A);
        scenario.waitUntilServing(B);
        assertThat(scenario.readField(B)).isEqualTo(CREDIT);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        scenario.assertPromisesHold();
    }

    @Test
    void revertRestoresNoConsequenceOfAnEffectThatAReleaseHasReplaced() {
        consume(publishRate(EffectType.PAYOUT));
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        releaseCorrection();
        assertThat(scenario.listDeliveredPayloads()).containsExactly("99", "80");
        assertThat(consume(causes.getLast())).isEqualTo(Outcome.OK);

        scenario.runRepair(RepairKind.REVERT, repairId);

        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        assertThat(causes).map(this::consume).containsExactly(Outcome.REQUEST_UNDONE, Outcome.REQUEST_UNDONE);
        releaseCorrection();
        assertThat(scenario.listDeliveredPayloads()).containsExactly("99", "80", "99");
        assertThat(consume(causes.getLast())).isEqualTo(Outcome.OK);
        assertThat(scenario.readField(B)).isEqualTo(CREDIT);
        scenario.assertPromisesHold();
    }

    @Test
    void replayKeepsAConsequenceWhoseEmitMovesToALaterStep() {
        Cause cause = publishMovingEmit();
        consume(cause);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(CREDIT);
        assertThat(consume(cause)).isEqualTo(Outcome.OK);
        scenario.assertPromisesHold();
    }

    @Test
    void refusalOfAConsequenceWhoseEmitHasOnlyMovedIsDetected() {
        Cause cause = publishMovingEmit();
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        long[] undoneIds = {StreamMessage.LookupItem.ofCause(cause).request().id()};
        scenario.getCluster()
                .getNetwork()
                .addFilter(envelope -> envelope.message() instanceof StreamMessage.LookupResult result
                        ? envelope.withMessage(new StreamMessage.LookupResult(result.lookupId(), undoneIds, 0))
                        : envelope);

        consume(cause);

        assertThat(scenario.getSimulation().finish())
                .anyMatch(violation -> violation.description().contains("no repair has revoked"));
    }

    /** The request emits before its sleep, and in a replay after it. */
    private Cause publishMovingEmit() {
        var emit = new Instruction.Emit(EffectType.PAYOUT, 0, "fixed");
        scenario.runCommand(
                USER,
                A,
                GET,
                chooseByRate(List.of(new Instruction.Sleep(1), emit), List.of(emit, new Instruction.Sleep(1))));
        scenario.runFor(EFFECT_MILLIS);
        return causes.getLast();
    }

    @Test
    void replayKeepsTheConsequenceOfTheOlderOfTwoEqualEffects() {
        var emit = new Instruction.Emit(EffectType.PAYOUT, 0, "fixed");
        scenario.runCommand(USER, A, GET, chooseByRate(List.of(emit), List.of(emit, emit)));
        scenario.runFor(EFFECT_MILLIS);
        causes.sort(Comparator.comparingLong(Cause::effectId));
        causes.forEach(this::consume);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(CREDIT);
        assertThat(causes).map(this::consume).containsExactly(Outcome.OK, Outcome.REQUEST_UNDONE);
        scenario.assertPromisesHold();
    }

    @Test
    void revertRestoresAConsequenceWhoseEmitHadAnotherDelay() {
        scenario.runCommand(
                USER,
                A,
                GET,
                chooseByRate(
                        List.of(new Instruction.Emit(EffectType.PAYOUT, 60_000, "fixed")),
                        List.of(new Instruction.Emit(EffectType.PAYOUT, 0, "fixed"))));
        scenario.runFor(EFFECT_MILLIS);
        consume(causes.getLast());
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);

        scenario.runRepair(RepairKind.REVERT, repairId);

        assertThat(scenario.readField(B)).isEqualTo(CREDIT);
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void consequenceStaysIfAReconcilerIsDeployedAfterItsEffect(RepairKind kind) {
        Cause cause = publishRate(EffectType.PAYOUT);
        consume(cause);
        scenario.getSimulation().getDeployment().setReconciledType(EffectType.PAYOUT);
        scenario.runFor(EFFECT_MILLIS);

        scenario.runRepair(kind, FORGER);

        assertThat(scenario.listDurableRecords(A, StreamRecord.Step.class))
                .anyMatch(step -> step.request().isReconciler());
        assertThat(scenario.readField(B)).isEqualTo(CREDIT);
        assertThat(consume(cause)).isEqualTo(Outcome.OK);
    }

    @Test
    void revertRestoresNoConsequenceIfACompensatorIsDeployedAfterItsEffect() {
        Cause cause = publishRate(EffectType.PAYOUT);
        consume(cause);
        scenario.getSimulation().getDeployment().setCompensatedType(EffectType.PAYOUT);
        scenario.runFor(EFFECT_MILLIS);

        scenario.runRepair(RepairKind.REVERT, scenario.runRepair(RepairKind.REMOVE, FORGER));

        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        assertThat(consume(cause)).isEqualTo(Outcome.REQUEST_UNDONE);
    }

    @Test
    void allAttemptsOfAReleasedEffectHaveOneCause() {
        publishRate(EffectType.PAYOUT);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        causes.clear();
        scenario.getSimulation().getSink().setFailureProbability(1);

        releaseCorrection();
        scenario.runCommand(USER, A, add(1));
        int attemptCount = causes.size();
        scenario.waitUntil("the effect is attempted again", () -> causes.size() > attemptCount);

        assertThat(attemptCount).isPositive();
        assertThat(causes).containsOnly(causes.getFirst());
    }

    /** Requires a {@code GET} of the rate before it. */
    private static Instruction chooseByRate(List<Instruction> honest, List<Instruction> forged) {
        return new Instruction.Choose(List.of(honest, forged));
    }

    private void releaseCorrection() {
        Release release = Release.listCorrections(scenario.listDurableRecords(A, StreamRecord.EffectsPaired.class)
                        .getLast())
                .getFirst();
        for (int attempt = 0; attempt < 2; attempt++) {
            release.send(scenario.getCluster(), A.service());
            scenario.runFor(EFFECT_MILLIS);
        }
    }

    @Test
    void resubmitRestoresAConsequenceOnlyIfItsEmitterIsNotLost() {
        Instruction emitFixed = new Instruction.Emit(EffectType.PAYOUT, 0, "fixed");
        scenario.runCommand(USER, A, GET, emitFixed);
        scenario.runFor(EFFECT_MILLIS);
        consume(causes.getLast());
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 0);
        scenario.waitForOutcome(startConsequence(publishRate(EffectType.PAYOUT), add(99)));
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.restoreAndAcceptLoss(backup);
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);

        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertThat(scenario.readField(B)).isEqualTo(CREDIT);

        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertThat(scenario.readField(B)).as("after the second resubmit").isEqualTo(CREDIT);
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void resubmitAdmitsALateConsequenceOnlyIfItsEmitterIsNotLost(RepairKind kind) {
        scenario.runCommand(USER, A, GET, new Instruction.Emit(EffectType.PAYOUT, 0, "fixed"));
        scenario.runFor(EFFECT_MILLIS);
        Cause honest = causes.getLast();
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 0);
        Cause forged = publishRate(EffectType.PAYOUT);
        long repairId = scenario.runRepair(kind, FORGER);
        scenario.restoreAndAcceptLoss(backup);

        for (int count = 1; count <= 2; count++) {
            scenario.runRepair(RepairKind.RESUBMIT, repairId);
            assertThat(consume(forged)).as("after resubmit %d", count).isEqualTo(Outcome.REQUEST_UNDONE);
            assertThat(consume(honest)).as("after resubmit %d", count).isEqualTo(Outcome.OK);
        }
    }

    @Test
    @ExpectedFailure(message = "the forged message")
    void resubmitAdmitsNoLateConsequenceOfALostChild() {
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(
                USER, A, GET, new Instruction.Send(Program.createCommand(B, emitRate(EffectType.PAYOUT)), 0));
        scenario.runFor(2 * EFFECT_MILLIS);
        Cause forged = causes.getLast();
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.restoreAndAcceptLoss(backup);

        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertThat(consume(forged)).as("the forged message").isEqualTo(Outcome.REQUEST_UNDONE);
    }

    @Test
    void revertOfTheOnlyRemovalAdmitsALateConsequenceOfALostEmitter() {
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 0);
        Cause cause = publishRate(EffectType.PAYOUT);
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.restoreAndAcceptLoss(backup);
        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        scenario.runRepair(RepairKind.REVERT, repairId);

        assertThat(consume(cause)).isEqualTo(Outcome.OK);
    }

    @Test
    void onlyTheLastRevertAdmitsALateConsequenceOfALostEmitter() {
        scenario.runCommand("other", B, set(1));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 0);
        Cause cause = publishRate(EffectType.PAYOUT);
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        long secondRepairId = scenario.runRepair(RepairKind.REMOVE, "other");
        scenario.restoreAndAcceptLoss(backup);

        scenario.runRepair(RepairKind.REVERT, repairId);
        long thirdRepairId = scenario.runRepair(RepairKind.REMOVE, "nobody");
        scenario.runRepair(RepairKind.RESUBMIT, secondRepairId);
        scenario.runRepair(RepairKind.REVERT, secondRepairId);
        assertThat(consume(cause)).as("while a removal stands").isEqualTo(Outcome.REQUEST_UNDONE);

        scenario.runRepair(RepairKind.REVERT, thirdRepairId);
        assertThat(consume(cause)).as("after the last revert").isEqualTo(Outcome.OK);
    }

    @Test
    void revertRestoresAConsequenceWhoseEmitterWasRestoredEarlier() {
        assertThat(restoreEmitterAndThenConsequence(false)).isEqualTo(CREDIT);
    }

    @Test
    @ExpectedFailure(message = "the credit after the revert")
    void revertAfterALossRestoresAConsequenceWhoseEmitterWasRestoredEarlier() {
        assertThat(restoreEmitterAndThenConsequence(true))
                .as("the credit after the revert")
                .isEqualTo(CREDIT);
    }

    /** Returns the field that the consequence has credited. The loss covers neither it nor its emitter. */
    private Object restoreEmitterAndThenConsequence(boolean acceptsLoss) {
        scenario.runCommand(USER, A, GET, new Instruction.Emit(EffectType.PAYOUT, 0, "fixed"));
        scenario.runFor(EFFECT_MILLIS);
        consume(causes.getLast());
        long consumerRepairId = scenario.runRepair(RepairKind.REMOVE, "consumer");
        long forgerRepairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.runFor(EFFECT_MILLIS);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 0);
        scenario.runCommand(USER, A, new Instruction.Add("unrelated", 1));
        if (acceptsLoss) {
            scenario.restoreAndAcceptLoss(backup);
        }
        scenario.runRepair(RepairKind.RESUBMIT, forgerRepairId);
        scenario.runRepair(RepairKind.REVERT, consumerRepairId);
        return scenario.readField(B);
    }

    @Test
    void consequenceOfAReconciledEffectStays() {
        Cause cause = publishRate(EffectType.TRANSFER);
        consume(cause);

        scenario.runRepair(RepairKind.REMOVE, FORGER);

        assertThat(scenario.readField(B)).isEqualTo(CREDIT);
        assertThat(consume(cause)).isEqualTo(Outcome.OK);
        scenario.assertPromisesHold();
    }

    @Test
    void revertRestoresOnlyTheConsequenceOfTheReleaseOfACompensatedEffect() {
        Cause cause = publishRate(EffectType.RESERVATION);
        consume(cause);

        scenario.runRepair(RepairKind.REVERT, scenario.runRepair(RepairKind.REMOVE, FORGER));
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        scenario.releaseHeldWork();

        assertThat(causes).map(this::consume).containsExactly(Outcome.REQUEST_UNDONE, Outcome.OK);
        assertThat(scenario.readField(B)).isEqualTo(CREDIT);
        scenario.assertPromisesHold();
    }

    @Test
    void consequenceThatTheFenceHoldsIsRefusedAfterTheCutover() {
        Cause cause = publishRate(EffectType.PAYOUT);
        Scenario.Hold decision = scenario.holdMessages(Scenario::isCommitDecision);
        scenario.startRepair();
        decision.waitForMessage();

        ClientRequest consequence = startConsequence(cause);
        scenario.runFor(100);
        assertThat(consequence.isPending()).isTrue();
        decision.release();

        assertThat(scenario.waitForOutcome(consequence)).isEqualTo(Outcome.REQUEST_UNDONE);
        scenario.assertPromisesHold();
    }

    @Test
    void lookupThatMissesTheRevocationIsDetected() {
        Cause cause = publishRate(EffectType.PAYOUT);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.getCluster()
                .getNetwork()
                .addFilter(envelope -> envelope.message() instanceof StreamMessage.LookupResult result
                        ? envelope.withMessage(new StreamMessage.LookupResult(result.lookupId(), new long[0], 0))
                        : envelope);

        consume(cause);

        assertThat(scenario.getSimulation().finish())
                .anyMatch(violation -> violation.description().contains("has started in epoch 1"));
    }

    @Test
    void replayThatMissesTheChangedEmitIsDetected() {
        Cause cause = publishRate(EffectType.PAYOUT);
        consume(new Cause(
                cause.requestId(),
                cause.effectId(),
                Ids.createEmitId(1),
                0,
                cause.timestamp(),
                cause.kind(),
                cause.typeId()));

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(scenario.getSimulation().finish())
                .anyMatch(violation -> violation.description().contains("which stops: [CAUSE_CHANGED]"))
                .anyMatch(violation -> violation.description().contains("CLOSED_UNDER_SEND"));
    }

    @Test
    void consequenceOutsideTheClosureOfItsEmitterIsDetected() {
        Cause cause = publishRate(EffectType.PAYOUT);
        scenario.runRepair(RepairKind.REMOVE, FORGER);
        // The token claims an attempt after the repair, so the shard looks nothing up.
        consume(new Cause(
                cause.requestId(),
                cause.effectId(),
                cause.emitId(),
                1,
                cause.timestamp(),
                cause.kind(),
                cause.typeId()));

        assertThat(scenario.getSimulation().finish())
                .anyMatch(violation -> violation.description().contains("CLOSED_UNDER_SEND: repair 1 omits"));
    }

    @Test
    void containmentHoldsTheConsequenceOfAReconciledEffectOnlyWhileItsChildRequestIsNotRemoved() {
        Responder responder = scenario.getSimulation().getResponder();
        Program child = Program.createCommand(A, GET, emitRate(EffectType.TRANSFER));
        scenario.runCommand("sender", B, new Instruction.Send(child, 0));
        scenario.runFor(EFFECT_MILLIS);
        responder.containPrincipal("sender", () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce("sender"));

        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.waitForOutcome(startConsequence(causes.getFirst(), new Instruction.Emit(EffectType.PAYOUT, 0, "a")));
        scenario.runFor(3 * EFFECT_MILLIS);
        assertThat(scenario.listDeliveredPayloads()).containsExactly("99", "a");

        scenario.runRepair(RepairKind.REVERT, repairId);
        scenario.waitForOutcome(startConsequence(causes.getFirst(), new Instruction.Emit(EffectType.PAYOUT, 0, "b")));
        scenario.runFor(3 * EFFECT_MILLIS);
        assertThat(scenario.listDeliveredPayloads()).containsExactly("99", "a");

        responder.liftContainment("sender");
        scenario.assertPromisesHold();
        assertThat(scenario.listDeliveredPayloads()).containsExactly("99", "a", "b");
    }

    private static Instruction emitRate(EffectType type) {
        return new Instruction.PlusRegister(new Instruction.Emit(type, 0));
    }

    private void runUnreplayable(Program program) {
        ClientRequest request = scenario.getSimulation().submit(USER, program.withoutReplay());
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OK);
    }

    private Cause publishRate(EffectType type) {
        scenario.runCommand(USER, A, GET, emitRate(type));
        scenario.runFor(EFFECT_MILLIS);
        return causes.getLast();
    }

    private ClientRequest startConsequence(Cause cause) {
        return startConsequence(cause, add(7));
    }

    private ClientRequest startConsequence(Cause cause, Instruction... instructions) {
        return scenario.getSimulation()
                .getClients()
                .submit(
                        scenario.getShard(B).getNewestInstance(),
                        "consumer",
                        Program.createCommand(B, instructions),
                        null,
                        cause);
    }

    private Outcome consume(Cause cause) {
        return scenario.waitForOutcome(startConsequence(cause));
    }
}
